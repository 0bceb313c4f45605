#include "sim/scale/virtual_sender.h"

namespace treecast::sim {
namespace {

constexpr TransferId kTransferId = 0x1122334455667788;
constexpr Duration kJournalLatency = 5ms;
constexpr uint64_t kFramesPerRead = 4;

Announcement build_announcement(Cluster& cluster, const VirtualSenderOptions& options, uint64_t generation) {
  Announcement announcement = options.announcement;
  announcement.transfer = {.id = kTransferId,
                           .kind = options.stream_rate ? TransferKind::kStream : TransferKind::kDataset,
                           .name = "simulated",
                           .version = "1"};
  announcement.transfer.has_generated_label = true;
  announcement.generation = generation;
  announcement.scope = TransferScope::kFleet;
  return cluster.complete_announcement(announcement, cluster.get_sender());
}

}  // namespace

VirtualSource::VirtualSource(Node& node, const VirtualLog& log, const VirtualSenderOptions& options,
                             SourceStatus& status)
    : node_(node), log_(log), options_(options), status_(status) {
  extend_log(0);
  if (options.stream_rate) produce_stream_frame();
}

void VirtualSource::set_read_ahead_end(Offset offset) {
  if (options_.stream_rate || is_reading_ || status_.produced_end >= std::min(offset, log_.end)) return;
  is_reading_ = options_.read_rate.has_value();
  const uint64_t block_size = kFramesPerRead * log_.frame_size;
  const Offset end = is_reading_ ? status_.produced_end + block_size : offset + log_.frame_size - 1;
  const Duration delay = is_reading_ ? options_.read_rate->get_transmission_time(block_size) : 0s;
  node_.schedule(node_.get_virtual_time() + delay, [this, end] {
    is_reading_ = false;
    extend_log(end);
  });
}

void VirtualSource::release(Offset offset) {
  if (!options_.stream_rate) return;
  TREECAST_CHECK(offset >= status_.release_offset);
  status_.release_offset = offset;
  available_.erase({0, offset});
  update_buffer_usage();
}

void VirtualSource::produce_stream_frame() {
  if (status_.buffer_usage < 1) extend_log(status_.produced_end + log_.frame_size);
  if (status_.final_digest) return;
  node_.schedule(node_.get_virtual_time() + options_.stream_rate->get_transmission_time(log_.frame_size),
                 [this] { produce_stream_frame(); });
}

void VirtualSource::extend_log(Offset end) {
  status_.produced_end = std::max(status_.produced_end, log_.round_down_to_frame(end));
  for (Range range;
       !(range = log_.reusable.find_first_overlap({reusable_.get_upper_bound(), status_.produced_end})).empty();)
    reusable_.insert(range);
  available_ = {{status_.release_offset, status_.produced_end}};
  if (status_.produced_end == log_.end) status_.final_digest = VirtualLog::kDigest;
  if (options_.stream_rate) update_buffer_usage();
}

void VirtualSource::update_buffer_usage() {
  const auto unreleased_size = static_cast<double>(status_.produced_end - status_.release_offset);
  status_.buffer_usage = std::min(1.0, unreleased_size / static_cast<double>(options_.stream_buffer_size));
}

VirtualSender::VirtualSender(Node& node, Cluster& cluster, const VirtualLog& log, const VirtualSenderOptions& options,
                             VirtualSenderDisk& disk)
    : node_(node),
      cluster_(cluster),
      log_(log),
      options_(options),
      disk_(disk),
      source_(node, log, options, disk.source_status),
      quorum_(node.get_environment(),
              {{{options.stream_rate ? TransferKind::kStream : TransferKind::kDataset, "simulated"}},
               log.topology,
               cluster.get_signer()}) {
  start_session(std::nullopt);
}

void VirtualSender::start_session(const std::optional<SenderSession::Handover>& handover) {
  topology_ = log_.topology;
  nodes_.emplace(cluster_, *topology_);
  session_.emplace(
      node_.get_environment(),
      SenderSession::Inputs{build_announcement(cluster_, options_, ++disk_.generation), options_.policy, topology_,
                            cluster_.get_signer(), source_, *this, quorum_, std::nullopt, false, &timeline_},
      node_.get_local_time(), handover);
}

TimePoint VirtualSender::poll(TimePoint now) {
  if (std::exchange(reloaded_topology_, log_.topology) != log_.topology) quorum_.set_roster(log_.topology);
  if (const auto handover =
          topology_ != log_.topology && quorum_.is_roster_final() ? session_->prepare_handover() : std::nullopt)
    start_session(handover);
  const TimePoint deadline = session_->is_finished() ? kInfiniteFuture : session_->poll(now);
  session_->take_events();
  if (!verdict_time_ && session_->get_verdict()) verdict_time_ = node_.get_virtual_time();
  return deadline;
}

void VirtualSender::append(const Notice& notice) {
  node_.schedule(node_.get_virtual_time() + kJournalLatency, [this, notice] { disk_.notices.push_back(notice); });
}

}  // namespace treecast::sim
