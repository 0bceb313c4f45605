#pragma once

#include "protocol/follow/follower_session.h"
#include "protocol/receiver/resident_node.h"

namespace treecast {

/// One dataset or stream at a follower. Merges the members' desired-state records, and holds the one transfer that the
/// record gives to the whole fleet: a dataset's latest fleet-wide verdict, or a stream's latest announcement.
class Subscription {
 public:
  /// `members` are those that an earlier process knew.
  Subscription(const ReceiverContext& context, const UpstreamOptions& options, DesiredState state,
               std::vector<Address> members);
  Subscription(const Subscription&) = delete;
  Subscription& operator=(const Subscription&) = delete;

  void poll(PollTimer& timer);
  /// Call it after a change of the keys.
  void stop_untrusted_transfer(TimePoint now);

  StateFollower& get_record() { return record_; }
  const DesiredState& get_state() const { return record_.get_state(); }
  const Upstream& get_upstream() const { return *upstream_; }
  std::optional<ResidentLog> find_log(TransferId id);
  std::optional<TransferSnapshot> get_snapshot(TimePoint now) const;
  bool is_idle() const { return !transfer_ || transfer_->get_replica().get_status().published_digest; }

 private:
  /// A member may have missed a revocation or retirement, so a publication waits for its read of a majority.
  enum class Refresh : uint8_t { kNotStarted, kRequested, kFinished };

  const Signed<Announcement>* find_target() const;
  void reconcile_transfer(TimePoint now);
  VersionGoal build_goal() const;
  void poll_upstream(PollTimer& timer);
  void poll_publication(PollTimer& timer);

  const Verifier verifier_;  ///< Accepts the keys whose scope has the name.
  const ReceiverContext context_;
  const UpstreamOptions& options_;
  StateFollower record_;
  const Vote vote_;  ///< Never sent.
  std::optional<Upstream> upstream_;
  std::optional<HeldTransfer> transfer_;
  std::optional<FollowerSession> session_;  ///< Set while the transfer's replica is open.
  VersionGoal goal_;
  bool is_published_ = false;
  Refresh refresh_ = Refresh::kNotStarted;
  uint64_t refresh_token_ = 0;
  TimePoint refresh_deadline_;
  uint32_t refresh_count_ = 0;
};

}  // namespace treecast
