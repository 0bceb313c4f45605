#include "protocol/receiver/uplink.h"

namespace treecast {
namespace {

constexpr Duration kMinRequestInterval = 6ms;
constexpr Duration kMinJoinInterval = 15ms;
constexpr Duration kQuietInterval = 3 * kHeartbeatInterval;
constexpr Duration kMaxRenewalInterval = 4 * kHeartbeatInterval;
/// The sender's children together send it at most this many requests per second.
constexpr uint32_t kSenderRequestRate = 300;
constexpr uint32_t kMaxRequestDatagramCount = 4;
/// Two varints, for a distance and a size below 2^35.
constexpr size_t kMaxEncodedRangeSize = 10;
constexpr Duration kGroupStallTimeout = 400ms;
constexpr Duration kStallTimeout = 2500ms;

}  // namespace

Uplink::Uplink(const TransferContext& context, const RangeSet& received, StripeIndex stripe)
    : context_(context),
      received_(received),
      stripe_(stripe),
      binding_(context, context.topology->plan.get_parent(stripe, context.self),
               context.get_address(context.topology->plan.get_parent(stripe, context.self)), context.generate_token()),
      loss_detector_(context.layout, stripe),
      selector_(context, stripe) {}

void Uplink::handle_data(const DataHeader& header, uint64_t size, TimePoint now) {
  loss_detector_.advance_expected_end(header.offset + size);
  if (header.is_from_group || binding_.get_state() != ParentBinding::State::kBound ||
      header.path_tag != get_path_tag(binding_.get_child_token())) {
    return;
  }
  binding_.get_monitor().record_data(header.timestamp, size, now);
}

bool Uplink::handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now) {
  if (heartbeat.child_token == previous_child_token_ && heartbeat.is_reply) {
    // The previous parent was late, not dead, so the timeout is too short for the present delays.
    previous_child_token_ = 0;
    binding_.assume_round_trip_time(subtract_timestamps(to_timestamp(now), heartbeat.echoed_timestamp));
  }
  if (heartbeat.child_token != binding_.get_child_token()) {
    if (!selector_.handle_heartbeat(heartbeat, origin, now)) return false;
    check_time_ = kInfinitePast;
    return true;
  }
  const ParentBinding::State previous_state = binding_.get_state();
  if (binding_.handle_heartbeat(heartbeat, now)) {
    loss_detector_.advance_expected_end(heartbeat.sent_end);
    is_request_needed_ |= requested_demand_.window_end > 0 && find_needed_offset() < heartbeat.sent_end;
  }
  if (binding_.get_state() == ParentBinding::State::kForgotten) {
    rebind(binding_.get_parent(), binding_.get_address());
  } else if (binding_.get_state() != previous_state) {
    expedite_request();
    check_time_ = kInfinitePast;
    scheduled_request_.reset();
  }
  return true;
}

void Uplink::handle_offer(MemberIndex origin) {
  if (origin != binding_.get_parent() || binding_.get_state() != ParentBinding::State::kRequested) return;
  // The parent dropped the earlier request if it had no roster yet.
  expedite_request();
}

void Uplink::handle_discard(bool is_corrupt) {
  is_request_needed_ = true;
  if (is_corrupt) selector_.distrust_parent();
}

void Uplink::poll(const StripeDemand& demand, PollTimer& timer) {
  // Each request is a chance to check the parent, so only a search needs a timer of its own.
  if (timer.now >= check_time_) check_parent(demand, timer.now);
  if (selector_.is_searching()) timer.schedule(check_time_);

  is_request_needed_ |= loss_detector_.poll(received_, demand.window_end, binding_.get_round_trip_time(), timer);
  if (!scheduled_request_) schedule_request(demand, timer);
  if (!scheduled_request_ || !timer.is_due(scheduled_request_->send_time)) return;

  const uint32_t datagram_count = send_request(demand, *scheduled_request_, timer.now);
  const Duration interval = binding_.get_parent() == kSenderIndex
                                ? Duration(1s) * std::max(context_.layout.get_stripe_count(), 2U) / kSenderRequestRate
                                : kMinRequestInterval;
  request_time_ = timer.now;
  first_request_time_ = std::min(first_request_time_, timer.now);
  const Duration datagram_spacing = std::max(
      {interval, demand.min_request_interval, binding_.get_round_trip_time() / 3, binding_.get_silence(timer.now) / 2});
  request_spacing_ = std::min(datagram_spacing * datagram_count, kMaxRenewalInterval);
  requested_demand_ = demand;
  scheduled_request_.reset();
  schedule_request(demand, timer);
}

bool Uplink::has_live_parent(TimePoint now) const {
  return binding_.get_state() == ParentBinding::State::kBound &&
         binding_.get_silence(now) < 5 * kHeartbeatInterval + 2 * binding_.get_round_trip_time();
}

bool Uplink::is_attached(TimePoint now) const {
  return has_live_parent(now) && binding_.get_head_state().is_attached &&
         !selector_.is_out_of_order(binding_.get_parent());
}

void Uplink::check_parent(const StripeDemand& demand, TimePoint now) {
  check_time_ = now + 35ms;
  const Offset needed_offset = find_needed_offset();
  const Offset sent_end = std::max(context_.sender.sent_end, received_.get_upper_bound());
  const bool is_outstanding = needed_offset < demand.window_end && (needed_offset < sent_end || !context_.is_active());
  const Duration stall_time = stall_.update(is_outstanding && needed_offset == checked_needed_offset_, now);
  checked_needed_offset_ = needed_offset;
  is_waiting_ = stall_time > 0s;
  // The parent's progress reveals gaps that a group with beacons but without data does not.
  if (stall_time >= kGroupStallTimeout && has_live_parent(now)) {
    loss_detector_.advance_expected_end(binding_.get_head_state().available.end);
  }

  if (binding_.get_state() == ParentBinding::State::kBound) {
    lag_detector_.update({needed_offset, binding_.get_head_state().available.end, demand.window_end, now},
                         binding_.get_round_trip_time());
  }

  const bool is_slowest_stripe = received_.get_upper_bound() > needed_offset + demand.window_size / 2;
  ParentRequirement requirement{
      .needed_offset = demand.window_end > 0 ? std::optional(needed_offset) : std::nullopt,
      .lag_allowance = demand.window_size,
      .is_relay = demand.is_relay,
      .tolerates_slow_parent = demand.is_slow && !is_slowest_stripe,
      .tolerates_lagging_parent = demand.is_relay || !demand.is_in_step || context_.sender.rate.is_zero(),
      .is_path_congested = demand.is_path_congested,
      .is_stalled = stall_time >= kStallTimeout + 4 * binding_.get_round_trip_time(),
      .is_dormant = demand.is_dormant};
  if (demand.is_relay && demand.window_end > 0) {
    const PlanParameters& plan = context_.get_announcement().plan;
    requirement.planned_relay_count = std::max(plan.stripe_count, plan.max_children);
  }
  if (const std::optional<MemberIndex> parent = selector_.poll(binding_, requirement, now)) {
    ++context_.environment.counters.parent_changes;
    rebind(*parent, context_.get_address(*parent));
  }
  // A silent parent may not know the transfer yet.
  if (binding_.get_silence(now) >= kHeartbeatInterval && binding_.get_parent() != kSenderIndex &&
      now - offer_time_ >= 1s) {
    offer_time_ = now;
    context_.send_offer(binding_.get_parent());
  }
}

void Uplink::rebind(MemberIndex parent, const Address& address) {
  binding_.unbind();
  Token token = context_.generate_token();
  while (get_path_tag(token) == get_path_tag(binding_.get_child_token())) token = context_.generate_token();
  previous_child_token_ = binding_.get_child_token();
  const Duration round_trip_time = binding_.get_round_trip_time();
  binding_ = ParentBinding(context_, parent, address, token);
  binding_.assume_round_trip_time(round_trip_time);
  expedite_request();
  scheduled_request_.reset();
  stall_ = {};
}

void Uplink::expedite_request() {
  is_request_needed_ = true;
  request_spacing_ = 0s;
}

void Uplink::schedule_request(const StripeDemand& demand, PollTimer& timer) {
  // Storage opens just after the first requests. Spacing this one too would delay the start at every level of the tree.
  const bool has_window_opened = requested_demand_.window_end == 0 && demand.window_end > 0;
  if (has_window_opened && binding_.get_state() == ParentBinding::State::kBound) expedite_request();
  Duration interval = get_renewal_interval(demand, timer.now);
  if (is_request_needed_ || has_changed(demand)) interval = std::min(interval, request_spacing_);
  if (!timer.is_due(request_time_ + interval)) return;

  const Offset expected_end = loss_detector_.get_expected_end();
  const PathMonitor& monitor = binding_.get_monitor();
  const bool has_gap = find_needed_offset() < std::min(expected_end, demand.window_end);
  const Duration delay = has_gap ? std::max(monitor.get_reordering_delay(), demand.group_reordering_delay) : 0s;
  scheduled_request_ = ScheduledRequest{timer.now + delay, expected_end, monitor.get_latest_timestamp()};
  is_request_needed_ = false;
  if (has_gap) timer.schedule(scheduled_request_->send_time);
}

Duration Uplink::get_renewal_interval(const StripeDemand& demand, TimePoint now) const {
  const Duration silence = binding_.get_silence(now);
  const Duration round_trip_time = binding_.get_round_trip_time();
  // Stripe 0 carries reports. In another stripe, a parent's failure matters only once that stripe falls behind.
  const bool is_quiet = stripe_ != 0 && silence == 0s && !is_waiting_;
  // Slowing down with the round trip keeps control traffic from sustaining the congestion that delays it.
  Duration interval = std::clamp(std::max({round_trip_time, silence / 4, request_spacing_}),
                                 is_quiet ? kQuietInterval : kHeartbeatInterval, kMaxRenewalInterval);
  if (demand.is_dormant && (silence == 0s || silence > kDormantInterval)) interval = kDormantInterval;

  if (stripe_ != 0 || binding_.get_state() != ParentBinding::State::kRequested) return interval;
  // The sender waits until the last member has joined, so the interval starts short and doubles.
  return std::min(interval, std::max({kMinJoinInterval, 2 * round_trip_time, request_time_ - first_request_time_}));
}

bool Uplink::has_changed(const StripeDemand& demand) const {
  const StripeDemand& requested = requested_demand_;
  const bool has_new_limit =
      binding_.get_parent() == kSenderIndex &&
      (demand.path_limit < requested.path_limit * 0.98 || demand.path_limit > requested.path_limit * 1.01);
  return binding_.get_state() == ParentBinding::State::kBound &&
         (has_new_limit || demand.is_relay != requested.is_relay || demand.reception != requested.reception ||
          demand.window_end > requested.window_end + demand.window_size / 6 ||
          (demand.is_relay && demand.rate.bits_per_second > requested.rate.bits_per_second * 2));
}

uint32_t Uplink::send_request(const StripeDemand& demand, const ScheduledRequest& scheduled, TimePoint now) {
  const StripeLayout& layout = context_.layout;
  Request request{.stripe = stripe_,
                  .echoed_timestamp = scheduled.echoed_timestamp,
                  .rate = demand.rate,
                  .path_limit = demand.path_limit,
                  .needed_offset = find_needed_offset(),
                  .flow_limit = Range{demand.window_size / 8, demand.window_end}.size(),
                  .received_end = received_.get_upper_bound(),
                  .literal_end = demand.literal_end,
                  .is_relay = demand.is_relay,
                  .reception = demand.reception,
                  .is_group_policed = demand.is_group_policed};
  if (context_.get_site(binding_.get_parent()) != context_.get_site(context_.self)) {
    request.rate =
        std::min(request.rate, context_.get_announcement().max_site_rate * (1.0 / layout.get_stripe_count()));
  }
  const size_t capacity = compute_list_capacity(binding_.get_packet_size());
  const bool is_bound = binding_.get_state() == ParentBinding::State::kBound;
  const Offset end = std::min(is_bound ? demand.window_end : 0, demand.is_relay ? kMaxOffset : scheduled.expected_end);
  uint32_t datagram_count = 1;
  size_t list_size = 0;
  for (Range gap = received_.find_first_gap({request.needed_offset, end}); !gap.empty();
       gap = received_.find_first_gap({layout.to_offset(stripe_, layout.to_position(stripe_, gap.end)), end})) {
    const Range positions = layout.to_positions(stripe_, gap);
    if (positions.empty()) continue;
    if (list_size + kMaxEncodedRangeSize > capacity) {
      request.scope.end = positions.begin;
      binding_.send_request(request, now);
      if (datagram_count == kMaxRequestDatagramCount) return datagram_count;
      ++datagram_count;
      request.scope.begin = positions.begin;
      request.missing.clear();
      list_size = 0;
    }
    list_size += compute_varint_size(positions.begin - request.missing.get_upper_bound()) +
                 compute_varint_size(positions.size());
    request.missing.insert(positions);
  }
  request.scope.end = kMaxOffset;
  binding_.send_request(std::move(request), now);
  return datagram_count;
}

}  // namespace treecast
