#pragma once

#include <list>

#include "protocol/receiver/catch_up_watchdog.h"
#include "protocol/receiver/member_session.h"
#include "protocol/receiver/replica_recovery.h"

namespace treecast {

/// A resident receiver: accepts offers, and routes datagrams to its transfers.
class ReceiverNode {
 public:
  struct Inputs {
    std::string name;
    const Verifier& verifier;
    ReplicaStore& store;
    RateControllerKind rate_controller = RateControllerKind::kDeliveryRate;
  };

  /// Resumes the stored transfers.
  ReceiverNode(Environment& environment, Inputs inputs, TimePoint now);
  ReceiverNode(const ReceiverNode&) = delete;
  ReceiverNode& operator=(const ReceiverNode&) = delete;

  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Takes `size` log bytes at header.offset: one packet, or consecutive packets with the last one's timestamp.
  /// `payload` holds the bytes, and is empty only with the simulator's virtual payloads.
  void handle_data(const DataHeader& header, uint64_t size, ByteView payload, TimePoint now);
  /// Sends what is due and returns the next deadline. Also call after each batch of datagrams or completions.
  TimePoint poll(TimePoint now);

  std::vector<TransferSnapshot> get_snapshots(TimePoint now) const;

 private:
  /// The current transfer of one kind and name, or its predecessor.
  struct Transfer {
    std::unique_ptr<Replica> replica;
    std::optional<Notice> notice;
    std::optional<MemberSession> session;
    TimePoint reopen_time = kInfiniteFuture;  ///< When to retry after a storage error.
    ReplicaRecovery recovery;
    CatchUpWatchdog watchdog;
    bool is_predecessor = false;
    std::unique_ptr<Transfer> predecessor;  ///< See ReplicaStatus::predecessor.

    const Signed<Announcement>& get_announcement() const { return session->get_context().signed_announcement; }
  };

  /// Returns false if the offer is not for this receiver, is invalid, or is older than its current transfer.
  bool accept_offer(const Offer& offer, MemberIndex origin, const Address& source_address, TimePoint now);
  void refuse_offer(const Offer& offer, const std::optional<Signed<Announcement>>& held,
                    const Address& source_address) const;
  /// Returns true if the notice is valid and concerns another member.
  bool handle_notice(Transfer& transfer, const Signed<Notice>& notice, MemberIndex origin);
  void start_session(Transfer& transfer, Signed<Announcement> announcement, bool reopens_replica, TimePoint now);
  void poll_transfer(Transfer& transfer, PollTimer& timer);
  /// Tests a current transfer before its predecessor.
  Transfer* find_transfer(const auto& predicate);

  Environment& environment_;
  Inputs inputs_;
  std::list<Transfer> transfers_;
};

}  // namespace treecast
