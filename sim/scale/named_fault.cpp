#include "sim/scale/named_fault.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

#include "base/units.h"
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
  if (text == "busiest-head") return select_node(std::max_element(counts.begin(), counts.end()) - counts.begin());
  if (text == "leaf") return select_node(std::min_element(counts.begin(), counts.end()) - counts.begin());

  uint32_t index = 0;
  if (!boost::conversion::try_lexical_convert(text.substr(text.find('=') + 1), index)) return std::nullopt;
  const std::deque<Domain>& racks = cluster.get_network().get_domains(Level::kRack);
  const Plan& plan = cluster.get_topology()->plan;
  if (text.starts_with("root-head=") && index < plan.get_stripe_count()) {
    return select_node(plan.get_children(index, kSenderIndex).front());
  }
  if (text.starts_with("node=") && index < receiver_count) return select_node(index);
  if (text.starts_with("rack=") && index < racks.size() - 1) return Target{racks[index].nodes, Level::kRack};
  if (text.starts_with("site=") && index < cluster.get_options().site_count) {
    return Target{cluster.get_site(index).nodes.intersect({0, receiver_count}), Level::kSite};
  }
  return std::nullopt;
}

using NodeAction = std::function<void(Node&)>;

/// Returns an empty function for an unknown action.
NodeAction parse_action(const std::string& action, const std::string& value, Target target, VirtualTransfer& transfer) {
  Cluster& cluster = transfer.cluster;
  const auto set_link_field = [&](auto field, auto field_value) {
    return [=, &cluster](Node& node) {
      Domain& domain = cluster.get_network().get_ancestor(node.get_index(), target.link_level);
      domain.update_links([&](LinkParameters& link) { link.*field = field_value; });
    };
  };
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
  if (action == "heal") return call_once([&] { cluster.get_network().remove_partitions(); });
  if (action == "loss") return set_link_field(&LinkParameters::loss, parse_percentage(value));
  if (action == "link-rate") return set_link_field(&LinkParameters::rate, parse_positive_rate(value));
  if (action == "disk-rate") {
    return
        [&, rate = parse_positive_rate(value)](Node& node) { transfer.disks.at(node.get_index()).write_rate = rate; };
  }
  return {};
}

}  // namespace

Rate parse_positive_rate(std::string_view text) {
  const Rate rate = parse_rate(text);
  if (rate.is_zero()) throw UsageError(fmt::format("rate '{}' must be above zero", text));
  return rate;
}

NamedFault parse_fault(const std::string& text, VirtualTransfer& transfer) {
  std::vector<std::string> fields;
  boost::split(fields, text, boost::is_any_of(":"));
  if (fields.size() == 3) fields.emplace_back();
  const std::optional<Target> target = fields.size() == 4 ? parse_target(fields[2], transfer.cluster) : std::nullopt;
  const NodeAction action = target ? parse_action(fields[1], fields[3], *target, transfer) : NodeAction();
  if (!action) throw UsageError(fmt::format("invalid fault '{}'; expected {}", text, kFaultSyntax));

  return {TimePoint(parse_duration(fields[0])), [&transfer, action, text, nodes = target->nodes] {
            transfer.cluster.get_node(nodes.begin).write_log(LogLevel::kWarning, "FAULT " + text);
            transfer.faulted_nodes.insert(nodes);
            for (NodeIndex index = nodes.begin; index < nodes.end; ++index) action(transfer.cluster.get_node(index));
          }};
}

}  // namespace treecast::sim
