#pragma once

#include <functional>
#include <map>

#include "protocol/log_store.h"
#include "protocol/receiver/receiver_name.h"
#include "wire/desired_state.h"

namespace treecast {

/// What a dataset's record requires of one member's stored versions.
struct VersionGoal {
  struct Target {
    TransferIdentity transfer;
    uint64_t generation = 0;
    Digest checksum{};  ///< Unless it is zero, any transfer's copy with this checksum and label is the version.
    bool allows_revoked = false;  ///< See Announcement.

    bool operator==(const Target&) const = default;
  };

  std::vector<LabelEntry> new_labels;
  /// The newest first. The first that is stored becomes current, unless the current version has a later generation.
  std::vector<Target> targets;
  /// The latest generations of announced transfers. A stored version has the one of its publication.
  std::map<TransferId, uint64_t> generations;
  uint64_t retirement_generation = 0;  ///< Zero if no retirement applies to this member.
  /// The labels of the running transfers. Without any, a retirement also removes the dataset's directory.
  std::vector<std::string> running_labels;
  /// One of those, whose transfer has lost its sender before the commit, and so has installed nothing.
  std::optional<std::string> abandoned_label;
  Namesakes namesakes;  ///< Of the receiver. Durable before the record, which may drop the roster that shows them.
  /// If nonzero, a current version up to this generation gives way to the first stored target.
  uint64_t undone_generation = 0;
  /// The record gives this member no target to return to. Without a current version, the one of `fleet_labels` that was
  /// current last returns. If that list is empty, any version may, and preferably one that is not in `generations`.
  bool restores_previous_version = false;
  std::vector<std::string> fleet_labels;  ///< See DesiredState.
  /// The running transfer, if its run is not committed. Its generation exempts it from a retirement only while it runs.
  std::optional<TransferId> uncommitted_id;
  /// The member has started without a stored transfer, so only the versions' records show its latest run.
  bool lacks_transfer = false;

  bool operator==(const VersionGoal&) const = default;
};

/// The stored versions after a VersionGoal was applied.
struct StoredVersions {
  std::optional<VersionGoal::Target> current;
  std::vector<TransferId> transfer_ids;  ///< Includes the targets whose version another transfer has published again.
  bool has_held_version = false;         ///< A job holds a retired version, so the goal must be applied again later.
  std::optional<std::string> error;      ///< Set if the goal is not applied, or the record is not durable.
  bool is_current_damaged = false;
  std::optional<DesiredState> recovered_state;  ///< A stored record that load_states() could not read. Merge it.
  uint64_t published_generation = 0;            ///< Of the run that made `current` current. Zero before release 0.3.0.
  uint64_t max_generation = 0;                  ///< Of all stored versions.
  /// A read of a version's record has failed, so the revocations must be applied again later.
  bool has_unreadable_record = false;
  /// Of each stored version's latest committed run. A retirement with a higher generation deletes the version.
  std::map<TransferId, uint64_t> committed_generations;
  /// The file that load_states() could not read is not replaced yet, because a later read may recover it.
  bool has_unread_state = false;
  /// The stored transfer's, of any key. Set only with VersionGoal::lacks_transfer and a current version.
  std::optional<Signed<Announcement>> announcement;
};

struct LocalLabel {
  std::optional<LabelState> state;  ///< Unset if the member abstains.
  bool is_current = false;
  bool has_dataset = false;
};

/// A receiver's desired-state records. Callbacks run later, on the event loop.
class StateStore {
 public:
  virtual ~StateStore() = default;

  /// Called once, at start-up; may block.
  virtual std::vector<DesiredState> load_states() = 0;
  /// Returns the latest VersionGoal::namesakes. Called once, at start-up; may block.
  virtual Namesakes load_namesakes() { return {}; }
  /// Applies `goal`, and then makes `state` durable. One call per name may be pending.
  virtual void save_state(DesiredState state, VersionGoal goal, std::function<void(StoredVersions)> callback) = 0;
  /// `label` may be empty.
  virtual void load_label(const std::string& dataset, const std::string& label,
                          std::function<void(LocalLabel)> callback) = 0;
  /// Answers a query by name from the disk; see ExtentQuery::transfer.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): an override keeps the callback.
  virtual void load_extent_reply(const ExtentQuery& query, std::function<void(ExtentReply)> callback) {
    callback({.token = query.token, .extent = LogExtent{}, .spool = SpoolSummary{.is_informed = true}});
  }
  /// Like ReplicaStore::load_topology(), for the roster and the plan of `announcement`.
  virtual std::shared_ptr<const TopologyLoad> load_roster(const Announcement& announcement,
                                                          std::optional<Bytes> fetched_roster) = 0;
};

}  // namespace treecast
