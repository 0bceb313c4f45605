#pragma once

#include <gmock/gmock.h>

#include <list>
#include <utility>

#include "fanout/daemon/daemon.h"
#include "fanout/fanout_client.h"
#include "fixtures.h"
#include "net/endpoint.h"

namespace treecast {

/// An endpoint that sends and records numbered packets.
struct TestEndpoint {
  static constexpr uint32_t kPacketSize = 1000;

  TestEndpoint(EventLoop& loop, const EndpointOptions& options)
      : endpoint(loop, options, create_fanout_client, [this](const Address& source, ByteView datagram) {
          last_source = source;
          received.push_back(read_packet_number(datagram));
        }) {}

  /// Returns false under back-pressure.
  bool send_packets(const Destination& destination, uint32_t first_number, uint32_t count) {
    const Bytes packets = make_numbered_packets(first_number, count, kPacketSize);
    const MutableByteView buffer = endpoint.allocate_data(destination, packets.size(), kPacketSize);
    std::copy_n(packets.begin(), buffer.size(), buffer.begin());
    return !buffer.empty();
  }

  void send_to_group(const Channel& channel, uint32_t first_number, uint32_t count) {
    ASSERT_TRUE(send_packets({.scope = Destination::Scope::kGroup, .channel = channel}, first_number, count));
  }

  Endpoint endpoint;
  Address address = endpoint.get_socket().get_local_address();
  PacketNumbers received;
  Address last_source;
};

/// Endpoints and daemons with real sockets, on one event loop.
struct TestNetwork {
  /// Returns false if `condition` does not become true within 10 s.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    const TimePoint deadline = std::chrono::steady_clock::now() + 10s;
    for (TimePoint now; !condition(); loop.run_once(now + 1ms)) {
      now = std::chrono::steady_clock::now();
      if (now > deadline) return false;
      for (TestEndpoint& entry : endpoints) entry.endpoint.flush(now);
      for (FanoutDaemon& daemon : daemons) daemon.poll(now);
    }
    return true;
  }

  PacketNumbers wait_for_packets(TestEndpoint& endpoint, size_t count) {
    EXPECT_TRUE(run_until([&] { return endpoint.received.size() >= count; }));
    return std::exchange(endpoint.received, {});
  }

  TestEndpoint& add_endpoint(const EndpointOptions& options) { return endpoints.emplace_back(loop, options); }

  EventLoop loop;
  std::list<FanoutDaemon> daemons;
  std::list<TestEndpoint> endpoints;
};

}  // namespace treecast
