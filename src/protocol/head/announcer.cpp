#include "protocol/head/announcer.h"

#include <set>

#include "protocol/identity/statements.h"
#include "protocol/pull/pull_service.h"
#include "protocol/rate/pacer.h"
#include "topology/site_boundary.h"

namespace treecast {
namespace {

constexpr Duration kFirstRoundInterval = 25ms;
constexpr uint32_t kMaxBackoffExponent = 5;
/// From this round on, a silent child's own children get offers too.
constexpr uint32_t kFirstBypassRound = 3;
constexpr uint32_t kConcludedRoundCount = 3;
constexpr Duration kNeighbourInterval = 2s;
constexpr Duration kNoticeInterval = 1s;

}  // namespace

std::vector<MemberIndex> find_neighbours(const Topology& topology, MemberIndex node) {
  std::vector<MemberIndex> neighbours;
  const auto add_neighbour = [&](MemberIndex member) {
    if (member != node && member != kSenderIndex && std::count(neighbours.begin(), neighbours.end(), member) == 0) {
      neighbours.push_back(member);
    }
  };
  for (StripeIndex stripe = 0; stripe < topology.plan.get_stripe_count(); ++stripe) {
    if (node != kSenderIndex) add_neighbour(topology.plan.get_parent(stripe, node));
    for (const MemberIndex child : topology.plan.get_children(stripe, node)) add_neighbour(child);
  }
  const uint64_t member_count = topology.roster.members.size();
  for (uint64_t distance = 1; distance < member_count; distance *= 2) {
    for (const uint64_t index : {node + distance, node + member_count - distance}) {
      const auto member = static_cast<MemberIndex>(index % member_count);
      if (node == kSenderIndex || may_talk_directly(topology, node, member)) {
        add_neighbour(member);
      } else if (topology.roster.members[node].is_gateway) {
        std::ranges::for_each(topology.roster.get_gateways(topology.roster.members[member].site), add_neighbour);
      }
    }
  }
  return neighbours;
}

Duration compute_roster_transmission_time(const Announcement& announcement) {
  return kInitialRate.get_transmission_time(announcement.roster.size);
}

Announcer::Announcer(const TransferContext& context, const ReportHead& head)
    : context_(context), head_(head), neighbours_(find_neighbours(*context.topology, context.self)) {}

void Announcer::restart() {
  round_count_ = 0;
  round_time_ = kInfinitePast;
  holdings_query_times_.clear();
  // Neighbours that learn of the verdict together must not all start at the same distance.
  neighbour_offer_count_ += context_.environment.generate_random() % (neighbours_.size() + 1);
}

void Announcer::handle_refusal(const Refusal& refusal, MemberIndex origin, TimePoint now) {
  if (refusal.offered_generation != context_.sender.generation) return;
  if (!refusal.is_out_of_scope && !refusal.lacks_host_key && refusal.actual_name == context_.get_name(origin)) return;
  const std::string detail =
      refusal.lacks_host_key ? kWrongIdentityDetail : fmt::format("the address answers as \"{}\"", refusal.actual_name);
  const Fault fault = refusal.is_out_of_scope
                          ? Fault{origin, EjectionReason::kOutOfScope, kOutOfScopeDetail}
                          : Fault{origin, EjectionReason::kWrongName, detail.substr(0, kMaxDetailSize)};
  refusal_faults_[origin] = {fault, now + 2s};
}

void Announcer::record_holdings_query(const HoldingsQuery& query, MemberIndex origin, TimePoint now) {
  if (!context_.is_stream() || query.revision != context_.get_announcement().get_revision()) return;
  holdings_query_times_[origin] = now;
  repeat_notice(origin, now);
}

void Announcer::store_notice(const Signed<Notice>& notice) {
  const std::optional<MemberIndex> member = context_.topology->roster.find_member(notice.value.member_name);
  if (!member) return;
  StoredNotice& stored = notices_[*member];
  if (notice.value.sequence_number > stored.notice.value.sequence_number) stored = {notice};
}

void Announcer::handle_acknowledgment(const NoticeAcknowledgment& acknowledgment, MemberIndex origin) {
  const auto stored = notices_.find(origin);
  if (stored != notices_.end() && acknowledgment.sequence_number >= stored->second.notice.value.sequence_number)
    stored->second.is_acknowledged = true;
}

void Announcer::repeat_notice(MemberIndex member, TimePoint now) {
  const auto stored = notices_.find(member);
  if (stored == notices_.end() || now - stored->second.send_time < kNoticeInterval) return;
  stored->second.send_time = now;
  context_.send(member, stored->second.notice);
}

void Announcer::poll(PollTimer& timer) {
  const Duration round_interval = kFirstRoundInterval * (1 << std::min(round_count_, kMaxBackoffExponent));
  if ((context_.is_active() || round_count_ < kConcludedRoundCount) &&
      timer.renew_if_due(round_time_, round_interval)) {
    offer_to_silent_children(timer.now);
    ++round_count_;
  }
  const bool is_urgent = context_.self == kSenderIndex || neighbour_offer_count_ < neighbours_.size();
  const Duration interval = std::max(context_.is_active() && is_urgent ? kHeartbeatInterval : kNeighbourInterval,
                                     compute_roster_transmission_time(context_.get_announcement()));
  if (round_count_ >= kFirstBypassRound && !neighbours_.empty() && timer.renew_if_due(neighbour_time_, interval)) {
    offer_to_next_neighbour(timer.now);
  }
  if (!context_.is_active()) offer_to_ejected_neighbour(timer);
}

void Announcer::collect_faults(Summary& summary, TimePoint now) {
  std::erase_if(refusal_faults_, [&](const auto& entry) { return entry.second.expiry < now; });
  for (const auto& [member, refusal] : refusal_faults_) summary.faults.push_back(refusal.fault);
}

void Announcer::offer_to_silent_children(TimePoint now) {
  const Plan& plan = context_.topology->plan;
  std::erase_if(holdings_query_times_, [&](const auto& entry) { return now - entry.second > 3 * kRefreshInterval; });
  std::set<MemberIndex> recipients;
  for (StripeIndex stripe = 0; stripe < plan.get_stripe_count(); ++stripe) {
    for (const MemberIndex child : plan.get_children(stripe, context_.self)) {
      if (head_.has_live_child(child, now) || (stripe != 0 && holdings_query_times_.contains(child))) continue;
      recipients.insert(child);
      // A complete child stays bound only in stripe 0, so only there does silence mean absence.
      if (stripe != 0 || round_count_ < kFirstBypassRound) continue;
      const auto query_time = object_query_times_.find(child);
      if (query_time != object_query_times_.end() && now - query_time->second < 3 * kHeartbeatInterval) continue;
      const std::span<const MemberIndex> grandchildren = plan.get_children(stripe, child);
      recipients.insert(grandchildren.begin(), grandchildren.end());
    }
  }
  for (const MemberIndex recipient : recipients) send_offer(recipient, now);
}

void Announcer::offer_to_next_neighbour(TimePoint now) {
  send_offer(neighbours_[neighbour_offer_count_++ % neighbours_.size()], now);
  // A sender without children searches the whole roster for a running member.
  if (context_.self == kSenderIndex && head_.get_bindings().empty()) {
    send_offer(static_cast<MemberIndex>(context_.environment.generate_random() % context_.get_member_count()), now);
  }
}

void Announcer::offer_to_ejected_neighbour(PollTimer& timer) {
  if (timer.now < notice_time_) return timer.schedule(notice_time_);
  const auto get_send_time = [](const auto& entry) {
    return entry.second.notice.value.reason && !entry.second.is_acknowledged ? entry.second.send_time : kInfiniteFuture;
  };
  const auto oldest = std::ranges::min_element(notices_, {}, get_send_time);
  if (oldest == notices_.end() || get_send_time(*oldest) == kInfiniteFuture) return;
  timer.renew_if_due(notice_time_,
                     std::max(kNoticeInterval, compute_roster_transmission_time(context_.get_announcement())));
  context_.send_offer(oldest->first);
  oldest->second.send_time = kInfinitePast;
  repeat_notice(oldest->first, timer.now);
}

void Announcer::send_offer(MemberIndex member, TimePoint now) {
  if (head_.has_live_child(member, now)) return;
  context_.send_offer(member);
  repeat_notice(member, now);
}

}  // namespace treecast
