#include "topology/sites_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <set>

#include "base/toml_limits.h"
#include "base/units.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kMaxFileSize = 256 * kKiB;

[[noreturn]] void throw_line_error(const toml::source_region& source, std::string_view cause) {
  throw UsageError(fmt::format("line {}: {}", source.begin.line, cause));
}

const toml::table& read_table(const toml::node& value, std::string_view expected_form) {
  if (!value.is_table()) throw_line_error(value.source(), fmt::format("expected a table such as {}", expected_form));
  return *value.as_table();
}

/// A name or a rate of 0 may lack its quotes. A float or a date would lose its spelling.
std::string read_text(const toml::node& value, std::string_view key) {
  if (const auto* integer = value.as_integer()) return fmt::to_string(integer->get());
  if (!value.is_string()) throw_line_error(value.source(), fmt::format("{} takes a quoted string", key));
  return value.as_string()->get();
}

uint32_t find_site(const Roster& roster, std::string_view name, const toml::source_region& source) {
  const auto site = std::ranges::find(roster.site_names, name);
  if (site != roster.site_names.end()) return static_cast<uint32_t>(site - roster.site_names.begin());
  throw_line_error(source, fmt::format("site {:?} is not in the roster, whose sites are \"{}\"", name,
                                       fmt::join(roster.site_names, "\", \"")));
}

Rate read_ingress_rate(const toml::node& value) {
  const std::string text = read_text(value, "ingress-rate");
  try {
    const Rate rate = parse_rate(text);
    if (rate.is_zero()) throw UsageError("must be above 0");
    return rate;
  } catch (const UsageError& error) {
    throw_line_error(value.source(), fmt::format("ingress-rate: {}", error.what()));
  }
}

void apply_upstream(const toml::node& value, uint32_t site, Roster& roster) {
  roster.upstream_sites.resize(roster.site_names.size());
  roster.upstream_sites[site] = find_site(roster, read_text(value, "upstream"), value.source());
  if (const std::optional<std::string> error = roster.describe_upstream_cycle(site))
    throw_line_error(value.source(), *error);
}

void add_gateway(const toml::node& value, uint32_t site, Roster& roster) {
  const std::string name = read_text(value, "each element of gateways");
  const std::optional<MemberIndex> index = roster.find_member(name);
  if (!index) throw_line_error(value.source(), fmt::format("gateway {:?} is not a member of the roster", name));
  Member& member = roster.members[*index];
  if (member.site != site) {
    throw_line_error(value.source(), fmt::format("gateway {:?} is in site {:?}, not in {:?}", name,
                                                 roster.site_names[member.site], roster.site_names[site]));
  }
  if (member.is_gateway) throw_line_error(value.source(), fmt::format("gateway {:?} is listed twice", name));
  member.is_gateway = true;
  roster.gateways.insert(std::ranges::lower_bound(roster.gateways, *index), *index);
}

void apply_gateways(const toml::node& value, uint32_t site, Roster& roster) {
  if (!value.is_array()) return add_gateway(value, site, roster);
  if (value.as_array()->empty())
    throw_line_error(value.source(), "gateways is empty; omit it to let every member cross the site's boundary");
  for (const toml::node& element : *value.as_array()) add_gateway(element, site, roster);
}

void apply_site_table(const toml::table& table, uint32_t site, SitesFile& file) {
  std::set<std::string> keys;
  for (const auto& [spelling, value] : table) {
    const std::string key = normalize_toml_key(spelling.str());
    if (!keys.insert(key).second) throw_line_error(spelling.source(), fmt::format("{:?} is set twice", key));
    if (key == "ingress-rate") {
      file.ingress_rates[site] = read_ingress_rate(value);
    } else if (key == "upstream") {
      apply_upstream(value, site, file.roster);
    } else if (key == "gateways") {
      apply_gateways(value, site, file.roster);
    } else {
      throw_line_error(
          spelling.source(),
          fmt::format("unknown key {:?}; a site takes ingress-rate, upstream and gateways", spelling.str()));
    }
  }
}

}  // namespace

SitesFile parse_sites_file(std::string_view text, Roster roster) {
  check_toml_limits(text, kMaxFileSize);
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw_line_error(error.source(), error.description());
  }
  SitesFile file{std::move(roster), {}};
  file.ingress_rates.resize(file.roster.site_names.size());
  for (const auto& [key, sites] : root) {
    if (key != "site")
      throw_line_error(key.source(), fmt::format("unknown key {:?}; expected tables such as [site.NAME]", key.str()));
    for (const auto& [name, table] : read_table(sites, "[site.NAME]")) {
      const uint32_t site = find_site(file.roster, name.str(), name.source());
      apply_site_table(read_table(table, "[site.NAME]"), site, file);
    }
  }
  return file;
}

std::vector<uint64_t> list_ingress_rates(const std::vector<std::optional<Rate>>& rates, const Roster& whole,
                                         const Roster& subset) {
  std::vector<uint64_t> subset_rates;
  for (const std::string& name : subset.site_names) {
    const auto site = static_cast<size_t>(std::ranges::find(whole.site_names, name) - whole.site_names.begin());
    subset_rates.push_back(rates.at(site).value_or(Rate{}).bits_per_second);
  }
  if (std::ranges::max(subset_rates) == 0) subset_rates.clear();
  return subset_rates;
}

}  // namespace treecast
