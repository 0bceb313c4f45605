#pragma once

// The rules by which a command with --standby leads, waits or ends. docs/standby.md states them.

#include "base/time.h"
#include "wire/desired_state.h"
#include "wire/standby_messages.h"

namespace treecast {

class SenderSession;
struct Verdict;

enum class StandbyAction : uint8_t {
  // Each of these three starts a run, once a majority hears no sender and has granted its leases.
  kStart,        ///< No leader has begun this command.
  kContinue,     ///< Continues the run StandbyDecision::latest.
  kEndPrevious,  ///< Ends the stream StandbyDecision::latest, which has an earlier base.
  // The others end the command.
  kReportDelivery,
  kReportOwnFailure,  ///< No other sender has continued this host's failed push.
  kYield,             ///< The transfer is cancelled or superseded, so a repetition of the command would fail too.
  kRefuse,            ///< The members follow a sender that this command cannot continue.
};

struct StandbyDecision {
  StandbyAction action = StandbyAction::kStart;
  std::string failure;                 ///< For kYield and kRefuse.
  std::optional<Announcement> latest;  ///< The members' latest announcement of the name.
  Offset durable_end = 0;              ///< The highest that a member has reported for the transfer of `latest`.

  bool starts_run() const { return action <= StandbyAction::kEndPrevious; }
  /// The generation floor of the run, or nullopt if the command's start time orders it as usual.
  std::optional<uint64_t> select_generation_floor(TransferKind kind, uint64_t stored_generation, uint64_t wall_time_us,
                                                  uint64_t random_bits) const;
  /// False if a run that meets a later generation returns to the monitor, and does not retry above it.
  bool may_raise_generation(TransferKind kind) const {
    return kind == TransferKind::kDataset && action == StandbyAction::kStart;
  }
};

/// What a majority of the members has told a standby.
struct FleetObservation {
  std::optional<Announcement> latest;  ///< Verified.
  bool is_sender_running = false;      ///< Most of the members that were asked last hear the sender of `latest`.
  DesiredState record;
  bool is_base_used = false;  ///< The members remember an earlier stream with the command's base.
};

/// How a run of a command with --standby has ended.
struct LeaderOutcome {
  Announcement announcement;
  bool is_delivered = false;
  bool is_superseded = false;  ///< By a later generation.
  bool is_final = false;       ///< By a signal, `cancel` or a usage error.
  bool has_confirmed_bytes = false;

  static LeaderOutcome from_run(const SenderSession& session, const Verdict& verdict);
};

/// One command with --standby, over all of its waits and runs.
class StandbyCommand {
 public:
  struct Inputs {
    TransferKind kind = TransferKind::kDataset;
    std::string name;
    std::string version;                       ///< Empty without --version.
    std::optional<ObjectReference> selection;  ///< The roster that --only selects.
    std::string base;
    bool ends_previous = false;
    TransferId stored_transfer_id = 0;  ///< Of the stream in the state directory.
    bool is_stored_transfer_cancelled = false;
    uint64_t candidate_id = 0;  ///< See LeaderQuery.
    uint8_t dscp = 0;
  };

  explicit StandbyCommand(Inputs inputs) : inputs_(std::move(inputs)) {}

  const Inputs& get_inputs() const { return inputs_; }
  LeaderQuery build_query() const {
    return {.kind = inputs_.kind, .name = inputs_.name, .candidate_id = inputs_.candidate_id, .dscp = inputs_.dscp};
  }
  /// True if the decision about `latest` needs FleetObservation::is_base_used.
  bool has_other_base(const Announcement& latest) const {
    return !inputs_.base.empty() && inputs_.base != latest.transfer.base;
  }
  /// Also remembers the leader's run, so that a later command is recognized as such.
  StandbyDecision decide_action(const FleetObservation& fleet);

  /// Returns true if the command continues as a standby, and false if the run's report is its result.
  bool record_run(const StandbyDecision& decision, const LeaderOutcome& outcome);
  /// A stream's take-over has failed before its run.
  void record_failed_take_over() { ++failed_take_over_count_; }
  /// The time for which the next wait leaves the leases to other standbys.
  Duration compute_candidacy_delay() const;

 private:
  StandbyDecision decide_for_push(const FleetObservation& fleet);
  StandbyDecision decide_for_stream(const FleetObservation& fleet);
  bool is_run_of_this_push(const Announcement& run, bool is_sender_running) const;
  /// Returns why the record bars this push, or an empty string.
  std::string find_later_command(const FleetObservation& fleet, const std::string& label) const;

  const Inputs inputs_;
  std::optional<Announcement> followed_;             ///< The latest known run of this command, on any host.
  uint64_t first_followed_generation_ = UINT64_MAX;  ///< Of the earliest known run of this push.
  std::optional<uint64_t> initial_generation_;       ///< Of the first observation.
  uint64_t failed_generation_ = 0;                   ///< Of this host's latest push, if that has failed.
  uint32_t failed_take_over_count_ = 0;              ///< Since the latest run.
};

}  // namespace treecast
