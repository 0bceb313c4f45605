#include "protocol/state/majority_reader.h"

namespace treecast {
namespace {

/// A relay collects the replies of this period, unless its block is complete.
constexpr Duration kReplyDelay = 50ms;
/// Beyond this, a member answers only for itself, and the asking member finds another relay.
constexpr size_t kMaxRelayCount = 64;
/// The next round repeats a reply that is dropped.
constexpr size_t kMaxUnmergedReplyCount = 256;

std::array<ObjectReference, 2> list_records(const Message& reply) {
  const auto* block_reply = std::get_if<BlockReply>(&reply.body);
  const ReadResult result =
      block_reply ? block_reply->result : std::get<MajorityReply>(reply.body).result.value_or(ReadResult{});
  return {result.state, result.unverified};
}

}  // namespace

const ReadScope* find_read_scope(const Message& message) {
  if (const auto* query = std::get_if<BlockQuery>(&message.body)) return &query->scope;
  const auto* query = std::get_if<MajorityQuery>(&message.body);
  return query ? &query->scope : nullptr;
}

bool is_read_reply(const Message& message) {
  return std::holds_alternative<BlockReply>(message.body) || std::holds_alternative<MajorityReply>(message.body);
}

bool MajorityReader::poll_own_read(const ReadRoster& roster, bool counts_unconfirmed, PollTimer& timer) {
  return open_shared_read(roster, counts_unconfirmed).poll_own_request(timer);
}

void MajorityReader::cancel_own_reads() {
  for (SharedRead& read : shared_reads_) read.cancel_own_request();
}

void MajorityReader::clear() {
  shared_reads_.clear();
  relays_.clear();
  unmerged_replies_.clear();
}

void MajorityReader::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (const auto* block_query = std::get_if<BlockQuery>(&message.body)) {
    handle_block_query(*block_query, source_address, now);
  } else if (const auto* query = std::get_if<MajorityQuery>(&message.body)) {
    if (const std::optional<ReadRoster> roster = find_roster(query->scope))
      open_shared_read(*roster, query->counts_unconfirmed).handle_query(query->token, source_address, now);
  } else if (is_read_reply(message) && is_awaited(message) && !record_reply(message, now)) {
    for (const ObjectReference& record : list_records(message)) {
      if (!callbacks_.is_merged(record)) callbacks_.start_fetch(record, source_address, now);
    }
    if (unmerged_replies_.size() == kMaxUnmergedReplyCount) unmerged_replies_.pop_front();
    unmerged_replies_.push_back(message);
  }
}

void MajorityReader::poll(PollTimer& timer) {
  unmerged_replies_.remove_if(
      [&](const Message& reply) { return !is_awaited(reply) || record_reply(reply, timer.now); });
  for (SharedRead& read : shared_reads_) read.poll(timer);
  shared_reads_.remove_if(std::mem_fn(&SharedRead::is_unused));
  for (Relay& relay : relays_) {
    std::erase_if(relay.query_times, [&](const auto& entry) { return timer.is_due(entry.second + kReadExpiry, 1s); });
    if (!timer.is_due(relay.reply_time)) continue;
    relay.reply_time = kInfiniteFuture;
    for (const auto& [address, time] : relay.query_times) relay.read.send_replies(address);
  }
  relays_.remove_if([](const Relay& relay) { return relay.query_times.empty(); });
}

std::optional<ReadRoster> MajorityReader::find_roster(const ReadScope& scope) const {
  const ReadRoster roster{scope.roster, callbacks_.find_topology(scope.roster), scope.recipient};
  return roster.topology && roster.get_members().contains(roster.self) ? std::optional(roster) : std::nullopt;
}

SharedRead& MajorityReader::open_shared_read(const ReadRoster& roster, bool counts_unconfirmed) {
  for (SharedRead& read : shared_reads_) {
    if (read.has_key(roster, counts_unconfirmed)) return read;
  }
  return shared_reads_.emplace_back(context_, roster, counts_unconfirmed);
}

void MajorityReader::handle_block_query(const BlockQuery& query, const Address& source_address, TimePoint now) {
  const MemberIndex self = query.scope.recipient;
  if (!query.block.contains(self)) return;
  auto relay =
      std::ranges::find_if(relays_, [&](const Relay& other) { return other.read.has_key(query.token, query.block); });
  if (relay == relays_.end()) {
    const std::optional<ReadRoster> roster = query.block.size() > 1 ? find_roster(query.scope) : std::nullopt;
    if (!roster || query.block.end > roster->get_members().end || relays_.size() == kMaxRelayCount) {
      const ReadResult result{.state = context_.get_result().state};
      return context_.send_message(
          source_address, self,
          BlockReply{query.token, query.block, {Range::from_value(self)}, result, context_.is_unconfirmed()});
    }
    relay = relays_.insert(relays_.end(), {BlockRead(context_, *roster, query.token, query.block)});
  }
  relay->query_times[source_address] = now;
  relay->read.run_round(query.round, now);
  relay->schedule_reply(now);
}

bool MajorityReader::is_awaited(const Message& reply) const {
  const auto* block_reply = std::get_if<BlockReply>(&reply.body);
  const uint64_t token = block_reply ? block_reply->token : std::get<MajorityReply>(reply.body).token;
  return std::ranges::any_of(shared_reads_, [&](const SharedRead& read) { return read.has_token(token); }) ||
         std::ranges::any_of(relays_, [&](const Relay& relay) { return relay.read.get_token() == token; });
}

bool MajorityReader::record_reply(const Message& reply, TimePoint now) {
  if (!std::ranges::all_of(list_records(reply), std::cref(callbacks_.is_merged))) return false;
  if (const auto* block_reply = std::get_if<BlockReply>(&reply.body)) {
    for (Relay& relay : relays_) {
      if (relay.read.record_reply(*block_reply, reply.origin)) relay.schedule_reply(now);
    }
    for (SharedRead& read : shared_reads_) read.record_reply(*block_reply, reply.origin);
  } else {
    for (SharedRead& read : shared_reads_) read.record_reply(std::get<MajorityReply>(reply.body), reply.origin);
  }
  return true;
}

void MajorityReader::Relay::schedule_reply(TimePoint now) {
  reply_time = std::min(reply_time, read.is_complete() ? now : now + kReplyDelay);
}

}  // namespace treecast
