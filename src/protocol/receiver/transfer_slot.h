#pragma once

#include <list>

#include "protocol/receiver/held_transfer.h"
#include "protocol/receiver/transfer_substitution.h"

namespace treecast {

/// One dataset or stream at a receiver. Derives from its DesiredState and its latest announcement which transfers run,
/// and what the stored versions should be.
///
/// The main transfer is that of the latest announcement. While no sender drives it, standby transfers fetch, repair and
/// serve the other versions that the record gives this member, so a failed or cancelled push takes nothing away.
class TransferSlot {
 public:
  TransferSlot(const ReceiverContext& context, DesiredState state)
      : verifier_(context.verifier.with_name(state.name)),
        context_(replace_verifier(context, verifier_)),
        follower_(context_, std::move(state)) {}
  TransferSlot(const TransferSlot&) = delete;
  TransferSlot& operator=(const TransferSlot&) = delete;

  void resume_stored_transfer(const StoredTransfer& stored, TimePoint now);
  /// Call at start-up, after any resume_stored_transfer().
  void finish_start() { lacks_transfer_ = !latest_ && follower_.get_state().kind == TransferKind::kDataset; }
  /// Returns false if the offer is not for this receiver, is invalid, or is superseded.
  bool accept_offer(const Offer& offer, MemberIndex origin, const Address& source_address, TimePoint now);
  /// Returns false unless the message is for one of the slot's transfers.
  bool handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Starts a standby if a neighbour has asked for this transfer, and the record and the disk have it.
  void request_standby(TransferId id);
  void poll(size_t name_count, PollTimer& timer);
  /// Stops what the verifier no longer accepts. Stored data remains.
  void stop_untrusted_transfers(TimePoint now);

  /// Lacks the token and the lease.
  LeaderReply describe_sender(TimePoint now) const;

  HeldTransfer* find_transfer(TransferId id);
  StateFollower& get_follower() { return follower_; }
  const StateFollower& get_follower() const { return follower_; }
  /// The main transfer, if it runs, is the first.
  std::list<HeldTransfer>& get_transfers() { return transfers_; }
  const std::list<HeldTransfer>& get_transfers() const { return transfers_; }
  const std::optional<Signed<Announcement>>& get_latest() const { return latest_; }

 private:
  using Announcements = std::vector<Signed<Announcement>>;
  /// The latest sign of life of one run's sender.
  struct SenderContact {
    TimePoint time;
    uint64_t tick = 0;

    void record_tick(uint64_t added_tick, TimePoint now);
    /// True while `announcement` is active and its sender is heard. `transfer` may be null.
    bool poll(const Announcement& announcement, const HeldTransfer* transfer, PollTimer& timer);
  };

  static ReceiverContext replace_verifier(const ReceiverContext& context, const Verifier& verifier) {
    return {{context.environment, context.name, verifier, context.store},
            context.replicas,
            context.is_follower,
            context.budget};
  }
  void adopt_announcement(const Signed<Announcement>& announcement, TimePoint now);
  /// True if the member has lost its stored transfer, and `announcement` may be older than that transfer's.
  bool may_precede_lost_transfer(const Announcement& announcement) const;
  void stop_transfers(const auto& predicate, TimePoint now);
  void reconcile_dataset(bool has_sender, TimePoint now);
  /// Each of the next two returns true while it needs a refresh of the record.
  bool block_unconfirmed_publications(PollTimer& timer);
  bool stop_abandoned_run(bool has_sender, PollTimer& timer);
  /// Returns nullopt if `key` names no entry of the record for this member and the transfer `id`.
  std::optional<TransferContext> create_server_context(TransferId id, const SessionKey& key) const;
  /// True if the roster of `entry` lists this member, other than as a supplier.
  bool is_selected(const Announcement& entry) const;
  /// Returns the recorded roster if `entry` is the fleet's version, and only that roster and a canary list this member.
  std::optional<ObjectReference> find_substitute_roster(const Announcement& entry) const;
  /// Returns the announcement of a current version that a push without a verdict has published, or nullptr.
  const Signed<Announcement>* find_predecessor_target(const Announcements& targets, const VersionGoal& goal) const;
  uint64_t get_comparable_generation(const Announcement& announcement) const;
  /// See VersionGoal::undone_generation.
  uint64_t find_undone_generation(bool has_sender) const;
  /// The record's announcements that include this member, the newest first.
  Announcements list_targets() const;
  uint64_t find_retirement_generation() const;
  /// True for a dataset's active `run` if this member has adopted a later run, or has_later_selection().
  bool is_superseded(const Announcement& run) const;
  /// True for an active `run` if this member knows of a later run of the same transfer with --only.
  bool has_later_selection(const Announcement& run) const;
  bool is_stored(TransferId id) const;
  void select_standbys(const Announcements& targets, uint64_t undone_generation, bool has_sender, TimePoint now);

  const Verifier verifier_;  ///< Accepts the keys whose scope has the slot's name.
  const ReceiverContext context_;
  StateFollower follower_;
  Vote vote_ = follower_.get_vote();
  std::optional<Signed<Announcement>> latest_;
  std::optional<Signed<Announcement>> supplied_;  ///< The latest that lists this member among its suppliers.
  /// Of the stored announcements of releases before 0.3.0, which stored no generation with a version.
  std::map<TransferId, uint64_t> earlier_generations_;
  std::list<HeldTransfer> transfers_;
  HeldTransfer* main_ = nullptr;
  std::optional<TransferId> requested_id_;
  SenderContact main_contact_;
  SenderContact supplied_contact_;
  bool is_supplying_ = false;                               ///< The sender of supplied_ is heard.
  std::optional<std::array<size_t, 5>> reconciled_inputs_;  ///< Unset if reconciliation is due.
  bool lacks_transfer_ = false;                             ///< See VersionGoal. Until the next adoption.
  size_t published_count_ = 0;
  TransferSubstitution substitution_;
  VersionGoal goal_;
};

/// Answers an offer that this receiver does not accept. See Refusal.
void refuse_offer(const ReceiverContext& context, const Offer& offer, const std::optional<Signed<Announcement>>& held,
                  const Address& source_address, bool is_revoked = false, bool lacks_host_key = false);

}  // namespace treecast
