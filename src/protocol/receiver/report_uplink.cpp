#include "protocol/receiver/report_uplink.h"

namespace treecast {
namespace {

constexpr Duration kMinRequestInterval = 6ms;
constexpr Duration kMinJoinInterval = 15ms;
/// The sender's children together send it at most this many requests per second.
constexpr uint32_t kSenderRequestRate = 300;
constexpr Duration kParentCheckInterval = 35ms;

}  // namespace

ReportUplink::ReportUplink(const TransferContext& context)
    : context_(context),
      binding_(context, context.topology->plan.get_parent(kReportStripe, context.self), peers_),
      selector_(context, peers_) {}

bool ReportUplink::handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now) {
  if (heartbeat.child_token == previous_child_token_ && heartbeat.is_bound()) {
    // The previous parent was late, not dead, so the timeout is too short for the present delays.
    previous_child_token_ = 0;
    binding_.assume_round_trip_time(subtract_timestamps(to_timestamp(now), heartbeat.echoed_timestamp));
  }
  if (heartbeat.child_token != binding_.get_child_token()) {
    if (!selector_.handle_reply(heartbeat, origin, now)) return false;
    check_time_ = kInfinitePast;
    return true;
  }
  const ParentBinding::State previous_state = binding_.get_state();
  if (binding_.handle_heartbeat(heartbeat, now)) selector_.assess_parent(heartbeat.head);
  if (binding_.get_state() == ParentBinding::State::kForgotten) {
    rebind(binding_.get_parent());
  } else if (binding_.get_state() != previous_state) {
    expedite_request();
    check_time_ = kInfinitePast;
  }
  return true;
}

void ReportUplink::handle_offer(const Offer& offer, MemberIndex origin) {
  // The parent dropped the earlier request if it had no roster yet.
  if (origin == binding_.get_parent() && binding_.get_state() == ParentBinding::State::kRequested) expedite_request();
  // The offer may predate a move to the sender, and no other parent could do better.
  if (offer.is_unreported && binding_.get_parent() != kSenderIndex) selector_.distrust_parent();
}

void ReportUplink::poll(const UplinkState& state, PollTimer& timer) {
  // Each request is a chance to check the parent, so only a search needs a timer of its own.
  if (timer.now >= check_time_) check_parent(state.is_dormant, timer.now);
  if (selector_.is_searching()) timer.schedule(check_time_);

  const Duration interval = get_renewal_interval(state, timer.now);
  if (!timer.is_due(request_time_ + (is_request_needed_ ? std::min(interval, request_spacing_) : interval))) return;
  binding_.send_request({.received_end = state.received_end,
                         .is_group_policed = state.is_group_policed,
                         .is_starved = selector_.is_starved(timer.now)},
                        timer.now);
  is_request_needed_ = false;
  request_time_ = timer.now;
  request_spacing_ = std::min(compute_request_spacing(timer.now), kMaxRenewalInterval);
  timer.schedule(timer.now + get_renewal_interval(state, timer.now));
}

bool ReportUplink::is_attached(TimePoint now) const {
  return binding_.get_state() == ParentBinding::State::kBound &&
         binding_.get_silence(now) < compute_silence_timeout(binding_.get_round_trip_time()) &&
         binding_.get_head_state().is_attached && !selector_.is_parent_out_of_order();
}

void ReportUplink::check_parent(bool is_dormant, TimePoint now) {
  check_time_ = now + kParentCheckInterval;
  if (const std::optional<MemberIndex> parent = selector_.poll(binding_, is_dormant, now)) {
    ++context_.environment.counters.parent_changes;
    rebind(*parent);
  }
  // A silent parent may not know the transfer yet.
  if (binding_.get_silence(now) >= kHeartbeatInterval && binding_.get_parent() != kSenderIndex &&
      context_.makes_offers && now - offer_time_ >= 1s) {
    offer_time_ = now;
    context_.send_offer(binding_.get_parent());
  }
}

void ReportUplink::rebind(MemberIndex parent) {
  binding_.unbind();
  previous_child_token_ = binding_.get_child_token();
  const Duration round_trip_time = binding_.get_round_trip_time();
  binding_ = ParentBinding(context_, parent, peers_);
  binding_.assume_round_trip_time(round_trip_time);
  expedite_request();
}

void ReportUplink::expedite_request() {
  is_request_needed_ = true;
  request_spacing_ = 0s;
}

Duration ReportUplink::get_renewal_interval(const UplinkState& state, TimePoint now) const {
  const Duration silence = binding_.get_silence(now);
  const Duration round_trip_time = binding_.get_round_trip_time();
  // Slowing down with the round trip keeps control traffic from sustaining the congestion that delays it.
  Duration interval =
      std::clamp(std::max({round_trip_time, silence / 4, request_spacing_}), kHeartbeatInterval, kMaxRenewalInterval);
  if (state.is_idle && silence == 0s) interval = kMaxRenewalInterval;
  if (state.is_dormant && (silence == 0s || silence > kDormantInterval)) interval = kDormantInterval;

  if (binding_.get_state() != ParentBinding::State::kRequested) return interval;
  // The sender waits until the last member has joined, so the interval starts short and doubles.
  return std::min(interval, std::max({kMinJoinInterval, 2 * round_trip_time, binding_.get_silence(request_time_)}));
}

Duration ReportUplink::compute_request_spacing(TimePoint now) const {
  const uint32_t root_count = std::max(context_.layout.get_stripe_count(), 2U);
  const Duration min_spacing =
      binding_.get_parent() == kSenderIndex ? Duration(1s) * root_count / kSenderRequestRate : kMinRequestInterval;
  return std::max({min_spacing, binding_.get_round_trip_time() / 3, binding_.get_silence(now) / 2});
}

}  // namespace treecast
