#pragma once

#include <unordered_map>

#include "base/address_hash.h"
#include "fanout/daemon/output_pool.h"
#include "fanout/forest/forest_membership.h"
#include "fanout/forest/resequencer.h"

namespace treecast {

struct ForestParameters {
  uint32_t mtu = kStandardPacketSize;  ///< The largest IP packet between daemons; at least kMinPacketSize.
  Duration resequencing_timeout = 50ms;
};

/// Carries group batches from their source's daemon to every daemon that has members, itself included. It applies no
/// link model: each daemon then emulates the whole path to its own receivers. It has no I/O and no clock.
class Forest {
 public:
  Forest(ForestPlan plan, const ForestParameters& parameters, TimePoint now, FanoutCounters& counters,
         OutputHandler send, Resequencer::BatchHandler deliver);

  /// `groups` must be in ascending order.
  void set_local_groups(std::vector<TransferId> groups) { membership_.set_local_groups(std::move(groups)); }
  /// Sends a local endpoint's group batch, which has waited `sleep_time` for this daemon's sleep to end.
  void originate_batch(TimePoint now, Duration sleep_time, const BatchRoute& route, uint32_t segment_size,
                       ByteView packets);
  /// Returns false unless `decoded` is a forest message from another daemon.
  [[nodiscard]] bool handle_datagram(TimePoint now, Duration sleep_time, const Address& source,
                                     const DecodedEnvelope& decoded);
  /// Sends what is pending. Call before each sleep. Returns the next deadline.
  TimePoint poll(TimePoint now);
  /// See Resequencer.
  Duration get_clock_lead() const { return resequencer_.get_clock_lead(); }

 private:
  struct OutgoingFlow {
    uint32_t id = 0;
    uint64_t next_sequence_number = 0;
    TimePoint expiry_time;
  };

  ForestData create_header(TimePoint now, const BatchRoute& route);
  void handle_fragment(TimePoint now, const ForestData& header, ByteView fragment);
  void queue_datagram(std::span<const MachineIndex> destinations, const ForestData& header, ByteView fragment);
  void send_queued_datagrams();

  ForestPlan plan_;
  uint32_t max_datagram_size_;
  FanoutCounters& counters_;
  OutputHandler send_;
  ForestMembership membership_;
  Resequencer resequencer_;
  std::unordered_map<Address, MachineIndex, AddressHash> peers_;
  std::map<std::tuple<Address, TransferId, FanoutScope>, OutgoingFlow> flows_;
  /// Consecutive datagrams for the same machines, which leave as one GSO batch for each.
  std::shared_ptr<PacketBatch> queued_datagrams_;
  std::vector<MachineIndex> queued_destinations_;
  std::vector<MachineIndex> children_;
  Bytes encoded_header_;
};

}  // namespace treecast
