#pragma once

#include "sim/fuzz/stream_consumer.h"
#include "sim/fuzz/stream_gate_checker.h"
#include "sim/fuzz/workload.h"

namespace treecast::sim {

/// A bursty producer that resumes with an overlap, and one reader at each receiver.
class StreamWorkload final : public Workload {
 public:
  explicit StreamWorkload(const WorkloadContext& context);

  std::string describe_pending_work() override;
  void destroy_sender() override;
  std::optional<MemoryFileSystem> back_up_sender() const override;
  /// The operator takes the stream over, either at once or after a resumed run has failed.
  void restore_sender(const MemoryFileSystem& backup) override;

 private:
  class TakeOverProcess;
  /// The log that a sender's run has continued.
  struct RunOrigin {
    uint64_t run_id = 0;  ///< Of its last frame.
    Offset end = 0;
  };

  std::unique_ptr<FrameSink> create_sink(FileSystem& disk, const TransferIdentity& transfer) const override;
  bool is_published(MemoryFileSystem& disk, const TransferIdentity& transfer) const override;
  bool holds_other_branch(MemoryFileSystem& disk, const TransferIdentity& transfer) const override;
  bool has_data_to_send() const override { return get_deliveries().empty() && !is_stream_lost_; }
  SenderTransfer<SenderSource> open_transfer(SenderStore& state, const TransferRequest& request) override;
  TimePoint poll_source(SenderSource& source, TimePoint now) override;
  void run_applications() override;
  void start_sender() override;

  void record_run(uint64_t run_id, const SenderStore& state, TransferId transfer_id, Offset produced_end);
  void run_producer();
  void record_confirmed_offset(const SenderSource& source);
  uint64_t count_data_losses() const;
  /// The operator resets a member that holds an abandoned branch.
  void reset_forked_member(MemberIndex member);
  /// A take-over has found no frame.
  void abandon_stream();
  /// True if the sender is running, some data is confirmed, and some input remains.
  bool is_mid_stream() const;
  /// Checks that a sender that continues after `last_header` abandons no confirmed byte, and starts its branch.
  Bytes& add_branch(const FrameHeader& last_header);
  /// The producer replays other bytes than before, so that a reader that changes the branch is detected.
  void finish_take_over(const FrameHeader& last_header);
  /// True if a member lost released data and cannot be ejected, so that the stream rightly waits forever.
  bool is_blocked_by_ejection_limit() const;

  std::vector<Bytes> branches_;                     ///< See StreamConsumer.
  std::map<uint64_t, uint64_t> take_over_offsets_;  ///< Likewise.
  uint64_t take_over_offset_ = 0;                   ///< The end of the last frame that the latest take-over imported.
  std::map<uint64_t, RunOrigin> run_origins_;       ///< By run id.
  uint64_t latest_run_id_ = 0;
  size_t opening_count_ = 0;  ///< Calls of open_transfer(), including those that have failed.
  std::optional<TransferId> selected_transfer_id_;
  bool needs_take_over_ = false;
  bool is_stream_lost_ = false;
  /// From a restore to the next take-over: the number of runs that had failed before.
  std::optional<size_t> failure_count_at_restore_;
  /// Of a restored spool, until the members have let its sender continue.
  std::optional<FrameHeader> restored_header_;
  bool is_restore_unchecked_ = false;
  bool has_restored_sender_ = false;
  uint64_t produced_offset_ = 0;
  uint64_t appended_offset_ = 0;
  uint64_t spooled_offset_ = 0;
  /// The content offset that a majority of the whole cluster has confirmed since count_data_losses() became
  /// data_loss_count_. Zero after a run with a smaller roster, whose majority may lack those bytes.
  uint64_t confirmed_offset_ = 0;
  uint64_t data_loss_count_ = 0;
  bool is_input_closed_ = false;
  TimePoint next_burst_time_;
  std::deque<StreamConsumer> consumers_;
  StreamGateChecker gate_checker_;
  /// For each member that was seen to lack bytes before the stream's end: its data loss count at that time.
  std::map<MemberIndex, uint64_t> late_members_;
};

}  // namespace treecast::sim
