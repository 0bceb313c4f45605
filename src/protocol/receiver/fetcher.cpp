#include "protocol/receiver/fetcher.h"

#include <utility>

#include "protocol/receiver/shared_link.h"
#include "protocol/receiver/stripe_balancer.h"

namespace treecast {
namespace {

constexpr Duration kSampleInterval = 50ms;
/// A member may exceed the sender's cap by this factor; otherwise it could never catch up.
constexpr double kCatchUpHeadroom = 1.25;
/// The back-fill of rejected bytes leaves room for the live data's rate to grow by this factor.
constexpr double kLiveHeadroom = 2;
/// The share of the network limit that repairs may use although the group's data takes all of it.
constexpr double kRepairShare = 0.3;
/// The same during the back-fill after a retry of the group, which may fill the link.
constexpr double kRetryRepairShare = 0.15;
/// All stripes need the same rate, but a congested one can take some from the others.
constexpr double kMaxStripeImbalance = 1.3;
/// The backlog that storage has although it keeps up.
constexpr uint64_t kStorageBatchSize = 8 * kMiB;
/// Positions in the log that differ by less than this share of the window count as level.
constexpr double kLevelWindowShare = 0.35;
constexpr double kHeavyLoss = 0.1;
/// Covers a change of the parent, and the variance of a slow stripe's loss.
constexpr Duration kLossyLinkHoldTime = 2s;
/// A member that gets less than this share of the sender's rate is slow again within kMaxGroupRetryTime of a retry.
constexpr double kMaxFloodedShare = 0.75;
constexpr Duration kMaxGroupRetryTime = 5s;
/// Heavy loss takes a member out of the group within this time.
constexpr Duration kMinGroupRetryTime = 1500ms;
/// More than the largest frame.
constexpr uint64_t kMinBackfillSize = kMiB * 5 / 4;

}  // namespace

Fetcher::Fetcher(const TransferContext& context, Replica& replica, TimePoint now)
    : context_(context),
      replica_(replica),
      group_(context),
      window_(replica, context.reuse_map, context.layout.get_run_size()),
      progress_(context.layout.get_run_size() * context.layout.get_stripe_count(),
                context.get_announcement().group.kind != GroupKind::kNone, context.is_stream()),
      sample_time_(now),
      corrupt_frame_count_(replica.get_status().corrupt_frame_count) {}

void Fetcher::visit_uplinks(const auto& visit) {
  for (Uplink& uplink : live_uplinks_) visit(uplink);
  for (Uplink& uplink : backfill_uplinks_) visit(uplink);
  for (auto& [stripe, uplink] : peer_uplinks_) visit(uplink);
}

void Fetcher::handle_offer(MemberIndex origin) {
  visit_uplinks([&](Uplink& uplink) { uplink.handle_offer(origin); });
}

bool Fetcher::handle_data(const DataHeader& header, const Payload& payload, TimePoint now) {
  const uint64_t size = payload.size;
  ProtocolCounters& counters = context_.environment.counters;
  counters.payload_bytes_received += size;
  if (header.is_from_group) {
    counters.group_bytes_received += size;
    group_.handle_data(header, size, now);
    has_received_group_data_ = true;
  }
  const StripeIndex stripe = context_.layout.get_stripe(header.offset);
  if (!live_uplinks_.empty()) live_uplinks_[stripe].handle_data(header, size, now);
  if (!backfill_uplinks_.empty()) backfill_uplinks_[stripe].handle_data(header, size, now);
  if (const auto peer = peer_uplinks_.find(stripe); peer != peer_uplinks_.end())
    peer->second.handle_data(header, size, now);

  const bool is_writable = needs_data() && replica_.get_status().is_open;
  const Range offsets = is_writable ? window_.find_acceptable({header.offset, header.offset + size}) : Range{};
  counters.out_of_window_bytes += size - offsets.size();
  if (offsets.empty()) return false;
  const ReplicaStatus& status = replica_.get_status();
  const bool is_live = offsets.begin >= (status.live_range ? status.live_range->begin : status.consumed_end);
  const uint64_t new_size = replica_.adopt_payload(
      offsets.begin, payload.slice({offsets.begin - header.offset, offsets.end - header.offset}));
  counters.duplicate_bytes_received += offsets.size() - new_size;
  fetched_byte_count_ += new_size;
  arrived_size_ += new_size;
  if (is_live) live_arrived_size_ += new_size;
  return new_size > 0;
}

bool Fetcher::handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now) {
  bool is_authentic = false;
  visit_uplinks([&](Uplink& uplink) { is_authentic |= uplink.handle_heartbeat(heartbeat, origin, now); });
  if (is_authentic && heartbeat.is_reply) group_.handle_reply(heartbeat, origin, now);
  return is_authentic;
}

void Fetcher::handle_probe(const Probe& probe, MemberIndex origin, TimePoint now) {
  const std::optional<Range>& live_range = replica_.get_status().live_range;
  if (probe.is_replacement_entry && probe.stripe < live_uplinks_.size() && live_range &&
      probe.needed_offset < live_range->begin && compute_distance(context_, origin) <= Distance::kSite) {
    live_uplinks_[probe.stripe].yield_site_share(now);
  }
}

void Fetcher::handle_mtu_probe(const MtuProbe& probe) {
  visit_uplinks([&](Uplink& uplink) { uplink.handle_mtu_probe(probe); });
}

void Fetcher::handle_beacon(const Beacon& beacon, MemberIndex origin, TimePoint now) {
  const uint32_t stripes = group_.handle_beacon(beacon, origin, now);
  for (StripeIndex stripe = 0; stripe < live_uplinks_.size(); ++stripe) {
    if ((stripes >> stripe & 1) != 0) live_uplinks_[stripe].advance_expected_end(beacon.sent_end);
  }
  for (auto& [stripe, uplink] : peer_uplinks_) {
    if ((stripes >> stripe & 1) != 0) uplink.advance_expected_end(beacon.sent_end);
  }
}

void Fetcher::apply_skips() {
  const RangeSet& skipped = context_.reuse_map.get_ranges();
  while (replica_.get_status().is_open) {
    const Range range = skipped.find_first_overlap({skipped_end_, kMaxOffset});
    if (range.empty() || range.begin > replica_.get_received().get_upper_bound()) return;
    replica_.skip(range);
    skipped_end_ = range.end;
  }
}

void Fetcher::poll(bool is_background, bool is_dormant, PollTimer& timer) {
  if (!needs_data()) return stop(timer.now);
  apply_skips();
  set_uplinks_open(live_uplinks_, BindingRole::kLive, true);
  if (timer.now >= sample_time_ + kSampleInterval) {
    sample_progress(timer.now);
    detect_lossy_link(timer.now);
    detect_own_limit(timer.now);
    detect_slow_backfill(timer.now);
    detect_congested_backfill(timer.now);
    move_live_cursor(timer.now);
    select_peers();
  }
  set_uplinks_open(backfill_uplinks_, BindingRole::kBackfill, !window_.get_backfill_window().empty());
  detect_discards();
  if (std::ranges::any_of(live_uplinks_, &ParentBinding::is_packet_size_final, &Uplink::get_binding))
    final_packet_size_ = get_packet_size(true);
  is_group_oversized_ =
      (is_group_oversized_ || group_.is_data_blocked()) && get_packet_size(false) < kStandardPacketSize;
  group_.set_joined(context_.is_active() && !is_lagging() && !context_.sender.is_group_suspended, timer.now);
  const ReplicaStatus& status = replica_.get_status();
  const uint64_t max_backlog_size =
      std::min(window_.get_size() / 4, kStorageBatchSize + get_goodput().get_byte_count(kHeartbeatInterval));
  group_.poll(status.backlog_size > max_backlog_size && status.spool_state == SpoolState::kWritable, timer.now);
  poll_uplinks(is_background, is_dormant, timer);
}

void Fetcher::stop(TimePoint now) {
  group_.set_joined(false, now);
  set_uplinks_open(live_uplinks_, BindingRole::kLive, false);
  set_uplinks_open(backfill_uplinks_, BindingRole::kBackfill, false);
  select_peers();
}

bool Fetcher::needs_data() const {
  const ReplicaStatus& status = replica_.get_status();
  return !status.published_digest && !status.withheld_digest && !status.failure &&
         !status.is_aborted(context_.get_announcement().phase);
}

Offset Fetcher::find_leading_end(BindingRole role) const {
  const std::vector<Range>& received = replica_.get_received().get_ranges();
  const Offset limit = role == BindingRole::kBackfill ? window_.get_backfill_window().end : kMaxOffset;
  const auto next = std::ranges::lower_bound(received, limit, {}, &Range::begin);
  return next == received.begin() ? 0 : std::prev(next)->end;
}

RateEstimate Fetcher::get_estimate() const {
  const RateEstimate network = estimate_network_limit();
  const RateEstimate& backlog = progress_.get_backlog_limit();
  if (network.rate <= backlog.rate) return network;
  const bool is_own_path = backlog.cause == RateLimitCause::kUpstream && progress_.is_slow() && needs_data();
  return {backlog.rate, is_own_path ? std::max(network.cause, RateLimitCause::kQueueing) : backlog.cause};
}

uint32_t Fetcher::get_packet_size(bool is_final) const {
  uint32_t packet_size = context_.get_announcement().max_packet_size;
  for (const Uplink& uplink : live_uplinks_) {
    const ParentBinding& binding = uplink.get_binding();
    if (binding.get_state() == ParentBinding::State::kBound && (binding.is_packet_size_final() || !is_final))
      packet_size = std::min(packet_size, binding.get_packet_size());
  }
  return packet_size;
}

// Smaller packets cost all members, so a new binding's unfinished probes are no reason for them. For less than the
// standard size, lost probes are none either: the group's packets must have failed to arrive.
uint32_t Fetcher::get_group_packet_size() const {
  if (is_group_oversized_) return get_packet_size(false);
  // At the start, oversized packets would take the roots out of the group before any probes have finished.
  const uint32_t packet_size = final_packet_size_.value_or(get_packet_size(false));
  return std::max(is_lagging() ? kMaxPacketSize : packet_size, kStandardPacketSize);
}

bool Fetcher::is_data_expired() const {
  return std::ranges::any_of(backfill_uplinks_.empty() ? live_uplinks_ : backfill_uplinks_, &Uplink::is_data_expired);
}

bool Fetcher::has_capped_gap(TimePoint now) const {
  const auto has_gap = [&](const Uplink& uplink) { return uplink.has_capped_gap(now); };
  return context_.is_stream() && !is_lagging() &&
         (std::ranges::any_of(live_uplinks_, has_gap) || std::ranges::any_of(backfill_uplinks_, has_gap));
}

void Fetcher::set_uplinks_open(std::vector<Uplink>& uplinks, BindingRole role, bool is_open) {
  const uint32_t uplink_count = is_open ? context_.layout.get_stripe_count() : 0;
  for (; uplinks.size() > uplink_count; uplinks.pop_back()) uplinks.back().get_binding().unbind();
  uplinks.reserve(uplink_count);
  while (uplinks.size() < uplink_count) {
    uplinks.emplace_back(context_, replica_.get_received(), static_cast<StripeIndex>(uplinks.size()), role);
  }
}

void Fetcher::detect_discards() {
  const ReplicaStatus& status = replica_.get_status();
  const uint64_t corrupt_count = status.corrupt_frame_count - corrupt_frame_count_;
  if (corrupt_count == 0 && status.literal_end == literal_end_) return;
  corrupt_frame_count_ = status.corrupt_frame_count;
  literal_end_ = status.literal_end;
  context_.environment.counters.corrupt_frames += corrupt_count;
  visit_uplinks([&](Uplink& uplink) {
    uplink.handle_discard();
    if (corrupt_count > 0) uplink.distrust_parent();
  });
}

void Fetcher::sample_progress(TimePoint now) {
  const auto get_round_trip_time = [](const Uplink& uplink) { return uplink.get_binding().get_round_trip_time(); };
  const auto [nearest, farthest] = std::ranges::minmax_element(live_uplinks_, {}, get_round_trip_time);
  // The sender overshoots while it probes, and the goodput while a full socket is read.
  const Rate min_rate = std::min(get_goodput(), estimate_network_limit().rate);
  window_.resize(std::clamp(context_.sender.rate, min_rate, get_goodput() * 2), get_round_trip_time(*farthest));
  replica_.set_buffer_capacity(window_.get_buffer_capacity());

  const RangeSet& received = replica_.get_received();
  const Range outstanding{get_live_window().begin, std::max(context_.sender.sent_end, received.get_upper_bound())};
  const ReuseMap& reuse_map = context_.reuse_map;
  const Range arrived{outstanding.begin, received.get_upper_bound()};
  const uint64_t transit_size = reuse_map.count_transmitted(outstanding.intersect({arrived.end, kMaxOffset}));
  const uint64_t partial_frame_size = std::min(kMiB, window_.get_size() / 2);
  const bool was_lagging = is_lagging();
  // On a full link, repairs displace the group's packets and so sustain a loss, although the goodput suffices.
  const bool is_group_preferred =
      has_retried_group() && group_.get_loss() < kRepairShare && get_goodput() >= context_.get_announcement().min_rate;
  const ProgressSample sample{
      .interval = now - std::exchange(sample_time_, now),
      .sender_rate = context_.sender.rate,
      .round_trip_time = get_round_trip_time(*nearest),
      .is_group_path_overloaded = group_.is_path_overloaded() && !is_group_preferred,
      .group_delay = group_.get_backlog_delay(now),
      .window_size = window_.get_size(),
      .arrived_size = std::exchange(arrived_size_, 0),
      .distance = reuse_map.count_transmitted(outstanding),
      .missing_size = arrived.size() - received.count_values(arrived) + transit_size,
      .transit_size = transit_size,
      .queued_size = std::min(transit_size, reuse_map.count_transmitted({group_.get_sent_end(now), outstanding.end})),
      .obtainable_size = compute_usual_backlog(live_uplinks_) * live_uplinks_.size(),
      .unstored_size = reuse_map.count_transmitted(
          {outstanding.begin + partial_frame_size, received.get_contiguous_end(outstanding.begin)}),
      .is_awaiting_local_job = replica_.get_status().is_awaiting_local_job};
  const bool was_yielding = progress_.get_spare_rate() < get_goodput();
  progress_.add_sample(sample);
  // The live data has ended, and leaves its rate to back-fill.
  if (was_yielding && sample.sender_rate.is_zero()) {
    for (Uplink& uplink : backfill_uplinks_) uplink.assume_rate(get_goodput());
  }
  live_goodput_ = update_average(live_goodput_, Rate::from_bytes(std::exchange(live_arrived_size_, 0), sample.interval),
                                 sample.interval, kHeartbeatInterval);
  if (sample.arrived_size > 0 && now - log_time_ >= 5 * kSampleInterval) {
    log_time_ = now;
    context_.write_log(LogLevel::kDebug,
                       "goodput {:.0f}, sender {:.0f}, path limit {:.0f}, estimate {:.0f} Mbit/s ({}); {} kB missing, "
                       "{} kB queued, {} kB obtainable, {} kB unstored, {} kB behind",
                       get_goodput().to_mbit(), sample.sender_rate.to_mbit(), estimate_network_limit().rate.to_mbit(),
                       get_estimate().rate.to_mbit(), to_string(get_estimate().cause), sample.missing_size / 1000,
                       sample.queued_size / 1000, sample.obtainable_size / 1000, sample.unstored_size / 1000,
                       sample.distance / 1000);
  }
  if (!is_lagging() || was_lagging) return;
  ++context_.environment.counters.group_leaves;
  context_.write_log(LogLevel::kInfo, "{} bytes behind the sender; catching up through the tree (limit: {})",
                     sample.distance, to_string(get_estimate().cause));
}

void Fetcher::detect_lossy_link(TimePoint now) {
  const size_t lossy_count = std::ranges::count_if(
      live_uplinks_, [](const Uplink& uplink) { return uplink.get_estimator().get_loss() > kHeavyLoss; });
  const bool is_data_obtainable =
      std::ranges::any_of(live_uplinks_, [](const Uplink& uplink) { return uplink.get_obtainable_size() > 0; });
  if ((is_lagging() && is_data_obtainable && 4 * lossy_count >= 3 * live_uplinks_.size()) || is_own_link_blocked(now))
    lossy_link_end_ = now + kLossyLinkHoldTime;
}

void Fetcher::detect_own_limit(TimePoint now) {
  if (!progress_.is_slow() && now >= lossy_link_end_) return;
  const Offset lead_end =
      context_.reuse_map.advance_offset(find_leading_end(BindingRole::kLive), window_.get_size() / 2);
  if (progress_.get_backlog_limit().cause == RateLimitCause::kStorage || progress_.is_overloaded() ||
      is_own_link_blocked(now) || !may_await_shared_link(context_, live_uplinks_, lead_end, now)) {
    own_limit_end_ = now + kLossyLinkHoldTime;
  }
}

// A full buffer holds a stream's front to the rate of the member's back-fill, so the live cursor shows no backlog.
// The back-fill only prolongs a limit that the live cursor has shown, because it may also be slow by design.
void Fetcher::detect_slow_backfill(TimePoint now) {
  if (!context_.is_stream() || live_uplinks_.size() > 1 || !has_received_group_data_ ||
      get_goodput() >= context_.get_announcement().min_rate) {
    slow_backfill_end_ = kInfinitePast;
    was_rack_path_congested_ = false;
    return;
  }
  // A search alone may take a shared link for the member's own.
  was_rack_path_congested_ |= has_congested_rack_path(context_, live_uplinks_.front());
  if (!was_rack_path_congested_ || backfill_uplinks_.empty() || !replica_.get_status().live_range || !has_own_limit())
    return;
  const bool is_congested = backfill_uplinks_.front().get_estimator().get_estimate().cause != RateLimitCause::kProbing;
  if (is_congested && !may_await_shared_link(context_, backfill_uplinks_, kMaxOffset, now))
    own_limit_end_ = now + kLossyLinkHoldTime;
  slow_backfill_end_ = own_limit_end_;
}

// After a retry of the group, the live data may end or slow to a full buffer, so only the back-fill shows the limit.
// Its parents are always ahead, so only a congested path shows that the limit is the member's own.
void Fetcher::detect_congested_backfill(TimePoint now) {
  if (!has_retried_group() || backfill_uplinks_.empty() || compute_usual_backlog(backfill_uplinks_) == 0 ||
      may_await_shared_link(context_, backfill_uplinks_, kMaxOffset, now)) {
    return;
  }
  own_limit_end_ = lossy_link_end_ = now + kLossyLinkHoldTime;
}

// A policer with a low rate passes heartbeats and drops nearly all data, so the member measures neither loss nor lag.
// Only a parent in the smallest scope that the member shares with another shows that the link is its own.
bool Fetcher::is_own_link_blocked(TimePoint now) const {
  size_t blocked_count = 0;
  Distance blocked_distance = Distance::kSender;
  for (const Uplink& uplink : live_uplinks_) {
    const std::optional<Distance> distance = uplink.find_blocked_distance(now);
    blocked_count += distance.has_value();
    blocked_distance = std::min(blocked_distance, distance.value_or(Distance::kSender));
  }
  if (4 * blocked_count < 3 * live_uplinks_.size()) return false;
  // The roster is sorted by location, so the nearest member is adjacent in it.
  return std::ranges::none_of(std::array{context_.self - 1, context_.self + 1}, [&](MemberIndex other) {
    if (other >= context_.get_member_count()) return false;
    const Distance distance = std::max(compute_distance(context_, other), Distance::kRack);
    return distance <= Distance::kSite && distance < blocked_distance;
  });
}

// A switch that floods multicast fills the link of a member that has left the group. Only joining again shows whether
// that, or the link itself, keeps the member below --min-rate.
void Fetcher::retry_group(TimePoint now) {
  const Announcement& announcement = context_.get_announcement();
  const bool has_group = has_received_group_data_ && context_.is_active() && !context_.sender.is_group_suspended;
  if (!has_group || !is_lagging() || get_goodput() >= context_.sender.rate * kMaxFloodedShare ||
      get_estimate().cause == RateLimitCause::kStorage ||
      now < group_retry_time_ + announcement.get_rate_window() / 4) {
    return;
  }
  progress_.end_lagging();
  group_retry_time_ = now;
}

bool Fetcher::is_group_retry_undecided(TimePoint now) const {
  const bool is_below_floor = get_goodput() < context_.get_announcement().min_rate;
  return now < group_retry_time_ + (is_below_floor ? kMaxGroupRetryTime : kMinGroupRetryTime);
}

void Fetcher::select_peers() {
  const auto get_parent = [](const Uplink& uplink) { return uplink.get_binding().get_parent(); };
  const auto is_in_site = [&](const Uplink& uplink) {
    return compute_distance(context_, get_parent(uplink)) <= Distance::kSite;
  };
  // The parent of another stripe receives this one from the group too, and is watched there.
  const auto near = std::ranges::find_if(live_uplinks_, is_in_site);
  for (StripeIndex stripe = 0; stripe < context_.layout.get_stripe_count(); ++stripe) {
    const bool needs_peer = near != live_uplinks_.end() && group_.is_receiving(stripe) &&
                            context_.get_site(get_parent(live_uplinks_[stripe])) != context_.get_site(context_.self);
    const auto peer = peer_uplinks_.find(stripe);
    if (peer != peer_uplinks_.end() && (!needs_peer || get_parent(peer->second) != get_parent(*near))) {
      peer->second.get_binding().unbind();
      peer_uplinks_.erase(peer);
    }
    if (needs_peer)
      peer_uplinks_.try_emplace(stripe, context_, replica_.get_received(), stripe, BindingRole::kPeer,
                                get_parent(*near));
  }
}

// Each move opens a new window, so it waits for storage to drain the previous one.
void Fetcher::move_live_cursor(TimePoint now) {
  const ReplicaStatus& status = replica_.get_status();
  const Offset frame_begin = group_.get_frame_begin(now);
  if (is_lagging() || !context_.is_active()) {
    if (status.live_range) replica_.set_live_cursor(std::nullopt);
  } else if (progress_.needs_backfill() && status.is_open && status.backlog_size < window_.get_size() / 2 &&
             context_.reuse_map.count_transmitted({get_live_window().begin, frame_begin}) > window_.get_size() / 4) {
    context_.write_log(LogLevel::kInfo, "continuing at log offset {}, and back-filling from {}", frame_begin,
                       status.consumed_end);
    replica_.set_live_cursor(frame_begin);
  }
}

RateEstimate Fetcher::estimate_network_limit() const {
  RateEstimate limit = group_.get_estimate();
  Rate min_rate = kUnlimitedRate;
  for (StripeIndex stripe = 0; stripe < live_uplinks_.size(); ++stripe) {
    if (group_.is_receiving(stripe)) continue;
    const RateEstimator& estimator = live_uplinks_[stripe].get_estimator();
    limit = {limit.rate + estimator.get_goodput(), std::max(limit.cause, estimator.get_estimate().cause)};
    if (estimator.get_estimate().cause != RateLimitCause::kProbing)
      min_rate = std::min(min_rate, estimator.get_goodput() * context_.layout.get_stripe_count());
  }
  limit.rate = std::min(limit.rate, min_rate * kMaxStripeImbalance);
  return limit;
}

void Fetcher::poll_uplinks(bool is_background, bool is_dormant, PollTimer& timer) {
  const ReplicaStatus& status = replica_.get_status();
  const Announcement& announcement = context_.get_announcement();
  const double stripe_share = 1.0 / context_.layout.get_stripe_count();
  const Rate network_limit = estimate_network_limit().rate;
  const Rate cap =
      std::min(announcement.max_rate * kCatchUpHeadroom, is_background ? announcement.catch_up_rate : kUnlimitedRate);
  // The sender's rate may exceed catch_up_rate, which the two cursors then share.
  const Rate live_rate = std::min(context_.sender.rate, is_background && !backfill_uplinks_.empty() ? cap * 0.5 : cap);
  const Rate repair_limit = std::min(std::max(network_limit, progress_.get_peak_goodput()), cap);
  const double repair_share = has_retried_group() && status.live_range ? kRetryRepairShare : kRepairShare;
  const Rate repair_rate =
      std::max(std::min(repair_limit - live_rate, progress_.get_spare_rate()), repair_limit * repair_share) *
      stripe_share;

  const Range unseen{replica_.get_received().get_upper_bound(), context_.sender.sent_end};
  has_missed_group_ = !context_.is_stream() && context_.sender.rate.is_zero() &&
                      (has_missed_group_ || context_.reuse_map.count_transmitted(unseen) > window_.get_size());

  StripeDemand demand{.window = status.is_open ? get_live_window() : Range{},
                      .literal_end = skipped_end_,
                      .sent_end = group_.get_sent_end(timer.now),
                      .leading_end = find_leading_end(BindingRole::kLive),
                      .margin = static_cast<uint64_t>(static_cast<double>(window_.get_size()) * kLevelWindowShare),
                      .path_limit = network_limit,
                      .is_slow = progress_.is_slow(),
                      .is_lagging = is_lagging(),
                      .is_dormant = is_dormant};
  const StripeBalancer live_balancer(live_uplinks_, context_.layout.get_run_size(), live_rate, cap - live_rate,
                                     !is_lagging() && !live_rate.is_zero());
  for (StripeIndex stripe = 0; stripe < live_uplinks_.size(); ++stripe) {
    Uplink& uplink = live_uplinks_[stripe];
    live_balancer.complete_demand(demand, uplink);
    demand.is_relay = has_missed_group_ || !group_.is_receiving(stripe);
    demand.other_site_rate = !demand.is_relay || has_child_in_group_ ? context_.sender.rate : Rate{};
    if (!demand.is_relay) demand.max_rate = repair_rate;
    demand.reception = group_.get_reception(stripe, uplink.get_binding().get_parent(), timer.now);
    demand.group_loss = demand.is_relay ? 0 : group_.get_loss();
    demand.repair_delay = group_.get_reordering_delay();
    if (const auto peer = peer_uplinks_.find(stripe); peer != peer_uplinks_.end() && !demand.is_relay) {
      peer->second.poll(demand, timer);
      demand.repair_delay += std::min(peer->second.get_repair_time(), kHeartbeatInterval);
    }
    uplink.poll(demand, timer);
  }
  if (backfill_uplinks_.empty()) return;

  Rate spare_rate = progress_.get_spare_rate();
  // Back-fill that starts on a full link measures no queue, and would drive the member out of the group again.
  if (has_retried_group() && !live_rate.is_zero())
    spare_rate = std::min(spare_rate, std::max(network_limit - live_rate, kProgressRate));
  // At a low rate, all stripes must work on the same frames, and a parent that trails by a few is seconds behind.
  const uint64_t backfill_size = kMinBackfillSize + spare_rate.get_byte_count(1s);
  demand.window = window_.get_backfill_window();
  demand.window.end =
      std::min(demand.window.end, context_.reuse_map.advance_offset(demand.window.begin, backfill_size));
  demand.margin = std::min(demand.margin, backfill_size);
  demand.leading_end = find_leading_end(BindingRole::kBackfill);
  demand.is_relay = true;
  demand.other_site_rate = std::max(context_.sender.rate, live_goodput_);
  demand.is_slow |= spare_rate < progress_.get_peak_goodput() * 4;
  demand.repair_delay = {};
  Rate backfill_rate = std::min(cap - live_rate, spare_rate);
  // Rejected bytes fill the link before the changed ones arrive, whose queueing delay would then limit the sender.
  const Rate reserved_rate = demand.other_site_rate * kLiveHeadroom;
  if (!status.live_range && std::min(network_limit, progress_.get_backlog_limit().rate) < reserved_rate)
    backfill_rate = std::min(backfill_rate, std::max(progress_.get_peak_goodput() - reserved_rate, kProgressRate));
  const StripeBalancer backfill_balancer(backfill_uplinks_, context_.layout.get_run_size(), {}, backfill_rate, false);
  for (Uplink& uplink : backfill_uplinks_) {
    backfill_balancer.complete_demand(demand, uplink);
    uplink.poll(demand, timer);
  }
}

}  // namespace treecast
