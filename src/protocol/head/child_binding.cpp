#include "protocol/head/child_binding.h"

namespace treecast {
namespace {

/// A parent stops sending data to a child that has been silent this long.
constexpr Duration kRequestLease = kMaxRenewalInterval + 2 * kHeartbeatInterval;
/// Bounds the unacknowledged bytes, at the requested rate, and with them the queue in front of a link that slows down.
constexpr Duration kMaxInFlightTime = 2 * kMaxRenewalInterval;
constexpr uint32_t kReadAheadRunCount = 8;
/// About four datagrams.
constexpr size_t kMaxSkipRangesPerRequest = 800;

}  // namespace

ChildBinding::ChildBinding(const TransferContext& context, MemberIndex member, const Request& request, TimePoint now)
    : context_(&context),
      member_(member),
      parent_token_(context.generate_token()),
      request_(request),
      creation_time_(now),
      request_time_(now) {}

void ChildBinding::handle_request(const Request& request, TimePoint now) {
  const bool has_token = request.parent_token == parent_token_;
  if (!is_after(request.timestamp, request_.timestamp) || (is_confirmed() && !has_token)) return;
  if (request.echoed_timestamp != request_.echoed_timestamp) echo_time_ = now;
  request_ = request;
  request_time_ = now;
  query_echo_.record_query(request.query_time_us, now);
  is_reply_due_ |= !has_token || now - reply_time_ >= kMinReplyInterval;
  if (!has_token) return;
  skip_end_ = request.reuse_end;
  skip_range_count_ = 0;
  send_skips();
  const uint64_t needed_position = context_->layout.to_position(request.stripe, request.needed_offset);
  // If the last packets were lost, only a later timestamp lets the child prove it.
  is_reply_due_ |= queue_.apply_request(request, needed_position) && !request.is_relay && now - data_time_ >= 2ms;
}

void ChildBinding::handle_arrival(Range offsets) {
  // What a peer lacked too arrives through the child that asked for it.
  if (queue_.has_deferred() && request_.role != BindingRole::kPeer)
    queue_.resume_deferred(context_->layout.to_positions(request_.stripe, offsets));
}

uint64_t ChildBinding::send_batch(const ServedLog& log, TimePoint head_ready_time, PollTimer& timer) {
  if (request_.is_relay && is_confirmed()) send_skips();
  if (queue_.get_pending().empty()) pacer_.record_idle();
  if (queue_.get_pending().empty() || get_silence(timer.now) > kRequestLease) return 0;
  if (queue_.get_in_flight_size() > get_rate().get_byte_count(kMaxInFlightTime)) return 0;
  const TimePoint ready_time = std::max(pacer_.get_ready_time(), head_ready_time);
  // A late batch is followed by a burst, which a shallow queue would drop.
  const Duration slack = request_.is_loss_limited ? 0s : kBatchTime;
  // A search is needed only to decide whether to set the timer.
  if (ready_time > timer.now && timer.get_next_deadline() <= ready_time + slack) return 0;
  const std::optional<Range> next = find_transmission(log, 0);
  if (!next) pacer_.record_idle();
  if (!next || !timer.is_due(ready_time, slack)) return 0;
  uint64_t size = 0;
  if (log.reader.prefetch(*next)) {
    size = send_bytes(log.reader, *next, timer.now);
    if (size == 0) timer.schedule(pacer_.get_ready_time());
  } else {
    cache_miss_time_ = timer.now;
  }
  if (timer.now - cache_miss_time_ < 1s && !read_ahead_offsets_.contains(next->begin)) read_ahead(log, *next);
  return size;
}

std::optional<Range> ChildBinding::find_transmission(const ServedLog& log, uint64_t from_position) {
  const StripeLayout& layout = context_->layout;
  const RangeSet& available = log.reader.get_available();
  const Offset end = std::min(log.end, available.get_upper_bound());
  while (true) {
    const Range positions = queue_.get_pending().find_first_overlap({from_position, kMaxOffset / kMaxStripeCount});
    if (positions.empty()) return std::nullopt;
    const Offset begin = layout.to_offset(request_.stripe, positions.begin);
    if (begin >= end) return std::nullopt;
    const Range skipped =
        context_->reuse_map.get_ranges().find_first_overlap({std::max(begin, request_.literal_end), kMaxOffset});
    if (skipped.contains(begin)) {
      queue_.cancel(layout.to_positions(request_.stripe, skipped));
      continue;
    }
    const Range piece{begin, std::min({layout.get_run_end(begin), begin + positions.size(), end,
                                       skipped.empty() ? end : skipped.begin})};
    if (const Range offsets = available.find_first_overlap(piece); !offsets.empty()) return offsets;
    from_position = positions.begin + piece.size();
    queue_.defer({positions.begin, from_position});
  }
}

void ChildBinding::read_ahead(const ServedLog& log, Range offsets) {
  read_ahead_offsets_ = offsets;
  for (uint32_t run_count = 0; run_count < kReadAheadRunCount; ++run_count) {
    const auto next = find_transmission(log, context_->layout.to_position(request_.stripe, offsets.end));
    if (!next) return;
    offsets = *next;
    log.reader.prefetch(offsets);
    if (run_count < kReadAheadRunCount / 2) read_ahead_offsets_.end = offsets.end;
  }
}

void ChildBinding::send_skips() {
  const CapabilitySet capabilities = get_local_capabilities().intersect(request_.capabilities);
  if (request_.role == BindingRole::kReport && !capabilities.contains(Capability::kReuseMap)) return;
  while (skip_end_ < context_->reuse_map.get_end() && skip_range_count_ < kMaxSkipRangesPerRequest) {
    Skip skip = context_->reuse_map.build_skip(skip_end_, compute_list_capacity(request_.packet_size));
    skip_end_ = skip.ranges.get_upper_bound();
    skip_range_count_ += skip.ranges.get_ranges().size();
    context_->send(member_, std::move(skip));
  }
}

uint64_t ChildBinding::send_bytes(LogReader& reader, Range offsets, TimePoint now) {
  const StripeLayout& layout = context_->layout;
  const Announcement& announcement = context_->get_announcement();
  const Rate rate = get_rate();
  const uint32_t payload_size = get_payload_size();
  const uint64_t batch_size = Pacer::compute_batch_size(rate, payload_size, request_.is_loss_limited);
  // No estimate depends on repairs, so they use full packets at any rate.
  const uint64_t size = std::min(offsets.size(), std::max<uint64_t>(batch_size, request_.is_relay ? 0 : payload_size));
  const DataHeader header{.path_tag = get_path_tag(request_.child_token),
                          .transfer_tag = announcement.get_data_tag(),
                          .timestamp = timestamps_.allocate(now, (size + payload_size - 1) / payload_size),
                          .offset = offsets.begin,
                          .path_count = to_path_count(sent_byte_count_)};
  const Destination destination{.address = context_->get_address(member_), .channel = announcement.get_channel()};
  if (!context_->environment.transport.send_data(destination, header, size, payload_size, reader)) {
    pacer_.back_off(now);
    return 0;
  }
  const uint64_t position = layout.to_position(request_.stripe, offsets.begin);
  const uint64_t new_size = queue_.record_sent({position, position + size}, header.timestamp, payload_size);
  const uint64_t relayed_size = request_.is_relay ? new_size : 0;
  context_->count_sent_bytes(size - relayed_size, relayed_size);
  pacer_.record_transmission(size, rate, now);
  sent_byte_count_ += size;
  sent_end_ = std::max(sent_end_, offsets.begin + size);
  mark_burst(now);
  return size;
}

void ChildBinding::mark_burst(TimePoint now) {
  data_time_ = now;
  if (!request_.is_relay) return;
  // A relayed child cannot see the loss of the last packets, so a heartbeat follows unless the next run does.
  const Rate sender_rate = std::max(context_->sender.rate, kLowestRate);
  const StripeLayout& layout = context_->layout;
  const Duration run_interval = sender_rate.get_transmission_time(layout.get_run_size() * layout.get_stripe_count());
  const bool is_latency_critical = context_->is_stream() || run_interval > kHeartbeatInterval;
  burst_end_time_ = std::max(now, pacer_.get_ready_time()) + 5ms + (is_latency_critical ? 0s : run_interval * 5 / 4);
}

void ChildBinding::send_heartbeat(const HeadState& head, TimePoint now) {
  if (is_reply_due_) {
    reply_time_ = now;
    send_mtu_probes();
  }
  const auto hold_time = std::chrono::duration_cast<std::chrono::microseconds>(get_silence(now));
  context_->send(member_, Heartbeat{.stripe = request_.stripe,
                                    .child_token = request_.child_token,
                                    .parent_token = parent_token_,
                                    .is_accepting = true,
                                    .timestamp = timestamps_.allocate(now),
                                    .echoed_timestamp = request_.timestamp + static_cast<Timestamp>(hold_time.count()),
                                    .is_reply = is_reply_due_,
                                    .sent_end = sent_end_,
                                    .head = head,
                                    .sender = context_->sender,
                                    .answered_query_time_us = query_echo_.answer_queries(context_->statement_time)});
  is_reply_due_ = false;
  burst_end_time_ = kInfiniteFuture;
}

void ChildBinding::send_mtu_probes() {
  if (mtu_probe_count_ > 0 && !is_confirmed()) return;
  // Congestion may have dropped all of the first probes, so they continue at doubling intervals.
  if (++mtu_probe_count_ > kMaxMtuProbeCount && !std::has_single_bit(mtu_probe_count_)) return;
  const uint32_t max_packet_size = context_->get_announcement().max_packet_size;
  for (const uint32_t common_size : {1280U, 1400U, kStandardPacketSize, 8900U, kMaxPacketSize}) {
    const MtuProbe probe{request_.stripe, request_.child_token, std::min(common_size, max_packet_size)};
    const bool is_last = probe.packet_size == max_packet_size;
    if (probe.packet_size > request_.packet_size) {
      context_->send(member_, pad_probe(probe, context_->get_announcement().transfer.id, context_->self,
                                        context_->get_address(member_)));
    }
    if (is_last) return;
  }
}

Rate ChildBinding::get_rate() const { return std::clamp(request_.rate, kLowestRate * 0.125, kUnlimitedRate); }

uint32_t ChildBinding::get_payload_size() const {
  return compute_payload_size(
      std::clamp(request_.packet_size, kMinPacketSize, context_->get_announcement().max_packet_size),
      context_->get_address(member_).get_header_size());
}

}  // namespace treecast
