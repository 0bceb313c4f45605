#pragma once

#include "sim/core/stall_meter.h"
#include "sim/fuzz/label_checker.h"
#include "sim/fuzz/transfer_checker.h"
#include "sim/fuzz/world_options.h"
#include "storage/source/sender_transfer.h"

namespace treecast::sim {

inline const Path kStateDirectory = "/state";

struct WorkloadContext {
  const WorldOptions& options;
  Cluster& cluster;
  std::deque<Machine>& receivers;
  Random& random;
  LabelChecker& label_checker;
  const bool& have_faults_ended;
};

/// See SenderSession::Inputs.
struct RunTopologies {
  std::shared_ptr<const Topology> members;
  std::shared_ptr<const Topology> voters;
};

template <typename Source>
SenderTransfer<SenderSource> upcast_transfer(SenderTransfer<Source> transfer) {
  return {transfer.identity,      transfer.is_resumed, std::move(transfer.source), std::move(transfer.journal),
          transfer.known_binding, transfer.log_key,    transfer.is_label_reused};
}

/// The sender of a dataset or a stream, the operator who repeats a failed send, and the applications at the receivers.
class Workload : public DiskReader {
 public:
  /// The sender alternates between the cluster's sender nodes 2 * sender_index and 2 * sender_index + 1.
  Workload(const WorkloadContext& context, TransferKind kind, std::string name, uint32_t sender_index);

  /// Starts and stops the sender, and checks what applications see. Throws Violation.
  void run_step();
  void check_message(const Message& message);
  /// Describes what remains to be done once all faults have ended; empty if nothing does.
  virtual std::string describe_pending_work() = 0;
  /// The same for the notices of the members that the last delivery lists as ejected.
  std::string describe_missing_notice() const;

  Machine& get_sender_machine() { return sender_; }
  /// True while this host runs the transfer for its standbys.
  virtual bool is_leader() const { return false; }
  /// Replaces the sender with one that has no state, if the workload supports that.
  virtual void destroy_sender() {}
  /// True if a majority follows the running sender, which has the latest key.
  bool may_remove_earlier_keys() const;
  /// Returns nullopt unless the sender's state is one that restore_sender() supports.
  virtual std::optional<MemoryFileSystem> back_up_sender() const { return sender_.file_system.copy_durable_state(); }
  /// Restarts the sender with a result of back_up_sender().
  virtual void restore_sender(const MemoryFileSystem& backup);
  /// Kills the sender; its next run has another address.
  void change_sender_address();
  /// Edits the roster file, and reloads it if the sender is running.
  void change_roster(const RangeSet& omitted_nodes);
  /// These two functions require a running sender.
  bool eject_member(MemberIndex member);
  const MemberRecord& get_record(NodeIndex node) const;
  /// Returns nullptr while the sender is down.
  const SenderSession* get_session() const;
  /// The runs that ended with a failed verdict.
  const std::vector<std::string>& get_failures() const { return failures_; }
  /// The member records, by node index, of each run that ended with the verdict "delivered".
  const std::vector<std::vector<MemberRecord>>& get_deliveries() const { return deliveries_; }
  /// The longest time for which the sender's confirmed offset for `member` did not advance with data outstanding.
  Duration get_longest_stall(MemberIndex member) const { return longest_stalls_[member]; }

 protected:
  virtual bool has_data_to_send() const = 0;
  virtual SenderTransfer<SenderSource> open_transfer(SenderStore& state, const TransferRequest& request) = 0;
  /// Called before the sender opens its state.
  virtual RunTopologies prepare_run() { return {topology_}; }
  /// False if another sender may replace this one's transfers, which a TransferChecker would take for data loss.
  virtual bool is_sole_sender() const { return true; }
  /// Called after each poll of the sender. Returns the next deadline.
  virtual TimePoint poll_source(SenderSource& /*source*/, TimePoint /*now*/) { return kInfiniteFuture; }
  virtual void run_applications() = 0;
  virtual void start_sender();

  /// Returns false if the sender is not running or has a verdict.
  bool cancel_send();
  void delay_next_run(Duration delay) { retry_time_ = context_.cluster.get_time() + delay; }

  /// Of the roster file, which a running sender may not have loaded.
  const std::shared_ptr<const Topology>& get_topology() const { return topology_; }
  /// Returns `index`, with a suffix once damaged votes have made the operator choose new labels.
  std::string format_label(size_t index) const;
  std::string describe_sender() const;
  /// Returns nullopt if the receiver is down or has no transfer of this workload.
  std::optional<TransferSnapshot> find_snapshot(MemberIndex member) const;
  std::string describe_receiver(MemberIndex member) const;

  WorkloadContext context_;
  const std::string name_;

 private:
  class SenderProcess;

  void finish_sender(SenderProcess& process);
  /// Demands that a push beyond --max-ejected has published at a majority, if one was healthy throughout.
  void check_ejection_excess(const SenderProcess& process) const;
  void measure_stalls();
  /// Demands that an ejected member shows its notice while it and the sender are healthy.
  void check_notices();
  bool shows_notice(MemberIndex member, const TransferIdentity& transfer) const;
  /// True if half of the members have a damaged vote, so that the label may never get its majority.
  bool is_blocked_by_abstentions() const;
  /// Cancels such a send, and demands that its failure advises a new label.
  void replace_blocked_label();
  /// True if the sender waits for a roster of which every copy was destroyed.
  bool is_blocked_by_lost_roster() const;
  /// Demands that such a sender advises --force-roster, and restarts it with that option.
  void replace_lost_roster();

  TransferKind kind_;
  uint32_t first_sender_node_;
  Machine sender_;
  std::shared_ptr<const Topology> topology_ = context_.cluster.get_topology();
  uint64_t generation_floor_ = 1;  ///< For the next run.
  uint32_t address_change_count_ = 0;
  uint32_t label_change_count_ = 0;
  ConditionTimer abstention_timer_;
  ConditionTimer lost_roster_timer_;
  bool forces_roster_ = false;  ///< Until the next delivery.
  TimePoint retry_time_;
  std::map<TransferId, TransferChecker> checkers_;
  std::vector<std::string> failures_;
  std::vector<std::vector<MemberRecord>> deliveries_;
  TransferIdentity delivered_transfer_;  ///< Of the last delivery.
  std::vector<ConditionTimer> notice_timers_;
  std::vector<StallMeter> stall_meters_;
  std::vector<Duration> longest_stalls_;
};

}  // namespace treecast::sim
