#pragma once

#include <functional>
#include <map>

#include "protocol/timing.h"
#include "wire/message.h"

namespace treecast {

using RequestSender = std::function<void(MemberIndex member, MessageBody request)>;

struct LogHolder {
  MemberIndex member = 0;
  Duration round_trip_time{};
};

/// A log on which the members agree.
struct CommonLog {
  KeptLog log;                     ///< With the median size of the holders' frame files.
  std::vector<LogHolder> holders;  ///< The members whose frame file is at least that large, the nearest first.
};

/// Asks a sample of the roster which logs of a dataset it keeps. The answers are unsigned, so a log counts only if most
/// of those that name any agree on it, and one member is believed only if at most one other has answered.
class KeptLogSurvey {
 public:
  /// `seed` selects the sample.
  KeptLogSurvey(KeptLogsRequest request, size_t member_count, uint64_t seed, RequestSender send_request);

  /// Extends a sample that is silent by a member that is known to run.
  void add_member(MemberIndex member);
  void handle_reply(MemberIndex member, const KeptLogs& logs, TimePoint now);
  /// Returns true once there is a result, which takes at least one reply. It may change until is_final().
  bool poll(PollTimer& timer);
  /// True if the whole sample has answered, or the answers show a version. With a label, one must be from a holder.
  /// Without one, the missing answers must be too few to raise the version's size.
  bool is_final() const;
  /// True if is_final(), or if most of the sample has answered that it has no such version.
  bool is_conclusive() const;
  std::optional<CommonLog> find_common_log(std::optional<KeptLog> KeptLogs::*field) const;
  /// The published log of median content size, on which the members need not agree.
  std::optional<KeptLog> find_median_log() const;
  /// True if every member that has answered could not read its logs.
  bool has_only_errors() const { return replies_.empty() && deadline_ != kInfiniteFuture; }

 private:
  struct Reply {
    LogHolder holder;
    KeptLogs logs;
  };

  /// True if a member has the frame file of its published log.
  bool has_holder() const;
  /// The published logs, sorted by content size.
  std::vector<KeptLog> list_published_logs() const;
  /// The largest group of replies that name one log.
  std::vector<Reply> find_largest_group(std::optional<KeptLog> KeptLogs::*field) const;

  KeptLogsRequest request_;
  RequestSender send_request_;
  std::map<MemberIndex, TimePoint> request_times_;  ///< Of the members that have not replied.
  std::vector<Reply> replies_;
  TimePoint deadline_ = kInfiniteFuture;
};

}  // namespace treecast
