#pragma once

#include <list>
#include <map>

#include "protocol/head/query_echo.h"
#include "protocol/pull/pull_client.h"
#include "protocol/rate/pacer.h"
#include "protocol/receiver/resident_node.h"
#include "wire/follow_messages.h"

namespace treecast {

/// Which followers a node serves.
struct FollowerAccess {
  std::vector<ClusterKey> secrets;
  std::vector<ScopedKey> admitted_keys;
};

/// Answers the queries of followers, and serves them logs after the roster's members. Members and followers have one.
class FollowerServer {
 public:
  FollowerServer(Environment& environment, ResidentNode& node, FollowerAccess access);

  /// Closes all connections, whose followers then return under the new rules.
  void replace_access(FollowerAccess access);
  /// Call it after the node's poll, with the same time. Returns the next deadline.
  TimePoint poll(TimePoint now);

 private:
  /// A connection that carries FollowRequests.
  struct Session {
    std::unique_ptr<Connection> connection;
    TimePoint request_time;
    FollowRequest request;  ///< The latest.
    TimePoint refresh_request_time;
    QueryEcho query_echo;
    std::optional<Address> peer_address;  ///< Set once the follower is accepted.
  };
  /// A connection that carries a log.
  struct Fetch {
    std::shared_ptr<TransferContext> context;  ///< Shared by the fetches of one announcement, for its reuse map.
    PullClient client;
  };
  struct MemberList {
    ObjectReference roster;
    std::vector<Address> addresses;
  };

  /// Each of these two returns false once the connection is of no further use to it.
  bool poll_session(Session& session, PollTimer& timer);
  bool poll_fetch(Fetch& fetch, PollTimer& timer);
  FollowRefusal check_admission(const Session& session) const;
  /// Moves the connection to fetches_, unless it returns a refusal.
  FollowRefusal start_fetch(Session& session, TimePoint now);
  Record answer_query(Session& session, PollTimer& timer);
  /// Returns false if the recorded roster lacks this node.
  bool add_members(const StateFollower& record, FollowStatus& status);
  std::vector<Address> list_peers(const Session& session) const;
  std::optional<FollowedLogStatus> describe_log(Session& session, TimePoint now);
  std::optional<ResidentLog> find_log(const TransferIdentity& transfer, uint64_t generation);
  void send_records(PollTimer& timer);

  Environment& environment_;
  ResidentNode& node_;
  FollowerAccess access_;
  std::unique_ptr<Listener> listener_;
  std::list<Session> sessions_;  ///< The oldest first.
  std::list<Fetch> fetches_;
  std::map<std::string, MemberList> member_lists_;  ///< By slot name.
  TimePoint session_poll_time_ = kInfinitePast;
  ConditionTimer member_backlog_;
  Pacer backlog_pacer_;
};

}  // namespace treecast
