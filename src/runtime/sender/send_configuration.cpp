#include "runtime/sender/send_configuration.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/units.h"
#include "net/route.h"
#include "runtime/input_file.h"
#include "runtime/node/network_options.h"
#include "runtime/roster_files.h"
#include "topology/member_selector.h"
#include "topology/roster_change.h"
#include "treecast/state_directory.h"

namespace treecast {
namespace {

void require_range(std::string_view option_name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return;
  throw UsageError(fmt::format("{} is {}, but must be between {} and {}", option_name, value, minimum, maximum));
}

Duration validate_duration(std::string_view option_name, Duration duration) {
  constexpr Duration kMaxDuration = std::chrono::days(30);
  if (duration >= 1ms && duration <= kMaxDuration) return duration;
  throw UsageError(fmt::format("{} is {}, but must be between 1ms and {}", option_name, format_duration(duration),
                               format_duration(kMaxDuration)));
}

Rate resolve_rate_cap(std::string_view option_name, std::optional<uint64_t> bits_per_second) {
  if (bits_per_second == 0) throw UsageError(fmt::format("{} must be above 0", option_name));
  return bits_per_second ? std::min(Rate{*bits_per_second}, kUnlimitedRate) : kUnlimitedRate;
}

Group resolve_group(const SenderOptions& options) {
  require_range("--ttl", options.ttl, 1, 255);
  const std::optional<Address> address = resolve_address_option("--multicast", options.multicast_group);
  if (!address) {
    if (options.is_source_specific) throw UsageError("--source-specific requires --multicast");
    return {.kind = options.fanout_address.empty() ? GroupKind::kNone : GroupKind::kFanout};
  }
  if (!options.fanout_address.empty()) throw UsageError("--multicast excludes --fanout");
  if (!is_multicast_address(*address) || address->port == 0) {
    throw UsageError("--multicast " + address->to_string() + " is not a multicast group with a port");
  }
  return {options.is_source_specific ? GroupKind::kSourceSpecificMulticast : GroupKind::kMulticast, *address,
          static_cast<uint8_t>(options.ttl)};
}

/// Requires announcement.min_rate.
void apply_rate_caps(const std::optional<uint64_t>& max_rate, const std::optional<uint64_t>& max_site_rate,
                     Announcement& announcement) {
  announcement.max_rate = resolve_rate_cap("--max-rate", max_rate);
  announcement.max_site_rate = resolve_rate_cap("--max-site-rate", max_site_rate);
  if (announcement.min_rate > std::min(announcement.max_rate, announcement.max_site_rate)) {
    throw UsageError("--min-rate " + format_rate(announcement.min_rate) + " is above --max-rate or --max-site-rate");
  }
}

Announcement build_announcement(const SenderOptions& options, const Address& listen_address, const Route& route) {
  require_range("--dscp", options.dscp, 0, 63);
  if (options.mtu) require_range("--mtu", *options.mtu, kMinPacketSize, kMaxPacketSize);
  Announcement announcement{
      .sender_address = is_wildcard_address(listen_address) ? route.local_address : listen_address,
      .group = resolve_group(options),
      .dscp = static_cast<uint8_t>(options.dscp),
      .max_packet_size = options.mtu.value_or(std::clamp(route.mtu, kMinPacketSize, kMaxPacketSize)),
      .catch_up_rate = resolve_rate_cap("--catch-up-rate", options.catch_up_rate),
      .min_rate = {options.min_rate.value_or(0)},
      .rate_window_ms = static_cast<uint32_t>(validate_duration("--rate-window", options.rate_window) / 1ms)};
  announcement.run_size = compute_run_size(announcement.max_packet_size, announcement.sender_address.get_header_size());
  apply_rate_caps(options.max_rate, options.max_site_rate, announcement);
  if (!options.multicast_group.empty() &&
      announcement.group.address.is_ipv4() != announcement.sender_address.is_ipv4()) {
    throw UsageError(fmt::format("--multicast {} and the sender's address {} are of different IP versions",
                                 options.multicast_group, announcement.sender_address.format_ip()));
  }
  return announcement;
}

SenderPolicy build_policy(const SenderOptions& options, size_t member_count) {
  constexpr double kRoundingMargin = 1e-9;  // 29% of 100 is 28.999... in binary floating point.
  require_range("--max-ejected", options.max_ejected_fraction * 100, 0, 100);
  if (options.deadline) validate_duration("--deadline", *options.deadline);
  const double fraction_count = options.max_ejected_fraction * static_cast<double>(member_count) + kRoundingMargin;
  return {.eject_after = validate_duration("--eject-after", options.eject_after),
          .max_ejected_count = options.max_ejected_count.value_or(
              std::max(static_cast<uint32_t>(fraction_count), options.max_ejected_floor)),
          .deadline = options.deadline,
          .ejects_lagging_members = !options.min_rate,
          .awaits_silent_members = options.min_rate == 0};
}

/// Throws UsageError if some member cannot send to `sender_address`.
void check_sender_address(const Address& sender_address, const Roster& roster) {
  for (const Member& member : roster.members) {
    if (!member.has_address()) continue;
    if (member.address.is_ipv4() != sender_address.is_ipv4()) {
      throw UsageError(fmt::format("the address {} in --roster and the sender's {} are of different IP versions",
                                   member.address.format_ip(), sender_address.format_ip()));
    }
    if (is_loopback_address(sender_address) && !is_loopback_address(member.address) &&
        !is_local_address(member.address) && find_route(member.address)) {
      throw UsageError(
          fmt::format("member {:?} at {} is on another host, and cannot reach the sender's loopback address {}; "
                      "start the sender with another --listen, or none",
                      member.name, member.address.format_ip(), sender_address.format_ip()));
    }
  }
}

/// True if `path` is this process's stdout or stderr, or if the process appends to it, as to --events.
bool is_output_stream(const std::filesystem::path& path) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    if (!equivalent(entry.path(), path, error)) continue;
    const int descriptor = std::stoi(entry.path().filename());
    const int flags = fcntl(descriptor, F_GETFL);
    if (descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO || (flags >= 0 && (flags & O_APPEND) != 0))
      return true;
  }
  return false;
}

/// Finds an unusable path before the send, and not after it.
std::filesystem::path resolve_report_file(const std::filesystem::path& report_file) {
  if (report_file.empty()) return {};
  std::error_code error;
  std::filesystem::path path = weakly_canonical(absolute(report_file), error);
  if (!error && access(path.parent_path().c_str(), W_OK) < 0) error.assign(errno, std::generic_category());
  if (error) throw_option_path_error("cannot write --report " + report_file.string(), error.value());
  if (!path.has_filename() || (exists(path) && !is_regular_file(path))) {
    throw UsageError(fmt::format("--report {} is not a regular file", report_file.string()));
  }
  if (is_output_stream(path)) {
    throw UsageError(fmt::format("--report {} is also stdout, stderr or another log, which the report would replace",
                                 report_file.string()));
  }
  return path;
}

}  // namespace

void apply_roster(const SenderOptions& options, Roster roster, SendConfiguration& configuration) {
  const Announcement& announcement = configuration.announcement;
  check_sender_address(announcement.sender_address, roster);
  // Sites with settings differ, and a chain would let a fast one wait for a slow one.
  const bool are_sites_alike = options.sites_file.empty() && !options.has_independent_sites;
  const PlanParameters plan{options.stripe_count, options.max_children,
                            resolve_own_site(options.site, roster, announcement.sender_address),
                            options.chains_sites || (announcement.group.kind == GroupKind::kNone && are_sites_alike)};
  const std::shared_ptr<const Topology> whole = build_topology(std::move(roster), plan);
  configuration.topology =
      options.selectors.empty() ? whole : restrict_topology(*whole, select_members(whole->roster, options.selectors));
  configuration.whole_topology = whole;
  configuration.policy = build_policy(options, configuration.topology->roster.members.size());
}

SendConfiguration resolve_send_configuration(const SenderOptions& options) {
  const TimePoint start_time = TimePoint::clock::now();
  const auto start_wall_time = std::chrono::system_clock::now();
  require_range("--stripes", options.stripe_count, 1, kMaxStripeCount);
  const std::vector<SenderKey> keys = parse_key_file(options.key_file, parse_sender_keys);
  std::vector<ScopedKey> earlier_keys;
  for (const SenderKey& key : std::span(keys).subspan(1))
    earlier_keys.push_back({derive_receiver_key(key).public_key, key.scope});
  auto [roster, ingress_rates] = read_roster_files(options.roster_file, options.sites_file);
  const std::optional<Route> route = find_roster_route(roster);
  if (!route) throw Error("this host has no route to any address in the roster");
  const Address listen_address =
      resolve_address_option("--listen", options.listen_address, 0).value_or(route->local_address);
  const Announcement announcement = build_announcement(options, listen_address, *route);
  SendConfiguration configuration{
      .start_time = start_time,
      .start_wall_time = start_wall_time,
      .key = keys.front(),
      .scoped_earlier_keys = earlier_keys,
      .ingress_rates = ingress_rates,
      // The type is named, because GCC 12 destroys a nested braced aggregate twice if a later initializer throws.
      .endpoint = EndpointOptions{listen_address, options.interface_name,
                                  resolve_address_option("--fanout", options.fanout_address)},
      .metrics_address = resolve_address_option("--metrics", options.metrics_address),
      .announcement = announcement,
      .ejects_absent_members_early =
          options.ejects_absent_members_early && options.eject_after == SenderOptions{}.eject_after,
      .is_address_from_route = options.listen_address.empty() || is_wildcard_address(listen_address),
      .state_directory = options.state_directory.empty() ? get_default_state_directory() : options.state_directory,
      .report_file = resolve_report_file(options.report_file)};
  apply_roster(options, std::move(roster), configuration);
  return configuration;
}

SendConfiguration reload_send_roster(const SenderOptions& options, SendConfiguration configuration) {
  require_regular_file("--roster", options.roster_file);
  if (!options.sites_file.empty()) require_regular_file("--sites", options.sites_file);
  const SitesFile file = read_roster_files(options.roster_file, options.sites_file);
  apply_roster(options, continue_roster(configuration.whole_topology->roster, file.roster), configuration);
  configuration.ingress_rates = file.ingress_rates;
  if (options.update_rates) {
    std::optional<uint64_t> max_rate = options.max_rate;
    std::optional<uint64_t> max_site_rate = options.max_site_rate;
    options.update_rates(max_rate, max_site_rate);
    apply_rate_caps(max_rate, max_site_rate, configuration.announcement);
  }
  return configuration;
}

bool has_other_rates(const SendConfiguration& previous, const SendConfiguration& next) {
  const auto list_rates = [](const SendConfiguration& configuration) {
    const Roster& roster = configuration.whole_topology->roster;
    return std::tuple(configuration.announcement.max_rate, configuration.announcement.max_site_rate,
                      list_ingress_rates(configuration.ingress_rates, roster, roster));
  };
  return list_rates(previous) != list_rates(next);
}

void announce_rates(const SendConfiguration& configuration, const Topology& topology, Announcement& announcement) {
  const Topology& whole = *configuration.whole_topology;
  announcement.max_rate = configuration.announcement.max_rate;
  announcement.max_site_rate = configuration.announcement.max_site_rate;
  announcement.ingress_rates = list_ingress_rates(configuration.ingress_rates, whole.roster, topology.roster);
  announcement.is_sender_remote = whole.roster.site_names[whole.parameters.sender_site] !=
                                  topology.roster.site_names[topology.parameters.sender_site];
}

std::optional<Address> find_new_sender_address(const SendConfiguration& configuration, const Address& address) {
  if (!configuration.is_address_from_route || is_local_address(address)) return std::nullopt;
  const std::optional<Route> route = find_roster_route(configuration.topology->roster);
  if (!route || is_loopback_address(route->local_address) || !is_local_address(route->local_address))
    return std::nullopt;
  return Address{route->local_address.ip, address.port};
}

}  // namespace treecast
