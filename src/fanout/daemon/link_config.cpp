#include "fanout/daemon/link_config.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <map>

#include "base/toml_limits.h"
#include "base/units.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kMaxConfigSize = kMiB;
constexpr Duration kMaxDelay = 60s;
constexpr double kMaxBurstLength = 1e9;

/// Lets the unit parsers accept, or explain why they refuse, a number written without quotes.
std::string read_text(const toml::node& value) {
  if (value.is_number()) return fmt::to_string(value.value_or(-1.0));
  if (!value.is_string()) throw UsageError("expected a string or a number");
  return value.as_string()->get();
}

double read_number(const toml::node& value, double min_value, double max_value) {
  const std::optional<double> number = value.value<double>();
  if (number && *number >= min_value && *number <= max_value) return *number;
  throw UsageError(fmt::format("expected a number from {} to {}, not {}", min_value, max_value, read_text(value)));
}

double read_probability(const toml::node& value) {
  return value.is_string() ? parse_percentage(read_text(value)) : read_number(value, 0, 1);
}

Duration read_delay(const toml::node& value) {
  const Duration delay = parse_duration(read_text(value));
  if (delay <= kMaxDelay) return delay;
  throw UsageError(fmt::format("{} exceeds the limit of {}", read_text(value), format_duration(kMaxDelay)));
}

Rate read_rate(const toml::node& value) {
  const Rate rate = parse_rate(read_text(value));
  if (rate.is_zero()) throw UsageError("the rate must not be 0; loss = \"100%\" blocks a link");
  return rate;
}

bool read_boolean(const toml::node& value) {
  if (!value.is_boolean()) throw UsageError("expected true or false");
  return value.as_boolean()->get();
}

void apply_value(std::string_view key, const toml::node& value, LinkSettings& settings) {
  LinkParameters& parameters = settings.parameters;
  if (key == "loss") {
    parameters.loss = read_probability(value);
  } else if (key == "burst_length") {
    parameters.burst_length = read_number(value, 1, kMaxBurstLength);
  } else if (key == "delay") {
    parameters.delay = read_delay(value);
  } else if (key == "jitter") {
    parameters.jitter = read_delay(value);
  } else if (key == "reorder") {
    parameters.reorder = read_probability(value);
  } else if (key == "reorder_delay") {
    parameters.reorder_delay = read_delay(value);
  } else if (key == "duplicate") {
    parameters.duplicate = read_probability(value);
  } else if (key == "corrupt") {
    parameters.corrupt = read_probability(value);
  } else if (key == "rate") {
    parameters.rate = read_rate(value);
  } else if (key == "queue") {
    parameters.queue_size = parse_size(read_text(value));
  } else if (key == "mtu") {
    parameters.mtu = std::min<uint64_t>(parse_size(read_text(value)), LinkParameters{}.mtu);
  } else if (key == "group") {
    settings.passes_groups = read_boolean(value);
  } else {
    throw UsageError("unknown key");
  }
}

/// Calls visit(key, value) for each entry of a table, and adds the key to the message of an error.
void visit_entries(const toml::node& table, const auto& visit) {
  if (!table.is_table()) throw UsageError("expected a table");
  for (const auto& [key, value] : *table.as_table()) {
    try {
      visit(key.str(), value);
    } catch (const UsageError& error) {
      throw UsageError(fmt::format("{}: {}", key.str(), error.what()));
    }
  }
}

void apply_link_table(const toml::node& table, std::array<LinkSettings, 2>& link) {
  for (const LinkDirection direction : {kUp, kDown}) {
    const auto apply = [&](std::string_view key, const toml::node& value) { apply_value(key, value, link[direction]); };
    visit_entries(table, [&](std::string_view key, const toml::node& value) {
      if (key != kLinkDirectionNames[kUp] && key != kLinkDirectionNames[kDown]) apply(key, value);
    });
    visit_entries(table, [&](std::string_view key, const toml::node& value) {
      if (key == kLinkDirectionNames[direction]) visit_entries(value, apply);
    });
  }
}

NodeKind parse_named_kind(std::string_view name) {
  for (const NodeKind kind : {NodeKind::kSite, NodeKind::kRack, NodeKind::kReceiver}) {
    if (name == to_string(kind)) return kind;
  }
  throw UsageError("unknown table");
}

LinkConfig build_default_config(const toml::table& root, const LinkTree& tree) {
  std::map<NodeKind, std::array<LinkSettings, 2>> defaults;
  visit_entries(root, [&](std::string_view key, const toml::node& section) {
    if (key != "defaults") return;
    visit_entries(section, [&](std::string_view kind, const toml::node& table) {
      apply_link_table(table, defaults[parse_named_kind(kind)]);
    });
  });
  LinkConfig config;
  for (const LinkNode& node : tree.nodes) config.push_back(defaults[node.kind]);
  return config;
}

void apply_named_tables(const toml::node& section, NodeKind kind, const LinkTree& tree, LinkConfig& config) {
  std::map<std::string_view, NodeIndex> nodes;
  for (NodeIndex index = 0; index < tree.nodes.size(); ++index) {
    if (tree.nodes[index].kind == kind) nodes.emplace(tree.nodes[index].name, index);
  }
  visit_entries(section, [&](std::string_view name, const toml::node& table) {
    const auto node = nodes.find(name);
    if (node == nodes.end()) {
      throw UsageError(
          fmt::format("not in the roster, whose first {} is \"{}\"", to_string(kind), nodes.begin()->first));
    }
    apply_link_table(table, config[node->second]);
  });
}

}  // namespace

LinkConfig parse_link_config(std::string_view text, const LinkTree& tree) {
  check_toml_limits(text, kMaxConfigSize);
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw UsageError(fmt::format("line {}: {}", error.source().begin.line, error.description()));
  }
  LinkConfig config = build_default_config(root, tree);
  visit_entries(root, [&](std::string_view key, const toml::node& section) {
    if (key == to_string(NodeKind::kSender)) {
      apply_link_table(section, config[tree.sender_node]);
    } else if (key != "defaults") {
      apply_named_tables(section, parse_named_kind(key), tree, config);
    }
  });
  return config;
}

}  // namespace treecast
