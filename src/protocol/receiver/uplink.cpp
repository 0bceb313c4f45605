#include "protocol/receiver/uplink.h"

#include <utility>

namespace treecast {
namespace {

constexpr Duration kMinRequestInterval = 6ms;
constexpr Duration kMinJoinInterval = 15ms;
constexpr Duration kQuietInterval = 3 * kHeartbeatInterval;
/// Keeps requests a small fraction of the data packets, so that a lower rate also lowers control traffic.
constexpr uint64_t kPacketsPerRequest = 16;
/// The sender's children together send it at most this many requests per second.
constexpr uint32_t kSenderRequestRate = 300;
/// One stripe's measured rate varies by about this much, because its runs arrive in turn with the others'.
constexpr double kRateNoise = 0.1;
/// The share of --max-site-rate that old bytes get although the live data takes all of it.
constexpr double kMinSiteShare = 0.02;
constexpr uint32_t kMaxRequestDatagramCount = 4;
/// Two varints, for a distance and a size below 2^35.
constexpr size_t kMaxEncodedRangeSize = 10;
constexpr Duration kDataTimeout = 400ms;
/// Covers the search for another parent, and that parent's kDataTimeout.
constexpr Duration kBlockedHoldTime = 4s;
constexpr Duration kMaxBacklogTime = 1500ms;
constexpr Duration kParentCheckInterval = 35ms;
/// About one frame, the unit in which the durable offset advances.
constexpr uint64_t kMinProgressSize = kMiB;
constexpr Duration kMaxTrailingTime = 3s;
constexpr Duration kPartitionTimeout = 1500ms;
constexpr Duration kMaxCappedRepairTime = 500ms;

/// The two lowest bits of the token's path tag are the role, which tells a stripe's bindings apart.
Token generate_child_token(const TransferContext& context, BindingRole role) {
  return (context.generate_token() & ~Token{0b110}) | static_cast<Token>(role) << 1;
}

bool is_rate_changed(Rate rate, Rate previous) { return rate < previous * 0.99 || rate > previous * 1.01; }

}  // namespace

Uplink::Uplink(const TransferContext& context, const RangeSet& received, StripeIndex stripe, BindingRole role,
               std::optional<MemberIndex> peer)
    : context_(context),
      received_(received),
      stripe_(stripe),
      role_(role),
      binding_(context, peer.value_or(context.topology->plan.get_parent(stripe, context.self)),
               generate_child_token(context, role)),
      estimator_(get_traffic_class(), 1.0 / context.layout.get_stripe_count()),
      loss_detector_(context.layout, stripe),
      selector_(context, stripe, role) {}

void Uplink::visit_gaps(Offset end, const auto& visit) const {
  const StripeLayout& layout = context_.layout;
  end = std::min(end, demand_.window.end);
  for (Range gap = received_.find_first_gap({find_needed_offset(), end}); !gap.empty();
       gap = received_.find_first_gap({layout.to_offset(stripe_, layout.to_position(stripe_, gap.end)), end})) {
    const Range positions = layout.to_positions(stripe_, gap);
    if (!positions.empty() && !visit(positions)) return;
  }
}

void Uplink::handle_data(const DataHeader& header, uint64_t size, TimePoint now) {
  const bool is_from_parent = !header.is_from_group && binding_.get_state() == ParentBinding::State::kBound &&
                              header.path_tag == get_path_tag(binding_.get_child_token());
  if (is_from_parent || (header.is_from_group && !demand_.is_relay)) advance_expected_end(header.offset + size);
  if (!is_from_parent) return;
  if (size * 2 > binding_.get_packet_size()) data_silence_ = {};
  PathMonitor& monitor = binding_.get_monitor();
  monitor.record_data(header, size, now);
  const std::optional<PathSample> sample = monitor.take_sample();
  if (!sample || !demand_.is_relay) return;
  estimator_.add_sample(*sample, binding_.get_packet_size(), demand_.siblings);
  monitor.set_delay_persistent(estimator_.is_delay_persistent());
  const Rate measured_rate = estimator_.get_sent_rate() * context_.layout.get_stripe_count();
  const Rate rate =
      std::clamp(context_.sender.rate, measured_rate * (1 - kRateNoise), measured_rate * (1 + kRateNoise));
  const bool is_probing = estimator_.get_estimate().cause == RateLimitCause::kProbing;
  sender_limit_ = std::max(rate * estimator_.get_gain(), is_probing ? sender_limit_ : Rate{});
}

bool Uplink::handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now) {
  if (heartbeat.child_token == previous_child_token_ && heartbeat.is_reply) {
    // The previous parent was late, not dead, so the timeout is too short for the present delays.
    previous_child_token_ = 0;
    binding_.assume_round_trip_time(subtract_timestamps(to_timestamp(now), heartbeat.echoed_timestamp));
  }
  if (heartbeat.child_token != binding_.get_child_token()) {
    if (!selector_.handle_reply(heartbeat, origin, build_requirement(now), now)) return false;
    check_time_ = kInfinitePast;
    return true;
  }
  const ParentBinding::State previous_state = binding_.get_state();
  if (binding_.handle_heartbeat(heartbeat, now)) record_head_state(heartbeat, now);
  if (data_silence_.get_duration(now) > kDataTimeout + 2 * binding_.get_round_trip_time())
    blocked_times_[compute_distance(context_, binding_.get_parent())] = now;
  // A new binding probes the packet size again, in case the path's MTU has shrunk.
  const bool is_data_blocked = binding_.get_packet_size() > kMinPacketSize &&
                               std::min(data_silence_.get_duration(now), stall_.get_duration(now)) >
                                   kDataTimeout + 2 * binding_.get_round_trip_time();
  if (binding_.get_state() == ParentBinding::State::kForgotten || is_data_blocked) {
    rebind(binding_.get_parent());
  } else if (binding_.get_state() != previous_state) {
    expedite_request();
    check_time_ = kInfinitePast;
    scheduled_request_.reset();
  }
  return true;
}

void Uplink::handle_offer(MemberIndex origin) {
  // The parent dropped the earlier request if it had no roster yet.
  if (origin == binding_.get_parent() && binding_.get_state() == ParentBinding::State::kRequested) expedite_request();
}

void Uplink::poll(const StripeDemand& demand, PollTimer& timer) {
  if (demand.is_relay && !demand_.is_relay && !demand_.path_limit.is_zero())
    estimator_.assume_rate(std::min(demand_.path_limit, std::max(context_.sender.rate, kProgressRate)));
  if (const std::optional<Range> range = std::exchange(uncounted_range_, std::nullopt)) count_obtainable_bytes(*range);
  demand_ = demand;
  if (timer.now < site_yield_end_) demand_.other_site_rate = context_.get_announcement().max_site_rate;
  const Rate min_site_share = context_.get_announcement().max_site_rate * kMinSiteShare;
  capped_gap_.update(context_.is_behind_site_cap(binding_.get_parent()) &&
                         (role_ == BindingRole::kBackfill || !demand.is_relay) &&
                         obtainable_size_ * context_.layout.get_stripe_count() >
                             std::min(min_site_share.get_byte_count(kMaxCappedRepairTime), kMiB / 4),
                     timer.now);
  if (demand.is_relay && binding_.get_parent() == kSenderIndex && !sender_limit_.is_zero())
    demand_.path_limit = std::min(demand.path_limit, sender_limit_);
  // Each request is a chance to check the parent, so only a search needs a timer of its own.
  if (timer.now >= check_time_ && role_ != BindingRole::kPeer) check_parent(timer.now);
  if (selector_.is_searching()) timer.schedule(check_time_);

  is_request_needed_ |= loss_detector_.poll(received_, demand.window, binding_.get_round_trip_time(), timer);
  if (!scheduled_request_) schedule_request(timer);
  if (!scheduled_request_ || !timer.is_due(scheduled_request_->send_time)) return;

  const uint32_t datagram_count = send_request(*scheduled_request_, timer.now);
  request_time_ = timer.now;
  request_spacing_ = std::min(compute_request_spacing(timer.now) * datagram_count, kMaxRenewalInterval);
  requested_demand_ = demand_;
  requested_rate_ = get_rate();
  scheduled_request_.reset();
  schedule_request(timer);
}

bool Uplink::has_live_parent(TimePoint now) const {
  return binding_.get_state() == ParentBinding::State::kBound &&
         binding_.get_silence(now) < compute_silence_timeout(binding_.get_round_trip_time());
}

bool Uplink::is_attached(TimePoint now) const {
  return has_live_parent(now) && binding_.get_head_state().is_attached && !selector_.is_parent_out_of_order();
}

bool Uplink::is_partitioned(TimePoint now) const {
  if (!context_.is_active()) return false;
  if (has_live_parent(now) && !selector_.is_parent_out_of_order()) return binding_.get_head_state().is_partitioned;
  // Ticks that arrive through other members show that the silent sender is running.
  return context_.tick_time > now - context_.peers[kSenderIndex].get_silence(now) + kPartitionTimeout;
}

bool Uplink::has_capped_gap(TimePoint now) const { return capped_gap_.get_duration(now) > kMaxCappedRepairTime; }

std::optional<Distance> Uplink::find_blocked_distance(TimePoint now) const {
  for (const auto& [distance, time] : blocked_times_) {
    if (now - time < kBlockedHoldTime) return distance;
  }
  return std::nullopt;
}

TrafficClass Uplink::get_traffic_class() const {
  if (context_.is_stream()) return TrafficClass::kStream;
  if (role_ == BindingRole::kBackfill) return TrafficClass::kBackfill;
  return binding_.get_parent() == kSenderIndex ? TrafficClass::kSource : TrafficClass::kRelay;
}

void Uplink::record_head_state(const Heartbeat& heartbeat, TimePoint now) {
  if (heartbeat.is_reply) binding_.get_monitor().record_reply(heartbeat.timestamp, heartbeat.echoed_timestamp, now);
  advance_expected_end(heartbeat.sent_end);
  is_request_needed_ |= find_needed_offset() < std::min(heartbeat.sent_end, demand_.window.end);
  data_silence_.update(find_needed_offset() < std::min(heartbeat.sent_end, demand_.window.end) &&
                           heartbeat.head.available.contains(find_needed_offset()),
                       now);
  selector_.assess_parent(binding_.get_parent(), heartbeat.head, build_requirement(now));
  uncounted_range_ = heartbeat.head.available;
}

void Uplink::count_obtainable_bytes(Range available) {
  obtainable_size_ = 0;
  if (available.contains(find_needed_offset())) {
    // Above the received bytes, the gaps include skipped ones.
    const Range tail{received_.get_upper_bound(), std::min(available.end, demand_.window.end)};
    visit_gaps(std::min(tail.end, tail.begin + context_.reuse_map.count_transmitted(tail)),
               [&](Range positions) { return (obtainable_size_ += positions.size()) > 0; });
  }
}

bool Uplink::is_path_slow(Offset needed_offset) const {
  const bool is_striped = context_.layout.get_stripe_count() > 1;
  const ReuseMap& reuse_map = context_.select_reuse_map(needed_offset, demand_.literal_end);
  const uint64_t lag_size = reuse_map.count_transmitted({needed_offset, demand_.leading_end});
  const bool is_trailing =
      lag_size > demand_.margin &&
      binding_.get_head_state().available.contains(reuse_map.advance_offset(needed_offset, demand_.margin / 2));
  // A stripe that is level with the others shares their bottleneck, such as the site's link, wherever its parent is.
  const uint64_t backlog_size =
      std::min(obtainable_size_, is_striped ? lag_size / context_.layout.get_stripe_count() : kMaxOffset);
  const bool is_backlogged = demand_.is_relay && backlog_size > std::max(get_rate().get_byte_count(kMaxBacklogTime),
                                                                         2 * context_.layout.get_run_size());
  // With a single stripe, only another parent can show whether the member's own link is the slow one.
  const bool is_own_path = !is_striped || (!demand_.is_slow && obtainable_size_ > 2 * demand_.usual_backlog);
  return is_own_path && (is_trailing || is_backlogged);
}

bool Uplink::has_complete_stripe(Offset end) const {
  for (StripeIndex stripe = 0; stripe < context_.layout.get_stripe_count(); ++stripe) {
    if (context_.layout.find_first_missing(stripe, received_, demand_.window.begin) >= end) return true;
  }
  return false;
}

ParentRequirement Uplink::build_requirement(TimePoint now) const {
  if (role_ == BindingRole::kReport) return {.is_dormant = demand_.is_dormant};
  const Offset needed_offset = find_needed_offset();
  const ReuseMap& reuse_map = context_.select_reuse_map(needed_offset, demand_.literal_end);
  const bool is_overdue = trailing_.get_duration(now) >= kMaxTrailingTime;
  return {.needed_offset = needed_offset,
          .leading_end = demand_.leading_end,
          .margin = demand_.margin,
          .literal_end = demand_.literal_end,
          .reuse_map = &reuse_map,
          .stall_time = stall_.get_duration(now),
          .overdue_end = is_overdue ? trailing_end_ : 0,
          .goodput = estimator_.get_delivered_rate(),
          .is_relay = demand_.is_relay && !demand_.is_slow,
          .is_satisfied = !demand_.is_relay && needed_offset >= loss_detector_.get_expected_end(),
          .is_behind = reuse_map.count_transmitted({needed_offset, demand_.sent_end}) > demand_.margin ||
                       !context_.is_active() || role_ == BindingRole::kBackfill,
          .is_slow = demand_.is_slow,
          .is_path_slow = is_path_slow(needed_offset),
          .is_striped = context_.layout.get_stripe_count() > 1,
          .is_dormant = demand_.is_dormant,
          .is_partitioned = is_partitioned(now),
          .is_stripe_overdue = is_overdue && has_complete_stripe(trailing_end_)};
}

void Uplink::check_parent(TimePoint now) {
  check_time_ = now + kParentCheckInterval;
  const Offset needed_offset = find_needed_offset();
  // After the verdict the whole log has been sent, wherever it ends.
  const Offset sent_end = std::max(demand_.sent_end, received_.get_upper_bound() + (context_.is_active() ? 0 : 1));
  const bool is_outstanding = needed_offset < std::min(demand_.window.end, sent_end);
  const Duration stall_time =
      stall_.update(std::exchange(checked_needed_offset_, needed_offset) == needed_offset && is_outstanding, now);
  update_trailing_time(needed_offset, now);
  // The parent's progress reveals gaps that a group with beacons but without data does not.
  if (stall_time >= kDataTimeout && has_live_parent(now))
    advance_expected_end(std::min(binding_.get_head_state().available.end, sent_end));

  if (const std::optional<MemberIndex> parent = selector_.poll(binding_, build_requirement(now), now)) {
    ++context_.environment.counters.parent_changes;
    rebind(*parent);
    stall_ = {};
  }
  // A silent parent may not know the transfer yet.
  if (binding_.get_silence(now) >= kHeartbeatInterval && binding_.get_parent() != kSenderIndex &&
      context_.makes_offers && now - offer_time_ >= 1s) {
    offer_time_ = now;
    context_.send_offer(binding_.get_parent());
  }
}

// A throttled parent delivers a few bytes now and then, and in a small or slow transfer never trails by a whole margin.
void Uplink::update_trailing_time(Offset needed_offset, TimePoint now) {
  const bool is_trailing = role_ == BindingRole::kLive && demand_.is_relay && context_.is_active() &&
                           std::max(needed_offset, binding_.get_head_state().available.end) < trailing_end_;
  trailing_.update(is_trailing, now);
  if (!is_trailing)
    trailing_end_ = std::min({demand_.leading_end, demand_.window.end, needed_offset + kMinProgressSize});
}

void Uplink::rebind(MemberIndex parent) {
  binding_.unbind();
  Token token = generate_child_token(context_, role_);
  while (get_path_tag(token) == get_path_tag(binding_.get_child_token())) token = generate_child_token(context_, role_);
  previous_child_token_ = binding_.get_child_token();
  const Duration round_trip_time = binding_.get_round_trip_time();
  binding_ = ParentBinding(context_, parent, token);
  binding_.assume_round_trip_time(round_trip_time);
  estimator_.change_path(get_traffic_class(), !demand_.is_slow,
                         demand_.is_relay ? demand_.siblings.mean_sent_rate : Rate{});
  sender_limit_ = {};
  expedite_request();
  scheduled_request_.reset();
  data_silence_ = {};
}

void Uplink::expedite_request() {
  is_request_needed_ = true;
  request_spacing_ = 0s;
}

void Uplink::schedule_request(PollTimer& timer) {
  // Storage opens just after the first requests. Spacing this one too would delay the start at every level of the tree.
  const bool has_window_opened = requested_demand_.window.empty() && !demand_.window.empty();
  if (has_window_opened && binding_.get_state() == ParentBinding::State::kBound) expedite_request();
  Duration interval = get_renewal_interval(timer.now);
  if (is_request_needed_ || has_demand_changed()) interval = std::min(interval, request_spacing_);
  if (!timer.is_due(request_time_ + interval)) return;

  const Offset expected_end = loss_detector_.get_expected_end();
  const PathMonitor& monitor = binding_.get_monitor();
  const bool has_gap = find_needed_offset() < std::min(expected_end, demand_.window.end);
  const Duration delay = has_gap ? std::max(monitor.get_reordering_delay(), demand_.repair_delay) : 0s;
  scheduled_request_ = ScheduledRequest{timer.now + delay, expected_end, monitor.get_latest_timestamp()};
  is_request_needed_ = false;
  if (has_gap) timer.schedule(scheduled_request_->send_time);
}

Duration Uplink::get_renewal_interval(TimePoint now) const {
  const Duration silence = binding_.get_silence(now);
  const Duration round_trip_time = binding_.get_round_trip_time();
  // The failure of a parent that supplies data matters only once its stripe stalls. A lagging member's link is full.
  const bool is_quiet =
      role_ != BindingRole::kReport && (demand_.is_lagging || (silence == 0s && stall_.get_duration(now) == 0s));
  // Slowing down with the round trip keeps control traffic from sustaining the congestion that delays it.
  // Quiet stripes renew at the same times, so that they share wake-ups and datagrams.
  const Duration phase = request_time_.time_since_epoch() + kHeartbeatInterval + context_.self * 7ms;
  const Duration quiet_interval = kMaxRenewalInterval - (phase % kQuietInterval + kQuietInterval) % kQuietInterval;
  Duration interval = std::clamp(std::max({round_trip_time, silence / 4, request_spacing_}),
                                 is_quiet ? quiet_interval : kHeartbeatInterval, kMaxRenewalInterval);
  if (demand_.is_idle && silence == 0s) interval = kMaxRenewalInterval;
  if (demand_.is_dormant && (silence == 0s || silence > kDormantInterval)) interval = kDormantInterval;

  if (stripe_ != 0 || binding_.get_state() != ParentBinding::State::kRequested) return interval;
  // The sender waits until the last member has joined, so the interval starts short and doubles.
  return std::min(interval, std::max({kMinJoinInterval, 2 * round_trip_time, binding_.get_silence(request_time_)}));
}

Duration Uplink::compute_request_spacing(TimePoint now) const {
  const uint32_t stripe_count = context_.layout.get_stripe_count();
  const uint32_t root_count = std::max({stripe_count, binding_.get_head_state().relay_count, 2U});
  const Duration min_spacing =
      binding_.get_parent() == kSenderIndex ? Duration(1s) * root_count / kSenderRequestRate : kMinRequestInterval;
  const Duration data_time = std::max(demand_.path_limit, kLowestRate)
                                 .get_transmission_time(kPacketsPerRequest * kStandardPacketSize * stripe_count);
  return std::max({min_spacing, role_ == BindingRole::kReport ? 0s : std::min(data_time, kQuietInterval),
                   binding_.get_round_trip_time() / 3, binding_.get_silence(now) / 2});
}

bool Uplink::has_demand_changed() const {
  const StripeDemand& requested = requested_demand_;
  return binding_.get_state() == ParentBinding::State::kBound &&
         (demand_.is_relay != requested.is_relay || demand_.reception != requested.reception ||
          demand_.window.end > requested.window.end + demand_.window.size() / 6 ||
          demand_.window.begin < requested.window.begin ||
          (demand_.is_relay && is_rate_changed(get_rate(), requested_rate_)) ||
          (binding_.get_parent() == kSenderIndex && is_rate_changed(demand_.path_limit, requested.path_limit)));
}

Rate Uplink::get_rate() const {
  if (!demand_.is_relay) return demand_.max_rate;
  return std::min(std::max(estimator_.get_estimate().rate, demand_.min_rate), demand_.max_rate);
}

Rate Uplink::compute_site_share() const {
  // The cap counts whole IP packets, and rates count payload.
  const uint32_t packet_size = std::max(binding_.get_packet_size(), kMinPacketSize);
  const uint32_t payload_size =
      compute_payload_size(packet_size, context_.get_address(context_.self).get_header_size());
  const Rate cap = context_.get_announcement().max_site_rate * (static_cast<double>(payload_size) / packet_size);
  return std::max(cap - demand_.other_site_rate, cap * (kMinSiteShare + 2 * demand_.group_loss)) *
         (1.0 / context_.layout.get_stripe_count());
}

uint32_t Uplink::send_request(const ScheduledRequest& scheduled, TimePoint now) {
  Request request{.stripe = stripe_,
                  .echoed_timestamp = scheduled.echoed_timestamp,
                  .rate = get_rate(),
                  .path_limit = demand_.path_limit,
                  .needed_offset = find_needed_offset(),
                  .flow_limit = demand_.window.end - demand_.window.size() / 8,
                  .received_end = received_.get_upper_bound(),
                  .literal_end = demand_.literal_end,
                  .reuse_end = context_.reuse_map.get_end(),
                  .is_relay = demand_.is_relay,
                  .role = role_,
                  .reception = demand_.reception,
                  .is_group_policed = demand_.group_loss > 2 * binding_.get_monitor().get_loss() + 0.01,
                  .is_loss_limited = estimator_.get_estimate().cause == RateLimitCause::kLoss,
                  .is_starved = selector_.is_starved(now),
                  .capabilities = role_ == BindingRole::kReport ? get_local_capabilities() : CapabilitySet()};
  if (context_.is_behind_site_cap(binding_.get_parent())) request.rate = std::min(request.rate, compute_site_share());
  const size_t capacity = compute_list_capacity(binding_.get_packet_size());
  const bool is_bound = binding_.get_state() == ParentBinding::State::kBound;
  uint32_t datagram_count = 1;
  size_t list_size = 0;
  request.scope.end = kMaxOffset;
  visit_gaps(is_bound ? (demand_.is_relay ? kMaxOffset : scheduled.expected_end) : 0, [&](Range positions) {
    if (list_size + kMaxEncodedRangeSize > capacity) {
      request.scope.end = positions.begin;
      if (datagram_count == kMaxRequestDatagramCount) return false;
      binding_.send_request(request, now);
      ++datagram_count;
      request.scope = {positions.begin, kMaxOffset};
      request.missing.clear();
      list_size = 0;
    }
    list_size += compute_varint_size(positions.begin - request.missing.get_upper_bound()) +
                 compute_varint_size(positions.size());
    request.missing.insert(positions);
    return true;
  });
  binding_.send_request(std::move(request), now);
  return datagram_count;
}

}  // namespace treecast
