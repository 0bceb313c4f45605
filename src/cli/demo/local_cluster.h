#pragma once

#include <deque>

#include "base/rate.h"
#include "base/time.h"
#include "cli/demo/child_process.h"
#include "net/udp_socket.h"

namespace treecast {

struct LocalClusterOptions {
  uint32_t receiver_count = 12;
  uint32_t site_count = 3;  ///< At most receiver_count.
  double loss = 0.01;       ///< On each link towards a receiver.
  Duration site_round_trip = 20ms;
  uint64_t link_bits_per_second = 200'000'000;  ///< Of the sender's and each receiver's link.
};

struct LocalReceiver {
  std::string name;
  std::string address;
  std::string site;
  std::string rack;
  std::filesystem::path data_directory;
};

/// What the emulated network counted for one site.
struct SiteTraffic {
  std::string site;
  uint64_t inbound_bytes = 0;      ///< From other sites, with packet headers.
  uint64_t lost_packet_count = 0;  ///< On the links towards the site's receivers.
};

/// Receiver processes on loopback addresses, connected by a fan-out daemon that emulates the links.
class LocalCluster {
 public:
  /// Returns when every process is ready. All files are created in `directory`.
  LocalCluster(const LocalClusterOptions& options, std::filesystem::path directory);

  const std::vector<LocalReceiver>& get_receivers() const { return receivers_; }
  /// Appends to `arguments` the options that connect `treecast send` or `treecast stream` to the first site.
  void add_sender_options(std::vector<std::string>& arguments) const;
  /// Returns the current totals of each site. The sender's site is first.
  std::vector<SiteTraffic> read_site_traffic();

 private:
  std::string format_address(uint32_t host_index) const;
  void write_roster() const;
  void start_fanout(const LocalClusterOptions& options);
  void start_receivers();

  std::filesystem::path directory_;
  SocketCounters socket_counters_;
  UdpSocket port_reservation_;  ///< Every host uses this socket's port number, on an address of its own.
  std::vector<LocalReceiver> receivers_;
  std::optional<ChildProcess> fanout_process_;
  std::deque<ChildProcess> receiver_processes_;
};

}  // namespace treecast
