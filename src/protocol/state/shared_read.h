#pragma once

#include <deque>
#include <map>

#include "protocol/state/block_read.h"
#include "protocol/state/delegate_search.h"

namespace treecast {

/// Obtains majority reads of one roster for this member, and for the members whose delegate it is. It passes their
/// requests on to its own delegate as one, so that all readers of a fleet share the reads that one member leads.
///
/// A request needs the next sequence number. A query to the delegate, or an own read, carries the latest number that
/// was issued before it, and finishes all requests up to that number. No request thus gets an earlier read's result.
class SharedRead {
 public:
  SharedRead(ReadContext& context, ReadRoster roster, bool counts_unconfirmed);
  SharedRead(const SharedRead&) = delete;
  SharedRead& operator=(const SharedRead&) = delete;

  /// Adds this member's request, unless it has one. Returns true once that has finished.
  bool poll_own_request(PollTimer& timer);
  void cancel_own_request() { own_sequence_.reset(); }
  void handle_query(uint64_t token, const Address& source_address, TimePoint now);
  /// The result of `reply` must be merged. These ignore the replies of other reads.
  void record_reply(const MajorityReply& reply, MemberIndex origin);
  void record_reply(const BlockReply& reply, MemberIndex origin);
  void poll(PollTimer& timer);

  bool has_key(const ReadRoster& roster, bool counts_unconfirmed) const {
    return roster == roster_ && counts_unconfirmed == counts_unconfirmed_;
  }
  bool has_token(uint64_t token) const {
    return token - base_token_ <= issued_sequence_ || (own_read_ && own_read_->get_token() == token);
  }
  bool is_unused() const { return !own_sequence_ && clients_.empty(); }

 private:
  struct Request {
    uint64_t token = 0;
    uint64_t sequence = 0;
  };
  struct Client {
    std::deque<Request> requests;  ///< The oldest first. Not empty.
    TimePoint query_time;
  };

  uint64_t allocate_sequence();
  bool is_waiting(const Client& client) const { return client.requests.back().sequence > finished_sequence_; }
  bool is_waiting() const;
  void run_round(TimePoint now);
  /// Queries random members. Returns true if one has answered since the previous call.
  bool probe_fleet();
  void rotate_leading_client(TimePoint now);
  void finish_requests(uint64_t sequence);
  /// Removes the requests before the latest finished one of `client`, and sends that one's result, if there is one.
  void send_result(const Address& address, Client& client) const;

  ReadContext& context_;
  const ReadRoster roster_;
  const bool counts_unconfirmed_;
  const uint64_t base_token_ = context_.generate_random();  ///< A query's token is this plus its sequence number.

  uint64_t needed_sequence_ = 0;
  uint64_t issued_sequence_ = 0;
  uint64_t finished_sequence_ = 0;
  std::optional<uint64_t> own_sequence_;
  std::map<Address, Client> clients_;

  DelegateSearch delegate_search_{context_, roster_};
  uint64_t round_ = 0;
  TimePoint round_time_ = kInfinitePast;
  std::optional<TimePoint> wait_start_time_;  ///< Of the first round since a request has finished.

  std::optional<BlockRead> own_read_;
  uint64_t own_read_sequence_ = 0;
  bool is_probe_answered_ = false;  ///< Since the latest round. See probe_fleet().
  bool should_lead_ = false;        ///< See MajorityReply.
  std::optional<Address> leading_client_;
  Address previous_leading_client_;
  TimePoint rotation_time_ = kInfinitePast;
};

}  // namespace treecast
