#pragma once

#include "protocol/receiver/transfer_slot.h"
#include "protocol/standby/lease_table.h"
#include "protocol/sweep_timer.h"

namespace treecast {

/// A resident receiver: accepts offers, and routes datagrams to its transfers.
class ReceiverNode {
 public:
  struct Inputs {
    std::string name;
    const Verifier& verifier;
    ReplicaStore& replicas;
    StateStore& states;
    std::function<uint64_t()> get_wall_time_us;  ///< See ClockReply.
    bool is_host_name = false;                   ///< See ReceiverName.
  };

  /// Resumes the stored transfers.
  ReceiverNode(Environment& environment, const Inputs& inputs, TimePoint now);
  ReceiverNode(const ReceiverNode&) = delete;
  ReceiverNode& operator=(const ReceiverNode&) = delete;

  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Takes the log bytes at header.offset: one packet, or consecutive packets with the last one's timestamp.
  void handle_data(const DataHeader& header, const Payload& payload, TimePoint now);
  /// Sends what is due and returns the next deadline. Also call after each batch of datagrams or completions.
  TimePoint poll(TimePoint now);

  /// Stops the transfers whose key the verifier no longer accepts. Their stored data remains. Resumes those whose
  /// key it accepts again.
  void stop_untrusted_transfers(TimePoint now);
  /// Applies each desired-state record again, which restores a lost `current` link.
  void apply_desired_states();

  /// One for each name that has a running transfer.
  std::vector<TransferSnapshot> get_snapshots(TimePoint now) const;
  /// The same without the dormant names, whose snapshots do not change.
  std::vector<TransferSnapshot> get_active_snapshots(TimePoint now) const;
  size_t get_dormant_count() const { return slots_.size() - active_slots_.size(); }
  std::vector<WithdrawalNotice> list_withdrawal_notices() const;
  /// True if every transfer is finished and serves nobody.
  bool is_idle() const { return is_idle_; }

 private:
  /// A slot that is not active is dormant, and only a sweep polls it.
  struct Slot : TransferSlot {
    using TransferSlot::TransferSlot;

    bool is_active = false;
    bool is_used = false;  ///< By a message, since the last poll.
    TimePoint use_time = kInfinitePast;
  };

  Slot& add_slot(DesiredState state);
  Slot& activate_slot(Slot& slot);
  /// Returns whether the slot stays active.
  bool poll_slot(Slot& slot, PollTimer& timer);
  Slot* find_transfer_slot(TransferId id);
  /// See TransferSlot::accept_offer().
  bool accept_offer(const Offer& offer, MemberIndex origin, const Address& source_address, TimePoint now);
  /// Returns true, and tells the origin, if `offer` is signed by a key whose scope excludes its name.
  bool refuse_out_of_scope_offer(const Offer& offer, const Address& source_address);
  bool is_out_of_scope(const PublicKey& key, const std::string& name) const;
  void answer_retirement_query(const RetirementQuery& query, const Address& source_address);
  void answer_leader_query(const LeaderQuery& query, const Address& source_address, TimePoint now);
  void answer_vote_request(const VoteRequest& request, const Address& source_address);
  void answer_extent_query(const ExtentQuery& query, const Message& message, const Address& source_address,
                           TimePoint now);
  /// Opens a spool whose transfer record was lost or unreadable at the start. `stored` is that record's announcement,
  /// if it is readable now. Otherwise the one in the stream's desired-state record is used.
  void resume_recorded_stream(const std::string& name, const std::optional<Signed<Announcement>>& stored,
                              TimePoint now);
  /// These activate the slot.
  TransferSlot* find_slot(TransferKind kind, const std::string& name);
  TransferSlot& open_slot(TransferKind kind, const std::string& name);
  HeldTransfer* find_transfer(TransferId id);

  ReceiverName name_;
  const ReceiverContext context_;
  const std::function<uint64_t()> get_wall_time_us_;
  std::list<Slot> slots_;
  std::map<std::pair<TransferKind, std::string>, Slot*> slots_by_name_;
  std::vector<Slot*> active_slots_;
  LeaseTable leases_;
  SweepTimer sweep_timer_;
  bool is_idle_ = false;  ///< At the latest poll.
};

}  // namespace treecast
