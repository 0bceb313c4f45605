#include "sim/scale/virtual_receiver.h"

#include <algorithm>
#include <deque>
#include <utility>

namespace treecast::sim {
namespace {

/// Writes frames in the order of their completion at the disk's rate, and syncs them. Stored bytes need no
/// re-verification. The skipped bytes of written frames are verified in log order, at the disk's read rate.
class VirtualReplica final : public VirtualLogReader<Replica> {
 public:
  VirtualReplica(Node& node, const VirtualLog& log, VirtualDisk& disk) : node_(node), log_(log), disk_(disk) {
    schedule(disk.sync_latency, [this] {
      status_.is_open = true;
      status_.has_base = disk_.lost_base_share < 1;
      available_.insert({0, disk_.durable_end});
      finish_write({0, disk_.durable_end});
      finish_sync(disk_.durable_end);
    });
  }

  const ReplicaStatus& get_status() const override { return status_; }
  const RangeSet& get_received() const override { return received_; }
  const RangeSet& get_stored() const override { return written_; }
  uint64_t write(Range range, ByteView) override {
    TREECAST_CHECK(status_.is_open && range.end <= log_.end);
    if (!log_.reusable.contains_value(log_.round_down_to_frame(range.begin) + log_.frame_size / 2))
      allocate_frame(range.begin);
    available_.insert(range);
    return receive_range(range);
  }
  void skip(Range range) override {
    RangeSet skipped{range};
    skipped.erase_all(received_);
    unverified_.insert_all(skipped);
    receive_range(range);
  }
  void set_live_cursor(std::optional<Offset> frame_begin) override {
    if (status_.live_range) {
      RangeSet dropped{{status_.live_range->end, frame_begin.value_or(kMaxOffset)}};
      for (const RangeSet* kept : {&complete_, &unverified_}) dropped.erase_all(*kept);
      for (RangeSet* set : {&received_, &available_}) set->erase_all(dropped);
    }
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

  /// Queues the frames that `range` completes, and returns the count of its new bytes.
  uint64_t receive_range(Range range) {
    const uint64_t new_byte_count = received_.insert(range);
    if (new_byte_count == 0) return 0;
    for (Offset begin = log_.round_down_to_frame(range.begin); begin < range.end; begin += log_.frame_size) {
      const Range frame{begin, std::min(begin + log_.frame_size, log_.end)};
      if (!received_.contains(frame) || complete_.contains(frame)) continue;
      const uint64_t size = Range{unverified_.count_values(frame), complete_.insert(frame)}.size();
      queued_size_ += size;
      update_backlog_size();
      write_queue_.emplace_back(frame, size);
      if (write_queue_.size() == 1) start_write();
    }
    return new_byte_count;
  }

  void start_verification() {
    const Range range = unverified_.find_first_overlap({0, status_.consumed_end});
    if (range.empty() || std::exchange(is_verifying_, true)) return;
    const uint64_t size = status_.has_base ? range.size() : 0;
    node_.schedule_storage_job(size, disk_.read_rate.get_transmission_time(size),
                               bind_to_lifetime([this, range] { finish_verification(range); }));
  }

  void finish_verification(Range range) {
    is_verifying_ = false;
    unverified_.erase(range);
    if (node_.get_random().draw_boolean(disk_.lost_base_share)) {
      for (RangeSet* set : {&received_, &available_, &complete_}) set->erase(range);
      rejected_.insert(range);
      status_.literal_end = std::max(status_.literal_end, range.end);
    } else {
      available_.insert(range);
      status_.reused_byte_count += range.size();
    }
    start_verification();
    schedule_sync();
  }

  void update_backlog_size() { status_.backlog_size = status_.is_awaiting_local_job ? 0 : queued_size_; }

  void start_write() {
    const uint64_t size = write_queue_.front().second;
    const Duration linking_time = write_queue_.front().first.begin == 0 ? disk_.linking_time : 0s;
    status_.is_awaiting_local_job = linking_time > 0s;
    update_backlog_size();
    node_.schedule_storage_job(size, disk_.write_rate.get_transmission_time(size) + linking_time,
                               bind_to_lifetime([this, size, frame = write_queue_.front().first] {
                                 queued_size_ -= size;
                                 status_.is_awaiting_local_job = false;
                                 update_backlog_size();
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
    for (RangeSet* set : {&written_, &complete_, &received_}) set->insert(frames);
    rejected_.erase(frames);
    update_cursors();
    start_verification();
    schedule_sync();
  }

  Offset find_verified_end() const {
    Offset end = status_.consumed_end;
    for (const RangeSet* set : {&unverified_, &rejected_}) {
      if (!set->empty()) end = std::min(end, log_.round_down_to_frame(set->get_ranges().front().begin));
    }
    return end;
  }

  void schedule_sync() {
    status_.rejected = {rejected_.find_first_overlap({0, kMaxOffset}).begin, rejected_.get_upper_bound()};
    if (find_verified_end() == log_.end) return start_sync();
    if (std::exchange(is_sync_scheduled_, true)) return;
    schedule(std::max(last_sync_time_ + disk_.sync_interval - node_.get_virtual_time(), 0ns), [this] { start_sync(); });
  }

  void start_sync() {
    is_sync_scheduled_ = false;
    last_sync_time_ = node_.get_virtual_time();
    schedule(disk_.sync_latency, [this, end = find_verified_end()] { finish_sync(end); });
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
  std::deque<std::pair<Range, uint64_t>> write_queue_;  ///< Frames and their sizes on disk. The first is being written.
  RangeSet received_;
  RangeSet unverified_;  ///< Skipped bytes.
  RangeSet rejected_;
  uint64_t queued_size_ = 0;  ///< Of write_queue_.
  bool is_verifying_ = false;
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
