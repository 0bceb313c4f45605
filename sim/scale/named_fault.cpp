#include "sim/scale/named_fault.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>
#include <numeric>

#include "base/units.h"
#include "sim/core/cubic_flow.h"
#include "sim/scale/option_values.h"
#include "treecast/error.h"

namespace treecast::sim {
namespace {

struct Target {
  Range nodes;
  Level link_level = Level::kHost;  ///< Link faults apply to the nodes' ancestors at this level.
};

Target select_node(uint64_t index) { return {{index, index + 1}}; }

/// Planned children over all stripes, by member.
std::vector<size_t> count_children(const Topology& topology) {
  std::vector<size_t> child_counts(topology.roster.members.size());
  for (MemberIndex member = 0; member < child_counts.size(); ++member) {
    for (StripeIndex stripe = 0; stripe < topology.plan.get_stripe_count(); ++stripe) {
      child_counts[member] += topology.plan.get_children(stripe, member).size();
    }
  }
  return child_counts;
}

std::optional<Target> parse_target(const std::string& text, Cluster& cluster) {
  const uint32_t receiver_count = cluster.get_receiver_count();
  const std::vector<size_t> counts = count_children(*cluster.get_topology());
  if (text == "sender") return select_node(receiver_count);
  if (text == "all") return Target{{0, receiver_count}};
  if (text == "root-head") return parse_target("root-head=0", cluster);
  if (text == "busiest-head") return parse_target("busiest-head=0", cluster);
  if (text == "leaf") return select_node(std::min_element(counts.begin(), counts.end()) - counts.begin());

  uint32_t index = 0;
  if (!boost::conversion::try_lexical_convert(text.substr(text.find('=') + 1), index)) return std::nullopt;
  const std::deque<Domain>& racks = cluster.get_network().get_domains(Level::kRack);
  const Plan& plan = cluster.get_topology()->plan;
  if (text.starts_with("root-head=") && index < plan.get_stripe_count()) {
    return select_node(plan.get_children(index, kSenderIndex).front());
  }
  if (text.starts_with("root-rack=") && index < plan.get_stripe_count()) {
    const MemberIndex root = plan.get_children(index, kSenderIndex).front();
    return Target{cluster.get_network().get_ancestor(root, Level::kRack).nodes, Level::kRack};
  }
  if (text.starts_with("busiest-head=") && index < receiver_count) {
    std::vector<MemberIndex> members(receiver_count);
    std::iota(members.begin(), members.end(), 0);
    std::ranges::stable_sort(members, std::greater(), [&](MemberIndex member) { return counts[member]; });
    return select_node(members[index]);
  }
  if (text.starts_with("node=") && index < receiver_count) return select_node(index);
  if (text.starts_with("rack=") && index < racks.size() - 1) return Target{racks[index].nodes, Level::kRack};
  if (text.starts_with("site=") && index < cluster.get_options().site_count) {
    return Target{cluster.get_site(index).nodes.intersect({0, receiver_count}), Level::kSite};
  }
  return std::nullopt;
}

using NodeAction = std::function<void(Node&)>;
using LinkAction = std::function<void(Link&)>;

/// Returns an empty function for an unknown action.
LinkAction parse_link_action(std::string_view action, const std::string& value) {
  const auto set_field = [](auto field, auto field_value) {
    return [=](Link& link) {
      link.update_parameters([&](LinkParameters& parameters) { parameters.*field = field_value; });
    };
  };
  if (action == "link-rate") return set_field(&LinkParameters::rate, parse_positive_rate(value));
  if (action == "loss") return set_field(&LinkParameters::loss, parse_percentage(value));
  if (action == "jitter") return set_field(&LinkParameters::jitter, parse_duration(value));
  if (action == "reorder") return set_field(&LinkParameters::reorder, parse_percentage(value));
  if (action == "reorder-delay") return set_field(&LinkParameters::reorder_delay, parse_duration(value));
  if (action == "mtu")
    return set_field(&LinkParameters::mtu, std::min<uint64_t>(parse_size(value), kMaxPacketSize) + kEthernetHeaderSize);
  if (action == "queue") {
    return [=, size = parse_size(value)](Link& link) {
      set_field(&LinkParameters::queue_size, size + link.shaper_burst_size)(link);
    };
  }
  if (action == "policer") return [policer = parse_policer(value)](Link& link) { link.policer = policer; };
  if (action != "tcp") return {};
  return [round_trip = std::max<Duration>(parse_duration(value), 1us)](Link& link) {
    if (link.get_capacity() == kUnlimitedRate)
      throw UsageError("the action tcp requires a link with a rate or a policer");
    link.tcp_flows.push_back(std::make_shared<CubicFlow>(link, round_trip));
  };
}

/// Applies a link action once to each of the target's links, in the direction that the prefix of `action` selects.
NodeAction parse_directed_action(const std::string& action, const std::string& value, Target target, Network& network) {
  const bool is_input_only = action.starts_with("input-");
  const bool is_output_only = action.starts_with("output-");
  const LinkAction link_action =
      parse_link_action(is_input_only || is_output_only ? action.substr(action.find('-') + 1) : action, value);
  if (!link_action) return {};
  return [=, &network](Node& node) {
    Domain& domain = network.get_ancestor(node.get_index(), target.link_level);
    if (node.get_index() != domain.nodes.intersect(target.nodes).begin) return;
    if (!is_input_only) link_action(domain.uplink);
    if (!is_output_only) link_action(domain.downlink);
  };
}

/// Reloads a roster without `count` random survivors among `nodes`. Members that were omitted before return.
void omit_members(VirtualTransfer& transfer, Range nodes, uint64_t count) {
  RangeSet omitted_nodes;
  while (omitted_nodes.count_values() < count && !transfer.faulted_nodes.contains(nodes)) {
    const Range node =
        Range::from_value(transfer.cluster.get_sender().get_random().draw_integer(nodes.begin, nodes.end - 1));
    if (transfer.faulted_nodes.insert(node) > 0) omitted_nodes.insert(node);
  }
  transfer.interrupted_nodes.insert_all(omitted_nodes);
  transfer.log.set_topology(build_subset_topology(transfer.cluster, omitted_nodes));
}

/// Returns an empty function for an unknown action.
NodeAction parse_action(const std::string& action, const std::string& value, Target target, VirtualTransfer& transfer) {
  Cluster& cluster = transfer.cluster;
  const auto call_once = [&](const Callback& callback) {
    return [=](Node& node) {
      if (node.get_index() == target.nodes.begin) callback();
    };
  };

  if (action == "kill") return &Node::kill;
  if (action == "start") return [&](Node& node) { transfer.start_node(node.get_index()); };
  if (action == "pause") return &Node::pause;
  if (action == "resume") return &Node::resume;
  if (action == "block-input") return call_once([=, &cluster] { cluster.block_input(target.nodes); });
  if (action == "block-output") return call_once([=, &cluster] { cluster.block_output(target.nodes); });
  const auto add_partition = [&](const RangeSet& sources, const RangeSet& destinations) {
    return call_once([=, &cluster] { cluster.get_network().add_partition(sources, destinations); });
  };
  const Range sender = Range::from_value(cluster.get_receiver_count());
  if (action == "block-from-sender") return add_partition({sender}, {target.nodes});
  if (action == "block-to-sender") return add_partition({target.nodes}, {sender});
  if (action == "heal") return call_once([&] { cluster.get_network().remove_partitions(); });
  if (action == "omit")
    return call_once(std::bind_front(omit_members, std::ref(transfer), target.nodes, parse_size(value)));
  if (action == "linking-time") {
    return [&, time = parse_duration(value)](Node& node) { transfer.disks.at(node.get_index()).linking_time = time; };
  }
  if (action == "read-rate") {
    return [&, rate = parse_positive_rate(value)](Node& node) { transfer.disks.at(node.get_index()).read_rate = rate; };
  }
  if (action == "lose-base") {
    return [&, share = parse_percentage(value)](Node& node) {
      transfer.disks.at(node.get_index()).lost_base_share = share;
    };
  }
  if (action == "disk-rate") {
    return
        [&, rate = parse_positive_rate(value)](Node& node) { transfer.disks.at(node.get_index()).write_rate = rate; };
  }
  if (action == "clock-gain" || action == "clock-loss") {
    return [drift = parse_percentage(value) * (action == "clock-gain" ? 1 : -1)](Node& node) {
      node.set_clock_drift(std::max(drift, -0.5));
    };
  }
  if ((action == "cpu-speed" || action == "host-pauses") && cluster.get_options().processor.core_count == 0) {
    throw UsageError(fmt::format("the action {} requires --cores", action));
  }
  if (action == "cpu-speed")
    return [speed = parse_cpu_speed(value)](Node& node) { node.get_processor().set_speed(speed); };
  if (action == "host-pauses")
    return [pauses = parse_host_pauses(value)](Node& node) { node.get_processor().set_pauses(pauses); };
  return parse_directed_action(action, value, target, cluster.get_network());
}

FaultSchedule::value_type parse_fault(const std::string& text, VirtualTransfer& transfer) {
  std::vector<std::string> fields;
  boost::split(fields, text, boost::is_any_of(":"));
  if (fields.size() == 3) fields.emplace_back();
  const std::optional<Target> target = fields.size() == 4 ? parse_target(fields[2], transfer.cluster) : std::nullopt;
  const NodeAction action = target ? parse_action(fields[1], fields[3], *target, transfer) : NodeAction();
  if (!action) throw UsageError(fmt::format("invalid fault '{}'; expected {}", text, kFaultSyntax));

  return {TimePoint(parse_duration(fields[0])), [&transfer, action, text, nodes = target->nodes,
                                                 is_global = fields[2] == "all", is_interruption = fields[3].empty()] {
            transfer.cluster.get_node(nodes.begin).write_log(LogLevel::kWarning, "FAULT " + text);
            if (!is_global) transfer.faulted_nodes.insert(nodes);
            if (is_interruption) transfer.interrupted_nodes.insert(nodes);
            for (NodeIndex index = nodes.begin; index < nodes.end; ++index) action(transfer.cluster.get_node(index));
          }};
}

}  // namespace

FaultSchedule parse_faults(const std::vector<std::string>& texts, VirtualTransfer& transfer) {
  FaultSchedule faults;
  for (const std::string& text : texts) faults.insert(parse_fault(text, transfer));
  return faults;
}

}  // namespace treecast::sim
