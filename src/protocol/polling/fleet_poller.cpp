#include "protocol/polling/fleet_poller.h"

#include "wire/announcement.h"

namespace treecast {
namespace {

constexpr Rate kMaxRate = Rate::from_mbit(50);
/// A request counts as this many bytes, for its reply. At kMaxRate, 10,850 requests leave per second.
constexpr uint32_t kRequestCost = kMinPacketSize;
constexpr Duration kRetransmissionTimeout = 300ms;
constexpr uint32_t kMaxUnansweredCount = 12;
/// With the defaults of arp(7), address resolution fails after 3 s, and a resolved entry is reachable for up to 45 s.
constexpr Duration kUnresolvedEntryLifetime = kMaxUnansweredCount * kRetransmissionTimeout + 3s;
constexpr Duration kResolvedEntryLifetime = 45s;

}  // namespace

FleetPoller::FleetPoller(size_t member_count, Rate max_rate, NeighbourBudget budget)
    : rate_(std::min(max_rate, kMaxRate)), budget_(std::move(budget)), queries_(member_count) {}

std::optional<MemberIndex> FleetPoller::take_due_member(PollTimer& timer) {
  while (!is_finished()) {
    const TimePoint due_time = schedule_.empty() ? kInfiniteFuture : schedule_.begin()->first;
    if (!timer.is_due(std::max(std::min(due_time, get_next_start_time()), pacer_.get_ready_time()))) break;
    // Queries that have begun take priority, so that each ends soon whatever the roster's size.
    const MemberIndex member =
        due_time <= timer.now ? schedule_.extract(schedule_.begin()).value().second : begin_query(timer.now);
    Query& query = queries_[member];
    if (query.unanswered_count == kMaxUnansweredCount) continue;
    if (query.unanswered_count++ == 0) query.request_time = timer.now;
    record_transmission(kRequestCost, timer.now);
    schedule_request(member, timer.now + kRetransmissionTimeout);
    return member;
  }
  return std::nullopt;
}

std::optional<FleetPoller::ReplyTiming> FleetPoller::accept_reply(MemberIndex member, uint32_t sequence_number,
                                                                  TimePoint now) {
  if (member >= queries_.size()) return std::nullopt;
  Query& query = queries_[member];
  if (sequence_number != query.sequence_number || schedule_.erase({query.due_time, member}) == 0) return std::nullopt;
  if (entry_expiries_.erase({query.request_time + kUnresolvedEntryLifetime, member}) > 0) {
    entry_expiries_.emplace(now + kResolvedEntryLifetime, member);
  }
  ++query.sequence_number;
  query.unanswered_count = 0;
  query.first_reply_time = std::min(query.first_reply_time, now);
  return ReplyTiming{now - query.request_time, now - query.first_reply_time};
}

void FleetPoller::schedule_request(MemberIndex member, TimePoint due_time) {
  queries_[member].due_time = due_time;
  schedule_.emplace(due_time, member);
}

void FleetPoller::repeat_query(MemberIndex member, TimePoint now) {
  if (member >= next_new_member_ || schedule_.contains({queries_[member].due_time, member})) return;
  queries_[member].unanswered_count = 0;
  schedule_request(member, now);
}

void FleetPoller::record_transmission(uint32_t packet_size, TimePoint now) {
  pacer_.record_idle();  // A late poll must not cause a burst of replies.
  pacer_.record_transmission(packet_size, rate_, now);
}

TimePoint FleetPoller::get_next_start_time() const {
  if (next_new_member_ == queries_.size()) return kInfiniteFuture;
  const bool must_wait =
      entry_expiries_.size() >= budget_.entry_count && budget_.members.contains_value(next_new_member_);
  return must_wait ? entry_expiries_.begin()->first : kInfinitePast;
}

MemberIndex FleetPoller::begin_query(TimePoint now) {
  if (budget_.members.contains_value(next_new_member_)) {
    if (entry_expiries_.size() >= budget_.entry_count) entry_expiries_.erase(entry_expiries_.begin());
    entry_expiries_.emplace(now + kUnresolvedEntryLifetime, next_new_member_);
  }
  return next_new_member_++;
}

}  // namespace treecast
