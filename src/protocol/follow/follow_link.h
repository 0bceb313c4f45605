#pragma once

#include "protocol/environment.h"
#include "protocol/timing.h"
#include "wire/follow_messages.h"

namespace treecast {

/// A follower's connection to one node, while it carries FollowRequests.
class FollowLink {
 public:
  struct Reply {
    FollowStatus status;
    std::optional<Bytes> record;  ///< The node's encoded DesiredState, if the link has not seen it yet.
  };

  /// The follower has merged `known_state`. The link fails if the node is silent for `timeout` after a request.
  FollowLink(Environment& environment, const Address& address, Service service, const ObjectReference& known_state,
             Duration timeout);

  /// Requires !is_awaiting_reply(). Sets the request's state and state_offset.
  void send_request(FollowRequest request, PollTimer& timer);
  /// Returns the reply once the record that it names has arrived whole.
  std::optional<Reply> poll(PollTimer& timer);
  /// Requires a reply that has accepted a fetch.
  std::unique_ptr<Connection> take_connection() { return std::move(connection_); }

  bool is_awaiting_reply() const { return is_awaiting_reply_; }
  bool has_failed() const { return !connection_; }
  const Address& get_address() const { return address_; }
  const Service& get_service() const { return service_; }
  TimePoint get_request_time() const { return request_time_; }

 private:
  /// Returns false if `payload` is not the next part of the record that `status` names.
  bool append_record_part(const FollowStatus& status, const Payload& payload);

  Environment* environment_;
  Address address_;
  Service service_;
  Duration timeout_;
  std::unique_ptr<Connection> connection_;
  FollowRequest request_;  ///< The latest.
  Bytes record_;           ///< The part of request_.state that has arrived, until it is whole.
  bool is_awaiting_reply_ = false;
  TimePoint request_time_ = kInfinitePast;
  TimePoint progress_time_;
  uint64_t received_size_ = 0;
};

}  // namespace treecast
