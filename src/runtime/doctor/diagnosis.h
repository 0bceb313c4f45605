#pragma once

#include <set>

#include "protocol/doctor/doctor_session.h"
#include "treecast/doctor.h"
#include "wire/inventory.h"

namespace treecast {

/// What a member without findings offers.
struct DoctorRequirements {
  std::string software_version;
  uint32_t packet_size = 0;
  uint64_t free_size = 0;
  Rate disk_rate;
};

/// What explains the silence of members.
struct SilenceCauses {
  std::map<MemberIndex, InventoryReply> releases;
  std::map<Address, std::string> send_errors;
  std::optional<std::string> network_failure;
  std::set<MemberIndex> members_without_tcp;  ///< They answer by UDP only.
  uint32_t own_site = 0;
};

/// Requires a finished `session`.
MemberDiagnosis diagnose_member(const Roster& roster, MemberIndex index, const DoctorSession& session,
                                const SilenceCauses& causes, const DoctorRequirements& requirements);

/// `problem` is that of a DoctorFinding.
const std::string& get_remedy(const std::string& problem);

}  // namespace treecast
