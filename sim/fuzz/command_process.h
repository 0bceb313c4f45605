#pragma once

#include "protocol/sender/sender_session.h"
#include "protocol/state/clock_survey.h"
#include "sim/fuzz/operator_command.h"
#include "sim/fuzz/virtual_executors.h"
#include "sim/fuzz/world.h"

namespace treecast::sim {

inline const std::string kDatasetName = "dataset";

/// One run of `send`, `rollback`, `revoke` or `retire`: the simulator's counterpart of SendRun.
class CommandProcess final : public Process {
 public:
  /// Throws Error if the state directory makes the command exit at once.
  CommandProcess(Node& node, World& world, Machine& machine, Command command, const Path& source_path);

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  bool has_read_clocks() const { return has_read_clocks_; }
  /// Call once, after has_read_clocks() has become true. Only then does a sender accept `cancel` and `reload`.
  void start_first_operation();
  void cancel();
  /// Returns false if `reload` would have no effect or be refused at once.
  bool request_reload(NodeSet roster);
  /// Call once, after is_finished() has become true.
  void store_outcome();

  const std::string& get_label() const { return transfer_.identity.version; }
  /// Returns nullopt before the verdict, and while the sender waits for the members to store it.
  std::optional<CommandResult> get_result() const;
  bool has_announced_delivery() const;
  uint64_t get_generation() const { return generation_; }
  bool is_finished() const { return operation_ && operation_->is_finished(); }

 private:
  SenderTransfer<SenderSource> open_transfer(const Path& source_path);
  void start_operation(uint64_t generation_floor, const std::optional<SenderSession::Handover>& handover = {});
  void poll_reload(TimePoint now);
  void save_desired_state();
  /// The unselected members that serve a rollback.
  NodeSet find_suppliers() const;
  std::shared_ptr<const Topology> build_topology(NodeSet nodes) const;

  Node& node_;
  World& world_;
  Command command_;
  const TimePoint start_time_ = node_.get_local_time();
  const Signer& signer_ = world_.get_cluster().get_signer();
  VirtualExecutors executors_;
  SenderStore state_;
  RosterQuorum quorum_;
  SenderTransfer<SenderSource> transfer_;
  const uint64_t wall_time_us_;  ///< At start_time_.
  ClockSurvey clock_survey_;
  bool has_read_clocks_ = false;
  std::shared_ptr<const Topology> topology_;
  std::unique_ptr<SenderOperation> operation_;  ///< Null until start_first_operation().
  SenderSession* session_ = nullptr;            ///< operation_, unless that is a withdrawal.
  std::optional<NodeSet> reloaded_roster_;
  TimePoint reload_deadline_;
  std::vector<ObjectReference> stored_rosters_;
  uint64_t generation_ = 0;
};

}  // namespace treecast::sim
