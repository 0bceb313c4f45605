#include "protocol/connection/mtu_discovery.h"

namespace treecast {
namespace {

constexpr std::array kCommonPacketSizes{1000U, 1280U, 1400U, 1450U, 1500U, 4000U, 8900U, 9000U, 16'000U, 32'000U};
/// So many failures show that the cause is not random loss.
constexpr uint32_t kMaxAttemptCount = 3;
constexpr Duration kSearchInterval = 30s;

}  // namespace

MtuDiscovery::MtuDiscovery(uint32_t max_packet_size, uint32_t ip_header_size)
    : max_packet_size_(std::clamp(max_packet_size, kMinPacketSize, kMaxPacketSize)),
      overhead_(ip_header_size + kPacketOverhead) {}

std::vector<uint32_t> MtuDiscovery::take_probe_sizes(TimePoint now) {
  if (packet_size_ == max_packet_size_ || probe_count_ > 0 || now < search_time_) return {};
  std::vector<uint32_t> sizes;
  for (const uint32_t size : kCommonPacketSizes) {
    if (attempt_count_ > 0 && size > packet_size_ && size < max_packet_size_) sizes.push_back(size);
  }
  sizes.push_back(max_packet_size_);
  probe_count_ = sizes.size();
  if (++attempt_count_ > kMaxAttemptCount) {
    attempt_count_ = kMaxAttemptCount;
    search_time_ = now + kSearchInterval;
  }
  return sizes;
}

void MtuDiscovery::handle_outcomes(const PacketOutcomes& outcomes, TimePoint now) {
  const auto get_largest_segment = [](const SentPackets& packets) {
    return std::min<uint64_t>(packets.segment_size, packets.stream_range.size());
  };
  for (const SentPackets& packets : outcomes.lost) {
    if (packets.probed_packet_size > 0) --probe_count_;
    if (get_largest_segment(packets) <= get_segment_size(kMinPacketSize)) continue;
    if (packets.send_time < loss_round_time_) continue;
    loss_round_time_ = now;
    lost_segment_size_ = get_largest_segment(packets);
    ++loss_round_count_;
  }
  for (const SentPackets& packets : outcomes.acknowledged) {
    if (packets.probed_packet_size > 0) --probe_count_;
    packet_size_ = std::max(packet_size_, packets.probed_packet_size);
    if (get_largest_segment(packets) >= lost_segment_size_) loss_round_count_ = 0;
  }
  if (loss_round_count_ < kMaxAttemptCount) return;
  packet_size_ = kMinPacketSize;
  loss_round_count_ = attempt_count_ = 0;
  search_time_ = kInfinitePast;
}

}  // namespace treecast
