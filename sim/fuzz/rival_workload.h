#pragma once

#include "sim/fuzz/workload.h"

namespace treecast::sim {

/// One of two senders, with separate state, that push different contents under the same few labels to changing subsets
/// of the roster. Runs are killed or cancelled at random, and state is often lost, so generations repeat. Once the
/// faults have ended, the first sender must deliver one of the contents under the first label to every member.
class RivalWorkload final : public Workload {
 public:
  RivalWorkload(const WorkloadContext& context, uint32_t sender_index);

  std::string describe_pending_work() override;

 private:
  bool has_data_to_send() const override;
  SenderTransfer<SenderSource> open_transfer(SenderStore& state, const TransferRequest& request) override;
  RunTopologies prepare_run() override;
  void run_applications() override;
  bool is_sole_sender() const override { return false; }
  std::unique_ptr<FrameSink> create_sink(FileSystem&, const TransferIdentity&) const override { return nullptr; }
  bool is_published(MemoryFileSystem&, const TransferIdentity&) const override { return false; }

  const uint32_t sender_index_;
  std::vector<Bytes> contents_;
  size_t content_index_ = 0;  ///< Of the latest run.
  TimePoint interruption_time_ = kInfiniteFuture;
  /// The deliveries before the latest run, if it began after the end of the faults.
  std::optional<size_t> earlier_delivery_count_;
};

}  // namespace treecast::sim
