#include "sim/scale/virtual_transfer.h"

namespace treecast::sim {

constexpr Duration kStreamCommitInterval = 10ms;

VirtualTransfer::VirtualTransfer(const VirtualTransferOptions& transfer_options)
    : options(transfer_options), disks(options.cluster.receiver_count, options.disk), cluster(options.cluster) {
  const std::optional<Rate>& stream_rate = options.sender.stream_rate;
  log.set_topology(cluster.get_topology());
  log.end = options.content_size;
  log.frame_size = stream_rate ? std::clamp<uint64_t>(stream_rate->get_byte_count(kStreamCommitInterval), 1, kMiB)
                               : options.dataset_frame_size;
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
