#pragma once

#include <map>

#include "wire/summary.h"

namespace treecast {

/// The sender's knowledge of one roster member. Offsets are log offsets.
struct MemberRecord {
  Offset confirmed_end = 0;                 ///< Reset when the member restarts.
  std::optional<TimePoint> last_seen_time;  ///< When a report last named the member.
  std::optional<TimePoint> published_time;  ///< When its claim of publication arrived. Reset when it restarts.
  std::optional<Notice> notice;             ///< The latest journalled decision.
  bool is_notice_acknowledged = false;
  uint64_t first_offset = 0;  ///< The highest of its registrations, which can arrive in any order. A content offset.
  bool was_seen_before_reload = false;
  uint32_t restart_count = 0;
  std::optional<Signature> receipt;  ///< Verified.

  bool was_seen() const { return last_seen_time || was_seen_before_reload; }
  bool is_ejected() const { return notice && notice->reason; }
};

struct MemberEvent {
  enum class Kind : uint8_t { kJoined, kRestarted, kPublished, kEjected, kReadmitted };

  Kind kind = Kind::kJoined;
  MemberIndex member = 0;
};

struct Verdict {
  /// True if at least one member remains and all that remain have published. Member records no longer change,
  /// except for is_notice_acknowledged and receipt.
  bool is_delivered = false;
  std::string failure;  ///< If not delivered: the phase and the likely causes.
  TimePoint time;
  bool is_usage_error = false;  ///< The record refuses what the operator has asked for.
  bool is_state_stale =
      false;  ///< The transfer is cancelled or contradicts the members' copies, and must not be resumed.
  std::optional<Signed<LabelBinding>> conflicting_binding;  ///< Set if this binding made the sender cancel the push.
  /// Of the run that has superseded a push. The next push begins later than that run, so it must exceed this.
  std::optional<uint64_t> superseding_generation;
  bool is_cancelled = false;    ///< By the operator.
  bool is_superseded = false;   ///< By a run that began later, which a repetition of this one would undo.
  bool is_unconfirmed = false;  ///< Too few members have confirmed that they stored the delivery or the cancellation.
  bool is_stopped = false;      ///< By a signal, and not by an error.
};

struct SessionProgress {
  Offset sent_end = 0;
  Offset confirmed_end = 0;   ///< The highest offset that all remaining members have confirmed at one time.
  Offset release_offset = 0;  ///< As announced. For a stream, it follows confirmed_end once that is durable.
  Rate rate;                  ///< The pacing rate.
  RateLimitCause cause = RateLimitCause::kProbing;
  std::optional<MemberIndex> limiting_member;
  SubtreeStatistics statistics;  ///< Of the whole tree.
  std::vector<ConditionSet> conditions;
  bool is_confirmation_suspended = false;  ///< A stream's remaining members are too few to confirm bytes.
};

/// The members that were ever in each condition.
using ConditionHistory = std::map<Condition, RangeSet>;

}  // namespace treecast
