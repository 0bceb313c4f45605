#include "runtime/control/control_address.h"

#include <fcntl.h>
#include <fmt/format.h>

namespace treecast {

ControlAddress::ControlAddress(const std::filesystem::path& directory)
    : directory_(open(directory.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC), "open " + directory.string()) {
  fmt::format_to(address_.sun_path, "/proc/self/fd/{}/control.sock", directory_.get());
}

}  // namespace treecast
