#pragma once

#include "protocol/state/state_follower.h"
#include "sim/core/cluster.h"

namespace treecast::sim {

/// A member that has only a dataset's desired-state record, and refreshes it on request.
class ReadingMember final : public Process, private StateStore {
 public:
  static constexpr char kDatasetName[] = "simulated";

  struct Options {
    DesiredState state;
    const Verifier& verifier;
    bool has_roster = true;  ///< If false, the member cannot store the roster.
  };

  /// Returns a record that names the roster of `cluster`.
  static DesiredState create_record(const Cluster& cluster);

  ReadingMember(Node& node, const Cluster& cluster, const Options& options);

  /// Starts a refresh at the virtual time `time`.
  void schedule_refresh(TimePoint time);
  /// Unset until the latest refresh has ended.
  std::optional<Duration> get_refresh_duration() const { return refresh_duration_; }
  /// The record at the end of the latest refresh.
  const DesiredState& get_refreshed_state() const { return refreshed_state_; }
  StateFollower& get_follower() { return follower_; }

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override;
  TimePoint poll(TimePoint now) override;

 private:
  std::vector<DesiredState> load_states() override { return {}; }
  void save_state(DesiredState state, VersionGoal goal, std::function<void(StoredVersions)> callback) override;
  void load_label(const std::string&, const std::string&, std::function<void(LocalLabel)>) override {}
  std::shared_ptr<const TopologyLoad> load_roster(const Announcement&, std::optional<Bytes>) override { return load_; }

  Node& node_;
  const std::shared_ptr<const TopologyLoad> load_;
  ReceiverName name_{node_.get_name(), false, {}};
  StateFollower follower_;
  std::optional<TimePoint> refresh_start_time_;  ///< Set while a refresh runs.
  std::optional<Duration> refresh_duration_;
  DesiredState refreshed_state_;
};

}  // namespace treecast::sim
