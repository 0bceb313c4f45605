#pragma once

#include "protocol/receiver/held_transfer.h"

namespace treecast {

/// A log that followers may fetch. Valid until the node's next call.
struct ResidentLog {
  const Signed<Announcement>& announcement;
  Replica& replica;
  const TransferContext* context = nullptr;  ///< Has the reuse map and the sender's state, if they are known.
  Offset served_end = kMaxOffset;
};

/// What `receive` runs: a roster's member, or a follower.
class ResidentNode {
 public:
  virtual ~ResidentNode() = default;

  virtual void handle_message(const Message& /*message*/, const Address& /*source_address*/, TimePoint /*now*/) {}
  /// Takes the log bytes at header.offset: one packet, or consecutive packets with the last one's timestamp.
  virtual void handle_data(const DataHeader& /*header*/, const Payload& /*payload*/, TimePoint /*now*/) {}
  /// Sends what is due and returns the next deadline. Also call after each batch of datagrams or completions.
  virtual TimePoint poll(TimePoint now) = 0;

  /// Stops the transfers whose key the verifier no longer accepts. Their stored data remains. Resumes those whose
  /// key it accepts again.
  virtual void stop_untrusted_transfers(TimePoint now) = 0;
  /// Applies each desired-state record again, which restores a lost `current` link.
  virtual void apply_desired_states() = 0;

  /// One for each name that has a running transfer.
  virtual std::vector<TransferSnapshot> get_snapshots(TimePoint now) const = 0;
  /// The same without the dormant names, whose snapshots do not change.
  virtual std::vector<TransferSnapshot> get_active_snapshots(TimePoint now) const { return get_snapshots(now); }
  virtual size_t get_dormant_count() const { return 0; }
  virtual std::vector<WithdrawalNotice> list_withdrawal_notices() const { return {}; }
  virtual std::vector<std::string> list_warnings() const { return {}; }
  /// True if every transfer is finished and serves nobody.
  virtual bool is_idle() const = 0;

  /// The rest is for FollowerServer.
  virtual bool is_member() const = 0;
  /// Returns nullptr for an unknown name, and at a follower.
  virtual StateFollower* find_record(TransferKind /*kind*/, const std::string& /*name*/) { return nullptr; }
  /// If the transfer is stored but does not run, a member's next poll starts it.
  virtual std::optional<ResidentLog> find_log(TransferKind kind, const std::string& name, TransferId id) = 0;
};

}  // namespace treecast
