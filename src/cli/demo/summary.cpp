#include "cli/demo/summary.h"

#include <fmt/format.h>

#include "base/units.h"
#include "treecast/data_directory.h"

namespace treecast {
namespace {

constexpr char kTableRow[] = "  {:<8}{:>10}{:>15}{:>15}{:>28}\n";

}  // namespace

void print_verdict(const SendReport& report, uint64_t link_bits_per_second) {
  fmt::print("The sender confirmed delivery to {} receivers after {:.1f} s. One copy over one link takes {:.1f} s.\n",
             report.delivered.size(), report.duration_s,
             static_cast<double>(report.bytes) * 8 / static_cast<double>(link_bits_per_second));
  for (const ReportedEjection& ejection : report.ejected) {
    fmt::print("  It ejected {}: {}\n", ejection.name, ejection.reason);
  }
}

void print_repair_origins(const SendReport& report, LocalCluster& cluster) {
  fmt::print("\nA receiver that loses a packet gets it again (a repair) from a nearby receiver:\n\n");
  fmt::print(kTableRow, "", "receivers", "packets lost", "repairs sent", "traffic from other sites");
  uint64_t receiver_repair_bytes = 0;
  for (const SiteTraffic& traffic : cluster.read_site_traffic()) {
    uint32_t receiver_count = 0;
    uint64_t repair_bytes = 0;
    for (const LocalReceiver& receiver : cluster.get_receivers()) {
      if (receiver.site != traffic.site) continue;
      ++receiver_count;
      repair_bytes += get_receiver_status(receiver.data_directory).counters.at("repair_bytes_sent");
    }
    receiver_repair_bytes += repair_bytes;
    fmt::print(kTableRow, traffic.site, receiver_count, traffic.lost_packet_count, format_size(repair_bytes),
               format_size(traffic.inbound_bytes));
  }
  const uint64_t sender_repair_bytes = report.repair_origins.sender_repair_bytes;
  fmt::print(kTableRow, "sender", "-", "-", format_size(sender_repair_bytes), "-");
  if (const uint64_t total_bytes = receiver_repair_bytes + sender_repair_bytes; total_bytes > 0) {
    fmt::print("\nReceivers sent {:.0f}% of all repairs.\n",
               100 * static_cast<double>(receiver_repair_bytes) / static_cast<double>(total_bytes));
  }
}

}  // namespace treecast
