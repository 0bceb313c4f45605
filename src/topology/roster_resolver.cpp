#include "topology/roster_resolver.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <boost/algorithm/string/predicate.hpp>
#include <set>
#include <thread>
#include <unordered_map>

#include "base/time.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kMaxResolverThreadCount = 64;
/// The remaining look-ups are skipped once none has succeeded for this long.
constexpr Duration kResolverOutageTimeout = 30s;

/// A host name and the rows that use it.
struct Lookup {
  std::string host;
  std::vector<RosterRow*> rows;
  bool has_temporary_error = false;
};

void clear_address(RosterRow& row, std::string cause) {
  row.address = {};
  row.address_error = std::move(cause);
}

void run_lookups(std::vector<Lookup>& lookups, const AddressResolver& resolver) {
  // Interleaves the domains, so that the timeouts of one cannot appear as an outage of all.
  std::ranges::sort(lookups, {}, [](const Lookup& lookup) { return std::hash<std::string>()(lookup.host); });
  std::atomic<size_t> next_index = 0;
  std::atomic<TimePoint> success_time = TimePoint::clock::now();
  const auto run_worker = [&] {
    for (size_t index = next_index++; index < lookups.size(); index = next_index++) {
      Lookup& lookup = lookups[index];
      try {
        if (TimePoint::clock::now() - success_time.load() > kResolverOutageTimeout) {
          throw Error(fmt::format("cannot resolve host '{}': the name service does not answer", lookup.host));
        }
        const Address address = resolver({lookup.host, lookup.rows.front()->address.port});
        success_time = TimePoint::clock::now();
        for (RosterRow* row : lookup.rows) row->address.ip = address.ip;
      } catch (const std::exception& error) {
        lookup.has_temporary_error = dynamic_cast<const UsageError*>(&error) == nullptr;
        for (RosterRow* row : lookup.rows) clear_address(*row, error.what());
      }
    }
  };
  std::vector<std::jthread> threads(std::min(lookups.size(), kMaxResolverThreadCount));
  for (std::jthread& thread : threads) thread = std::jthread(run_worker);
}

/// Any member may become the parent of any other.
void require_same_ip_version(const RosterRow& first, const RosterRow& row) {
  if (row.address.is_ipv4() == first.address.is_ipv4()) return;
  throw UsageError(fmt::format(
      "line {}: {} and {} of line {} are of different IP versions; members send to each other, so a roster must be "
      "all IPv4 or all IPv6",
      row.line_number, row.address.format_ip(), first.address.format_ip(), first.line_number));
}

bool is_mostly_ipv4(const std::vector<RosterRow>& rows) {
  return 2 * std::ranges::count_if(rows, &Address::is_ipv4, &RosterRow::address) >=
         std::ranges::count(rows, "", &RosterRow::address_error);
}

void clear_other_ip_version(std::vector<RosterRow>& rows, const std::vector<std::string>& hosts, bool is_ipv4) {
  for (size_t index = 0; index < rows.size(); ++index) {
    RosterRow& row = rows[index];
    if (!row.address_error.empty() || row.address.is_ipv4() == is_ipv4) continue;
    clear_address(row, fmt::format("host '{}' resolves to {}, but the roster is IPv{}", hosts[index],
                                   row.address.format_ip(), is_ipv4 ? 4 : 6));
  }
}

/// Leaves rows that repeat one host and port. That is a mistake in the file, which build_roster() refuses.
void clear_shared_addresses(std::vector<RosterRow>& rows, const std::vector<std::string>& hosts) {
  std::map<Address, std::string_view> first_hosts;
  std::set<Address> shared_addresses;
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto& [address, first_host] = *first_hosts.emplace(rows[index].address, hosts[index]).first;
    if (rows[index].address_error.empty() && !boost::iequals(first_host, hosts[index]))
      shared_addresses.insert(address);
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    if (!shared_addresses.contains(rows[index].address) || Address::parse_ip(hosts[index], 0)) continue;
    clear_address(rows[index], fmt::format("host '{}' resolves to {}, which is also the address of another member",
                                           hosts[index], rows[index].address.to_string()));
  }
}

}  // namespace

void resolve_roster_hosts(std::vector<RosterRow>& rows, const std::vector<std::string>& hosts,
                          const AddressResolver& resolver) {
  std::vector<Lookup> lookups;
  std::unordered_map<std::string_view, size_t> lookup_indexes;
  const RosterRow* first_numeric_row = nullptr;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (const auto numeric = Address::parse_ip(hosts[index], rows[index].address.port)) {
      rows[index].address = *numeric;
      if (first_numeric_row == nullptr) first_numeric_row = &rows[index];
      require_same_ip_version(*first_numeric_row, rows[index]);
      continue;
    }
    const auto [position, is_new] = lookup_indexes.emplace(hosts[index], lookups.size());
    if (is_new) lookups.push_back({hosts[index]});
    lookups[position->second].rows.push_back(&rows[index]);
  }
  if (lookups.empty()) return;
  run_lookups(lookups, resolver);
  clear_other_ip_version(rows, hosts, first_numeric_row ? first_numeric_row->address.is_ipv4() : is_mostly_ipv4(rows));
  clear_shared_addresses(rows, hosts);
  if (std::ranges::count(rows, "", &RosterRow::address_error) > 0) return;
  const auto failed = std::ranges::find_if(lookups, &Lookup::has_temporary_error);
  const RosterRow& row = failed != lookups.end() ? *failed->rows.front() : rows.front();
  const std::string message =
      fmt::format("no member has a usable address; line {}: {}", row.line_number, row.address_error);
  if (failed != lookups.end()) throw Error(message);
  throw UsageError(message);
}

}  // namespace treecast
