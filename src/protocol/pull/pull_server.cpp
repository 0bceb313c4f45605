#include "protocol/pull/pull_server.h"

#include "protocol/distance.h"
#include "protocol/pull/pull_service.h"

namespace treecast {
namespace {

/// The sender's load must not grow with the fleet, so it refers further members to those that it serves.
constexpr size_t kMaxSenderClientsPerStripe = 4;
constexpr size_t kMaxImporterCount = 3;
/// Takes about a second for a lane's smallest credit.
constexpr Rate kMinWitnessRate = Rate::from_mbit(1);
/// Members request what they have lost from the group within this time.
constexpr Duration kRepairDuration = 500ms;

}  // namespace

PullServer::PullServer(const TransferContext& context, RouteProvider get_route)
    : context_(context),
      get_route_(std::move(get_route)),
      listener_(context.environment.connector->open_listener(get_pull_service(context))) {
  if (context.self == kSenderIndex || !context.is_active()) return;
  for (StripeIndex stripe = 0; stripe < context.layout.get_stripe_count(); ++stripe) {
    for (const MemberIndex child : context.topology->plan.get_children(stripe, context.self))
      context.send(child, Holdings{});
  }
}

void PullServer::handle_query(const HoldingsQuery& query, MemberIndex origin, TimePoint now) {
  const Announcement& announcement = context_.get_announcement();
  if (query.revision < announcement.get_revision()) context_.send_offer(origin);
  if (query.revision / Announcement::kRevisionsPerGeneration != announcement.generation) return;
  oldest_query_time_ = std::min(oldest_query_time_, now);
  children_[origin] = {now, query.received_end, query.group};
  for (PullClient& client : clients_) {
    if (client.get_member() == origin) client.record_activity(now);
  }
  queries_.emplace_back(origin, query);
}

void PullServer::poll(const ServedLog& log, PollTimer& timer) {
  while (std::unique_ptr<Connection> connection = listener_->accept_connection())
    clients_.emplace_back(context_, std::move(connection), timer.now);
  awaited_ends_ = {};
  for (auto client = clients_.begin(); client != clients_.end();) {
    const bool was_anonymous = !client->get_member();
    if (!client->poll(log, timer)) {
      client = clients_.erase(client);
      continue;
    }
    // The member's earlier connection is that of a dead process, or one that it has given up.
    if (was_anonymous && client->get_member()) {
      clients_.remove_if(
          [&](const PullClient& other) { return &other != &*client && other.get_member() == client->get_member(); });
    }
    requested_end_ = std::max(requested_end_, client->get_requested_end());
    for (const Range range : client->get_waiting().get_ranges()) {
      Offset& end = awaited_ends_[context_.layout.get_stripe(range.begin)];
      end = std::max(end, range.end);
    }
    ++client;
  }
  send_records(log, timer);
  for (const auto& [origin, query] : queries_) answer_query(query, origin, log, timer.now);
  queries_.clear();
  remove_silent_children(timer.now);
  log.reader.set_cache_begin(find_cache_begin(log, timer.now));
}

void PullServer::remove_silent_children(TimePoint now) {
  const TimePoint min_time = now - 2 * kRefreshInterval;
  if (oldest_query_time_ >= min_time) return;
  std::erase_if(children_, [&](const auto& entry) { return entry.second.query_time < min_time; });
  oldest_query_time_ = now;
  for (const auto& [member, child] : children_) oldest_query_time_ = std::min(oldest_query_time_, child.query_time);
}

void PullServer::send_records(const ServedLog& log, PollTimer& timer) {
  if (context_.self == kSenderIndex && pacer_.is_sample_due(timer.now)) sample_uplink(timer.now);
  while (true) {
    const auto client = std::ranges::find_if(clients_, &PullClient::can_send);
    if (client == clients_.end()) pacer_.record_idle();
    if (client == clients_.end() || !timer.is_due(pacer_.get_ready_time())) break;
    pacer_.record_transmission(client->send_record(log, pacer_.get_record_size()), timer.now);
    clients_.splice(clients_.end(), clients_, client);
  }
  for (PullClient& client : clients_) client.update_record_size(timer.now);
  if (std::ranges::any_of(clients_, &PullClient::has_backlog)) context_.environment.member_backlog_time = timer.now;
}

void PullServer::sample_uplink(TimePoint now) {
  uint64_t delivered_size = 0;
  int majority = 0;
  for (PullClient& client : clients_) {
    const UplinkPacer::Sample sample = client.take_sample();
    delivered_size += sample.delivered_size;
    majority += sample.is_congested ? 1 : sample.delivered_size > 0 ? -1 : 0;
  }
  // A single connection has nothing to share.
  pacer_.add_sample({delivered_size, majority >= 0 && clients_.size() > 1 && delivered_size > 0}, now);
}

// Of the members that the plan does not assign, those with a lower index come first, so that not all of them leave.
bool PullServer::is_full(MemberIndex origin, StripeIndex stripe, TimePoint now) const {
  const Plan& plan = context_.topology->plan;
  if (plan.get_parent(stripe, origin) == context_.self || compute_distance(context_, origin) == Distance::kHost)
    return false;
  const bool is_client = std::ranges::any_of(clients_, [&](const PullClient& client) {
    return client.is_fetching(stripe, now) && client.get_member() == origin;
  });
  uint32_t planned_count = 0;
  uint32_t served_count = 0;
  for (StripeIndex other = 0; other < plan.get_stripe_count(); ++other) {
    for (const MemberIndex child : plan.get_children(other, context_.self))
      planned_count += compute_distance(context_, child) > Distance::kHost ? 1 : 0;
    for (const PullClient& client : clients_) {
      if (!client.is_fetching(other, now) || compute_distance(context_, *client.get_member()) == Distance::kHost)
        continue;
      const MemberIndex member = *client.get_member();
      const bool is_later = is_client && std::pair(member, other) >= std::pair(origin, stripe);
      served_count += is_later && plan.get_parent(other, member) != context_.self ? 0 : 1;
    }
  }
  return served_count > std::max({planned_count, plan.get_stripe_count(), 2U});
}

// A client of another stripe may have asked for just a few bytes, so it counts only if this stripe has no other.
Offset PullServer::find_served_end(MemberIndex origin, StripeIndex stripe, TimePoint now) const {
  const auto own = std::ranges::find(clients_, origin, &PullClient::get_member);
  const Rate own_rate = own == clients_.end() ? Rate{} : own->get_path_rate();
  std::pair<bool, Offset> best;
  for (const PullClient& client : clients_) {
    const std::optional<MemberIndex> member = client.get_member();
    // Such a client may have come far while this node's uplink was less loaded.
    const bool is_as_slow = client.get_path_rate() < std::min(kMinWitnessRate, own_rate * 2);
    if (member && member != origin && compute_distance(context_, *member) > Distance::kHost && !is_as_slow)
      best = std::max(best, {client.is_fetching(stripe, now), client.get_served_end()});
  }
  return best.second;
}

std::vector<MemberIndex> PullServer::list_clients() const {
  std::vector<MemberIndex> members;
  for (const PullClient& client : clients_) {
    if (client.get_member()) members.push_back(*client.get_member());
  }
  return members;
}

void PullServer::answer_query(const HoldingsQuery& query, MemberIndex origin, const ServedLog& log,
                              TimePoint now) const {
  Holdings reply{query.token, query.timestamp};
  for (const Need& need : query.needs) {
    if (need.offset < kMaxOffset) reply.stripes.push_back(build_holdings(need, query.reuse_end, origin, log, now));
  }
  context_.send(origin, std::move(reply));
}

StripeHoldings PullServer::build_holdings(const Need& need, Offset reuse_end, MemberIndex origin, const ServedLog& log,
                                          TimePoint now) const {
  const StripeIndex stripe = context_.layout.get_stripe(need.offset);
  StripeHoldings holdings{need, need.offset, get_route_(need.offset, reuse_end)};
  const Distance distance = compute_distance(context_, origin);
  size_t other_count = 0;
  bool is_client = context_.topology->plan.get_parent(stripe, origin) == context_.self;
  for (const PullClient& client : clients_) {
    if (!client.is_fetching(stripe, now)) continue;
    const MemberIndex member = *client.get_member();
    is_client |= member == origin;
    // A starved member has failed to reach the clients in other sites.
    other_count +=
        member == origin || (need.is_starved && context_.get_site(member) != context_.get_site(origin)) ? 0 : 1;
    if (member != origin && compute_distance(context_.topology->roster, member, origin) < distance &&
        holdings.importers.size() < kMaxImporterCount) {
      holdings.importers.push_back(member);
    }
  }
  if (context_.self == kSenderIndex && !is_client && other_count >= kMaxSenderClientsPerStripe) holdings.route = {};
  if (holdings.route.prospect != Prospect::kNone)
    holdings.held_end = log.find_held_end(context_, need.offset, reuse_end);
  holdings.served_end = find_served_end(origin, stripe, now);
  holdings.is_full = is_full(origin, stripe, now);
  return holdings;
}

Offset PullServer::find_cache_begin(const ServedLog& log, TimePoint now) const {
  const Offset end = std::min(log.end, log.reader.get_available().get_upper_bound());
  const bool has_group = context_.get_announcement().group.kind != GroupKind::kNone;
  Offset begin = end - (has_group ? std::min(end, context_.sender.rate.get_byte_count(kRepairDuration)) : 0);
  for (const PullClient& client : clients_) {
    if (!client.get_pending().empty()) begin = std::min(begin, client.get_pending().get_ranges().front().begin);
    // A member whose credit or window is full has no request pending. The sender would read and hash its bytes again.
    if (context_.self == kSenderIndex) begin = std::min(begin, client.predict_next_request(now));
  }
  return begin;
}

}  // namespace treecast
