#include "protocol/state/shared_read.h"

namespace treecast {
namespace {

constexpr Duration kMinRoundInterval = 200ms;
constexpr Duration kMaxRoundInterval = 1s;
/// The round interval is the time without a result, divided by this.
constexpr int kBackoffDivisor = 32;
/// A read that takes longer is stalled, and the clients take turns of this length to lead reads of their own.
constexpr Duration kLeadDuration = 3s;
constexpr size_t kMaxRequestCount = 32;
constexpr size_t kProbeCount = 3;

}  // namespace

SharedRead::SharedRead(ReadContext& context, ReadRoster roster, bool counts_unconfirmed)
    : context_(context), roster_(std::move(roster)), counts_unconfirmed_(counts_unconfirmed) {}

bool SharedRead::poll_own_request(PollTimer& timer) {
  if (!own_sequence_) {
    own_sequence_ = allocate_sequence();
    poll(timer);
  }
  return own_sequence_ <= finished_sequence_;
}

void SharedRead::handle_query(uint64_t token, const Address& source_address, TimePoint now) {
  Client& client = clients_[source_address];
  client.query_time = now;
  if (std::ranges::count(client.requests, token, &Request::token) == 0) {
    // The result of a later request also finishes the dropped one at the client.
    if (client.requests.size() == kMaxRequestCount) client.requests.pop_back();
    client.requests.push_back({token, allocate_sequence()});
  }
  if (is_waiting(client)) {
    context_.send_message(source_address, roster_.self,
                          MajorityReply{.token = token, .should_lead = leading_client_ == source_address});
  }
  send_result(source_address, client);
}

void SharedRead::record_reply(const MajorityReply& reply, MemberIndex origin) {
  const uint64_t sequence = reply.token - base_token_;
  if (sequence > issued_sequence_) return;
  if (delegate_search_.record_reply(origin) && !reply.result) should_lead_ = reply.should_lead;
  if (reply.result) finish_requests(sequence);
}

void SharedRead::record_reply(const BlockReply& reply, MemberIndex origin) {
  is_probe_answered_ = is_probe_answered_ || reply.token == base_token_;
  if (own_read_ && own_read_->record_reply(reply, origin) && own_read_->has_majority(counts_unconfirmed_))
    finish_requests(own_read_sequence_);
}

void SharedRead::poll(PollTimer& timer) {
  std::erase_if(clients_, [&](const auto& entry) { return timer.is_due(entry.second.query_time + kReadExpiry, 1s); });
  if (!is_waiting()) {
    wait_start_time_.reset();
    own_read_.reset();
    return;
  }
  if (!wait_start_time_) wait_start_time_ = timer.now;
  const Duration interval =
      std::clamp((timer.now - *wait_start_time_) / kBackoffDivisor, kMinRoundInterval, kMaxRoundInterval);
  if (timer.renew_if_due(round_time_, interval)) run_round(timer.now);
}

uint64_t SharedRead::allocate_sequence() { return needed_sequence_ = issued_sequence_ + 1; }

bool SharedRead::is_waiting() const {
  return own_sequence_ > finished_sequence_ ||
         std::ranges::any_of(clients_, [&](const auto& entry) { return is_waiting(entry.second); });
}

void SharedRead::run_round(TimePoint now) {
  issued_sequence_ = needed_sequence_;
  for (const MemberIndex member : delegate_search_.start_round()) {
    context_.send_query(
        roster_, member,
        MajorityQuery{.token = base_token_ + issued_sequence_, .counts_unconfirmed = counts_unconfirmed_});
  }
  const bool may_be_isolated = delegate_search_.is_searching() && !probe_fleet();
  if (delegate_search_.is_searching()) should_lead_ = false;
  if (!should_lead_ && !delegate_search_.is_exhausted()) return leading_client_.reset();
  if (!own_read_) {
    own_read_.emplace(context_, roster_, context_.generate_random(), roster_.get_members());
    own_read_sequence_ = issued_sequence_;
  }
  if (!may_be_isolated) own_read_->run_round(++round_, now);
  rotate_leading_client(now);
  if (own_read_->has_majority(counts_unconfirmed_)) finish_requests(own_read_sequence_);
}

// In an outage of the whole network, every reader loses its delegate. Each would flood the fleet with a read of its own
// when the network returns, unless it first awaited the answer of a random member, with which a delegate answers too.
bool SharedRead::probe_fleet() {
  for (size_t count = 0; count < kProbeCount; ++count) {
    const uint64_t member_count = roster_.get_members().size();
    const auto member =
        static_cast<MemberIndex>((roster_.self + 1 + context_.generate_random() % (member_count - 1)) % member_count);
    context_.send_query(roster_, member, BlockQuery{.token = base_token_, .block = Range::from_value(member)});
  }
  return std::exchange(is_probe_answered_, false);
}

// A client may reach a majority although this member does not. One client at a time limits the reads of a minority.
void SharedRead::rotate_leading_client(TimePoint now) {
  if (now < std::max(wait_start_time_.value_or(now), rotation_time_) + kLeadDuration) return;
  rotation_time_ = now;
  const auto is_candidate = [&](const auto& entry) { return is_waiting(entry.second); };
  auto client = std::find_if(clients_.upper_bound(previous_leading_client_), clients_.end(), is_candidate);
  if (client == clients_.end()) client = std::ranges::find_if(clients_, is_candidate);
  if (client != clients_.end()) leading_client_ = previous_leading_client_ = client->first;
}

void SharedRead::finish_requests(uint64_t sequence) {
  if (sequence <= finished_sequence_) return;
  const uint64_t previous_sequence = std::exchange(finished_sequence_, sequence);
  for (auto& [address, client] : clients_) {
    if (client.requests.back().sequence > previous_sequence) send_result(address, client);
  }
  if (own_read_sequence_ <= sequence) own_read_.reset();
  wait_start_time_.reset();
  leading_client_.reset();
  should_lead_ = false;
}

void SharedRead::send_result(const Address& address, Client& client) const {
  std::deque<Request>& requests = client.requests;
  while (requests.size() > 1 && requests[1].sequence <= finished_sequence_) requests.pop_front();
  if (requests.front().sequence <= finished_sequence_)
    context_.send_message(address, roster_.self, MajorityReply{requests.front().token, context_.get_result()});
}

}  // namespace treecast
