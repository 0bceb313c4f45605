#pragma once

#include "fanout/daemon/endpoint_table.h"
#include "fanout/daemon/ring_writer.h"
#include "fanout/daemon/statistics.h"
#include "fanout/descriptor_mailbox.h"
#include "fanout/forest/forest.h"
#include "net/datagram_reader.h"
#include "net/event_loop.h"
#include "net/wakeup_coalescer.h"

namespace treecast {

/// See docs/fanout.md.
struct FanoutOptions {
  Address listen_address;
  bool carries_unicast = false;
  bool uses_forest = false;
  std::optional<std::string> sender_site;
  uint64_t seed = 1;
  uint32_t thread_count = 0;
  uint32_t forest_mtu = 0;  ///< 0 selects the MTU of the route to another machine.
  Duration resequencing_timeout = ForestParameters{}.resequencing_timeout;
  uint64_t ring_capacity = PacketRing::kDefaultCapacity;
};

/// The fan-out daemon: joins the socket, the endpoints, the router and the forest. Use it on the event loop's thread.
class FanoutDaemon {
 public:
  /// Throws UsageError if the options do not fit the roster or this machine, and Error if binding fails.
  FanoutDaemon(EventLoop& loop, const Roster& roster, const FanoutOptions& options);
  ~FanoutDaemon();

  /// Replaces the link configuration with TOML `text`. Throws UsageError, and then changes nothing.
  void set_link_config(std::string_view text);
  void count_config_error() { ++counters_.config_errors; }
  /// Call before each sleep of the event loop. Returns the next deadline.
  TimePoint poll(TimePoint now);
  /// Returns the earliest time for the turn after the one that began at `now`. A forest's daemon sleeps between its
  /// turns while the traffic is dense. Receivers get arrival times without that delay, which would look like a queue to
  /// them.
  TimePoint compute_wake_time(TimePoint now);

  FanoutStatistics collect_statistics(TimePoint now) const;
  const LinkTree& get_link_tree() const { return tree_; }
  const UdpSocket& get_socket() const { return socket_; }

 private:
  void start_forest(const Roster& roster, const FanoutOptions& options);
  void read_socket();
  /// Each returns false for invalid input.
  bool handle_datagram(TimePoint now, const Address& source, MutableByteView datagram);
  bool handle_hello(TimePoint now, const Address& source, const FanoutHello& hello);
  void handle_endpoint_data(TimePoint now, const Address& source, const EndpointData& header, ByteView packets);
  /// Returns the next deadline.
  TimePoint grant_credits(TimePoint now);
  /// The part of the current datagram's time in the socket for which this daemon has chosen to sleep.
  Duration compute_sleep_time(TimePoint now) const;
  void deliver_packets(NodeIndex node, const SharedBatch& batch, PacketMask mask, TimePoint link_time);
  void set_groups(NodeIndex node, const std::vector<TransferId>& groups);

  EventLoop& loop_;
  bool carries_unicast_;
  TimePoint start_time_ = std::chrono::steady_clock::now();
  TimePoint next_expiry_time_ = start_time_;
  uint64_t config_generation_ = 0;
  FanoutCounters counters_;
  SocketCounters socket_counters_;
  LinkTree tree_;
  std::vector<MemberIndex> local_members_;
  EndpointTable endpoints_;
  UdpSocket socket_;
  const uint32_t receive_buffer_size_ = socket_.get_receive_buffer_size();
  DatagramReader reader_;
  RecordCoalescer coalescer_;
  uint64_t received_size_ = 0;
  TimePoint wake_time_;  ///< The planned end of the latest sleep.
  DescriptorMailbox mailbox_;
  OutputPool outputs_;
  RingWriter ring_writer_;
  std::vector<Address> credit_requests_;
  Router router_;
  std::optional<Forest> forest_;
};

}  // namespace treecast
