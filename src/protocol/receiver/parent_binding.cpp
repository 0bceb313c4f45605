#include "protocol/receiver/parent_binding.h"

namespace treecast {
namespace {

constexpr Duration kMaxRoundTripTime = 5s;

}  // namespace

bool ParentBinding::handle_heartbeat(const Heartbeat& heartbeat, TimePoint now) {
  if (!heartbeat.is_accepting) state_ = State::kRefused;
  const Duration round_trip_time = subtract_timestamps(to_timestamp(now), heartbeat.echoed_timestamp);
  if (state_ > State::kBound || std::chrono::abs(round_trip_time) > kMaxRoundTripTime) return false;
  if (state_ == State::kRequested) {
    state_ = State::kBound;
    parent_token_ = heartbeat.parent_token;
    round_trip_time_ = round_trip_time;
  } else if (heartbeat.parent_token != parent_token_) {
    state_ = State::kForgotten;
    return false;
  } else if (!is_after(heartbeat.timestamp, heartbeat_timestamp_)) {
    return false;
  }
  heartbeat_timestamp_ = heartbeat.timestamp;
  head_state_ = heartbeat.head;
  latest_round_trip_time_ = round_trip_time;
  round_trip_time_ = std::max((round_trip_time_ * 3 + round_trip_time) / 4, Duration::zero());
  peer_->record_reply(now);
  reply_time_ = now;
  ++reply_count_;
  return true;
}

bool ParentBinding::handle_mtu_probe(const MtuProbe& probe) {
  if (probe.child_token != child_token_ || probe.packet_size <= packet_size_) return false;
  packet_size_ = probe.packet_size;
  return true;
}

void ParentBinding::send_request(Request request, TimePoint now) {
  request.child_token = child_token_;
  request.parent_token = parent_token_;
  request.revision = context_->get_announcement().get_revision();
  request.roster_tag = context_->roster_tag;
  request.timestamp = timestamps_.allocate(now);
  request.echoed_timestamp = heartbeat_timestamp_;
  request.packet_size = packet_size_;
  request.reuse_end = context_->reuse_map.get_end();
  request.capabilities = get_local_capabilities();
  if (context_->is_stream()) request.query_time_us = static_cast<uint64_t>(now.time_since_epoch() / 1us);
  send(request);
  ++context_->environment.counters.requests_sent;
  // A parent does not answer a request that closely follows its last reply.
  if (now - reply_time_ + round_trip_time_ >= kMinReplyInterval) peer_->record_request(now);
  request_age_.update(true, now);
}

void ParentBinding::assume_round_trip_time(Duration round_trip_time) {
  round_trip_time_ = std::max(round_trip_time_, std::min<Duration>(round_trip_time, 2s));
}

void ParentBinding::unbind() const {
  if (state_ == State::kBound) send(Unbind{parent_token_});
}

}  // namespace treecast
