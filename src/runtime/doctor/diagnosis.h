#pragma once

#include "protocol/doctor/doctor_session.h"
#include "treecast/doctor.h"

namespace treecast {

/// What a member without findings offers.
struct DoctorRequirements {
  std::string software_version;
  uint32_t packet_size = 0;
  uint64_t free_size = 0;
  Rate disk_rate;
};

/// Requires a final `observation`.
MemberDiagnosis diagnose_member(const Roster& roster, MemberIndex index, const MemberObservation& observation,
                                const DoctorRequirements& requirements);

/// `problem` is that of a DoctorFinding.
const std::string& get_remedy(const std::string& problem);

}  // namespace treecast
