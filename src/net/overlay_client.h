#pragma once

#include "net/datagram_reader.h"
#include "net/send_queue.h"
#include "protocol/transport.h"

namespace treecast {

/// Carries an Endpoint's fan-out groups, and possibly its unicast, through a daemon that emulates a network.
class OverlayClient {
 public:
  virtual ~OverlayClient() = default;

  /// The packets of all groups then arrive at the local `port`.
  virtual void join_group(TransferId group, uint16_t port) = 0;
  virtual void leave_group(TransferId group) = 0;
  /// Queues the periodic messages that are due, and returns the time of the next.
  virtual TimePoint poll(TimePoint now) = 0;
  /// Whether unicast must go through the daemon; nullopt while that is unknown.
  virtual std::optional<bool> carries_unicast() const = 0;

  /// As in SendQueue.
  virtual MutableByteView allocate_data(const Destination& destination, uint32_t size, uint32_t segment_size) = 0;
  virtual MutableByteView allocate_message(const Destination& destination, uint32_t size) = 0;
  /// Passes `handler` the packets in a datagram from the daemon, and any other datagram unchanged. Returns
  /// the number of batches that it announced in shared memory, and that have been overwritten.
  virtual size_t handle_datagram(const Address& source, MutableByteView datagram, const DatagramHandler& handler) = 0;
  /// While `handler` runs, the arrival time of its packet, if that was before the datagram's.
  virtual std::optional<TimePoint> get_arrival_time() const = 0;
};

using OverlayFactory = std::unique_ptr<OverlayClient> (*)(const Address& daemon_address, const Address& local_address,
                                                          SendQueue& send_queue);

}  // namespace treecast
