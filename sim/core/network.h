#pragma once

#include <deque>
#include <map>
#include <unordered_map>

#include "base/address_hash.h"
#include "protocol/connection/packet_path.h"
#include "protocol/transport.h"
#include "sim/core/link.h"
#include "sim/core/random.h"

namespace treecast::sim {

/// A receiver's node index equals its MemberIndex. The sender's nodes follow the receivers.
using NodeIndex = uint32_t;

constexpr uint32_t kEthernetHeaderSize = 14;
constexpr uint32_t kIpAndUdpHeaderSize = 28;
/// The bytes that a link carries for each datagram besides its plaintext.
constexpr uint32_t kWireOverhead = kEthernetHeaderSize + kIpAndUdpHeaderSize + kDatagramOverhead;
/// The same for a data packet, besides its log bytes.
constexpr uint32_t kDataWireOverhead = kEthernetHeaderSize + kIpAndUdpHeaderSize + kDataPacketOverhead;

struct DataRun {
  DataHeader header;
  uint64_t size = 0;
  uint32_t payload_size = 0;
  Bytes payload;  ///< Empty with virtual payloads.
};

/// What one call of the Transport or of a PacketPath sends.
struct Transmission {
  NodeIndex source = 0;
  Address source_address;
  Destination::Scope scope = Destination::Scope::kUnicast;
  NodeIndex destination = 0;  ///< For kUnicast.
  TransferId group = 0;       ///< For the other scopes.
  TransferId channel_id = 0;
  std::optional<ConnectionEnd> connection_end;  ///< Of the source, for ConnectionPackets. The acceptor serves the log.
  PacketRun wire_sizes;
  std::variant<Message, DataRun, ConnectionPackets> content;
};

/// Consecutive packets of a transmission, which travel as one event.
struct PacketBatch {
  std::shared_ptr<const Transmission> transmission;
  uint32_t first_index = 0;
  uint32_t count = 1;
  Duration packet_interval{};  ///< On the previous link. Zero without a batch interval.

  PacketRun get_wire_sizes() const;
  /// Removes and returns the first `max_count` packets, or all if there are fewer.
  PacketBatch take_prefix(uint64_t max_count);
};

enum class Level : uint8_t { kWan, kSite, kRack, kHost, kNode };

/// A vertex of the network's tree.
struct Domain {
  Level level = Level::kWan;
  Domain* parent = nullptr;
  Shard* shard = nullptr;
  Range nodes;
  bool forwards_multicast = true;  ///< Group packets cross this domain's links.
  std::vector<Domain*> children;
  std::map<TransferId, int> group_member_counts;    ///< Belongs to the parent's shard.
  std::function<void(const PacketBatch&)> receive;  ///< For Level::kNode.
  Link uplink;
  Link downlink;

  void update_links(const std::function<void(LinkParameters&)>& update);
};

/// A tree of sites, racks, hosts and nodes. Forwarding is cut-through: a batch reaches the next link when its first
/// packet does, and occupies each link for the transmission time of all its packets.
class Network {
 public:
  /// `rack_delay` is the one-way delay between a rack and its site, and at least the scheduler's lookahead.
  /// See ClusterOptions for `batch_interval`.
  Network(Scheduler& scheduler, Duration rack_delay, Duration batch_interval, uint64_t seed);

  /// Adds a domain below the latest one of the preceding level.
  Domain& add_domain(Level level, Shard& shard);
  Domain& add_node(const Address& address, Shard& shard);
  /// The domains of `level`, in order of creation.
  std::deque<Domain>& get_domains(Level level) { return domains_[static_cast<size_t>(level)]; }
  Domain& get_ancestor(NodeIndex node, Level level) { return *ancestors_[node][static_cast<size_t>(level)]; }
  std::optional<NodeIndex> find_node(const Address& address) const;

  void send(std::shared_ptr<const Transmission> transmission);
  /// `change` is 1 to join and -1 to leave.
  void change_membership(NodeIndex node, TransferId group, int change);
  /// Drops all packets from `sources` to `destinations`, until the returned function or remove_partitions() is called.
  Callback add_partition(RangeSet sources, RangeSet destinations);
  void remove_partitions() { partitions_.clear(); }
  bool is_partitioned(NodeIndex source, NodeIndex destination) const;

 private:
  // `shard` is the one that is running, and `time` may be in its future.
  void enter_domain(Shard& shard, const Link& link, PacketBatch batch, TimePoint time);
  void replicate_batch(Shard& shard, const Link& link, const PacketBatch& batch, TimePoint time);
  void cross_link(Shard& shard, Link& link, PacketBatch batch, TimePoint time);
  /// Divides `batch` as the batch interval and the size of the queue require, and transmits the parts.
  void offer_batch(Link& link, PacketBatch batch);
  void transmit_batch(Link& link, const PacketBatch& batch);
  Duration get_exit_delay(const Link& link) const;

  static constexpr size_t kLevelCount = static_cast<size_t>(Level::kNode) + 1;

  Duration rack_delay_;
  Duration batch_interval_;
  Random random_;
  std::array<std::deque<Domain>, kLevelCount> domains_;
  std::vector<std::array<Domain*, kLevelCount>> ancestors_;
  std::unordered_map<Address, NodeIndex, AddressHash> nodes_by_address_;
  std::map<uint64_t, std::pair<RangeSet, RangeSet>> partitions_;
  uint64_t partition_count_ = 0;
};

}  // namespace treecast::sim
