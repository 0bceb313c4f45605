#pragma once

#include "storage/common/job_scope.h"
#include "storage/records/transfer_records.h"
#include "wire/desired_state.h"

namespace treecast {

Path get_roster_path(const Path& data_directory, const ObjectReference& roster);

/// Keeps the rosters of a receiver's transfers in files named by their digests, and shares equal topologies.
/// A roster that cannot be stored or read is fetched again.
class RosterCache {
 public:
  RosterCache(FileSystem& file_system, Path data_directory, const Executors& executors, Verifier verifier);

  /// See ReplicaStore.
  std::shared_ptr<const TopologyLoad> load_topology(const Announcement& announcement,
                                                    std::optional<Bytes> fetched_roster);
  /// Returns a job for the sync executor that stores each loaded roster of `state` whose file is missing or damaged.
  std::function<void()> create_save_job(const DesiredState& state) const;

 private:
  struct Entry {
    ObjectReference roster;
    PlanParameters plan;
    std::weak_ptr<TopologyLoad> load;
  };
  /// The blocking operations. Each job has a copy.
  struct Files {
    FileSystem& file_system;
    Path data_directory;
    Verifier verifier;

    Path get_path(const ObjectReference& roster) const { return get_roster_path(data_directory, roster); }
    Bytes read_roster(const Announcement& announcement) const;
    void write_roster(const ObjectReference& roster, ByteView bytes) const;
    /// Also deletes the rosters that no stored announcement refers to.
    void save_roster(const ObjectReference& roster, ByteView bytes, std::vector<ObjectReference> used_rosters) const;
  };

  Files files_;
  Executors executors_;
  std::vector<Entry> entries_;
  JobScope jobs_{[](const std::exception_ptr&) {}};
};

}  // namespace treecast
