#pragma once

#include <list>

#include "protocol/receiver/catch_up_watchdog.h"
#include "protocol/receiver/idle_poll_limiter.h"
#include "protocol/receiver/member_session.h"
#include "protocol/receiver/replica_recovery.h"
#include "protocol/receiver/roster_fetcher.h"
#include "protocol/receiver/selection_server.h"
#include "protocol/state/state_follower.h"

namespace treecast {

/// What the parts of a ReceiverNode share.
struct ReceiverContext : StateFollower::Inputs {
  ReplicaStore& replicas;
  bool is_follower = false;      ///< Its transfers start no MemberSession.
  SiteBudget* budget = nullptr;  ///< Null for a follower.
};

/// Returns the key of the session that has sent a Request or a HoldingsQuery.
std::optional<SessionKey> find_session_key(const Message& message);

/// One transfer at a receiver: its replica, and once the roster is known its session.
class HeldTransfer {
 public:
  /// See ReplicaStore::open_standby() for `is_standby`.
  HeldTransfer(const ReceiverContext& context, const Vote& vote, const StoredTransfer& stored, bool is_standby,
               TimePoint now);
  HeldTransfer(const HeldTransfer&) = delete;
  HeldTransfer& operator=(const HeldTransfer&) = delete;

  /// Stores a later announcement of the same transfer, and runs under it.
  void resume(const Signed<Announcement>& announcement, TimePoint now);
  /// Runs under another announcement of the same transfer, without storing it.
  void follow_announcement(const Signed<Announcement>& announcement, TimePoint now);
  /// Runs among the recorded roster in `topology`, which has `roster_tag`, until the announcement changes.
  void use_recorded_roster(std::shared_ptr<const Topology> topology, uint64_t roster_tag, TimePoint now);
  /// Serves the members that run under `context`, unless has_session() for its key.
  void add_server(TransferContext context, TimePoint now) { servers_.emplace_back(std::move(context), replica_, now); }
  bool has_session(const SessionKey& key) const;
  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Returns false if the packet belongs to another transfer.
  bool handle_data(const DataHeader& header, const Payload& payload, TimePoint now);
  /// Finished transfers share one poll rate among `name_count` names.
  void poll(size_t name_count, PollTimer& timer);
  /// Call before destroying a transfer that the process outlives.
  void stop_session(TimePoint now);
  /// Looks for the roster in the cache, and otherwise fetches it. Requires that no session runs.
  void load_roster();
  /// See Replica::set_publication_blocked(). A dataset starts blocked.
  void set_publication_blocked(bool is_blocked, PollTimer& timer);
  /// A superseded run that is still active is not offered to other members.
  void set_superseded(bool is_superseded) { is_superseded_ = is_superseded; }

  const Signed<Announcement>& get_announcement() const { return announcement_; }
  TransferId get_id() const { return announcement_.value.transfer.id; }
  SessionKey get_key() const { return {announcement_.value.generation, roster_tag_}; }
  const Replica& get_replica() const { return *replica_; }
  Replica& get_replica() { return *replica_; }
  /// Null until the roster is known, and if it lacks this receiver.
  const TransferContext* get_context() const { return session_ ? &session_->get_context() : nullptr; }
  /// Also true if lacks_host_key().
  bool is_absent_from_roster() const { return exclusion_ != Exclusion::kNone; }
  bool lacks_host_key() const {
    return exclusion_ == Exclusion::kNoIdentity || exclusion_ == Exclusion::kOtherIdentity;
  }
  bool is_attached(TimePoint now) const { return session_ && session_->is_attached(now); }
  bool is_idle(TimePoint now) const { return poll_limiter_.is_idle(now); }
  TransferSnapshot get_snapshot(TimePoint now) const;

 private:
  /// Why the roster admits no session of this receiver.
  enum class Exclusion : uint8_t { kNone, kUnknownName, kNoIdentity, kOtherIdentity };

  Exclusion find_exclusion(const Roster& roster, std::optional<MemberIndex> self) const;
  std::string describe_exclusion() const;
  void restart(const Signed<Announcement>& announcement, bool reopens_replica, TimePoint now);
  void poll_session(PollTimer& timer);
  void start_session(TimePoint now);
  void handle_removal(const Signed<Notice>& notice, const Address& source_address, TimePoint now);
  /// Returns true if the notice is valid and concerns another member.
  bool handle_notice(const Signed<Notice>& notice, MemberIndex origin);
  /// Takes a verified notice for another member.
  void store_neighbour_notice(const Signed<Notice>& notice);
  /// A later run cannot remove a member from a delivered version, which the record still assigns to it.
  bool is_removable() const {
    return announcement_.value.phase != TransferPhase::kConcluded ||
           announcement_.value.transfer.kind == TransferKind::kStream;
  }
  bool is_removed() const { return is_removable() && notice_ && notice_->generation > announcement_.value.generation; }
  /// A deselected member still repairs and serves the version if it has published it.
  bool is_session_blocked() const;
  void write_warning(const std::string& text) const;

  const ReceiverContext& context_;
  const Vote& vote_;
  const bool is_standby_;
  Signed<Announcement> announcement_;
  std::unique_ptr<Replica> replica_;
  std::optional<Notice> notice_;
  /// The removal from the stored run, while this member supplies a later run that it does not store.
  std::optional<Notice> suspended_removal_;
  std::vector<Signed<Notice>> neighbour_notices_;  ///< The latest of each member. They outlast the session.
  std::optional<std::pair<Signed<Notice>, MemberIndex>> early_notice_;  ///< With its origin. Not yet verified.
  std::unique_ptr<RosterFetcher> roster_fetcher_;
  std::optional<MemberSession> session_;
  std::shared_ptr<const Topology> recorded_topology_;  ///< These two are set by use_recorded_roster().
  uint64_t roster_tag_ = 0;
  std::list<SelectionServer> servers_;
  Exclusion exclusion_ = Exclusion::kNone;
  bool is_superseded_ = false;
  bool is_publication_blocked_;
  TimePoint start_time_;
  TimePoint reopen_time_ = kInfiniteFuture;  ///< When to retry after a storage error.
  ReplicaRecovery recovery_;
  CatchUpWatchdog watchdog_;
  IdlePollLimiter poll_limiter_;
};

}  // namespace treecast
