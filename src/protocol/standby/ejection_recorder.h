#pragma once

#include <set>

#include "protocol/sender/sender_session.h"

namespace treecast {

enum class LeaderRole : uint8_t {
  kWithoutStandbys,  ///< It only replaces the list of an earlier leader, whose ejections have ended.
  kFirstLeader,
  kSuccessor,  ///< It also repeats the ejections of the leader that it continues.
};

/// Keeps LeaderEjections in the members' record equal to a run's ejections by an operator and for absence.
class EjectionRecorder {
 public:
  EjectionRecorder(RosterQuorum& quorum, const Signer& signer, LeaderRole role)
      : quorum_(quorum), signer_(signer), role_(role) {}

  /// `roster` is that of `session`.
  void poll(SenderSession& session, const Roster& roster, PollTimer& timer);
  /// True once a successor would learn of the operator's ejection of this member, or if the run has no standbys.
  bool is_ejection_stored(const Announcement& run, const std::string& member_name) const;

 private:
  using Entries = std::vector<LeaderEjections::Entry>;

  void inherit_ejections(const LeaderEjections& list, SenderSession& session, const Roster& roster);
  Entries list_ejections(SenderSession& session, const Roster& roster);
  void write_list(const Announcement& run, Entries entries, PollTimer& timer);

  RosterQuorum& quorum_;
  const Signer& signer_;
  const LeaderRole role_;
  std::set<std::string, std::less<>> inherited_names_;  ///< Ejected by an operator, but not yet by this run.
  std::pair<uint64_t, uint64_t> inherited_rank_;        ///< The generation and sequence number of the list read last.
  uint64_t sequence_number_ = 0;
  uint64_t checked_revision_ = 0;               ///< Of the record.
  std::optional<uint64_t> uncounted_revision_;  ///< The quorum's at the latest write, whose votes precede that write.
  TimePoint check_time_ = kInfinitePast;
  TimePoint absence_write_time_ = kInfinitePast;
};

}  // namespace treecast
