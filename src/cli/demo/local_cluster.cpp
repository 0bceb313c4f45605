#include "cli/demo/local_cluster.h"

#include <fmt/format.h>
#include <netinet/in.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/demo/files.h"
#include "treecast/keys.h"

namespace treecast {
namespace {

constexpr uint32_t kFirstHostAddress = 0x7f010001;  // 127.1.0.1
constexpr uint32_t kFanoutHostIndex = 0;
constexpr uint32_t kHostsPerRack = 16;
constexpr char kRosterFile[] = "roster.csv";
constexpr char kStatisticsFile[] = "statistics.json";

std::string format_links(const LocalClusterOptions& options) {
  const Duration site_link_delay = options.site_round_trip / 4;  // A round trip crosses two site links twice.
  return fmt::format(
      "defaults.receiver.down.loss = {0:f}\n"
      "defaults.receiver.rate = '{1}bit'\n"
      "defaults.site.delay = '{2}us'\n"
      "sender.rate = '{1}bit'\n",
      options.loss, options.link_bits_per_second, site_link_delay / 1us);
}

}  // namespace

LocalCluster::LocalCluster(const LocalClusterOptions& options, std::filesystem::path directory)
    : directory_(std::move(directory)),
      port_reservation_({.address = Address::from_ipv4(INADDR_LOOPBACK, 0)}, socket_counters_) {
  for (uint32_t index = 0; index < options.receiver_count; ++index) {
    const std::string name = fmt::format("host{:04}", index + 1);
    receivers_.push_back({.name = name,
                          .address = format_address(kFanoutHostIndex + 1 + index),
                          .site = fmt::format("site{}", index % options.site_count + 1),
                          .rack = fmt::format("rack{}", index / options.site_count / kHostsPerRack + 1),
                          .data_directory = directory_ / name});
  }
  create_cluster_keys(directory_);
  write_roster();
  start_fanout(options);
  start_receivers();
}

void LocalCluster::add_sender_options(std::vector<std::string>& arguments) const {
  arguments.insert(arguments.end(), {"--roster", directory_ / kRosterFile, "--key", directory_ / "sender.key",
                                     "--state-dir", directory_ / "sender", "--fanout", format_address(kFanoutHostIndex),
                                     "--site", receivers_.front().site, "--mtu", "1500"});
}

std::vector<SiteTraffic> LocalCluster::read_site_traffic() {
  const std::filesystem::path path = directory_ / kStatisticsFile;
  std::filesystem::remove(path);
  fanout_process_->wait_until_ready([&] { return std::filesystem::exists(path); });
  const nlohmann::json links = nlohmann::json::parse(std::ifstream(path)).at("links");
  const auto get_inbound_total = [&](const char* link_kind, const std::string& link_name, const char* counter) {
    const nlohmann::json& link = links.at(link_kind).at(link_name).at("down");
    return link.at("group").at(counter).get<uint64_t>() + link.at("unicast").at(counter).get<uint64_t>();
  };

  std::vector<SiteTraffic> sites;
  for (const auto& link : links.at("site").items()) {
    SiteTraffic traffic{.site = link.key(), .inbound_bytes = get_inbound_total("site", link.key(), "delivered_bytes")};
    for (const LocalReceiver& receiver : receivers_) {
      if (receiver.site != traffic.site) continue;
      traffic.lost_packet_count += get_inbound_total("receiver", receiver.name, "dropped_packets");
    }
    sites.push_back(std::move(traffic));
  }
  return sites;
}

std::string LocalCluster::format_address(uint32_t host_index) const {
  return Address::from_ipv4(kFirstHostAddress + host_index, port_reservation_.get_local_address().port).to_string();
}

void LocalCluster::write_roster() const {
  std::string roster = "name,address,site,rack\n";
  for (const LocalReceiver& receiver : receivers_) {
    roster += fmt::format("{},{},{},{}\n", receiver.name, receiver.address, receiver.site, receiver.rack);
  }
  append_to_file(directory_ / kRosterFile, roster);
}

void LocalCluster::start_fanout(const LocalClusterOptions& options) {
  const std::filesystem::path links_path = directory_ / "links.toml";
  append_to_file(links_path, format_links(options));
  fanout_process_.emplace(
      std::vector<std::string>{"fanout", "--roster", directory_ / kRosterFile, "--listen",
                               format_address(kFanoutHostIndex), "--carry-unicast", "--links", links_path, "--stats",
                               directory_ / kStatisticsFile, "--stats-interval", "250ms"},
      Redirections{.log = directory_ / "fanout.log"});
  fanout_process_->wait_until_ready([&] { return std::filesystem::exists(directory_ / kStatisticsFile); });
}

void LocalCluster::start_receivers() {
  for (const LocalReceiver& receiver : receivers_) {
    receiver_processes_.emplace_back(
        std::vector<std::string>{"receive", "--name", receiver.name, "--listen", receiver.address, "--key",
                                 directory_ / "receiver.key", "--data-dir", receiver.data_directory, "--fanout",
                                 format_address(kFanoutHostIndex)},
        Redirections{.log = directory_ / (receiver.name + ".log")});
  }
  for (size_t index = 0; index < receivers_.size(); ++index) {
    const std::filesystem::path socket_path = receivers_[index].data_directory / "control.sock";
    receiver_processes_[index].wait_until_ready([&] { return std::filesystem::exists(socket_path); });
  }
}

}  // namespace treecast
