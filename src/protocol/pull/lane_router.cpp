#include "protocol/pull/lane_router.h"

#include <utility>

#include "protocol/backoff.h"
#include "protocol/head/announcer.h"
#include "protocol/pull/pull_service.h"
#include "protocol/stream/archives.h"
#include "topology/site_boundary.h"

namespace treecast {
namespace {

constexpr Duration kMinResignation = 15s;
constexpr Duration kMaxPenalty = 1min;
constexpr Duration kMinQueryInterval = 100ms;
/// In each round of a search, about this many of a stripe's first hosts query the sender.
constexpr uint32_t kSenderQueryCount = 3;
/// One for each scope.
constexpr size_t kMaxDetourCount = 4;

}  // namespace

void Candidate::penalize(Duration first_penalty, TimePoint now) {
  penalty_end = now + compute_backoff(first_penalty, kMaxPenalty, penalty_count++);
}

LaneRouter::LaneRouter(const TransferContext& context, PeerTable& peers, StripeIndex stripe)
    : context_(context), peers_(peers), stripe_(stripe) {
  add_candidate(context.topology->plan.get_parent(stripe, context.self), CandidateKind::kPredecessor);
}

void LaneRouter::add_candidate(MemberIndex node, CandidateKind kind) {
  if (node == context_.self || (node != kSenderIndex && node >= context_.get_member_count())) return;
  if (Candidate* candidate = find_candidate(node)) {
    candidate->kind = std::min(candidate->kind, kind);
    return;
  }
  candidates_.push_back(
      {.peer = peers_.add_peer(node),
       .kind = kind,
       .is_earlier = node == kSenderIndex || context_.topology->plan.precedes(stripe_, node, context_.self)});
}

void LaneRouter::add_direct_candidate(MemberIndex node, CandidateKind kind) {
  const Topology& topology = *context_.topology;
  if (node != kSenderIndex && node >= context_.get_member_count()) return;
  if (may_talk_directly(topology, context_.self, node)) return add_candidate(node, kind);
  if (!may_leave_site(topology, context_.self)) return;
  for (const MemberIndex gateway : topology.roster.get_gateways(context_.get_site(node))) add_candidate(gateway, kind);
}

void LaneRouter::add_forwarded_candidates() {
  const Topology& topology = *context_.topology;
  if (std::exchange(has_forwarded_candidates_, true) || !may_use_forwarded_parent(topology, stripe_, context_.self))
    return;
  for (const MemberIndex node : topology.plan.get_backup_parents(stripe_, context_.self)) {
    if (may_talk_directly(topology, context_.self, node) || find_candidate(node)) continue;
    add_candidate(node, CandidateKind::kNeighbour);
    candidates_.back().is_forwarded = true;
  }
}

void LaneRouter::add_candidates(CandidateKind kind) {
  const Plan& plan = context_.topology->plan;
  if (!added_kind_) {
    for (const MemberIndex node : plan.get_backup_parents(stripe_, context_.self))
      add_direct_candidate(node, CandidateKind::kPredecessor);
    for (const MemberIndex gateway : context_.topology->roster.get_gateways(context_.get_site(context_.self)))
      add_candidate(gateway, CandidateKind::kPeer);
    for (StripeIndex stripe = 0; stripe < plan.get_stripe_count(); ++stripe)
      add_candidate(plan.get_parent(stripe, context_.self), CandidateKind::kPeer);
    added_kind_ = CandidateKind::kPeer;
  }
  if (*added_kind_ >= kind) return;
  for (const MemberIndex node : find_neighbours(*context_.topology, context_.self)) add_candidate(node, kind);
  added_kind_ = kind;
}

Candidate* LaneRouter::find_candidate(MemberIndex node) {
  const auto candidate =
      std::ranges::find_if(candidates_, [&](const Candidate& other) { return other.peer.get_node() == node; });
  return candidate == candidates_.end() ? nullptr : &*candidate;
}

Candidate* LaneRouter::handle_holdings(MemberIndex node, const StripeHoldings& holdings, TimePoint now) {
  Candidate* candidate = find_candidate(node);
  const std::optional<MemberIndex>& parent = holdings.route.parent;
  if (candidate == nullptr || (parent && *parent != kSenderIndex && *parent >= context_.get_member_count()))
    return nullptr;
  const std::vector<uint64_t>& detours = holdings.route.detours;
  if (std::ranges::any_of(detours, [&](uint64_t member) { return member >= context_.get_member_count(); }))
    return nullptr;
  candidate->route = holdings.route;
  candidate->held = {holdings.need.offset, holdings.held_end};
  candidate->served_end = holdings.served_end;
  candidate->is_full = holdings.is_full;
  candidate->reply_time = now;
  if (!holdings.importers.empty() || !detours.empty()) add_candidates(CandidateKind::kPeer);
  if (!detours.empty() && state_ == State::kSearching) add_direct_candidate(detours.front(), CandidateKind::kNeighbour);
  for (const uint64_t importer : holdings.importers)
    add_direct_candidate(static_cast<MemberIndex>(importer), CandidateKind::kPeer);
  return candidate;
}

bool LaneRouter::is_importer(const Candidate& candidate) const {
  return candidate.route->parent && compute_distance(context_.topology->roster, candidate.peer.get_node(),
                                                     *candidate.route->parent) > candidate.get_distance();
}

bool LaneRouter::may_close_cycle(const Candidate& candidate, TimePoint now) const {
  const std::vector<uint64_t>& detours = candidate.route->detours;
  if (std::ranges::count(detours, context_.self) > 0) return true;
  // A member that supplies its predecessors from the sender may be their only route, whatever they knew earlier.
  if (!parent_ || parent_ == &candidate || parent_->peer.get_node() != kSenderIndex || parent_->is_demoted(now) ||
      !parent_->is_usable(now))
    return false;
  return candidate.reply_time < change_time_ || (!detours.empty() && candidate.route->parent != kSenderIndex);
}

bool LaneRouter::can_wait_at(const Candidate& candidate, TimePoint now) const {
  // Members that are cut off together may each claim a route through another.
  const bool is_cut_off = candidate.route && candidate.route->is_stalled && !candidate.holds(needed_offset_, now) &&
                          (&candidate != parent_ || urgency_ == Urgency::kStarved);
  return candidate.is_usable(now) && !candidate.is_demoted(now) && candidate.route->prospect == Prospect::kRouted &&
         !may_close_cycle(candidate, now) && !is_cut_off &&
         (candidate.is_earlier || is_importer(candidate) || &candidate == archive_);
}

bool LaneRouter::may_be_trimmed(Offset offset, TimePoint now) const {
  // A member that has started while the sender is down does not know the release point.
  const auto has_trimmed = [&](const Candidate& candidate) {
    return candidate.route && candidate.route->prospect == Prospect::kTrimmed &&
           now - candidate.reply_time < 2 * kRefreshInterval;
  };
  return context_.is_stream() && (is_released(context_, offset) || std::ranges::any_of(candidates_, has_trimmed));
}

Candidate* LaneRouter::select_archive(Offset offset, TimePoint now) {
  if (!archives_) {
    archives_.emplace();
    for (const MemberIndex node : list_archives(context_)) {
      add_candidate(node, CandidateKind::kNeighbour);
      archives_->push_back(find_candidate(node));
    }
  }
  const auto archive = std::ranges::find_if(*archives_, [&](const Candidate* candidate) {
    return candidate->holds(offset, now) && !candidate->is_demoted(now);
  });
  return archive == archives_->end() ? nullptr : *archive;
}

void LaneRouter::select_parent(Offset needed_offset, Urgency urgency, TimePoint now) {
  Candidate* const planned = &candidates_.front();
  Candidate* parent = nullptr;
  Candidate* fallback = nullptr;
  // Until bytes exist, a silent parent has probably just not started.
  // A stream may have bytes of which this member does not know, because the sender has stopped since.
  const bool awaits_start = urgency == Urgency::kIdle && parent_ == nullptr &&
                            (!context_.is_stream() || now - kRefreshInterval < planned->peer.get_silence_deadline());
  if (!awaits_start) add_candidates(CandidateKind::kPeer);
  state_ = awaits_start ? State::kPending : State::kSearching;
  for (Candidate& candidate : candidates_) {
    if (candidate.kind != CandidateKind::kPredecessor || (awaits_start && &candidate != planned)) break;
    if (parent && candidate.get_distance() > parent->get_distance()) break;
    if (can_wait_at(candidate, now)) {
      if (!parent || !candidate.is_full) parent = &candidate;
      // Members that cross a site link must ask the same node, which names the other importers.
      if (!candidate.is_full || candidate.get_distance() > Distance::kSite) break;
    }
    if (parent) continue;
    if (!fallback && candidate.is_usable(now) && candidate.route->prospect != Prospect::kTrimmed &&
        !may_close_cycle(candidate, now)) {
      fallback = &candidate;
    }
    const bool may_be_queried = candidate.peer.get_node() != kSenderIndex || &candidate == planned;
    if (!candidate.route && candidate.peer.is_reachable(now) && may_be_queried) {
      state_ = State::kPending;
      break;
    }
  }
  const bool lacks_route = !parent && state_ == State::kSearching;
  const bool is_far = parent && parent->get_distance() > Distance::kSite;
  needs_archive_ = (!parent || is_far || urgency == Urgency::kStarved) && may_be_trimmed(needed_offset, now);
  archive_ = needs_archive_ ? select_archive(needed_offset, now) : nullptr;
  if (lacks_route && archive_ && can_wait_at(*archive_, now)) parent = archive_;
  const auto get_parent_distance = [&] { return parent ? parent->get_distance() : Distance::kSender; };
  const Distance distance = get_parent_distance();
  for (Candidate& candidate : candidates_) {
    if (candidate.get_distance() >= get_parent_distance() || state_ == State::kPending) continue;
    // Of two members that fetch across one link, the later one yields.
    const bool is_rival = parent_ && parent_->get_distance() > candidate.get_distance() && can_wait_at(*parent_, now);
    const bool has_priority = candidate.is_earlier || is_resigned_ ||
                              !(is_rival || (parent == planned && distance > candidate.get_distance()));
    if (has_priority && can_wait_at(candidate, now)) parent = &candidate;
  }
  if (parent) {
    state_ = State::kRouted;
  } else {
    parent = state_ == State::kPending && parent_ && can_wait_at(*parent_, now) ? parent_ : fallback;
  }
  if (parent == parent_) return;
  if (parent && (parent_ || parent != planned)) {
    ++context_.environment.counters.parent_changes;
    context_.write_log(LogLevel::kDebug, "the parent of stripe {} is {}{}", stripe_,
                       context_.get_name(parent->peer.get_node()), state_ == State::kRouted ? "" : ", without a route");
  }
  parent_ = parent;
  change_time_ = now;
}

void LaneRouter::poll(const Need& need, Urgency urgency, PollTimer& timer) {
  if (std::exchange(urgency_, urgency) < Urgency::kOverdue && urgency >= Urgency::kOverdue) change_time_ = timer.now;
  const bool is_unchanged = std::exchange(needed_offset_, need.offset) == need.offset;
  idleness_.update(context_.is_stream() && urgency == Urgency::kIdle && is_unchanged, timer.now);
  is_resigned_ &= timer.now < resignation_end_;
  select_parent(need.offset, urgency, timer.now);
  const bool is_searching = urgency == Urgency::kStarved || (state_ == State::kSearching && urgency != Urgency::kIdle);
  if (is_searching) add_candidates(CandidateKind::kNeighbour);
  if (urgency == Urgency::kStarved) add_forwarded_candidates();
  for (Candidate& candidate : candidates_) {
    std::optional<Duration> interval = get_query_interval(candidate, urgency, timer.now);
    if (!interval) continue;
    const bool is_unanswered = candidate.query_time > candidate.reply_time;
    if (is_unanswered && candidate.peer.is_reachable(timer.now)) timer.schedule(candidate.peer.get_silence_deadline());
    const TimePoint query_time =
        is_unanswered ? candidate.peer.get_retry_time(candidate.query_time) : candidate.query_time + *interval;
    // The refreshes of all lanes fall on the same instants, so that they share datagrams and wake-ups.
    const bool is_refresh = !is_unanswered && *interval % kRefreshInterval == 0s;
    const Duration phase = (query_time.time_since_epoch() + context_.self * 7ms) % *interval;
    if (!timer.is_due(query_time - (is_refresh && phase > 0s ? phase : 0s))) continue;

    const bool is_last_resort = candidate.peer.get_node() == kSenderIndex && &candidate != &candidates_.front() &&
                                &candidate != parent_ && !candidate.is_usable(timer.now);
    // The few members that have a path to the sender must use it for all stripes.
    const bool has_path =
        candidate.peer.get_reply_time() > std::max(candidate.query_time, timer.now - kRefreshInterval) &&
        timer.now - kRefreshInterval > candidate.query_time;
    if (is_last_resort && !has_path && (!timer.renew_if_due(sender_draw_time_, kOverdueDelay) || !draw_sender_query()))
      continue;
    candidate.query_time = timer.now;
    candidate.peer.add_need(need, timer.now);
    timer.schedule(candidate.peer.get_retry_time(timer.now));
  }
}

std::optional<Duration> LaneRouter::get_query_interval(const Candidate& candidate, Urgency urgency,
                                                       TimePoint now) const {
  const bool is_searching = urgency == Urgency::kStarved || (state_ == State::kSearching && urgency != Urgency::kIdle);
  const bool is_in_use = &candidate == parent_ || &candidate == &candidates_.front() || !candidate.requested.empty() ||
                         (needs_archive_ && is_archive(context_, candidate.peer.get_node()));
  if (!is_in_use && !is_searching) {
    if (candidate.kind == CandidateKind::kNeighbour || candidate.peer.get_node() == kSenderIndex) return std::nullopt;
    const bool is_near = parent_ && candidate.get_distance() <= parent_->get_distance();
    const bool is_next = candidate.kind == CandidateKind::kPredecessor && state_ == State::kPending;
    if (!is_next && (urgency == Urgency::kIdle || !is_near)) return std::nullopt;
  }
  // Answers change most just after a failure, while every member near it selects a new parent.
  const bool is_settling = urgency >= Urgency::kOverdue || parent_ != &candidates_.front() || state_ != State::kRouted;
  if (!is_settling) return idleness_.get_duration(now) > kDormancyTimeout ? 2 * kRefreshInterval : kRefreshInterval;
  return std::clamp((now - change_time_) / 3, kMinQueryInterval + candidate.peer.get_round_trip_time(),
                    std::max(kRefreshInterval, kMinQueryInterval + candidate.peer.get_round_trip_time()));
}

// The Nth host of the order has a probability of about 1/N, so the sender's load grows with the logarithm of the
// fleet's size. The first racks and sites count as first too, because all earlier hosts may have failed together.
bool LaneRouter::draw_sender_query() const {
  const OrderPosition position = context_.topology->plan.compute_position(stripe_, context_.self);
  const bool is_gateway = context_.topology->roster.members[context_.self].is_gateway;
  const Distance distance = is_gateway ? Distance::kRemote : candidates_.front().get_distance();
  const uint32_t index = distance > Distance::kSite    ? position.site_index
                         : distance == Distance::kSite ? position.rack_index
                                                       : position.host_index;
  return context_.environment.generate_random() % (index + 1) < kSenderQueryCount;
}

void LaneRouter::resign(TimePoint now) {
  const Distance distance = candidates_.front().get_distance();
  if (is_resigned_ || distance < Distance::kSite || !parent_ || parent_->get_distance() < distance) return;
  context_.write_log(LogLevel::kDebug, "letting another member import stripe {}", stripe_);
  is_resigned_ = true;
  for (const MemberIndex child : context_.topology->plan.get_children(stripe_, context_.self))
    add_candidate(child, CandidateKind::kPeer);
  resignation_end_ = now + compute_backoff(kMinResignation, kMaxPenalty, resignation_count_++);
  change_time_ = now;
}

Candidate* LaneRouter::find_alternative(const Candidate& slow, Offset offset, TimePoint now) {
  for (Candidate& candidate : candidates_) {
    if (candidate.kind != CandidateKind::kPredecessor) break;
    if (&candidate == &slow || candidate.is_full || candidate.get_distance() > slow.get_distance()) continue;
    if (can_wait_at(candidate, now) || (candidate.holds(offset, now) && !candidate.is_demoted(now))) return &candidate;
  }
  return nullptr;
}

StripeRoute LaneRouter::get_route() const {
  // A demoted parent still supplies this member, whose children would gain nothing by leaving.
  if (state_ == State::kSearching && !(parent_ && parent_->route->prospect == Prospect::kRouted))
    return {.prospect = Prospect::kUnrouted};
  if (parent_ == nullptr) return {.prospect = Prospect::kRouted, .detours = {context_.self}};
  if (is_resigned_ && parent_->get_distance() >= candidates_.front().get_distance())
    return {.prospect = Prospect::kUnrouted};
  const MemberIndex parent = parent_->peer.get_node();
  StripeRoute route{.prospect = Prospect::kRouted, .parent = parent, .detours = parent_->route->detours};
  if (!parent_->is_earlier) route.detours.push_back(parent);
  if (state_ != State::kRouted) route.detours.push_back(context_.self);
  if (route.detours.size() > kMaxDetourCount)
    route.detours.erase(route.detours.begin() + 1, route.detours.end() - (kMaxDetourCount - 1));
  return route;
}

bool LaneRouter::is_data_expired(TimePoint now) const {
  bool is_trimmed = false;
  for (const Candidate& candidate : candidates_) {
    if (!candidate.is_usable(now)) continue;
    if (!candidate.held.empty() || candidate.route->prospect == Prospect::kRouted) return false;
    is_trimmed |= candidate.route->prospect == Prospect::kTrimmed;
  }
  return is_trimmed && urgency_ == Urgency::kStarved;
}

}  // namespace treecast
