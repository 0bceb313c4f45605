#pragma once

#include <set>

#include "sim/core/receiver_process.h"
#include "sim/scale/virtual_log.h"

namespace treecast::sim {

/// A receiver's disk speed, and its state that survives a restart.
struct VirtualDisk {
  Rate write_rate = Rate::from_mbit(5000);
  Rate read_rate = Rate::from_mbit(10'000);  ///< At which reused bytes are verified.
  Duration linking_time{};     ///< The first frame is the manifest, whose write also takes this time to link the files.
  double lost_base_share = 0;  ///< The share of the reusable frames that fail that verification.
  Duration sync_latency = 5ms;
  Duration sync_interval = 100ms;  ///< Between the starts of syncs, except for the last one.

  std::optional<StoredTransfer> transfer;
  std::vector<DesiredState> states;
  std::set<Digest> cached_rosters;
  Offset durable_end = 0;
  std::optional<TimePoint> completion_time;
  uint64_t peak_memory_size = 0;  ///< Of the frames that were not yet written.
};

/// Storage for one transfer with virtual payloads.
class VirtualStorage final : public ReplicaStore, public StateStore {
 public:
  VirtualStorage(Node& node, const VirtualLog& log, VirtualDisk& disk) : node_(node), log_(log), disk_(disk) {}

  std::vector<StoredTransfer> load_transfers() override;
  std::shared_ptr<const TopologyLoad> load_topology(const Signed<Announcement>& announcement,
                                                    std::optional<Bytes> fetched_roster) override {
    return load_roster(announcement.value, std::move(fetched_roster));
  }
  std::unique_ptr<Replica> open_replica(const Signed<Announcement>& announcement) override;
  std::unique_ptr<Replica> open_standby(const Signed<Announcement>&) override { return nullptr; }

  std::vector<DesiredState> load_states() override { return disk_.states; }
  void save_state(DesiredState state, VersionGoal goal, std::function<void(StoredVersions)> callback) override;
  void load_label(const std::string& dataset, const std::string& label,
                  std::function<void(LocalLabel)> callback) override;
  std::shared_ptr<const TopologyLoad> load_roster(const Announcement& announcement,
                                                  std::optional<Bytes> fetched_roster) override;

  VirtualStorage& get_store() { return *this; }
  TimePoint poll(TimePoint) { return kInfiniteFuture; }

 private:
  Node& node_;
  const VirtualLog& log_;
  VirtualDisk& disk_;
};

using VirtualReceiver = ReceiverProcess<VirtualStorage>;

}  // namespace treecast::sim
