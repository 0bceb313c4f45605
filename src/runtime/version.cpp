#include "treecast/version.h"

namespace treecast {

const char* get_software_version() { return TREECAST_VERSION; }

}  // namespace treecast
