#pragma once

#include "protocol/connection/arrival_history.h"
#include "protocol/connection/congestion_controller.h"
#include "protocol/connection/mtu_discovery.h"
#include "protocol/connection/packet_path.h"
#include "protocol/connection/receive_stream.h"
#include "protocol/connection/send_stream.h"

namespace treecast {

enum class SendResult : uint8_t { kSent, kNothingDue, kBlocked };

/// One end of a datagram connection, from the handshake on. It shares no state with others, so any one thread may
/// drive it: pass in packets, call poll(), call send_batch() until it sends nothing, and sleep until get_deadline().
class DatagramSession {
 public:
  /// `path` must outlive the session.
  DatagramSession(PacketPath& path, const Service& service, uint32_t ip_header_size);

  /// Call it once `path` has its keys. An initiator then sends a packet, which proves that it holds them.
  void start(ConnectionEnd end, ConnectionId peer_id, Duration round_trip, TimePoint now);

  void send_record(Record record) { send_stream_.append_record(std::move(record)); }
  bool is_writable() const;
  std::optional<Record> receive_record() { return receive_stream_.take_record(); }
  uint64_t get_received_size() const { return receive_stream_.get_received_size(); }
  uint64_t get_undelivered_size() const { return send_stream_.get_unsent_size() + recovery_.get_in_flight_size(); }

  /// Where to decrypt the `size` stream bytes of a packet that is not yet authenticated, or an empty view.
  MutableByteView find_receive_buffer(uint32_t stream_offset, uint32_t size);
  void handle_packets(const ConnectionPackets& packets, TimePoint arrival_time, TimePoint now);
  /// Handles the timers, and sends the feedback that is due.
  void poll(TimePoint now);
  SendResult send_batch(TimePoint now);
  /// Omits the time of the next batch if `is_blocked`.
  TimePoint get_deadline(bool is_blocked) const;

  /// True if the peer has violated the protocol.
  bool has_failed() const { return has_invalid_feedback_ || receive_stream_.is_malformed(); }
  /// The probes that were sent since the latest acknowledgment.
  uint32_t get_probe_count() const { return probe_count_; }
  /// The time that the peer has had to answer them.
  Duration get_silence_duration() const { return silence_duration_; }

 private:
  Range expand_stream_range(uint32_t stream_offset, uint32_t size) const;
  void handle_feedback(const Feedback& feedback, TimePoint arrival_time, TimePoint now);
  void apply_outcomes(TimePoint now);
  bool has_sendable_data() const;
  bool is_feedback_due() const;
  Duration get_probe_interval() const;
  TimePoint get_probe_time() const;
  void send_probe(TimePoint now);
  void send_mtu_probes(TimePoint now);
  void send_feedback(TimePoint now);
  /// Sets packets_ to the next packets, which carry `range`.
  void prepare_packets(Range range, uint32_t segment_size);
  Feedback create_feedback(TimePoint now) const;
  void record_sent(Range range, TimePoint now, uint32_t probed_packet_size = 0);

  PacketPath& path_;
  ConnectionId peer_id_ = 0;
  SendStream send_stream_;
  ReceiveStream receive_stream_;
  ArrivalHistory arrivals_;
  LossRecovery recovery_{100ms};
  CongestionController controller_;
  MtuDiscovery mtu_;
  ConnectionPackets packets_;  ///< Reused for each transmission.
  PacketOutcomes outcomes_;    ///< Reused for each feedback.
  PacketNumber next_number_ = 0;
  uint64_t advertised_limit_ = kInitialReceiveWindow;
  uint64_t unrequested_size_ = 0;  ///< Sent since the latest request for feedback.
  TimePoint pacing_time_ = kInfinitePast;
  TimePoint probe_start_time_ = kInfinitePast;  ///< Of the latest acknowledgment, probe or first request for one.
  bool is_awaiting_feedback_ = false;
  uint32_t probe_count_ = 0;
  Duration silence_duration_{};
  bool must_prove_keys_ = false;  ///< Until the initiator has an acknowledgment.
  bool has_invalid_feedback_ = false;
};

}  // namespace treecast
