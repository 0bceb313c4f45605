#include "sim/core/cluster.h"

#include <fmt/format.h>

#include <numeric>

#include "crypto/sha256.h"
#include "topology/sites_file.h"
#include "treecast/error.h"

namespace treecast::sim {
namespace {

constexpr uint32_t kFirstHostIp = 0x0a000000;
constexpr uint32_t kGroupIp = 0xefff0001;
constexpr uint16_t kFirstPort = 7400;

uint32_t count_site_receivers(const ClusterOptions& options, uint32_t number) {
  if (!options.rack_sizes.empty()) {
    return std::reduce(options.rack_sizes[number].begin(), options.rack_sizes[number].end()) *
           options.receivers_per_host;
  }
  const auto count_from = [&](uint32_t first_number) {
    return uint64_t{options.receiver_count} * (options.site_count - first_number) / options.site_count;
  };
  return count_from(number) - count_from(number + 1);
}

SitesFile apply_sites(std::string_view text, Roster roster) {
  std::vector<std::string> names;
  for (size_t number = roster.site_names.size(); number-- > 0;) names.push_back(fmt::format("site{}", number));
  roster.site_names.swap(names);
  SitesFile file = parse_sites_file(text, std::move(roster));
  file.roster.site_names.swap(names);
  return file;
}

}  // namespace

void ClusterOptions::apply_rack_sizes() {
  if (rack_sizes.empty()) return;
  site_count = rack_sizes.size();
  receiver_count = 0;
  for (uint32_t number = 0; number < site_count; ++number) receiver_count += count_site_receivers(*this, number);
  if (receiver_count > kMaxMemberCount) {
    throw UsageError(fmt::format("receiver count {} exceeds {}", receiver_count, kMaxMemberCount));
  }
}

Cluster::Cluster(ClusterOptions options)
    : options_(std::move(options)),
      random_(options_.seed),
      scheduler_(options_.thread_count, options_.rack_round_trip / 4),
      network_(scheduler_, options_.rack_round_trip / 4, options_.batch_interval, random_.draw_bits()) {
  if (options_.site_count > options_.receiver_count) {
    throw UsageError(
        fmt::format("site count {} exceeds receiver count {}", options_.site_count, options_.receiver_count));
  }
  // Site 0 comes last, so that its node indexes and the sender's form one range.
  std::vector<RosterRow> rows;
  for (uint32_t number = options_.site_count; number-- > 0;) add_site(number, rows);
  assign_host_keys(rows);
  degrade_links();
  add_sender_host();
  options_.plan.chain_sites |=
      options_.data_path == DataPath::kRelay && !options_.has_independent_sites && options_.sites.empty();
  options_.plan.sender_site = options_.site_count - 1;
  SitesFile sites = apply_sites(options_.sites, build_roster(std::move(rows)));
  ingress_rates_ = std::move(sites.ingress_rates);
  topology_ = build_topology(std::move(sites.roster), options_.plan);
}

void Cluster::add_site(uint32_t number, std::vector<RosterRow>& rows) {
  const uint64_t queue_size = options_.shared_queue_size.value_or(options_.host_link.queue_size);
  Domain& site = network_.add_domain(Level::kSite, scheduler_.get_shard(0));
  site.update_links([&](LinkParameters& link) {
    link.queue_size = queue_size;
    if (number == 0) return;
    link.delay = options_.site_round_trips[(number - 1) % options_.site_round_trips.size()] / 2;
    link.rate = options_.site_rate;
    link.loss = options_.site_loss;
    link.burst_length = options_.host_link.burst_length;
  });

  const std::string site_name = fmt::format("from{:06}", nodes_.size());
  const size_t site_end = nodes_.size() + count_site_receivers(options_, number);
  std::vector<size_t> shard_loads(scheduler_.get_shard_count());
  while (nodes_.size() < site_end) {
    const size_t rack_index = network_.get_domains(Level::kRack).size();
    // Each shard gets an equal part of every site, and so equal work in every window.
    const auto lowest_load = std::min_element(shard_loads.begin(), shard_loads.end());
    Shard& shard = scheduler_.get_shard(lowest_load - shard_loads.begin());
    network_.add_domain(Level::kRack, shard).update_links([&](LinkParameters& link) {
      link.rate = options_.rack_rate;
      link.queue_size = queue_size;
    });
    const double size_factor = 1 + options_.rack_size_spread * (2 * random_.draw_fraction() - 1);
    const size_t host_count = options_.rack_sizes.empty()
                                  ? std::max(1L, std::lround(options_.mean_rack_size * size_factor))
                                  : options_.rack_sizes[number][site.children.size() - 1];
    *lowest_load += host_count;
    for (size_t index = 0; index < host_count * options_.receivers_per_host && nodes_.size() < site_end; ++index) {
      if (index % options_.receivers_per_host == 0) add_host(shard, options_.processor);
      const Node& node = add_node(fmt::format("n{}", nodes_.size()), shard);
      rows.push_back({node.get_name(), node.get_address(), site_name, fmt::format("r{:06}", rack_index)});
      if (options_.archives.contains_value(node.get_index())) rows.back().role = MemberRole::kArchive;
    }
  }
}

void Cluster::assign_host_keys(std::vector<RosterRow>& rows) {
  size_t keyed_count = 0;
  for (size_t index = 0; index < rows.size(); ++index) {
    if (static_cast<double>(keyed_count) >= options_.keyed_share * static_cast<double>(index + 1)) continue;
    ++keyed_count;
    const Signer signer(compute_sha256(as_bytes(rows[index].name)));
    rows[index].public_key = signer.get_public_key();
    nodes_[index].get_environment().identity = std::make_shared<Identity>(signer);
  }
}

Domain& Cluster::add_host(Shard& shard, const ProcessorOptions& processor_options) {
  Domain& host = network_.add_domain(Level::kHost, shard);
  host.update_links([&](LinkParameters& link) {
    link = options_.host_link;
    link.mtu += kEthernetHeaderSize;
    link.queue_size += options_.shaper_burst_size;
  });
  Processor& processor = processors_.emplace_back(shard, processor_options, (options_.seed << 32) + processors_.size());
  for (Link* link : {&host.uplink, &host.downlink}) {
    link->shaper_burst_size = options_.shaper_burst_size;
    if (processor.is_modelled()) link->processor = &processor;
  }
  host.uplink.update_parameters([](LinkParameters& link) { link.loss = link.reorder = link.duplicate = 0; });
  return host;
}

Node& Cluster::add_node(std::string name, Shard& shard) {
  const std::deque<Domain>& hosts = network_.get_domains(Level::kHost);
  const Address address = Address::from_ipv4(kFirstHostIp + hosts.size(), kFirstPort + hosts.back().nodes.size());
  return nodes_.emplace_back(network_, network_.add_node(address, shard), processors_.back(), std::move(name), address,
                             options_.node, random_.draw_bits());
}

void Cluster::add_sender_host() {
  Shard& shard = scheduler_.get_shard(0);
  network_.add_domain(Level::kRack, shard);
  ProcessorOptions processor_options = options_.processor;
  processor_options.speed = 1;
  processor_options.pauses = {};
  processor_options.link_cost = {};
  add_host(shard, processor_options).update_links([&](LinkParameters& link) {
    link.rate = options_.sender_rate.value_or(link.rate);
  });
  for (uint32_t index = 0; index < options_.sender_count; ++index) add_node(fmt::format("sender{}", index), shard);
}

void Cluster::degrade_links() {
  std::deque<Domain>& hosts = network_.get_domains(Level::kHost);
  std::set<size_t> lossy_hosts;
  while (lossy_hosts.size() < std::min<size_t>(options_.lossy_host_count, hosts.size())) {
    lossy_hosts.insert(random_.draw_integer(0, hosts.size() - 1));
  }
  for (const size_t index : lossy_hosts) {
    hosts[index].downlink.update_parameters([&](LinkParameters& link) { link.loss = options_.lossy_host_loss; });
  }

  for (Domain& site : network_.get_domains(Level::kSite)) {
    site.forwards_multicast = options_.data_path == DataPath::kMulticast;
  }
  std::deque<Domain>& racks = network_.get_domains(Level::kRack);
  for (size_t index = 0; index < racks.size(); ++index) {
    racks[index].forwards_multicast = index + options_.unicast_rack_count < racks.size();
  }
}

std::vector<PublicKey> Cluster::list_earlier_keys() const {
  std::vector<PublicKey> keys;
  for (size_t index = signers_.size() - 1; index-- > 0;) keys.push_back(signers_[index].get_public_key());
  return keys;
}

void Cluster::add_key() {
  const PublicKey key = signers_.emplace_back(SigningSeed{static_cast<uint8_t>(signers_.size() + 1)}).get_public_key();
  receiver_keys_.push_back(key);
  receiver_verifier_.replace_keys(receiver_keys_);
  std::vector<PublicKey> keys = list_earlier_keys();
  keys.insert(keys.begin(), key);
  verifier_.replace_keys(keys);
}

void Cluster::remove_earlier_keys() {
  receiver_keys_ = {get_signer().get_public_key()};
  receiver_verifier_.replace_keys(receiver_keys_);
}

Announcement Cluster::complete_announcement(Announcement announcement, const Node& sender) const {
  announcement.sender_address = sender.get_address();
  announcement.ingress_rates = list_ingress_rates(ingress_rates_, topology_->roster, topology_->roster);
  if (options_.data_path != DataPath::kRelay) {
    announcement.group = {GroupKind::kMulticast, Address::from_ipv4(kGroupIp, kFirstPort), 16};
  }
  if (announcement.run_size == 0) {
    announcement.run_size = compute_run_size(announcement.max_packet_size, kIpAndUdpHeaderSize);
  }
  if (!announcement.is_valid()) {
    throw UsageError(fmt::format("invalid announcement: check the rates, the packet size {} and the run size {}",
                                 announcement.max_packet_size, announcement.run_size));
  }
  return announcement;
}

}  // namespace treecast::sim
