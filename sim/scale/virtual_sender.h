#pragma once

#include "protocol/timeline/timeline_recorder.h"
#include "sim/core/roster_subset.h"
#include "sim/scale/virtual_log.h"

namespace treecast::sim {

struct VirtualSenderOptions {
  Announcement announcement;  ///< The sender fills in the transfer, the generation and the addresses.
  SenderPolicy policy;
  std::optional<Rate> stream_rate;  ///< The producer's rate. Unset for a dataset.
  std::optional<Rate> read_rate;    ///< Of a dataset. Unlimited if unset.
  uint64_t stream_buffer_size = 2'000'000'000;
};

/// The sender's state that survives a restart.
struct VirtualSenderDisk {
  uint64_t generation = 0;
  SourceStatus source_status;
  std::vector<Notice> notices;
  Bytes recorded_roster;
};

/// A dataset, or a stream whose producer writes one frame at a time.
class VirtualSource final : public VirtualLogReader<LogSource> {
 public:
  VirtualSource(Node& node, const VirtualLog& log, const VirtualSenderOptions& options, SourceStatus& status);

  const SourceStatus& get_status() const override { return status_; }
  const RangeSet& get_reusable() const override { return has_base_ ? reusable_ : LogSource::get_reusable(); }
  void set_has_base(bool has_base) override { has_base_ = has_base; }
  void set_read_ahead_end(Offset offset) override;
  Offset find_frame_begin(Offset offset) const override {
    return log_.round_down_to_frame(std::min(offset, log_.end - 1));
  }
  void release(Offset offset) override;

 private:
  void produce_stream_frame();
  void extend_log(Offset end);
  void update_buffer_usage();

  Node& node_;
  const VirtualLog& log_;
  const VirtualSenderOptions& options_;
  SourceStatus& status_;
  RangeSet reusable_;
  bool has_base_ = true;
  bool is_reading_ = false;
};

/// The production sender on a virtual source and journal.
class VirtualSender final : public Process, private MembershipJournal {
 public:
  VirtualSender(Node& node, Cluster& cluster, const VirtualLog& log, const VirtualSenderOptions& options,
                VirtualSenderDisk& disk);

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    if (!session_->is_finished()) session_->handle_message(message, source_address, now);
  }
  TimePoint poll(TimePoint now) override;

  const SenderSession& get_session() const { return *session_; }
  const MemberRecord& get_record(NodeIndex node) const { return nodes_->get_record(*session_, node); }
  const TimelineRecord& get_timeline() const { return timeline_.get_record(); }
  /// In virtual time.
  std::optional<TimePoint> get_verdict_time() const { return verdict_time_; }

 private:
  void start_session(const std::optional<SenderSession::Handover>& handover);
  void append(const Notice& notice) override;
  const std::vector<Notice>& get_durable_notices() const override { return disk_.notices; }
  void record_roster(const Bytes& encoded_roster) override { disk_.recorded_roster = encoded_roster; }
  const Bytes& get_recorded_roster() const override { return disk_.recorded_roster; }
  const std::optional<std::string>& get_error() const override { return disk_.source_status.error; }

  Node& node_;
  Cluster& cluster_;
  const VirtualLog& log_;
  const VirtualSenderOptions& options_;
  VirtualSenderDisk& disk_;
  VirtualSource source_;
  std::shared_ptr<const Topology> topology_;
  std::shared_ptr<const Topology> reloaded_topology_ = log_.topology;
  RosterQuorum quorum_;
  std::optional<NodeMap> nodes_;
  TimelineRecorder timeline_{node_.get_local_time()};
  std::optional<SenderSession> session_;
  std::optional<TimePoint> verdict_time_;
};

}  // namespace treecast::sim
