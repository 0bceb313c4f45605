#pragma once

#include "sim/fuzz/workload.h"
#include "storage/stream/spool_reader.h"

namespace treecast::sim {

/// A bursty producer that resumes with an overlap, and one reader at each receiver that resumes at its offset.
class StreamWorkload final : public Workload {
 public:
  explicit StreamWorkload(const WorkloadContext& context);

  std::string describe_pending_work() override;

 private:
  struct Reader {
    std::unique_ptr<SpoolReader> spool;
    uint64_t offset = 0;
    uint64_t power_cut_count = 0;
    uint64_t data_loss_count = 0;
    SpoolReadState state = SpoolReadState::kNotBegun;
  };

  std::unique_ptr<FrameSink> create_sink(FileSystem& disk, const TransferIdentity& transfer) const override;
  bool is_published(MemoryFileSystem& disk, const TransferIdentity& transfer) const override;
  bool has_data_to_send() const override { return get_deliveries().empty(); }
  SenderTransfer<SenderSource> open_transfer(SenderStore& state, const TransferRequest& request) override;
  TimePoint poll_source(SenderSource& source, TimePoint now) override;
  void run_applications() override;

  void run_producer();
  void run_reader(MemberIndex member);
  /// True if a member lost released data and cannot be ejected, so that the stream rightly waits forever.
  bool is_blocked_by_ejection_limit() const;

  Bytes input_;
  uint64_t produced_offset_ = 0;
  uint64_t appended_offset_ = 0;
  uint64_t spooled_offset_ = 0;
  bool is_input_closed_ = false;
  TimePoint next_burst_time_;
  std::vector<Reader> readers_;
};

}  // namespace treecast::sim
