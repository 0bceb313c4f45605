#pragma once

#include "cli/demo/local_cluster.h"
#include "treecast/report.h"

namespace treecast {

/// Prints the sender's verdict, and its time beside that of one copy over a link of `link_bits_per_second`.
void print_verdict(const SendReport& report, uint64_t link_bits_per_second);
/// Prints, for each site, what the network lost and who sent it again.
void print_repair_origins(const SendReport& report, LocalCluster& cluster);

}  // namespace treecast
