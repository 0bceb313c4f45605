#include "protocol/follow/follower_server.h"

#include <utility>

#include "protocol/follow/follow_service.h"
#include "protocol/follow/referrals.h"

namespace treecast {
namespace {

/// Each takes a descriptor or two. A further follower is referred to other members.
constexpr size_t kMaxFollowerCount = 256;
constexpr size_t kMaxConnectionCount = 2 * kMaxFollowerCount;
constexpr Duration kSessionTimeout = 15s;
/// Keeps the cost of an event loop's turn independent of the number of followers.
constexpr Duration kSessionPollInterval = 5ms;
/// What all followers together get while bytes wait for a member's connection.
constexpr Rate kBackloggedRate = Rate::from_mbit(1);
constexpr Duration kBusyDelay = 1s;

/// Returns the offset from which `replica` retains its log, if it has trimmed the byte at `offset`, or else 0.
Offset find_retained_begin(const Replica& replica, Offset offset) {
  const ReplicaStatus& status = replica.get_status();
  if (!status.is_open || replica.get_available().contains_value(offset)) return 0;
  const Offset begin = std::max(status.retained_begin, replica.get_extent(0).retained.begin);
  return offset < begin ? begin : 0;
}

Payload copy_to_payload(ByteView bytes) {
  if (bytes.empty()) return {};
  const Buffer buffer = allocate_buffer(bytes.size());
  std::ranges::copy(bytes, buffer.bytes.begin());
  return {bytes.size(), {buffer.share()}};
}

}  // namespace

FollowerServer::FollowerServer(Environment& environment, ResidentNode& node, FollowerAccess access)
    : environment_(environment), node_(node) {
  replace_access(std::move(access));
}

void FollowerServer::replace_access(FollowerAccess access) {
  access_ = std::move(access);
  sessions_.clear();
  fetches_.clear();
  listener_ = environment_.connector->open_listener(get_follow_service(access_.secrets));
}

TimePoint FollowerServer::poll(TimePoint now) {
  PollTimer timer(now);
  while (std::unique_ptr<Connection> connection = listener_->accept_connection()) {
    if (sessions_.size() + fetches_.size() < kMaxConnectionCount) sessions_.push_back({std::move(connection), now});
  }
  member_backlog_.update(environment_.member_backlog_time == now, now);
  if (!sessions_.empty() && timer.is_due(session_poll_time_)) {
    session_poll_time_ = now + kSessionPollInterval;
    for (auto session = sessions_.begin(); session != sessions_.end();)
      session = poll_session(*session, timer) ? std::next(session) : sessions_.erase(session);
  }
  fetches_.remove_if([&](Fetch& fetch) { return !poll_fetch(fetch, timer); });
  send_records(timer);
  return timer.get_next_deadline();
}

bool FollowerServer::poll_session(Session& session, PollTimer& timer) {
  Connection& connection = *session.connection;
  // A follower that does not read its replies gets no further ones.
  const std::optional<Record> record = connection.is_writable() ? connection.receive_record() : std::nullopt;
  if (!record)
    return connection.get_state() != ConnectionState::kClosed && !timer.is_due(session.request_time + kSessionTimeout);
  const std::optional<FollowRequest> request = decode_tagged<FollowRequest>(record->message);
  if (!request || !is_valid_label(request->name) ||
      (request->need ? request->need->offset >= kMaxOffset : request->purpose == FollowPurpose::kFetch)) {
    ++environment_.counters.invalid_messages;
    return false;
  }
  if (request->refresh_token != session.request.refresh_token || request->name != session.request.name)
    session.refresh_request_time = timer.now;
  session.request = *request;
  session.request_time = timer.now;
  session.peer_address.reset();
  timer.schedule(timer.now + kSessionTimeout);

  FollowRefusal refusal = check_admission(session);
  if (refusal == FollowRefusal::kNone && request->purpose == FollowPurpose::kFetch) {
    refusal = start_fetch(session, timer.now);
    if (refusal == FollowRefusal::kNone) return false;
    timer.schedule(timer.now);  // The node may have to start the transfer.
  }
  connection.send_record(refusal == FollowRefusal::kNone ? answer_query(session, timer)
                                                         : Record{encode_tagged(FollowStatus{refusal})});
  return true;
}

FollowRefusal FollowerServer::check_admission(const Session& session) const {
  const std::optional<PublicKey> key = session.connection->get_follower_key();
  const auto admission = std::ranges::find(access_.admitted_keys, key, &ScopedKey::public_key);
  if (admission == access_.admitted_keys.end()) return FollowRefusal::kNotAdmitted;
  return admission->scope.contains(session.request.name) ? FollowRefusal::kNone : FollowRefusal::kOutOfScope;
}

std::optional<ResidentLog> FollowerServer::find_log(const TransferIdentity& transfer, uint64_t generation) {
  std::optional<ResidentLog> log = node_.find_log(transfer.kind, transfer.name, transfer.id);
  if (!log) return std::nullopt;
  const Announcement& announcement = log->announcement.value;
  const ReplicaStatus& status = log->replica.get_status();
  const bool is_same_log = transfer.kind == TransferKind::kDataset || announcement.generation == generation;
  return is_same_log && !status.failure && !status.is_aborted(announcement.phase) ? log : std::nullopt;
}

FollowRefusal FollowerServer::start_fetch(Session& session, TimePoint now) {
  const FollowRequest& request = session.request;
  const FollowerNeed& need = request.need.value();
  const std::optional<ResidentLog> log = find_log({need.transfer_id, request.kind, request.name}, need.generation);
  if (!log) return FollowRefusal::kNoLog;
  if (find_retained_begin(log->replica, need.offset) > 0) return FollowRefusal::kTrimmed;
  const auto sibling = std::ranges::find(fetches_, log->announcement.signature, [](const Fetch& fetch) {
    return fetch.context->signed_announcement.signature;
  });
  const auto context = sibling != fetches_.end()
                           ? sibling->context
                           : std::make_shared<TransferContext>(create_follow_context(environment_, log->announcement));
  session.connection->send_record({encode_tagged(FollowStatus{})});
  fetches_.push_back({context, PullClient(*context, std::move(session.connection), now)});
  return FollowRefusal::kNone;
}

Record FollowerServer::answer_query(Session& session, PollTimer& timer) {
  const FollowRequest& request = session.request;
  StateFollower* const record = node_.find_record(request.kind, request.name);
  FollowStatus status;
  const auto is_accepted = [](const Session& other) { return other.peer_address.has_value(); };
  if (!node_.is_member() || (record && !add_members(*record, status))) {
    status.refusal = FollowRefusal::kNotMember;
  } else if (std::cmp_greater_equal(std::ranges::count_if(sessions_, is_accepted), kMaxFollowerCount)) {
    status.refusal = FollowRefusal::kFull;
  } else {
    session.peer_address = request.peer_address;
  }
  if (status.refusal != FollowRefusal::kNone || !record) return {encode_tagged(status)};

  if (request.refresh_token != 0 && record->get_refreshed_time() >= session.refresh_request_time) {
    status.refresh_token = request.refresh_token;
  } else if (request.refresh_token != 0) {
    record->request_refresh(timer.now);
    timer.schedule(timer.now);
  }
  status.peers = list_peers(session);
  status.log = describe_log(session, timer.now);
  if (request.need && !status.log) timer.schedule(timer.now);
  status.is_busy = member_backlog_.get_duration(timer.now) >= kBusyDelay;
  status.state = record->get_vote().state;
  status.state_offset = request.state == status.state ? std::min(request.state_offset, status.state.size) : 0;
  const Bytes* const encoding = record->find_object(ObjectId::from_reference(status.state));
  const ByteView rest = encoding ? ByteView(*encoding).subspan(status.state_offset) : ByteView();
  return {encode_tagged(status), copy_to_payload(rest.first(std::min<size_t>(rest.size(), kMaxRecordPayloadSize)))};
}

bool FollowerServer::add_members(const StateFollower& record, FollowStatus& status) {
  const std::vector<ObjectReference> rosters = record.get_state().list_voting_rosters();
  const std::shared_ptr<const Topology> topology = rosters.empty() ? nullptr : record.find_topology(rosters.back());
  if (!topology || record.is_loading()) return true;
  const std::optional<MemberIndex> self = record.find_own_index(rosters.back());
  MemberList& list = member_lists_[record.get_state().get_slot_name()];
  if (list.roster != rosters.back()) list = {rosters.back(), list_replacement_members(topology->roster, self)};
  status.members = list.addresses;
  return self.has_value();
}

std::vector<Address> FollowerServer::list_peers(const Session& session) const {
  if (!session.peer_address) return {};
  std::vector<Address> earlier;
  for (const Session& other : sessions_) {
    if (&other == &session) break;
    if (other.peer_address && other.request.kind == session.request.kind &&
        other.request.name == session.request.name &&
        other.connection->get_follower_key() == session.connection->get_follower_key()) {
      earlier.push_back(*other.peer_address);
    }
  }
  return list_supplying_peers(earlier, *session.peer_address);
}

std::optional<FollowedLogStatus> FollowerServer::describe_log(Session& session, TimePoint now) {
  const FollowRequest& request = session.request;
  if (!request.need) return std::nullopt;
  const FollowerNeed& need = *request.need;
  const std::optional<ResidentLog> log = find_log({need.transfer_id, request.kind, request.name}, need.generation);
  if (!log) return std::nullopt;
  Replica& replica = log->replica;
  FollowedLogStatus status{need, need.offset < log->served_end && replica.get_available().contains_value(need.offset),
                           find_retained_begin(replica, need.offset)};
  if (status.retained_begin > 0) {
    const LogExtent extent = replica.get_extent(need.entry_margin);
    const Range header = extent.retained.intersect({extent.entry_offset, extent.entry_offset + kMaxStreamHeaderSize});
    if (!header.empty() && replica.get_available().contains(header) && replica.prefetch(header)) {
      status.entry_offset = header.begin;
      status.entry_header.resize(header.size());
      replica.read(header.begin, status.entry_header);
    }
  }
  if (const TransferContext* context = log->context; context && context->is_stream()) {
    status.hears_sender = now - kContactTimeout < context->tick_time;
    status.release_offset = context->sender.release_offset;
    status.stream = context->sender.stream;
    session.query_echo.record_query(request.query_time_us, now);
    status.answered_query_time_us = session.query_echo.answer_queries(context->statement_time);
  }
  return status;
}

bool FollowerServer::poll_fetch(Fetch& fetch, PollTimer& timer) {
  const Announcement& announcement = fetch.context->get_announcement();
  const std::optional<ResidentLog> log = find_log(announcement.transfer, announcement.generation);
  if (!log) return false;
  if (log->context && log->context->reuse_map.get_end() > fetch.context->reuse_map.get_end())
    fetch.context->reuse_map = log->context->reuse_map;
  return fetch.client.poll({log->replica, log->served_end}, timer);
}

void FollowerServer::send_records(PollTimer& timer) {
  const bool is_backlogged = environment_.member_backlog_time == timer.now;
  while (true) {
    const auto fetch = std::ranges::find_if(fetches_, [](const Fetch& other) { return other.client.can_send(); });
    if (fetch == fetches_.end() || (is_backlogged && !timer.is_due(backlog_pacer_.get_ready_time()))) break;
    const Announcement& announcement = fetch->context->get_announcement();
    const ResidentLog log = find_log(announcement.transfer, announcement.generation).value();
    const uint64_t size = fetch->client.send_record({log.replica, log.served_end}, is_backlogged ? 0 : kMaxOffset);
    if (is_backlogged) backlog_pacer_.record_transmission(size, kBackloggedRate, timer.now);
    fetches_.splice(fetches_.end(), fetches_, fetch);
  }
  for (Fetch& fetch : fetches_) fetch.client.update_record_size(timer.now);
}

}  // namespace treecast
