#include "net/descriptor.h"

#include <fmt/format.h>
#include <unistd.h>

#include <system_error>

#include "treecast/error.h"

namespace treecast {

int check_system_call(int result, std::string_view operation) {
  if (result < 0) throw Error(fmt::format("{}: {}", operation, std::generic_category().message(errno)));
  return result;
}

Descriptor::~Descriptor() { close(value_); }

}  // namespace treecast
