#pragma once

#include "protocol/sender/sender_policy.h"
#include "sim/core/cluster.h"
#include "storage/log/frame.h"

namespace treecast::sim {

struct WorldOptions {
  ClusterOptions cluster{.receiver_count = 4};
  /// The senders fill in the transfer, the generation and the addresses.
  Announcement announcement{.run_size = 2 * compute_payload_size(kStandardPacketSize, kIpAndUdpHeaderSize),
                            .max_rate = Rate::from_mbit(0.5)};
  SenderPolicy policy;
  FrameParameters frames{.max_payload_size = 8 * kKiB, .average_chunk_size = kKiB};
  Duration max_job_latency = 2ms;

  uint32_t version_count = 1;  ///< Of the dataset; 0 for none.
  uint64_t dataset_size = 100'000;
  /// If the first version is not delivered by then, its sender is killed and the second version is sent.
  TimePoint abandonment_time = kInfiniteFuture;
  bool cancels_abandoned_version = false;  ///< Cancels that version instead of killing its sender.
  bool has_generated_labels = false;
  bool has_rival_senders = false;  ///< Two RivalWorkloads replace the dataset and the stream.
  bool has_standbys = false;       ///< StandbyWorkloads send the stream, or else one version of the dataset.

  uint64_t stream_size = 0;  ///< 0 for no stream.
  Rate stream_rate = Rate::from_mbit(0.25);
  uint64_t stream_buffer_size = kMiB;
  uint64_t stream_spool_size = 16 * kMiB;
  uint64_t archive_spool_size = 16 * kMiB;  ///< Replaces stream_spool_size for ClusterOptions::archives.

  /// Random schedules omit storage outages, unreadable records, restored senders, clock offsets and key rotations.
  bool uses_basic_faults = false;
  /// If set, it gets the description of each fault of a FaultInjector, and of each event of a FleetOperator.
  std::function<void(std::string_view)> fault_observer;

  uint64_t get_spool_size(MemberIndex member) const {
    return cluster.archives.contains_value(member) ? archive_spool_size : stream_spool_size;
  }
};

}  // namespace treecast::sim
