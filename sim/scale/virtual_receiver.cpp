#include "sim/scale/virtual_receiver.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace treecast::sim {
namespace {

/// Writes frames in the order of their completion at the disk's rate, and syncs them. Stored bytes need no
/// re-verification.
class VirtualReplica final : public VirtualLogReader<Replica> {
 public:
  VirtualReplica(Node& node, const VirtualLog& log, VirtualDisk& disk) : node_(node), log_(log), disk_(disk) {
    schedule(disk.sync_latency, [this] {
      status_.is_open = true;
      finish_write({0, disk_.durable_end});
      finish_sync(disk_.durable_end);
    });
  }

  const ReplicaStatus& get_status() const override { return status_; }
  const RangeSet& get_received() const override { return available_; }
  const RangeSet& get_stored() const override { return written_; }
  uint64_t write(Range range, ByteView) override {
    TREECAST_CHECK(status_.is_open && range.end <= log_.end);
    allocate_frame(range.begin);
    const uint64_t new_byte_count = available_.insert(range);
    if (new_byte_count == 0) return 0;
    for (Offset begin = log_.round_down_to_frame(range.begin); begin < range.end; begin += log_.frame_size) {
      const Range frame{begin, std::min(begin + log_.frame_size, log_.end)};
      if (!available_.contains(frame) || complete_.insert(frame) == 0) continue;
      status_.backlog_size += frame.size();
      write_queue_.push_back(frame);
      if (write_queue_.size() == 1) start_write();
    }
    return new_byte_count;
  }
  void skip(Range range) override { status_.literal_end = std::max(status_.literal_end, range.end); }
  void set_live_cursor(std::optional<Offset> frame_begin) override {
    if (status_.live_range) available_.erase({status_.live_range->end, frame_begin.value_or(kMaxOffset)});
    available_.insert_all(complete_);
    status_.live_range.reset();
    if (frame_begin) status_.live_range = Range{*frame_begin, *frame_begin};
    update_cursors();
  }
  void save_announcement(const Signed<Announcement>& announcement) override {
    disk_.transfer->announcement = announcement;
    if (const auto& binding = announcement.value.binding) {
      status_.label = {binding->value.checksum, binding, binding->value.is_final()};
    }
  }
  void save_notice(const Signed<Notice>& notice) override { disk_.transfer->notice = notice; }

 private:
  /// Returns a function that calls `callback` unless this object has been destroyed.
  Callback bind_to_lifetime(auto callback) {
    return [lifetime = std::weak_ptr(lifetime_), callback] {
      if (!lifetime.expired()) callback();
    };
  }

  void schedule(Duration delay, auto callback) {
    node_.schedule(node_.get_virtual_time() + delay, bind_to_lifetime(callback));
  }

  /// A frame occupies memory from its first byte until it is written or discarded.
  void allocate_frame(Offset offset) {
    if (!buffered_frames_.insert(log_.round_down_to_frame(offset)).second) return;
    if (buffered_frames_.size() * log_.frame_size <= disk_.peak_memory_size) return;
    std::erase_if(buffered_frames_, [&](Offset begin) {
      return written_.contains_value(begin) ||
             (available_.find_first_overlap({begin, begin + log_.frame_size}).empty() &&
              begin != log_.round_down_to_frame(offset));
    });
    const uint64_t added_size = Range{disk_.peak_memory_size, buffered_frames_.size() * log_.frame_size}.size();
    if (added_size > 0) node_.charge_allocation(added_size);
    disk_.peak_memory_size += added_size;
  }

  void start_write() {
    const Range frame = write_queue_.front();
    node_.schedule_storage_job(frame.size(), disk_.write_rate.get_transmission_time(frame.size()),
                               bind_to_lifetime([this, frame] {
                                 status_.backlog_size -= frame.size();
                                 write_queue_.pop_front();
                                 if (!write_queue_.empty()) start_write();
                                 finish_write(frame);
                               }));
  }

  void update_cursors() {
    status_.consumed_end = written_.get_contiguous_end(0);
    std::optional<Range>& live = status_.live_range;
    if (live) live->end = written_.get_contiguous_end(live->end);
    if (live && status_.consumed_end >= live->begin) live.reset();
  }

  void finish_write(Range frames) {
    for (RangeSet* set : {&written_, &complete_, &available_}) set->insert(frames);
    update_cursors();
    if (status_.consumed_end == log_.end) return start_sync();
    if (std::exchange(is_sync_scheduled_, true)) return;
    schedule(std::max(last_sync_time_ + disk_.sync_interval - node_.get_virtual_time(), 0ns), [this] { start_sync(); });
  }

  void start_sync() {
    is_sync_scheduled_ = false;
    last_sync_time_ = node_.get_virtual_time();
    schedule(disk_.sync_latency, [this, end = status_.consumed_end] { finish_sync(end); });
  }

  void finish_sync(Offset end) {
    status_.durable_end = disk_.durable_end = end;
    status_.durable_content_size = end;
    if (end < log_.end) return;
    status_.published_digest = VirtualLog::kDigest;
    if (!disk_.completion_time) disk_.completion_time = node_.get_virtual_time();
  }

  Node& node_;
  const VirtualLog& log_;
  VirtualDisk& disk_;
  ReplicaStatus status_;
  RangeSet written_;
  std::set<Offset> buffered_frames_;  ///< Their begins. Released frames are removed only at a new peak.
  RangeSet complete_;                 ///< The frames that are written or queued.
  std::deque<Range> write_queue_;     ///< The first frame is being written.
  bool is_sync_scheduled_ = false;
  TimePoint last_sync_time_ = kInfinitePast;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace

std::vector<StoredTransfer> VirtualStorage::load_transfers() {
  return disk_.transfer ? std::vector{*disk_.transfer} : std::vector<StoredTransfer>();
}

void VirtualStorage::save_state(DesiredState state, VersionGoal, std::function<void(StoredVersions)> callback) {
  node_.schedule(node_.get_virtual_time() + disk_.sync_latency, [this, state, callback] {
    disk_.states = {state};
    callback({});
  });
}

void VirtualStorage::load_label(const std::string&, const std::string&, std::function<void(LocalLabel)> callback) {
  node_.schedule(node_.get_virtual_time(), [callback] { callback({.has_dataset = true}); });
}

std::shared_ptr<const TopologyLoad> VirtualStorage::load_roster(const Announcement& announcement,
                                                                std::optional<Bytes> fetched_roster) {
  const Digest& digest = announcement.roster.digest;
  if (fetched_roster) disk_.cached_rosters.insert(digest);
  return std::make_shared<TopologyLoad>(
      TopologyLoad{false, disk_.cached_rosters.contains(digest) ? log_.topologies.at(digest) : nullptr});
}

std::unique_ptr<Replica> VirtualStorage::open_replica(const Signed<Announcement>& announcement) {
  if (!disk_.transfer) disk_.transfer.emplace();
  disk_.transfer->announcement = announcement;
  return std::make_unique<VirtualReplica>(node_, log_, disk_);
}

}  // namespace treecast::sim
