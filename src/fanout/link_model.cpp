#include "fanout/link_model.h"

#include <algorithm>
#include <cmath>

namespace treecast {
namespace {

/// More packets than any link will carry.
constexpr uint64_t kInfiniteGap = uint64_t{1} << 62;

Duration compute_transmission_time(Rate rate, uint64_t byte_count) {
  return rate >= kUnlimitedRate ? Duration{} : rate.get_transmission_time(byte_count);
}

}  // namespace

LinkModel::LinkModel(const LinkParameters& parameters, uint64_t seed) : parameters_(parameters), random_state_(seed) {
  draw_all_gaps();
}

void LinkModel::set_parameters(const LinkParameters& parameters) {
  if (parameters == parameters_) return;
  parameters_ = parameters;
  draw_all_gaps();
}

void LinkModel::reseed(uint64_t seed) {
  random_state_ = seed;
  draw_all_gaps();
}

void LinkModel::transmit(TimePoint now, const PacketRun& run, std::vector<LinkDelivery>& deliveries,
                         LinkCounters& counters) {
  deliveries.clear();
  uint32_t index = 0;
  if (run.packet_size > parameters_.mtu) index = run.last_packet_size > parameters_.mtu ? run.count : run.count - 1;
  const uint32_t end_index = find_queue_limit(now, run, index);
  counters.offered_packets += run.count;
  counters.offered_bytes += run.get_prefix_size(run.count);
  counters.oversized_packets += index;
  counters.overflow_packets += run.count - end_index;

  Duration delay = parameters_.delay;
  if (parameters_.jitter > 0ns) delay += std::chrono::duration_cast<Duration>(parameters_.jitter * draw_uniform());
  const uint64_t coalesced_count = parameters_.rate.get_byte_count(parameters_.coalescing_interval) / run.packet_size;
  while (index < end_index) {
    const auto count = static_cast<uint32_t>(std::clamp<uint64_t>(coalesced_count, 1, end_index - index));
    const uint64_t size = run.get_prefix_size(index + count) - run.get_prefix_size(index);
    idle_time_ = std::max(idle_time_, now) + compute_transmission_time(parameters_.rate, size);
    last_arrival_time_ = std::max(last_arrival_time_, idle_time_ + delay);
    apply_loss({index, count, last_arrival_time_}, deliveries, run, counters);
    index += count;
  }
}

// Returns the end of the packets that the queue admits. It admits a packet while it holds no more than queue_size, so
// even an empty queue of size 0 passes one.
uint32_t LinkModel::find_queue_limit(TimePoint now, const PacketRun& run, uint32_t first_index) const {
  if (parameters_.rate >= kUnlimitedRate) return run.count;
  const uint64_t queued_size = parameters_.rate.get_byte_count(get_queue_delay(now));
  if (queued_size > parameters_.queue_size) return first_index;
  const uint64_t admitted_count = (parameters_.queue_size - queued_size) / run.packet_size + 1;
  return static_cast<uint32_t>(std::min<uint64_t>(run.count, first_index + admitted_count));
}

void LinkModel::apply_loss(LinkDelivery packets, std::vector<LinkDelivery>& deliveries, const PacketRun& run,
                           LinkCounters& counters) {
  while (packets.count > 0) {
    if (loss_gap_ == 0 && loss_burst_length_ == 0) draw_loss_burst();
    const bool is_delivered = loss_gap_ > 0;
    uint64_t& remaining_count = is_delivered ? loss_gap_ : loss_burst_length_;
    const auto count = static_cast<uint32_t>(std::min<uint64_t>(packets.count, remaining_count));
    if (is_delivered) {
      counters.delivered_packets += count;
      counters.delivered_bytes +=
          run.get_prefix_size(packets.first_index + count) - run.get_prefix_size(packets.first_index);
      apply_faults({packets.first_index, count, packets.arrival_time}, deliveries, counters);
    }
    remaining_count -= count;
    was_last_packet_lost_ = !is_delivered;
    packets.first_index += count;
    packets.count -= count;
  }
}

void LinkModel::apply_faults(LinkDelivery packets, std::vector<LinkDelivery>& deliveries, LinkCounters& counters) {
  while (packets.count > 0) {
    const uint64_t intact_count = std::min({uint64_t{packets.count}, reorder_gap_, duplicate_gap_, corrupt_gap_});
    LinkDelivery delivery{packets.first_index, std::max(static_cast<uint32_t>(intact_count), 1U), packets.arrival_time};
    const auto consume_gap = [&](uint64_t& gap, double probability, uint64_t& fault_count) {
      const bool has_fault = gap == 0;
      gap = has_fault ? draw_gap(probability) : gap - delivery.count;
      fault_count += has_fault;
      return has_fault;
    };
    if (consume_gap(duplicate_gap_, parameters_.duplicate, counters.duplicated_packets)) deliveries.push_back(delivery);
    if (consume_gap(reorder_gap_, parameters_.reorder, counters.reordered_packets)) {
      delivery.arrival_time += parameters_.reorder_delay;
    }
    delivery.is_corrupted = consume_gap(corrupt_gap_, parameters_.corrupt, counters.corrupted_packets);
    deliveries.push_back(delivery);
    packets.first_index += delivery.count;
    packets.count -= delivery.count;
  }
}

void LinkModel::draw_all_gaps() {
  draw_loss_burst();
  // The current state has had its first packet already, and the rest of its length is memoryless.
  if (was_last_packet_lost_ && parameters_.loss > 0) {
    loss_gap_ = 0;
    --loss_burst_length_;
  } else if (loss_gap_ > 0) {
    --loss_gap_;
  }
  reorder_gap_ = draw_gap(parameters_.reorder);
  duplicate_gap_ = draw_gap(parameters_.duplicate);
  corrupt_gap_ = draw_gap(parameters_.corrupt);
}

// A two-state Gilbert model. Each state lasts at least one packet, and then ends with a fixed probability per packet.
void LinkModel::draw_loss_burst() {
  const double loss = parameters_.loss;
  const double recovery_probability = get_recovery_probability();
  loss_gap_ = loss >= 1 ? 0 : 1 + draw_gap(recovery_probability * loss / (1 - loss));
  loss_burst_length_ = 1 + draw_gap(recovery_probability);
}

// Independent loss is the case in which a burst ends with probability 1 - loss; no burst length is shorter than that.
double LinkModel::get_recovery_probability() const {
  return std::min(1 - parameters_.loss, 1 / parameters_.burst_length);
}

// The number of failures before the first success, by inversion of the geometric distribution.
uint64_t LinkModel::draw_gap(double probability) {
  if (probability <= 0) return kInfiniteGap;
  if (probability >= 1) return 0;
  const double gap = std::log1p(-draw_uniform()) / std::log1p(-probability);
  return static_cast<uint64_t>(std::min(gap, static_cast<double>(kInfiniteGap)));
}

// SplitMix64, scaled to [0, 1). The standard engines need 2.5 kB a link, and the standard distributions give different
// values in different libraries, which would keep a seed from reproducing a failure.
double LinkModel::draw_uniform() {
  uint64_t value = random_state_ += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return static_cast<double>((value ^ (value >> 31)) >> 11) * 0x1p-53;
}

}  // namespace treecast
