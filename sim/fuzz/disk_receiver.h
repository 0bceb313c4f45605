#pragma once

#include "sim/core/receiver_process.h"
#include "sim/fuzz/machine.h"
#include "sim/fuzz/virtual_executors.h"
#include "sim/fuzz/world_options.h"
#include "storage/replica/disk_replica_store.h"

namespace treecast::sim {

/// The production replica store on a machine's file system.
class DiskStorage {
 public:
  DiskStorage(Node& node, Machine& machine, const Verifier& verifier, const WorldOptions& options)
      : executors_(node, machine),
        store_(machine.file_system, executors_.get_executors(), verifier,
               {.data_directory = kDataDirectory, .stream_spool_size = options.get_spool_size(node.get_index())}) {}

  DiskReplicaStore& get_store() { return store_; }
  TimePoint poll(TimePoint now) {
    if (now >= damage_check_time_) {
      if (damage_check_time_ == kInfinitePast) store_.audit_versions();
      store_.check_damage_marks();
      store_.run_maintenance();
      damage_check_time_ = now + 1s;
    }
    return std::min(store_.poll(now), damage_check_time_);
  }

 private:
  VirtualExecutors executors_;
  DiskReplicaStore store_;
  TimePoint damage_check_time_ = kInfinitePast;
};

using DiskReceiver = ReceiverProcess<DiskStorage>;

/// Returns nothing while the receiver on `node` is down.
inline std::vector<TransferSnapshot> get_snapshots(const Node& node) {
  if (!node.is_started()) return {};
  return node.get_process<DiskReceiver>()->get_receiver().get_snapshots(node.get_local_time());
}

}  // namespace treecast::sim
