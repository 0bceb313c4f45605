#pragma once

#include "protocol/follow/log_fetcher.h"
#include "protocol/follow/supplier_search.h"
#include "protocol/follow/upstream.h"
#include "protocol/receiver/transfer_snapshot.h"
#include "protocol/stream/stream_follower.h"

namespace treecast {

/// A follower's work on one open replica under one announcement: it selects a supplier, which is another follower if
/// possible and otherwise the member, and replaces a supplier that fails.
class FollowerSession {
 public:
  FollowerSession(Environment& environment, const Signed<Announcement>& announcement, Replica& replica,
                  Upstream& upstream, TimePoint now);
  FollowerSession(const FollowerSession&) = delete;
  FollowerSession& operator=(const FollowerSession&) = delete;

  /// Call it for each new status of the upstream.
  void handle_status(TimePoint now);
  void poll(PollTimer& timer);

  /// Unset once the replica needs no further bytes.
  std::optional<FollowerNeed> get_need() const;
  const TransferContext& get_context() const { return context_; }
  void complete_snapshot(TransferSnapshot& snapshot, TimePoint now) const;

 private:
  enum class SupplierKind : uint8_t { kMember, kPeer };
  struct Supplier {
    Address address;
    SupplierKind kind = SupplierKind::kMember;
  };

  /// Returns the member's status of this log, or nullptr.
  const FollowedLogStatus* find_log_status() const;
  void review_supplier(PollTimer& timer);
  void abandon_supplier(const std::string& cause, TimePoint now);
  void start_search(PollTimer& timer);
  void finish_search(TimePoint now);
  void skip_trimmed_bytes();

  TransferContext context_;
  Replica& replica_;
  Upstream& upstream_;
  StreamFollower stream_follower_;
  LogFetcher fetcher_;
  std::optional<Supplier> supplier_;
  std::optional<SupplierSearch> search_;
  Address searched_member_;  ///< The member when the search began.
  TimePoint search_time_ = kInfinitePast;
  uint32_t failed_search_count_ = 0;
  std::map<Address, TimePoint> peer_penalty_ends_;
  ConditionTimer stall_;
  uint64_t corrupt_frame_count_;
  uint64_t entry_margin_ = 0;  ///< Members keep trimming while the follower joins, so it doubles with each skip.
};

}  // namespace treecast
