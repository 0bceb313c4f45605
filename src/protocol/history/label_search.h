#pragma once

#include <set>

#include "protocol/history/kept_log_survey.h"

namespace treecast {

/// Finds the members' log of a label that another state directory has sent, even if only a few members keep it.
/// The answers are unsigned, so the caller must compare the log with its source.
class LabelSearch {
 public:
  struct Result {
    CommonLog log;
    bool is_published = false;
  };

  /// Asks samples of `roster` and of its part `selection`. `seed` selects them.
  LabelSearch(KeptLogsRequest request, const Roster& roster, const Roster& selection, uint64_t seed,
              RequestSender send_request);

  void handle_reply(MemberIndex member, const KeptLogs& logs, TimePoint now);
  /// Returns true once further answers are unlikely or not needed, which takes at least one reply.
  bool poll(PollTimer& timer);
  bool has_reply() const { return !replies_.empty(); }
  /// Prefers a published log, and then the one with the largest frame file.
  /// An unfinished log of a label that its holder has not voted on counts only with `includes_unbound`.
  std::optional<Result> find_result(bool includes_unbound = false) const;

 private:
  void add_member(const std::string& name);

  KeptLogsRequest request_;
  const Roster& roster_;
  RequestSender send_request_;
  std::set<MemberIndex> silent_members_;
  std::map<MemberIndex, KeptLogs> replies_;
  bool is_label_bound_ = false;
  TimePoint request_time_ = kInfinitePast;
  TimePoint deadline_ = kInfiniteFuture;
};

}  // namespace treecast
