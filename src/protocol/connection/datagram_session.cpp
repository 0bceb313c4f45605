#include "protocol/connection/datagram_session.h"

namespace treecast {
namespace {

/// The backoff ends here, so that a connection resumes soon after its path does.
constexpr Duration kMaxProbeInterval = 500ms;
/// A sender that wakes up late may catch up by this much.
constexpr Duration kPacingSlack = 1ms;
/// The queue lasts this long, so that it does not run dry between two turns of the event loop.
constexpr Duration kQueueDuration = 2ms;

/// The bytes between two requests for feedback. Bytes that await one take up a part of the window.
uint64_t compute_feedback_spacing(uint64_t window) {
  return std::min(window / 4, std::clamp(window / 16, 64 * kKiB, 256 * kKiB));
}

}  // namespace

DatagramSession::DatagramSession(PacketPath& path, const Service& service, uint32_t ip_header_size)
    : path_(path), controller_(service.sibling_count), mtu_(service.max_packet_size, ip_header_size) {}

void DatagramSession::start(ConnectionEnd end, ConnectionId peer_id, Duration round_trip, TimePoint now) {
  controller_.start(round_trip, now);
  peer_id_ = peer_id;
  recovery_ = LossRecovery(round_trip);
  must_prove_keys_ = end == ConnectionEnd::kInitiator;
}

bool DatagramSession::is_writable() const {
  if (send_stream_.get_unsent_size() == 0) return true;
  const Rate rate = controller_.get_pacing_rate();
  const uint64_t size = std::max<uint64_t>(rate.get_byte_count(kQueueDuration), kMaxBatchByteCount);
  return send_stream_.get_unsent_size() < std::min(size, controller_.get_window());
}

Range DatagramSession::expand_stream_range(uint32_t stream_offset, uint32_t size) const {
  const uint64_t offset = expand_truncated(stream_offset, receive_stream_.get_contiguous_end());
  return {offset, offset + size};
}

MutableByteView DatagramSession::find_receive_buffer(uint32_t stream_offset, uint32_t size) {
  return receive_stream_.find_buffer(expand_stream_range(stream_offset, size));
}

void DatagramSession::handle_packets(const ConnectionPackets& packets, TimePoint arrival_time, TimePoint now) {
  // The truncated offset of a replayed packet could be taken for a later one.
  if (arrivals_.is_duplicate(packets)) return;
  if (packets.feedback) handle_feedback(*packets.feedback, arrival_time, now);
  if (packets.stream_size > 0) {
    const Range range = expand_stream_range(packets.header.stream_offset, packets.stream_size);
    if (!receive_stream_.can_accept(range)) return;
    uint64_t offset = range.begin;
    for (const StreamPiece& piece : packets.pieces) {
      receive_stream_.write_piece(offset, piece);
      offset += piece.size;
    }
  }
  arrivals_.record_packets(packets, arrival_time);
  if (arrivals_.is_feedback_full()) send_feedback(now);
}

void DatagramSession::handle_feedback(const Feedback& feedback, TimePoint arrival_time, TimePoint now) {
  has_invalid_feedback_ |= feedback.packet_numbers.get_upper_bound() > next_number_;
  if (has_invalid_feedback_) return;
  send_stream_.raise_limit(feedback.stream_limit);
  send_stream_.mark_acknowledged({0, feedback.received_end});
  recovery_.handle_feedback(feedback, arrival_time, now, outcomes_);
  if (!outcomes_.acknowledged.empty()) {
    probe_count_ = 0;
    silence_duration_ = 0ns;
    probe_start_time_ = now;
    is_awaiting_feedback_ = must_prove_keys_ = false;
  }
  apply_outcomes(now);
}

void DatagramSession::apply_outcomes(TimePoint now) {
  for (const SentPackets& packets : outcomes_.acknowledged) send_stream_.mark_acknowledged(packets.stream_range);
  for (const SentPackets& packets : outcomes_.late) send_stream_.mark_acknowledged(packets.stream_range);
  for (const SentPackets& packets : outcomes_.lost) send_stream_.mark_lost(packets.stream_range);
  mtu_.handle_outcomes(outcomes_, now);
  controller_.handle_outcomes(outcomes_, recovery_.get_round_trip().get_smoothed(),
                              mtu_.get_segment_size(mtu_.get_packet_size()), now);
  outcomes_.clear();
}

void DatagramSession::poll(TimePoint now) {
  if (recovery_.get_loss_time() <= now) {
    recovery_.detect_losses(now, outcomes_);
    apply_outcomes(now);
    is_awaiting_feedback_ &= recovery_.has_packets_in_flight();
  }
  receive_stream_.tune_window(now, recovery_.get_round_trip().get_smoothed());
  if (get_probe_time() <= now) send_probe(now);
  if (!is_feedback_due()) return;
  if (send_stream_.get_next_range().size() < mtu_.get_segment_size(mtu_.get_packet_size())) send_batch(now);
  if (is_feedback_due()) send_feedback(now);
}

bool DatagramSession::has_sendable_data() const {
  return !send_stream_.get_next_range().empty() && recovery_.get_in_flight_size() < controller_.get_window();
}

SendResult DatagramSession::send_batch(TimePoint now) {
  if (!has_sendable_data() || now < pacing_time_) return SendResult::kNothingDue;
  const uint32_t segment_size = mtu_.get_segment_size(mtu_.get_packet_size());
  Range range = send_stream_.get_next_range();
  if (range.size() > segment_size) send_mtu_probes(now);
  const uint32_t max_count = std::min(kMaxBatchByteCount / (segment_size + kPacketOverhead), kMaxBatchPacketCount);
  const uint64_t burst_size = controller_.get_burst_size();
  const uint64_t max_size = std::min<uint64_t>(burst_size, uint64_t{max_count} * segment_size);
  if (range.size() > max_size) {
    range.end = range.begin + (max_size < segment_size ? max_size : max_size - max_size % segment_size);
  }
  prepare_packets(range, segment_size);

  const uint64_t window = controller_.get_window();
  const uint64_t in_flight_size = recovery_.get_in_flight_size() + range.size();
  const bool is_last = send_stream_.is_last_range(range);
  packets_.header.requests_feedback =
      is_last || in_flight_size >= window || unrequested_size_ + range.size() >= compute_feedback_spacing(window);
  if (is_feedback_due() && range.size() < segment_size) {
    packets_.feedback = create_feedback(now);
    if (range.size() + compute_feedback_size(*packets_.feedback) > segment_size) packets_.feedback.reset();
  }
  if (!path_.send_data(packets_)) return SendResult::kBlocked;
  record_sent(range, now);
  controller_.handle_sent(in_flight_size, now);
  const Rate rate = controller_.get_pacing_rate();
  pacing_time_ = std::max(pacing_time_, now - kPacingSlack) + rate.get_transmission_time(range.size());
  return SendResult::kSent;
}

TimePoint DatagramSession::get_deadline(bool is_blocked) const {
  const TimePoint send_time = has_sendable_data() && !is_blocked ? pacing_time_ : kInfiniteFuture;
  return std::min({recovery_.get_loss_time(), get_probe_time(), send_time});
}

bool DatagramSession::is_feedback_due() const {
  return arrivals_.is_feedback_due() ||
         receive_stream_.get_limit() - advertised_limit_ >= receive_stream_.get_window() / 2;
}

Duration DatagramSession::get_probe_interval() const {
  const Duration timeout = recovery_.get_round_trip().get_probe_timeout();
  const Duration max_interval = std::max(timeout, kMaxProbeInterval);
  if (!recovery_.has_packets_in_flight()) return max_interval;
  return std::min(timeout * (1 << std::min(probe_count_, 10U)), max_interval);
}

TimePoint DatagramSession::get_probe_time() const {
  // The feedback that raises the limit may be lost.
  const bool awaits_credit = send_stream_.get_unsent_size() > 0 && send_stream_.get_next_range().empty();
  const bool needs_answer = recovery_.has_packets_in_flight() || awaits_credit || must_prove_keys_;
  return needs_answer ? probe_start_time_ + get_probe_interval() : kInfiniteFuture;
}

// The first probe may complete a small record. Later ones are small, in case the path's MTU has shrunk.
void DatagramSession::send_probe(TimePoint now) {
  if (next_number_ > 0) {
    silence_duration_ += get_probe_interval();
    ++probe_count_;
    probe_start_time_ = now;
  } else if (send_batch(now) == SendResult::kSent) {
    return;
  }
  const uint32_t segment_size = mtu_.get_segment_size(probe_count_ == 1 ? mtu_.get_packet_size() : kMinPacketSize);
  Range range = send_stream_.get_unacknowledged_range();
  // With a long range in flight, the probe only has to elicit feedback.
  if (range.size() > segment_size) range = {};
  prepare_packets(range, segment_size);
  packets_.header.requests_feedback = true;
  path_.send_control(packets_);
  record_sent(range, now);
}

void DatagramSession::send_mtu_probes(TimePoint now) {
  for (const uint32_t packet_size : mtu_.take_probe_sizes(now)) {
    prepare_packets({}, 1);
    packets_.header.requests_feedback = true;
    packets_.padding_size = mtu_.get_segment_size(packet_size);
    path_.send_control(packets_);
    record_sent({}, now, packet_size);
  }
}

void DatagramSession::send_feedback(TimePoint now) {
  prepare_packets({}, 1);
  packets_.feedback = create_feedback(now);
  path_.send_control(packets_);
  record_sent({}, now);
}

void DatagramSession::prepare_packets(Range range, uint32_t segment_size) {
  packets_.header = {peer_id_, next_number_, static_cast<uint32_t>(range.begin)};
  packets_.count = std::max<uint64_t>((range.size() + segment_size - 1) / segment_size, 1);
  packets_.segment_size = segment_size;
  packets_.stream_size = range.size();
  packets_.pieces.clear();
  send_stream_.read_range(range, packets_.pieces);
  packets_.feedback.reset();
  packets_.padding_size = 0;
}

Feedback DatagramSession::create_feedback(TimePoint now) const {
  Feedback feedback = arrivals_.create_feedback(now);
  feedback.received_end = receive_stream_.get_contiguous_end();
  feedback.stream_limit = receive_stream_.get_limit();
  return feedback;
}

void DatagramSession::record_sent(Range range, TimePoint now, uint32_t probed_packet_size) {
  const Range numbers{next_number_, next_number_ + packets_.count};
  next_number_ = numbers.end;
  packets_.pieces.clear();
  if (packets_.feedback) {
    arrivals_.mark_feedback_sent();
    advertised_limit_ = packets_.feedback->stream_limit;
  }
  if (range.empty() && !packets_.header.requests_feedback) return;
  if (!range.empty()) send_stream_.mark_sent(range);
  recovery_.record_sent({numbers, range, packets_.segment_size, probed_packet_size, now});
  unrequested_size_ = packets_.header.requests_feedback ? 0 : unrequested_size_ + range.size();
  // A steady trickle of small records must not postpone the probes.
  if (!is_awaiting_feedback_) probe_start_time_ = now;
  is_awaiting_feedback_ |= packets_.header.requests_feedback;
}

}  // namespace treecast
