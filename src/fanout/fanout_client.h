#pragma once

#include "fanout/envelope.h"
#include "fanout/ring_reader.h"
#include "net/overlay_client.h"

namespace treecast {

/// An endpoint's side of the exchange with its fan-out daemon. It shares the unicast socket, whose address
/// identifies the endpoint.
class FanoutClient final : public OverlayClient {
 public:
  /// Throws UsageError unless the daemon is on this machine and reachable from `local_address`.
  FanoutClient(const Address& daemon_address, const Address& local_address, SendQueue& send_queue);

  void join_group(TransferId group, uint16_t port) override;
  void leave_group(TransferId group) override;
  TimePoint poll(TimePoint now) override;
  /// Unset until the daemon replies or has failed to for 5 s.
  std::optional<bool> carries_unicast() const override { return carries_unicast_; }
  /// Group data is also refused while a live daemon is 1 MB behind.
  MutableByteView allocate_data(const Destination& destination, uint32_t size, uint32_t segment_size) override;
  MutableByteView allocate_message(const Destination& destination, uint32_t size) override;
  size_t handle_datagram(const Address& source, MutableByteView datagram, const DatagramHandler& handler) override;
  std::optional<TimePoint> get_arrival_time() const override {
    return ring_reader_ ? ring_reader_->get_arrival_time() : std::nullopt;
  }

 private:
  void send_hello();
  /// Copies header_ to the start of `buffer`, unless that is empty, and returns the rest.
  MutableByteView write_header(MutableByteView buffer) const;

  SendOptions daemon_;
  SendQueue& send_queue_;
  FanoutHello hello_;
  std::optional<RingReader> ring_reader_;  ///< Set from the first join on.
  Address reply_address_;  ///< Differs from the daemon's configured address if it listens on a wildcard.
  std::optional<bool> carries_unicast_;
  uint32_t unanswered_hello_count_ = 0;
  uint32_t pending_credit_count_ = 0;
  uint64_t size_since_credit_request_ = 0;
  TimePoint next_hello_time_ = kInfinitePast;
  Bytes header_;
};

/// An OverlayFactory.
inline std::unique_ptr<OverlayClient> create_fanout_client(const Address& daemon_address, const Address& local_address,
                                                           SendQueue& send_queue) {
  return std::make_unique<FanoutClient>(daemon_address, local_address, send_queue);
}

}  // namespace treecast
