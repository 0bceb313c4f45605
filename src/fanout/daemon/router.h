#pragma once

#include <functional>
#include <map>
#include <queue>
#include <unordered_map>

#include "fanout/daemon/counters.h"
#include "fanout/daemon/link_config.h"
#include "fanout/daemon/packet_batch.h"

namespace treecast {

struct TrafficCounters {
  LinkCounters group;
  LinkCounters unicast;
};

/// Moves batches through the link tree, hop by hop, so that each queue sees its packets in order of time.
/// It has no I/O and no clock.
class Router {
 public:
  /// Receives the packets that have reached a receiver's node or the senders' node. It must not call the router.
  /// `time` is when they have left the last link.
  using DeliveryHandler =
      std::function<void(NodeIndex node, const SharedBatch& batch, PacketMask mask, TimePoint time)>;

  /// `tree` and `counters` must outlive the router. Links are perfect until the first set_config().
  Router(const LinkTree& tree, uint64_t seed, FanoutCounters& counters, DeliveryHandler deliver);

  void set_config(const LinkConfig& config);
  /// Replaces the groups of the receiver at `node`.
  void set_groups(NodeIndex node, const std::vector<TransferId>& groups);
  /// The groups that have members, in ascending order.
  std::vector<TransferId> get_groups() const;
  uint64_t get_membership_count() const;

  /// Sends a batch from its origin at `time`, which must not be in the future.
  void submit_batch(TimePoint time, const SharedBatch& batch);
  /// Moves the packets that are due, and returns the next deadline.
  TimePoint poll(TimePoint now);

  const TrafficCounters& get_counters(NodeIndex node, LinkDirection direction) const {
    return links_[node][direction].counters;
  }

 private:
  struct Link {
    uint64_t seed = 0;
    LinkModel model{{}, seed};
    bool passes_groups = true;
    TrafficCounters counters;
  };
  /// Packets on the link between `node` and its parent.
  struct Hop {
    NodeIndex node;
    LinkDirection direction;
    PacketMask mask;
    TimePoint time;
  };
  struct ScheduledHop {
    Hop hop;
    uint64_t sequence_number;
    SharedBatch batch;

    bool operator>(const ScheduledHop& other) const {
      return std::tie(hop.time, sequence_number) > std::tie(other.hop.time, other.sequence_number);
    }
  };

  void enter_link(const SharedBatch& batch, const Hop& hop);
  Duration get_merge_window(TransferId group, const Hop& hop) const;
  void schedule_exit(const SharedBatch& batch, const Hop& hop, TimePoint entry_time);
  void exit_link(const SharedBatch& batch, const Hop& hop);
  void forward_unicast(const SharedBatch& batch, const Hop& hop, NodeIndex node);
  void forward_to_group(const SharedBatch& batch, const Hop& hop, NodeIndex node);

  const LinkTree& tree_;
  FanoutCounters& counters_;
  DeliveryHandler deliver_;
  std::vector<std::array<Link, 2>> links_;
  std::map<TransferId, std::vector<uint32_t>> member_counts_;  ///< For each group, the members below each node.
  std::priority_queue<ScheduledHop, std::vector<ScheduledHop>, std::greater<>> schedule_;
  uint64_t next_sequence_number_ = 0;
  std::unordered_map<const PacketBatch*, uint32_t> scheduled_hop_counts_;
  uint64_t scheduled_size_ = 0;  ///< Bytes of the batches in scheduled_hop_counts_.
  /// Reused by enter_link(), which recurses once for each direction and kind of link.
  std::array<std::array<std::vector<LinkDelivery>, kNodeKindCount>, 2> deliveries_;
};

}  // namespace treecast
