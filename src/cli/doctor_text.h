#pragma once

#include "treecast/doctor.h"

namespace treecast {

/// Returns the findings by site and rack, their remedies, and a summary. Text from other hosts is escaped.
std::string format_doctor_text(const DoctorReport& report);

}  // namespace treecast
