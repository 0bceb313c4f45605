#include "protocol/receiver/fetcher.h"

namespace treecast {
namespace {

/// Batches from several parents queue behind each other even below a link's capacity; a group source's do not.
constexpr Duration kRelayDelayAllowance = 12ms;
/// The sender sends each run once, where a head sends it to all its children.
constexpr Duration kSenderDelayAllowance = 4ms;
constexpr Duration kParentTrialTime = 2s;

}  // namespace

Fetcher::Fetcher(const TransferContext& context, Replica& replica, RateControllerKind rate_controller, TimePoint now)
    : context_(context),
      replica_(replica),
      group_(context),
      flow_(context, replica, rate_controller, now),
      corrupt_frame_count_(replica.get_status().corrupt_frame_count) {
  uplinks_.reserve(context_.layout.get_stripe_count());
}

void Fetcher::handle_offer(MemberIndex origin) {
  for (Uplink& uplink : uplinks_) uplink.handle_offer(origin);
}

bool Fetcher::handle_data(const DataHeader& header, uint64_t size, ByteView payload, TimePoint now) {
  ProtocolCounters& counters = context_.environment.counters;
  counters.payload_bytes_received += size;
  if (header.is_from_group) {
    counters.group_bytes_received += size;
    group_.handle_data(header, size, now);
  }
  if (const StripeIndex stripe = context_.layout.get_stripe(header.offset); stripe < uplinks_.size()) {
    uplinks_[stripe].handle_data(header, size, now);
  }
  const Range offsets{header.offset, header.offset + size};
  if (!needs_data() || !replica_.get_status().is_open || !flow_.is_acceptable(offsets)) {
    counters.out_of_window_bytes += size;
    flow_.record_arrival(size, offsets.end, header.is_from_group);
    return false;
  }
  const uint64_t new_size = replica_.write(offsets, payload);
  counters.duplicate_bytes_received += size - new_size;
  fetched_byte_count_ += new_size;
  flow_.record_arrival(new_size, offsets.end, header.is_from_group);
  return new_size > 0;
}

bool Fetcher::handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now) {
  return heartbeat.stripe < uplinks_.size() && uplinks_[heartbeat.stripe].handle_heartbeat(heartbeat, origin, now);
}

void Fetcher::handle_mtu_probe(const MtuProbe& probe) {
  if (probe.stripe < uplinks_.size()) uplinks_[probe.stripe].handle_mtu_probe(probe);
}

void Fetcher::handle_beacon(const Beacon& beacon, MemberIndex origin, TimePoint now) {
  const uint32_t stripes = group_.handle_beacon(beacon, origin, now);
  for (StripeIndex stripe = 0; stripe < uplinks_.size(); ++stripe) {
    if ((stripes >> stripe & 1) != 0) uplinks_[stripe].advance_expected_end(beacon.sent_end);
  }
}

void Fetcher::handle_skip(const Skip& skip) {
  const ReplicaStatus& status = replica_.get_status();
  if (!needs_data() || !status.is_open) return;
  for (const Range range : skip.ranges.get_ranges()) {
    const Range usable{std::max(range.begin, status.literal_end), range.end};
    const uint64_t new_size = usable.size() - replica_.get_received().count_values(usable);
    if (usable.empty() || new_size == 0 || !flow_.is_acceptable({usable.begin, usable.begin})) continue;
    replica_.skip(usable);
    fetched_byte_count_ += new_size;
    flow_.record_skip(new_size);
  }
}

void Fetcher::poll(bool is_background, bool is_dormant, PollTimer& timer) {
  const ReplicaStatus& status = replica_.get_status();
  const bool is_fetching = needs_data();
  if (!is_fetching) remove_uplinks(context_.is_active() ? 1 : 0);
  const size_t uplink_count = is_fetching ? context_.layout.get_stripe_count() : size_t{context_.is_active()};
  while (uplinks_.size() < uplink_count) {
    uplinks_.emplace_back(context_, replica_.get_received(), static_cast<StripeIndex>(uplinks_.size()));
  }
  detect_discards();

  group_.set_joined(is_fetching && context_.is_active() && !flow_.is_lagging() && !context_.sender.is_group_suspended,
                    timer.now);
  group_.poll(timer.now);
  if (is_fetching && flow_.is_sample_due(timer)) {
    flow_.take_sample(take_signals(timer.now), is_background, timer.now);
    bottleneck_.update(timer.now);
  }

  StripeDemand demand{.window_end = is_fetching && status.is_open ? flow_.get_window_end() : 0,
                      .literal_end = status.literal_end,
                      .window_size = flow_.get_window_span(),
                      .path_limit = flow_.get_path_limit(),
                      .is_in_step = flow_.is_in_step(),
                      .is_dormant = is_dormant,
                      .group_reordering_delay = group_.get_reordering_delay(),
                      .min_request_interval = flow_.get_min_request_interval()};
  demand.is_group_policed = group_.is_policed();
  for (StripeIndex stripe = 0; stripe < uplinks_.size(); ++stripe) {
    Uplink& uplink = uplinks_[stripe];
    demand.is_relay = !group_.is_receiving(stripe);
    demand.is_slow = bottleneck_.is_slow_with_any_parent(stripe);
    demand.is_path_congested =
        stripe == bottleneck_.get_congested_stripe() || timer.now - trial_time_ < kParentTrialTime;
    demand.rate = flow_.get_request_rate(stripe, demand.is_relay);
    demand.reception = group_.get_reception(stripe, uplink.get_binding().get_parent(), timer.now);
    uplink.poll(demand, timer);
  }
}

bool Fetcher::try_other_parent(TimePoint now) {
  const Duration lifetime = 10 * kParentTrialTime + 2 * context_.get_announcement().get_rate_window();
  if (context_.layout.get_stripe_count() > 1 || now - trial_time_ < lifetime) return false;
  trial_time_ = now;
  return true;
}

void Fetcher::stop(TimePoint now) {
  group_.set_joined(false, now);
  remove_uplinks(0);
}

bool Fetcher::needs_data() const {
  const ReplicaStatus& status = replica_.get_status();
  return !status.published_digest && !status.failure && !status.is_aborted(context_.get_announcement().phase);
}

uint32_t Fetcher::get_packet_size() const {
  uint32_t packet_size = context_.get_announcement().max_packet_size;
  for (const Uplink& uplink : uplinks_) {
    const ParentBinding& binding = uplink.get_binding();
    if (binding.get_state() == ParentBinding::State::kBound)
      packet_size = std::min(packet_size, binding.get_packet_size());
  }
  return packet_size;
}

bool Fetcher::has_small_path() const {
  return std::any_of(uplinks_.begin(), uplinks_.end(), [&](const Uplink& uplink) {
    const ParentBinding& binding = uplink.get_binding();
    return binding.is_packet_size_final() && binding.get_packet_size() < context_.get_announcement().max_packet_size;
  });
}

bool Fetcher::is_data_available(TimePoint now) const {
  if (now - trial_time_ < kParentTrialTime) return false;
  const Offset needed_offset = replica_.get_received().get_contiguous_end(0);
  const StripeIndex stripe = context_.layout.get_stripe(needed_offset);
  if (!needs_data() || bottleneck_.get_congested_stripe() || stripe >= uplinks_.size() ||
      !uplinks_[stripe].has_live_parent(now))
    return false;
  const Range available = uplinks_[stripe].get_binding().get_head_state().available;
  const uint64_t cycle_size = context_.layout.get_run_size() * context_.layout.get_stripe_count();
  return available.contains(needed_offset) && available.contains(needed_offset + cycle_size);
}

void Fetcher::remove_uplinks(size_t kept_count) {
  while (uplinks_.size() > kept_count) {
    uplinks_.back().get_binding().unbind();
    uplinks_.pop_back();
  }
}

PathSignals Fetcher::take_signals(TimePoint now) {
  PathSignals signals;
  const uint32_t packet_size = get_packet_size();
  for (Uplink& uplink : uplinks_) {
    ParentBinding& binding = uplink.get_binding();
    const Duration longest_delay = signals.queueing_delay;
    binding.get_monitor().take_signals(signals, packet_size, now);
    if (signals.queueing_delay == longest_delay) continue;
    signals.is_queue_at_sender = binding.get_parent() == kSenderIndex &&
                                 binding.get_head_state().relay_count <= context_.layout.get_stripe_count();
  }
  const Duration allowance = signals.is_queue_at_sender ? kSenderDelayAllowance : kRelayDelayAllowance;
  signals.queueing_delay -= std::min(signals.queueing_delay * 7 / 8, allowance);
  group_.take_signals(signals, packet_size, now);
  return signals;
}

void Fetcher::detect_discards() {
  const ReplicaStatus& status = replica_.get_status();
  const uint64_t corrupt_count = status.corrupt_frame_count - corrupt_frame_count_;
  if (corrupt_count == 0 && status.literal_end == literal_end_) return;
  corrupt_frame_count_ = status.corrupt_frame_count;
  literal_end_ = status.literal_end;
  context_.environment.counters.corrupt_frames += corrupt_count;
  for (Uplink& uplink : uplinks_) uplink.handle_discard(corrupt_count > 0);
}

}  // namespace treecast
