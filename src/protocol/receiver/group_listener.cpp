#include "protocol/receiver/group_listener.h"

#include <bit>
#include <utility>

#include "protocol/head/group_source.h"

namespace treecast {
namespace {

constexpr Duration kSourceTimeout = 450ms;
/// A starting sender's beacons are 25 ms apart, and an idle one's 100 ms.
constexpr Duration kListeningTime = 220ms;
/// An outage that ends between two reports still reaches the sender.
constexpr Duration kSilenceMemory = 1s;
constexpr Duration kRenewalInterval = 3s;
constexpr uint64_t kMinBlockedPacketCount = 16;

}  // namespace

void GroupListener::set_joined(bool is_joined, TimePoint now) {
  const Announcement& announcement = context_.get_announcement();
  if (is_joined == is_joined_ || announcement.group.kind == GroupKind::kNone) return;
  is_joined_ = is_joined;
  is_paused_ = false;
  join_time_ = now;
  renewal_time_ = now + kRenewalInterval;
  sources_.clear();
  update_stripes();
  if (is_joined) {
    context_.environment.transport.join_group(announcement.get_channel());
  } else {
    context_.environment.transport.leave_group(announcement.get_channel());
  }
}

uint32_t GroupListener::handle_beacon(const Beacon& beacon, MemberIndex origin, TimePoint now) {
  if (!is_joined_ || beacon.generation != context_.sender.generation || origin == context_.self) return 0;
  if (origin != kSenderIndex) {
    // Where multicast spans sites that the sender does not reach, only the first of them has gateways.
    if (context_.get_site(origin) < context_.get_site(context_.self)) foreign_beacon_time_ = now;
    if (context_.get_site(origin) != context_.get_site(context_.self)) return 0;
  }
  auto entry = sources_.find(beacon.path_tag);
  if (entry == sources_.end() || origin < entry->second.origin) {
    const RateEstimator estimator(context_.is_stream() ? TrafficClass::kStream : TrafficClass::kPush,
                                  origin == kSenderIndex ? 1 : 1.0 / context_.layout.get_stripe_count());
    entry = sources_.insert_or_assign(beacon.path_tag, Source{origin, beacon, estimator}).first;
  } else if (origin != entry->second.origin || !is_after(beacon.timestamp, entry->second.beacon.timestamp)) {
    return 0;
  }
  Source& source = entry->second;
  if (!std::exchange(source.has_new_data, false)) {
    source.undelivered_byte_count += beacon.sent_byte_count - source.beacon.sent_byte_count;
  }
  const uint64_t min_blocked_size = kMinBlockedPacketCount * context_.get_announcement().max_packet_size;
  source.is_data_blocked =
      source.data_silence.update(source.undelivered_byte_count > min_blocked_size, now) >= kListeningTime;
  source.beacon = beacon;
  source.beacon_time = now;
  source.monitor.record_message(beacon.timestamp, now - context_.environment.input_delay);
  renewal_time_ = now + kSourceTimeout;
  update_stripes();
  return source.is_data_blocked ? 0 : beacon.active_stripes;
}

void GroupListener::handle_data(const DataHeader& header, uint64_t size, TimePoint now) {
  const auto source = sources_.find(header.path_tag);
  if (source == sources_.end()) return;
  source->second.monitor.record_data(header, size, now - context_.environment.input_delay);
  if (const auto sample = source->second.monitor.take_sample()) {
    source->second.estimator.add_sample(*sample, context_.get_announcement().max_packet_size);
    source->second.monitor.set_delay_persistent(source->second.estimator.is_delay_persistent());
  }
  source->second.undelivered_byte_count = 0;
  source->second.has_new_data = true;
}

void GroupListener::handle_reply(const Heartbeat& reply, MemberIndex origin, TimePoint now) {
  for (auto& [path_tag, source] : sources_) {
    if (source.origin == origin) source.monitor.record_reply(reply.timestamp, reply.echoed_timestamp, now);
  }
}

void GroupListener::poll(bool is_paused, TimePoint now) {
  if (is_joined_ && std::exchange(is_paused_, is_paused) != is_paused)
    context_.environment.transport.set_group_paused(context_.get_announcement().get_channel(), is_paused);
  const TimePoint read_time = now - get_backlog_delay(now);
  if (std::erase_if(sources_,
                    [&](const auto& entry) { return read_time - entry.second.beacon_time > kSourceTimeout; }) > 0) {
    update_stripes();
  }
  if (has_listened(now) && offered_stripes_ == 0) silence_time_ = now;
  // A switch that snoops IGMP without a querier forgets a member until it joins again.
  if (is_joined_ && !is_paused && sources_.empty() && read_time >= renewal_time_) {
    renewal_time_ = now + kRenewalInterval;
    context_.environment.transport.leave_group(context_.get_announcement().get_channel());
    context_.environment.transport.join_group(context_.get_announcement().get_channel());
  }
}

Duration GroupListener::get_backlog_delay(TimePoint now) const {
  const Transport& transport = context_.environment.transport;
  return now - std::min(now, transport.get_group_backlog_time(context_.get_announcement().get_channel()));
}

Offset GroupListener::find_read_offset(Offset announced, Offset Beacon::*field, TimePoint now) const {
  return received_stripes_ == 0 || get_backlog_delay(now) == 0s ? announced : find_max_offset(field);
}

Offset GroupListener::find_max_offset(Offset Beacon::*field) const {
  Offset offset = 0;
  for (const auto& [path_tag, source] : sources_) offset = std::clamp(source.beacon.*field, offset, kMaxOffset);
  return offset;
}

double GroupListener::get_loss() const {
  const auto source = sources_.find(kSenderPathTag);
  return source == sources_.end() ? 0 : source->second.monitor.get_loss();
}

RateEstimate GroupListener::get_estimate() const {
  RateEstimate total{Rate{}};
  for (const auto& [path_tag, source] : sources_) {
    const RateEstimate& estimate = source.estimator.get_estimate();
    if (source.is_data_blocked || source.beacon.active_stripes == 0) continue;
    total = {total.rate + estimate.rate, std::max(total.cause, estimate.cause)};
  }
  return total;
}

bool GroupListener::is_data_blocked() const {
  return std::ranges::any_of(sources_, [](const auto& entry) { return entry.second.is_data_blocked; });
}

bool GroupListener::is_path_overloaded() const {
  return std::ranges::any_of(sources_, [](const auto& entry) { return entry.second.estimator.is_overloaded(); });
}

GroupReception GroupListener::get_reception(StripeIndex stripe, MemberIndex parent, TimePoint now) const {
  for (const uint8_t path_tag : {kSenderPathTag, get_gateway_path_tag(stripe)}) {
    if (const auto source = sources_.find(path_tag); source != sources_.end() && !source->second.is_data_blocked) {
      return source->second.origin == parent ? GroupReception::kFromParent : GroupReception::kFromOther;
    }
  }
  return has_listened(now) ? GroupReception::kSilent : GroupReception::kUnknown;
}

bool GroupListener::is_silent(size_t gateway_count, TimePoint now) const {
  if (context_.sender.is_group_suspended || now - silence_time_ < kSilenceMemory) return true;
  return has_listened(now) && std::popcount(offered_stripes_) + gateway_count < context_.layout.get_stripe_count();
}

bool GroupListener::needs_gateway(StripeIndex stripe, TimePoint now) const {
  if (!has_listened(now) || sources_.contains(kSenderPathTag) || now - foreign_beacon_time_ < kSourceTimeout) {
    return false;
  }
  const auto other_gateway = sources_.find(get_gateway_path_tag(stripe));
  return other_gateway == sources_.end() || other_gateway->second.origin > context_.self;
}

Duration GroupListener::get_reordering_delay() const {
  Duration delay{};
  for (const auto& [path_tag, source] : sources_) delay = std::max(delay, source.monitor.get_reordering_delay());
  return delay;
}

bool GroupListener::has_listened(TimePoint now) const {
  return is_joined_ && now - get_backlog_delay(now) - join_time_ >= kListeningTime;
}

void GroupListener::update_stripes() {
  offered_stripes_ = received_stripes_ = 0;
  for (const auto& [path_tag, source] : sources_) {
    if (source.is_data_blocked) continue;
    offered_stripes_ |= source.beacon.offered_stripes;
    received_stripes_ |= source.beacon.active_stripes;
  }
}

}  // namespace treecast
