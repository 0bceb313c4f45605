#include "cli/inventory_text.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <set>

#include "base/units.h"
#include "cli/status_text.h"
#include "treecast/logging.h"

namespace treecast {
namespace {

constexpr char kExpectedState[] = "gate open";
constexpr char kUnknownState[] = "unknown";

using Members = std::vector<const MemberInventory*>;
/// Returns a reachable member's state in one respect, such as its software version.
using Classifier = std::function<std::string(const MemberInventory&)>;

std::string describe_dataset(const std::string& name, const MemberInventory& member) {
  const auto dataset = std::ranges::find(member.datasets, name, &DatasetInventory::name);
  if (dataset == member.datasets.end()) return "none";
  std::string state = dataset->current ? fmt::format("{} {:.12}", *dataset->current, *dataset->checksum) : "none";
  if (dataset->current && !dataset->gate_open) state += ", gate closed";
  if (!dataset->transfer_version.empty() && dataset->transfer_version != dataset->current) {
    state += fmt::format(", {} {}", dataset->transfer_version, dataset->transfer_state);
  }
  std::set<std::string> kept_versions;
  for (const VersionInventory& kept : dataset->versions) {
    if (kept.version == dataset->current) continue;
    kept_versions.insert(
        fmt::format("{} {:.12}{}", kept.version, kept.checksum, kept.gate_open ? "" : " with its gate closed"));
  }
  return kept_versions.empty() ? state : fmt::format("{}; keeps {}", state, fmt::join(kept_versions, ", "));
}

std::string describe_member_stream(const std::string& name, const MemberInventory& member) {
  const auto stream = std::ranges::find(member.streams, name, &StreamInventory::name);
  return stream == member.streams.end() ? "none" : describe_stream(*stream);
}

/// Names every such member, even if most members are among them.
std::string format_gaps_and_lags(const FleetInventory& inventory) {
  std::string text;
  for (const MemberInventory& member : inventory.members) {
    for (const StreamInventory& stream : member.streams) {
      if (!stream.gap && !stream.lagging) continue;
      text += escape_text(fmt::format("  {}: stream {}: {}", member.name, stream.name, describe_stream(stream)));
      if (stream.lagging) text += fmt::format(" by {:.0f} s and {}", stream.lag_s, format_size(stream.lag_bytes));
      text += "\n";
    }
  }
  return text.empty() ? text : "\ngaps and lags:\n" + text;
}

std::string describe_audit(const MemberInventory& member) {
  if (!member.audit) return "none";
  const std::string& state = member.audit->state;
  return (state == "scheduled" || state == "running" ? "on schedule" : state) +
         (member.audit->damage_count > 0 ? ", has found damage" : "");
}

/// Ignores the order of the key file's lines.
std::string describe_keys(const MemberInventory& member) {
  std::set<std::string> keys;
  for (const KeyInventory& key : member.keys) {
    const std::string scope = key.scope.empty() ? "all names" : fmt::to_string(fmt::join(key.scope, " "));
    keys.insert(fmt::format("{:.12} for {}", key.public_key, scope));
  }
  return keys.empty() ? "not reported" : fmt::to_string(fmt::join(keys, "; "));
}

/// Maps each heading of the summary to its classifier.
std::map<std::string, Classifier> list_subjects(const FleetInventory& inventory, const std::string& name,
                                                const std::string& expected_label) {
  std::map<std::string, Classifier> subjects;
  if (!expected_label.empty()) {
    const bool has_conflict = has_checksum_conflict(inventory, name, expected_label);
    subjects[fmt::format("dataset {} version {}", name, expected_label)] = [=](const MemberInventory& member) {
      const std::optional<std::string> checksum = find_open_checksum(member, name, expected_label);
      if (!checksum) return "has " + describe_dataset(name, member);
      return has_conflict ? fmt::format("{}, but checksums differ: {:.12}", kExpectedState, *checksum) : kExpectedState;
    };
    return subjects;
  }
  subjects["treecast"] = [](const MemberInventory& member) { return member.software_version.value_or(""); };
  for (const MemberInventory& member : inventory.members) {
    for (const DatasetInventory& dataset : member.datasets) {
      subjects.try_emplace("dataset " + dataset.name, std::bind_front(describe_dataset, dataset.name));
    }
    for (const StreamInventory& stream : member.streams) {
      subjects.try_emplace("stream " + stream.name, std::bind_front(describe_member_stream, stream.name));
    }
  }
  if (subjects.size() == 1 && !name.empty()) subjects[name] = std::bind_front(describe_dataset, name);
  if (!name.empty()) return subjects;
  subjects["treecast audit"] = describe_audit;
  subjects["treecast keys"] = describe_keys;
  return subjects;
}

std::string format_site_counts(const Members& members) {
  std::map<std::string, size_t> counts;
  for (const MemberInventory* member : members) ++counts[member->site];
  counts.erase("");
  std::string text;
  for (const auto& [site, count] : counts) text += fmt::format("{}{} {}", text.empty() ? "  (" : ", ", site, count);
  return text.empty() ? text : escape_text(text) + ")";
}

}  // namespace

bool has_checksum_conflict(const FleetInventory& inventory, const std::string& name, const std::string& label) {
  std::set<std::string> checksums;
  for (const MemberInventory& member : inventory.members) {
    if (const auto checksum = find_open_checksum(member, name, label)) checksums.insert(*checksum);
  }
  return checksums.size() > 1;
}

std::string format_inventory_text(const FleetInventory& inventory, const std::string& name,
                                  const std::string& expected_label) {
  std::map<std::string, std::vector<std::string>> exceptions;
  Members unknown_members;
  for (const MemberInventory& member : inventory.members) {
    if (member.reachable) continue;
    unknown_members.push_back(&member);
    exceptions[fmt::format("{} ({})", kUnknownState, *member.error)].push_back(member.name);
  }
  std::string text;
  const auto append_row = [&](const std::string& state, const Members& members) {
    text += fmt::format("{:>7}  {}{}\n", members.size(), escape_text(state), format_site_counts(members));
  };
  for (const auto& [subject, classify] : list_subjects(inventory, name, expected_label)) {
    std::map<std::string, Members> groups;
    for (const MemberInventory& member : inventory.members) {
      if (member.reachable) groups[classify(member)].push_back(&member);
    }
    std::vector<std::pair<std::string, Members>> rows(groups.begin(), groups.end());
    std::ranges::stable_sort(rows, std::greater(), [](const auto& row) { return row.second.size(); });
    text += escape_text(subject) + "\n";
    for (const auto& [state, members] : rows) {
      append_row(state, members);
      if (state == (expected_label.empty() ? rows.front().first : kExpectedState)) continue;
      std::vector<std::string>& names = exceptions[fmt::format("{} ({})", subject, state)];
      for (const MemberInventory* member : members) names.push_back(member->name);
    }
    if (!unknown_members.empty()) append_row(kUnknownState, unknown_members);
  }
  if (!exceptions.empty()) text += "\nexceptions:\n";
  for (const auto& [description, names] : exceptions) {
    text += fmt::format("  {}: {}\n", escape_text(description), format_names(names));
  }
  return text + format_gaps_and_lags(inventory);
}

}  // namespace treecast
