#include "sim/scale/virtual_transfer.h"

namespace treecast::sim {
namespace {

constexpr Duration kStreamCommitInterval = 10ms;
/// As with chunks of 16 KiB.
constexpr uint64_t kFrameBytesPerHeaderByte = 440;

/// Each changed file has from one to 31 frames, and lies at a random position among its share of the unchanged frames.
RangeSet draw_reusable_ranges(const VirtualLog& log, double changed_share, uint64_t seed) {
  Random random(seed);
  RangeSet ranges;
  for (Offset begin = 0; begin + log.frame_size < log.end; begin += log.frame_size)
    ranges.insert({begin + log.frame_size / kFrameBytesPerHeaderByte + 1, begin + log.frame_size});
  for (Offset begin = 0; changed_share > 0 && begin < log.end;) {
    const double file_size = random.draw_log_uniform(1, 32) * static_cast<double>(log.frame_size);
    const auto span = static_cast<uint64_t>(std::min(file_size / changed_share, static_cast<double>(log.end - begin)));
    const auto size = static_cast<uint64_t>(static_cast<double>(span) * changed_share);
    const Offset file_begin = begin + random.draw_integer(0, span - size);
    ranges.erase({file_begin, file_begin + size});
    begin += span;
  }
  return ranges;
}

}  // namespace

VirtualTransfer::VirtualTransfer(const VirtualTransferOptions& transfer_options)
    : options(transfer_options), disks(options.cluster.receiver_count, options.disk), cluster(options.cluster) {
  const std::optional<Rate>& stream_rate = options.sender.stream_rate;
  log.set_topology(cluster.get_topology());
  log.end = options.content_size;
  log.frame_size = stream_rate ? std::clamp<uint64_t>(stream_rate->get_byte_count(kStreamCommitInterval), 1, kMiB)
                               : options.dataset_frame_size;
  if (!stream_rate) log.reusable = draw_reusable_ranges(log, options.changed_share, options.cluster.seed);
  for (const Node& node : cluster.get_nodes()) start_node(node.get_index());
}

void VirtualTransfer::start_node(NodeIndex index) {
  Node& node = cluster.get_node(index);
  if (index < disks.size()) {
    node.start<VirtualReceiver>(cluster, log, disks[index]);
  } else {
    node.start<VirtualSender>(cluster, log, options.sender, sender_disk);
  }
}

}  // namespace treecast::sim
