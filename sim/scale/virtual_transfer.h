#pragma once

#include "sim/scale/virtual_receiver.h"
#include "sim/scale/virtual_sender.h"

namespace treecast::sim {

struct VirtualTransferOptions {
  ClusterOptions cluster;
  VirtualSenderOptions sender;
  VirtualDisk disk;
  uint64_t content_size = 100'000'000;
  uint64_t dataset_frame_size = kMiB;
  double changed_share = 1;  ///< Of a dataset, since the version that the receivers hold.
};

/// One transfer with virtual payloads on a cluster. All processes start at time zero.
struct VirtualTransfer {
  explicit VirtualTransfer(const VirtualTransferOptions& transfer_options);

  /// Starts or restarts the sender or a receiver on its stored state.
  void start_node(NodeIndex index);
  /// Returns nullptr while the sender is down.
  const VirtualSender* get_sender() { return cluster.get_sender().get_process<VirtualSender>(); }

  VirtualTransferOptions options;
  VirtualLog log;
  VirtualSenderDisk sender_disk;
  std::vector<VirtualDisk> disks;
  RangeSet faulted_nodes;      ///< The targets of faults so far. The other receivers are the survivors.
  RangeSet interrupted_nodes;  ///< Those that were killed, paused, blocked or omitted.
  Cluster cluster;
};

}  // namespace treecast::sim
