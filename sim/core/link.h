#pragma once

#include <memory>
#include <optional>

#include "sim/core/policer.h"
#include "sim/core/scheduler.h"

namespace treecast::sim {

struct Domain;
class CubicFlow;
class Processor;

/// One direction of the connection between a domain and its parent: a policer, a queue, then loss and delay.
struct Link {
  LinkModel model;
  Domain* from = nullptr;
  Domain* to = nullptr;
  Shard* shard = nullptr;
  bool has_only_delay = true;
  std::optional<Policer> policer;
  /// As the `burst` of tc-tbf(8): this many bytes pass an idle link at once. The model's queue_size includes them.
  uint64_t shaper_burst_size = 0;
  Processor* processor = nullptr;  ///< Is charged for the bytes that cross a host's link.
  LinkCounters counters;           ///< Excludes tcp_flows.
  std::vector<std::shared_ptr<CubicFlow>> tcp_flows;

  void update_parameters(const std::function<void(LinkParameters&)>& update);
  /// Offers `run` at the shard's time. Each delivery has the arrival time of the last packet that the queue accepted.
  /// Returns the number of accepted packets.
  uint32_t transmit(const PacketRun& run, std::vector<LinkDelivery>& deliveries, LinkCounters& flow_counters);
  /// The lower of the link's rate and the policer's.
  Rate get_capacity() const { return std::min(model.get_parameters().rate, policer ? policer->rate : kUnlimitedRate); }
  /// The capacity, divided equally among the transfer and the TCP flows.
  Rate get_fair_share() const { return {get_capacity().bits_per_second / (tcp_flows.size() + 1)}; }
};

}  // namespace treecast::sim
