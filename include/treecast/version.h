#pragma once

namespace treecast {

/// Returns "MAJOR.MINOR.PATCH".
const char* get_software_version();

}  // namespace treecast
