#pragma once

#include <functional>

#include "fanout/daemon/counters.h"
#include "fanout/daemon/packet_batch.h"
#include "net/udp_socket.h"

namespace treecast {

/// Packets to be sent to one destination.
struct Output {
  enum class Framing : uint8_t {
    kEnvelope,   ///< One datagram that holds an EndpointData header and all the packets.
    kDatagrams,  ///< Each packet is a datagram.
  };

  Address destination;
  SharedBatch batch;
  PacketMask mask = 0;
  Framing framing = Framing::kEnvelope;
};

using OutputHandler = std::function<void(Output output)>;

/// Returns the output that sends an envelope without packets.
Output make_control_output(const Address& destination, const Envelope& envelope);

/// Spreads the kernel's copy for each recipient over threads. A destination always uses the same thread, which keeps
/// its packets in order.
class OutputPool {
 public:
  /// With a `thread_count` of 0, or few outputs between two flush() calls, the calling thread sends.
  OutputPool(UdpSocket& socket, uint32_t thread_count, FanoutCounters& counters);
  ~OutputPool();

  void add_output(Output output);
  /// Starts sending everything that has been added.
  void flush();
  /// True while a thread is several milliseconds behind.
  bool is_congested() const;

 private:
  class Shard;
  std::vector<std::unique_ptr<Shard>> shards_;
  size_t unflushed_count_ = 0;
};

}  // namespace treecast
