#pragma once

// The fleet check. Field names equal the JSON names in docs/json.md.

#include "treecast/sender.h"

namespace treecast {

struct DoctorOptions {
  SenderOptions sender;  ///< The check uses the roster, the key, the network and tree options, and the rate caps.
  uint64_t min_free_size = 10'000'000'000;
  std::optional<uint64_t> min_disk_rate;  ///< In bits per second. Default: sender.max_rate, or else 400 Mbit/s.
};

struct DoctorFinding {
  std::string problem;  ///< Such as "small_mtu"; docs/troubleshooting.md lists the values.
  std::string detail;
};

/// A value that was not measured is nullopt.
struct MemberDiagnosis {
  std::string name;
  std::string address;
  std::string site;
  std::string rack;
  std::vector<DoctorFinding> findings;
  std::optional<std::string> software_version;
  std::optional<double> round_trip_s;
  std::optional<uint32_t> path_mtu;  ///< From the sender, and at most DoctorReport::mtu.
  std::optional<bool> receives_multicast;
  std::optional<uint32_t> receive_buffer_bytes;
  std::optional<uint64_t> free_bytes;
  std::optional<uint64_t> disk_rate_bps;
};

struct DoctorReport {
  std::string software_version;
  uint32_t mtu = 0;
  bool has_group = false;
  double duration_s = 0;
  std::vector<MemberDiagnosis> members;         ///< Sorted by site and rack.
  std::map<std::string, std::string> remedies;  ///< For each problem found. Empty if the fleet has none.
};

/// Probes every member of the roster, which takes seconds. It may run during a send. Throws UsageError or Error.
DoctorReport diagnose_fleet(const DoctorOptions& options);

std::string format_json(const DoctorReport& report);

}  // namespace treecast
