#pragma once

#include <list>

#include "protocol/receiver/catch_up_watchdog.h"
#include "protocol/receiver/idle_poll_limiter.h"
#include "protocol/receiver/member_session.h"
#include "protocol/receiver/receiver_name.h"
#include "protocol/receiver/replica_recovery.h"
#include "protocol/receiver/roster_fetcher.h"

namespace treecast {

/// A resident receiver: accepts offers, and routes datagrams to its transfers.
class ReceiverNode {
 public:
  struct Inputs {
    std::string name;
    const Verifier& verifier;
    ReplicaStore& store;
    bool is_host_name = false;  ///< See ReceiverName.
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

  /// Stops the transfers whose key the verifier no longer accepts. Their stored data remains.
  void stop_untrusted_transfers(TimePoint now);

  std::vector<TransferSnapshot> get_snapshots(TimePoint now) const;
  /// True if every transfer is finished and serves nobody.
  bool is_idle() const { return is_idle_; }

 private:
  /// The current transfer of one slot name, or its predecessor.
  struct Transfer {
    Signed<Announcement> announcement;
    std::unique_ptr<Replica> replica;
    std::optional<Notice> notice;
    std::unique_ptr<RosterFetcher> roster_fetcher;
    std::optional<MemberSession> session;  ///< Absent until the roster is known, and if it lacks this receiver.
    bool is_absent_from_roster = false;
    TimePoint start_time;
    TimePoint reopen_time = kInfiniteFuture;  ///< When to retry after a storage error.
    ReplicaRecovery recovery;
    CatchUpWatchdog watchdog;
    IdlePollLimiter poll_limiter;
    bool is_predecessor = false;
    std::unique_ptr<Transfer> predecessor;  ///< See ReplicaStatus::predecessor.

    void stop_session(TimePoint now);
    bool is_removed() const { return notice && notice->generation > announcement.value.generation; }
  };

  /// Returns false if the offer is not for this receiver, is invalid, or is older than its current transfer.
  bool accept_offer(const Offer& offer, MemberIndex origin, const Address& source_address, TimePoint now);
  void refuse_offer(const Offer& offer, const std::optional<Signed<Announcement>>& held,
                    const Address& source_address) const;
  void supply_object(const Message& message, const Address& source_address);
  void answer_extent_query(const ExtentQuery& query, const Message& message, const Address& source_address,
                           TimePoint now);
  void handle_removal(Transfer& transfer, const Signed<Notice>& notice, const Address& source_address, TimePoint now);
  /// Returns true if the notice is valid and concerns another member.
  bool handle_notice(Transfer& transfer, const Signed<Notice>& notice, MemberIndex origin);
  void start_session(Transfer& transfer, TimePoint now);
  void write_log(const Transfer& transfer, LogLevel level, const std::string& text) const;
  void restart_transfer(Transfer& transfer, const Signed<Announcement>& announcement, bool reopens_replica,
                        TimePoint now);
  void poll_transfer(Transfer& transfer, PollTimer& timer);
  /// Tests a current transfer before its predecessor.
  Transfer* find_transfer(const auto& predicate);

  Environment& environment_;
  Inputs inputs_;
  ReceiverName name_{inputs_.name, inputs_.is_host_name};
  std::list<Transfer> transfers_;
  bool is_idle_ = false;  ///< At the latest poll.
};

}  // namespace treecast
