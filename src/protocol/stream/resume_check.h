#pragma once

#include "protocol/log_store.h"
#include "protocol/sender/sender_status.h"
#include "protocol/stream/stream_survey.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Asks the members whether a stored stream may continue, before its sender announces or signs anything. A member
/// objects if it holds frames that the sender lacks, or follows another sender. The answers are unsigned, so a majority
/// overrules them, and a failure leaves the sender's state as it is.
class ResumeCheck {
 public:
  struct Result {
    std::optional<std::string> failure;
    bool is_cancelled = false;      ///< A member has shown the stream's signed cancellation.
    bool has_other_roster = false;  ///< A member's announcement names another roster than this run.
    bool is_superseded = false;     ///< With a failure: a member follows a take-over or a later stream.
  };

  /// Half of the roster suffices if none objects, because it intersects every majority: after `timeout`, or at once if
  /// all silent members are ejected.
  ResumeCheck(const TransferContext& context, std::vector<PublicKey> trusted_keys, const LogSource& source,
              const std::vector<MemberRecord>& members, NeighbourBudget budget, Duration timeout, TimePoint now);

  void handle_message(const Message& message, TimePoint now) { survey_.handle_message(message, now); }
  /// Returns nullopt while answers are awaited.
  std::optional<Result> poll(PollTimer& timer);

 private:
  std::optional<std::string> find_objection(const StreamSurvey::Respondent& member) const;

  const TransferContext& context_;
  const LogSource& source_;
  const std::vector<MemberRecord>& members_;
  const Duration timeout_;
  const TimePoint deadline_;
  TimePoint warning_time_;
  StreamSurvey survey_;
};

}  // namespace treecast
