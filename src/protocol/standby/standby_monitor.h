#pragma once

#include "protocol/standby/leader_survey.h"
#include "protocol/standby/standby_command.h"
#include "protocol/state/roster_quorum.h"
#include "protocol/stream/stream_survey.h"

namespace treecast {

/// Surveys the members for a StandbyCommand, until that should start a run or end. It never contacts the leader.
///
///   watching --half of a sample has lost the sender--> suspecting --a majority has--> campaigning
///            --a majority grants its leases--> elected --the record still allows the run--> decision
///
/// Any survey that contradicts a step leads back. Of two campaigning standbys, the one with the higher id withdraws.
class StandbyMonitor {
 public:
  struct Inputs {
    RosterQuorum::Inputs quorum;  ///< With an empty record.
    std::shared_ptr<const Topology> selected_topology;
    Duration eject_after{};
  };

  StandbyMonitor(Environment& environment, StandbyCommand& command, Inputs inputs, TimePoint now);

  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  std::optional<StandbyDecision> poll(PollTimer& timer);

 private:
  enum class State : uint8_t { kWatching, kSuspecting, kCampaigning, kElected };

  /// Of the replies to one survey.
  struct Tally {
    size_t reply_count = 0;
    size_t hearing_count = 0;    ///< Members that have just received a tick of the latest run.
    size_t lost_count = 0;       ///< Members that follow no running sender.
    size_t granted_count = 0;    ///< Of `lost_count`: those whose lease this standby holds.
    size_t untrusted_count = 0;  ///< Members that follow a later run of an unknown key.
    bool has_preferred_candidate = false;
  };

  void start_survey();
  void finish_survey(PollTimer& timer);
  State select_state(const Tally& tally, TimePoint now) const;
  Tally count_replies(TimePoint now);
  /// Makes `announcement` the latest if it is later and authentic.
  void merge_announcement(const Signed<Announcement>& announcement, TimePoint now);
  bool has_lost_sender(const LeaderReply& reply, TimePoint now) const;
  /// How long the latest run must be silent.
  Duration get_leader_timeout() const;
  /// How old the latest run must be. Nonzero only after a take-over that has added no byte.
  Duration compute_min_run_age() const;
  void start_read(TimePoint now);
  void poll_read(PollTimer& timer);
  bool needs_history() const;
  std::optional<StandbyDecision> decide_action(TimePoint now);
  bool is_majority(size_t count) const { return 2 * count > inputs_.selected_topology->roster.members.size(); }
  void log_change(LogLevel level, const std::string& text);

  Environment& environment_;
  StandbyCommand& command_;
  const Inputs inputs_;
  const Verifier verifier_;
  const NeighbourBudget budget_;
  const TimePoint candidacy_time_;  ///< It requests no lease before this time.

  State state_ = State::kSuspecting;
  std::optional<LeaderSurvey> survey_;
  TimePoint survey_time_ = kInfinitePast;
  size_t sample_index_ = 0;  ///< Of the sample's first member.
  TimePoint sample_change_time_ = kInfinitePast;
  bool has_surveyed_majority_ = false;
  bool is_key_unknown_ = false;

  std::optional<RosterQuorum> quorum_;  ///< Set during a read of the record.
  std::optional<StreamSurvey> history_survey_;
  std::optional<TimePoint> read_time_;  ///< When the latest read ended.
  TimePoint read_warning_time_;
  bool has_read_history_ = false;

  FleetObservation fleet_;
  TimePoint latest_time_;  ///< When this standby learned of the generation of fleet_.latest.
  Offset durable_end_ = 0;
  bool has_seen_fence_lease_ = false;  ///< A standby has sent the latest fence, and not an operator.
  bool is_decision_due_ = false;
  std::string logged_text_;
};

}  // namespace treecast
