#pragma once

#include "protocol/standby/standby_command.h"
#include "sim/fuzz/stream_consumer.h"
#include "sim/fuzz/workload.h"

namespace treecast::sim {

/// What the hosts that run one command with --standby share: its contents, its readers and its history.
struct StandbyFleet {
  /// What the senders of one term have done, in log offsets.
  struct Branch {
    Offset begin = 0;
    Offset confirmed_end = 0;
  };

  explicit StandbyFleet(const WorkloadContext& context);

  const TransferKind kind;
  const std::vector<Bytes> contents;               ///< One element, because every producer replays the same bytes.
  std::map<uint64_t, uint64_t> take_over_offsets;  ///< See StreamConsumer.
  std::deque<StreamConsumer> consumers;
  std::map<uint64_t, Branch> branches;           ///< By Announcement::get_branch_generation().
  std::optional<TransferId> confirmed_transfer;  ///< The stream that has confirmed bytes.
  std::optional<MemberIndex> ejected_member;     ///< Once `eject` has returned.
  std::vector<MemberRecord> delivery;            ///< Of the latest run that has delivered.
};

/// One of several hosts that run the same push or stream with --standby, under a supervisor that repeats a failure.
class StandbyWorkload final : public Workload {
 public:
  static constexpr uint32_t kHostCount = 3;

  StandbyWorkload(const WorkloadContext& context, uint32_t host_index, std::shared_ptr<StandbyFleet> fleet);

  std::string describe_pending_work() override;
  bool is_leader() const override;

 private:
  class MonitorProcess;
  class LeaderProcess;

  bool has_data_to_send() const override { return !has_exited_; }
  SenderTransfer<SenderSource> open_transfer(SenderStore& state, const TransferRequest& request) override;
  TimePoint poll_source(SenderSource& source, TimePoint now) override;
  void start_sender() override;
  void run_applications() override;
  bool is_sole_sender() const override { return false; }
  std::unique_ptr<FrameSink> create_sink(FileSystem&, const TransferIdentity&) const override { return nullptr; }
  bool is_published(MemoryFileSystem&, const TransferIdentity&) const override { return false; }

  /// Each of these follows the end of the previous process.
  void start_monitor();
  void follow_decision(const StandbyDecision& decision);
  /// Throws Violation if this run and one of another term have both confirmed the same offset.
  void check_confirmations(const SenderSession& session);
  void record_delivery(const SenderSession& session);
  void run_readers();
  /// True if the confirmed bytes, or the record, may have lost every copy.
  bool has_lost_half_of_disks() const;

  const uint32_t host_index_;
  const std::shared_ptr<StandbyFleet> fleet_;
  std::optional<StandbyCommand> command_;
  const Node* node_ = nullptr;            ///< Of the latest process.
  Callback next_step_;                    ///< Set once the process has ended.
  bool has_exited_ = false;               ///< With a result that the supervisor does not repeat.
  std::optional<uint64_t> input_offset_;  ///< Unset once the producer has exited.
  TimePoint ejection_time_ = kInfiniteFuture;
};

}  // namespace treecast::sim
