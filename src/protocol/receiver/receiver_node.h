#pragma once

#include "protocol/receiver/resident_node.h"
#include "protocol/receiver/transfer_slot.h"
#include "protocol/standby/lease_table.h"
#include "protocol/sweep_timer.h"

namespace treecast {

/// A resident receiver: accepts offers, and routes datagrams to its transfers.
class ReceiverNode final : public ResidentNode {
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
  ~ReceiverNode() override;
  ReceiverNode(const ReceiverNode&) = delete;
  ReceiverNode& operator=(const ReceiverNode&) = delete;

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override;
  void handle_data(const DataHeader& header, const Payload& payload, TimePoint now) override;
  TimePoint poll(TimePoint now) override;
  void stop_untrusted_transfers(TimePoint now) override;
  void apply_desired_states() override;

  std::vector<TransferSnapshot> get_snapshots(TimePoint now) const override;
  std::vector<TransferSnapshot> get_active_snapshots(TimePoint now) const override;
  size_t get_dormant_count() const override { return slots_.size() - active_slots_.size(); }
  std::vector<WithdrawalNotice> list_withdrawal_notices() const override;
  bool is_idle() const override { return is_idle_; }

  bool is_member() const override { return true; }
  StateFollower* find_record(TransferKind kind, const std::string& name) override;
  std::optional<ResidentLog> find_log(TransferKind kind, const std::string& name, TransferId id) override;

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
  const std::unique_ptr<SiteBudget> budget_;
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
