#include "sim/score/lower_bound.h"

#include <fmt/format.h>

#include "sim/scale/named_fault.h"

namespace treecast::sim {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
/// The time step, as a fraction of the elapsed time. It is also the largest relative error.
constexpr double kRelativeStep = 5e-4;

/// A limit in log bytes per second.
struct Capacity {
  double rate = kInfinity;
  std::string_view resource;

  auto operator<=>(const Capacity&) const = default;
};

/// CPU seconds per log byte.
struct ByteCosts {
  double receive, send, storage, link;
};

double to_byte_rate(Rate rate) { return static_cast<double>(rate.bits_per_second) / 8; }

/// The CPU seconds that one core supplies in a second.
double compute_core_supply(const ProcessorOptions& options) {
  if (options.core_count == 0) return kInfinity;
  return options.speed * (1 - to_seconds(options.pauses.duration) / to_seconds(options.pauses.interval));
}

/// A fluid model. The log flows down the network's tree, crosses each link once, and is limited only by capacities.
class FluidModel {
 public:
  FluidModel(VirtualTransfer& transfer, const RangeSet& members);

  /// Reads the cluster's current state.
  void update_capacities();
  void advance_time(double seconds);
  /// Returns true if the bound is reached, and otherwise records what prevents that.
  bool check_completion();
  LowerBound build_bound() const;

 private:
  /// The sender, or a site, rack, host or receiver.
  struct Stage {
    Domain* domain;
    size_t parent_index;
    std::string name;
    Duration delay;  ///< From the sender.
    Capacity capacity;
    double size = 0;           ///< The most log bytes that the stage can hold by now.
    double max_size = 0;       ///< Finite while none of its processes runs.
    double verified_size = 0;  ///< Of a receiver's reusable bytes.
    double verification_rate = 0;
    bool is_silent = false;
    bool is_confirmed = false;  ///< A receiver has been able to report the whole log.
    double silent_seconds = 0;
    double slow_seconds = 0;
  };
  /// Rates, and their integrals over time.
  struct HostBudget {
    size_t stage_index;
    double upload_rate = 0, upload_size = 0;
    double cpu_rate = 0, cpu_seconds = 0;
  };

  void add_stages(Domain& domain, size_t parent_index, std::string name, Duration delay);
  Node& get_node(const Stage& stage) const { return cluster_.get_node(stage.domain->nodes.begin); }
  Capacity compute_link_capacity(const Link& link) const;
  Capacity compute_capacity(const Stage& stage) const;
  double compute_verification_rate(const Stage& stage) const;
  void update_ejectability(Stage& stage, double seconds);
  bool is_awaited(NodeIndex node) const {
    return members_.contains_value(node) && !ejectable_members_.contains_value(node);
  }
  bool check_host_budgets();

  VirtualTransfer& transfer_;
  Cluster& cluster_;
  const Announcement& announcement_;
  const RangeSet& members_;
  double reusable_size_;
  double log_size_;  ///< Without the reusable bytes.
  ByteCosts costs_{};
  std::vector<Stage> stages_;      ///< The sender first, and parents before their children.
  std::vector<HostBudget> hosts_;  ///< The sender's first.
  size_t rack_count_ = 0;
  double elapsed_seconds_ = 0;
  RangeSet ejectable_members_;
  size_t last_member_stage_ = 0;
  size_t bottleneck_stage_ = 0;
  std::string_view bottleneck_resource_;  ///< Empty for the total upload capacity.
};

FluidModel::FluidModel(VirtualTransfer& transfer, const RangeSet& members)
    : transfer_(transfer),
      cluster_(transfer.cluster),
      announcement_(transfer.options.sender.announcement),
      members_(members),
      reusable_size_(static_cast<double>(transfer.log.reusable.count_values())),
      log_size_(static_cast<double>(transfer.log.end) - reusable_size_) {
  const ClusterOptions& options = cluster_.get_options();
  const auto compute_byte_cost = [&](const CpuCost& cost, uint64_t payload_size, uint32_t overhead) {
    constexpr uint64_t kPacketCount = 1000;
    return to_seconds(cost.compute_duration(kPacketCount * (payload_size + overhead), kPacketCount)) /
           static_cast<double>(kPacketCount * payload_size);
  };
  const uint32_t payload_size = compute_payload_size(announcement_.max_packet_size, kIpAndUdpHeaderSize);
  costs_ = {compute_byte_cost(options.processor.receive_cost, payload_size, kDataWireOverhead),
            compute_byte_cost(options.processor.send_cost, payload_size, kDataWireOverhead),
            compute_byte_cost(options.processor.storage_cost, transfer.log.frame_size, 0),
            compute_byte_cost(options.processor.link_cost, payload_size, kDataWireOverhead)};

  stages_.push_back(
      {&cluster_.get_network().get_ancestor(cluster_.get_sender().get_index(), Level::kHost), 0, "sender"});
  hosts_.push_back({0});
  for (uint32_t number = options.site_count; number-- > 0;) {
    add_stages(cluster_.get_site(number), 0, fmt::format("site{}", number), options.rack_round_trip / 2);
  }
}

void FluidModel::add_stages(Domain& domain, size_t parent_index, std::string name, Duration delay) {
  const size_t index = stages_.size();
  delay += domain.downlink.model.get_parameters().delay;
  stages_.push_back({&domain, parent_index, std::move(name), delay});
  if (domain.level == Level::kHost) hosts_.push_back({index});
  for (Domain* child : domain.children) {
    if (child->nodes.begin >= cluster_.get_receiver_count()) continue;
    add_stages(*child, index,
               child->level == Level::kRack ? fmt::format("rack{}", rack_count_++)
                                            : cluster_.get_node(child->nodes.begin).get_name(),
               delay);
  }
}

Capacity FluidModel::compute_link_capacity(const Link& link) const {
  return {to_byte_rate(link.get_fair_share()) *
              compute_link_efficiency(link, announcement_, cluster_.get_options().data_path),
          "link"};
}

Capacity FluidModel::compute_capacity(const Stage& stage) const {
  const Domain& domain = *stage.domain;
  const double core_supply = compute_core_supply(get_node(stage).get_processor().get_options());
  if (&stage == stages_.data()) {
    return std::min<Capacity>(
        {compute_link_capacity(domain.uplink),
         {core_supply / costs_.send, "cpu"},
         {to_byte_rate(announcement_.max_rate), "max-rate"},
         {to_byte_rate(transfer_.options.sender.stream_rate.value_or(kUnlimitedRate)), "stream-rate"}});
  }
  if (domain.level == Level::kNode) {
    // The event loop and the storage worker are one thread each.
    return std::min<Capacity>({{to_byte_rate(transfer_.disks[domain.nodes.begin].write_rate), "disk"},
                               {core_supply / std::max(costs_.receive, costs_.storage), "cpu"}});
  }
  if (domain.level != Level::kSite) return compute_link_capacity(domain.downlink);
  if (&domain == &cluster_.get_site(0)) return {};
  return std::min<Capacity>({compute_link_capacity(domain.downlink),
                             compute_link_capacity(cluster_.get_site(0).uplink),
                             {to_byte_rate(announcement_.max_site_rate), "max-site-rate"}});
}

// A member reads the reusable bytes that it has, and fetches the others from its rack.
double FluidModel::compute_verification_rate(const Stage& stage) const {
  const VirtualDisk& disk = transfer_.disks[stage.domain->nodes.begin];
  const double fetch_rate = std::min(stage.capacity.rate, stages_[stage.parent_index].capacity.rate);
  return std::min({to_byte_rate(disk.read_rate) / (1 - disk.lost_base_share),
                   disk.lost_base_share > 0 ? fetch_rate / disk.lost_base_share : kInfinity,
                   compute_core_supply(get_node(stage).get_processor().get_options()) / costs_.storage});
}

void FluidModel::update_capacities() {
  const Network& network = cluster_.get_network();
  const NodeIndex sender = cluster_.get_sender().get_index();
  for (Stage& stage : stages_) {
    stage.capacity = compute_capacity(stage);
    const Node& node = get_node(stage);
    const bool is_running = node.is_started() && !node.is_paused();
    if (stage.domain->level != Level::kNode) {
      stage.max_size = node.get_index() == sender && is_running ? kInfinity : 0;
      continue;
    }
    const bool is_reachable = node.is_started() && !network.is_partitioned(sender, node.get_index());
    const auto buffer_size = static_cast<double>(is_reachable ? cluster_.get_options().node.receive_buffer_size : 0);
    stage.max_size = is_running && is_reachable ? kInfinity : stage.size + buffer_size;
    stage.verification_rate = is_running ? compute_verification_rate(stage) : 0;
    stage.is_silent = !is_running || !is_reachable || network.is_partitioned(node.get_index(), sender);
    for (size_t index = stage.parent_index; index != 0; index = stages_[index].parent_index) {
      stages_[index].max_size = std::max(stages_[index].max_size, stage.max_size);
    }
  }
  for (HostBudget& host : hosts_) {
    const Stage& stage = stages_[host.stage_index];
    const ProcessorOptions& processor = get_node(stage).get_processor().get_options();
    host.upload_rate = stage.max_size == kInfinity ? compute_link_capacity(stage.domain->uplink).rate : 0;
    host.cpu_rate = compute_core_supply(processor) * std::max(processor.core_count, 1U);
  }
}

void FluidModel::advance_time(double seconds) {
  elapsed_seconds_ += seconds;
  for (Stage& stage : stages_) {
    const double available_size = &stage == stages_.data() ? log_size_ : stages_[stage.parent_index].size;
    stage.size =
        std::max(stage.size, std::min({stage.size + stage.capacity.rate * seconds, available_size, stage.max_size}));
    stage.verified_size += stage.verification_rate * seconds;
    if (stage.domain->level == Level::kNode) update_ejectability(stage, seconds);
  }
  for (HostBudget& host : hosts_) {
    host.upload_size += host.upload_rate * seconds;
    host.cpu_seconds += host.cpu_rate * seconds;
  }
}

void FluidModel::update_ejectability(Stage& stage, double seconds) {
  const double own_rate = std::min(stage.capacity.rate, stages_[stage.parent_index].capacity.rate);
  stage.silent_seconds = stage.is_silent ? stage.silent_seconds + seconds : 0;
  stage.slow_seconds = own_rate < to_byte_rate(announcement_.min_rate) ? stage.slow_seconds + seconds : 0;
  if (stage.silent_seconds >= to_seconds(transfer_.options.sender.policy.eject_after) ||
      stage.slow_seconds >= to_seconds(announcement_.get_rate_window())) {
    ejectable_members_.insert(stage.domain->nodes);
  }
  const bool is_source_read =
      elapsed_seconds_ * to_byte_rate(transfer_.options.sender.read_rate.value_or(kUnlimitedRate)) >=
      log_size_ + reusable_size_;
  const bool is_complete = is_source_read && stage.size >= log_size_ && stage.verified_size >= reusable_size_;
  if (is_complete && !stage.is_silent) stage.is_confirmed = true;
}

bool FluidModel::check_completion() {
  const Stage* last = nullptr;
  for (const Stage& stage : stages_) {
    if (stage.domain->level != Level::kNode || stage.is_confirmed || !is_awaited(stage.domain->nodes.begin)) continue;
    if (!last || std::pair(stage.size, last->delay) < std::pair(last->size, stage.delay)) last = &stage;
  }
  if (!last) return check_host_budgets();

  last_member_stage_ = last - stages_.data();
  const Stage* stage = last;
  const bool is_verifying = last->size >= log_size_;
  while (!last->is_silent && !is_verifying && stage != stages_.data() &&
         stage->size >= stages_[stage->parent_index].size) {
    stage = &stages_[stage->parent_index];
  }
  bottleneck_stage_ = stage - stages_.data();
  const std::string_view disk = last->verified_size < reusable_size_ ? "base" : "source";
  bottleneck_resource_ = last->is_silent ? "downtime" : is_verifying ? disk : stage->capacity.resource;
  return false;
}

// The receivers of a host share its cores. Without a group, some host must also upload each other host's copy.
bool FluidModel::check_host_budgets() {
  double spare_upload_size = 0;
  for (const HostBudget& host : hosts_) {
    const Domain& domain = *stages_[host.stage_index].domain;
    double member_count = 0;
    for (NodeIndex node = domain.nodes.begin; node < domain.nodes.end; ++node) member_count += is_awaited(node);
    double spare_cpu_seconds = host.cpu_seconds;
    if (member_count > 0) {
      spare_cpu_seconds -= log_size_ * (costs_.link + member_count * (costs_.receive + costs_.storage));
      spare_cpu_seconds -= reusable_size_ * member_count * costs_.storage;
      spare_upload_size -= log_size_;
    }
    if (spare_cpu_seconds < 0) {
      bottleneck_stage_ = host.stage_index;
      bottleneck_resource_ = "cpu";
      return false;
    }
    const double upload_cost = costs_.send + (host.stage_index == 0 ? 0 : costs_.link);
    spare_upload_size += std::min(host.upload_size, spare_cpu_seconds / upload_cost);
  }
  if (cluster_.get_options().data_path != DataPath::kRelay || spare_upload_size >= 0) return true;
  bottleneck_resource_ = {};
  return false;
}

LowerBound FluidModel::build_bound() const {
  const Duration delay = stages_[last_member_stage_].delay;
  const double completion_seconds = elapsed_seconds_ + to_seconds(delay + transfer_.options.disk.sync_latency);
  return {completion_seconds, completion_seconds + to_seconds(delay),
          bottleneck_resource_.empty() ? "total upload"
                                       : fmt::format("{} {}", stages_[bottleneck_stage_].name, bottleneck_resource_),
          ejectable_members_};
}

}  // namespace

LowerBound compute_lower_bound(const Scenario& scenario, const RangeSet& members) {
  // The faults act on a transfer whose scheduler never runs.
  VirtualTransfer transfer(scenario.transfer);
  transfer.cluster.get_options().node.log_level.reset();
  FaultSchedule faults = parse_faults(scenario.faults, transfer);
  FluidModel model(transfer, members);
  model.update_capacities();
  for (TimePoint now{}; !model.check_completion() && now < TimePoint(scenario.time_limit);) {
    if (faults.contains(now)) {
      while (faults.contains(now)) faults.extract(faults.begin()).mapped()();
      model.update_capacities();
    }
    Duration step = std::max<Duration>(scale_duration(now.time_since_epoch(), kRelativeStep), 1ms);
    if (!faults.empty()) step = std::min(step, faults.begin()->first - now);
    model.advance_time(to_seconds(step));
    now += step;
  }
  return model.build_bound();
}

double compute_link_efficiency(const Link& link, const Announcement& announcement, DataPath data_path) {
  const uint32_t overhead = data_path == DataPath::kRelay ? kConnectionWireOverhead : kDataWireOverhead;
  const LinkParameters& parameters = link.model.get_parameters();
  const double wire_size = std::min(parameters.mtu, announcement.max_packet_size + kEthernetHeaderSize);
  return std::max(1 - overhead / wire_size, 0.0) * (1 - parameters.loss);
}

}  // namespace treecast::sim
