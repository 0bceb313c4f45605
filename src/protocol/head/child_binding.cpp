#include "protocol/head/child_binding.h"

#include <bit>

namespace treecast {
namespace {

constexpr Duration kLivenessTimeout = 1s;
/// A child that sends but does not receive renews its requests indefinitely.
constexpr Duration kAcknowledgmentTimeout = 2s;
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
  if (has_token) send_skips();
}

bool ChildBinding::is_live(TimePoint now) const {
  return is_confirmed() && get_silence(now) < kLivenessTimeout && request_time_ - echo_time_ < kAcknowledgmentTimeout;
}

void ChildBinding::send_skips() const {
  if (!get_local_capabilities().intersect(request_.capabilities).contains(Capability::kReuseMap)) return;
  const ReuseMap& reuse_map = context_->reuse_map;
  size_t range_count = 0;
  for (Offset end = request_.reuse_end; end < reuse_map.get_end() && range_count < kMaxSkipRangesPerRequest;) {
    Skip skip = reuse_map.build_skip(end, compute_list_capacity(request_.packet_size));
    end = skip.ranges.get_upper_bound();
    range_count += skip.ranges.get_ranges().size();
    context_->send(member_, std::move(skip));
  }
}

void ChildBinding::send_reply(const HeadState& head, TimePoint now) {
  is_reply_due_ = false;
  reply_time_ = now;
  send_mtu_probes();
  const auto hold_time = std::chrono::duration_cast<std::chrono::microseconds>(get_silence(now));
  context_->send(member_, Heartbeat{.child_token = request_.child_token,
                                    .parent_token = parent_token_,
                                    .is_accepting = true,
                                    .timestamp = timestamps_.allocate(now),
                                    .echoed_timestamp = request_.timestamp + static_cast<Timestamp>(hold_time.count()),
                                    .head = head,
                                    .sender = context_->sender,
                                    .answered_query_time_us = query_echo_.answer_queries(context_->statement_time)});
}

void ChildBinding::send_mtu_probes() {
  if (mtu_probe_count_ > 0 && !is_confirmed()) return;
  // Congestion may have dropped all of the first probes, so they continue at doubling intervals.
  if (++mtu_probe_count_ > kMaxMtuProbeCount && !std::has_single_bit(mtu_probe_count_)) return;
  const uint32_t max_packet_size = context_->get_announcement().max_packet_size;
  for (const uint32_t common_size : {1280U, 1400U, kStandardPacketSize, 8900U, kMaxPacketSize}) {
    const MtuProbe probe{request_.child_token, std::min(common_size, max_packet_size)};
    const bool is_last = probe.packet_size == max_packet_size;
    if (probe.packet_size > request_.packet_size) {
      context_->send(member_, pad_probe(probe, context_->get_announcement().transfer.id, context_->self,
                                        context_->get_address(member_)));
    }
    if (is_last) return;
  }
}

}  // namespace treecast
