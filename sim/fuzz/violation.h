#pragma once

#include <fmt/format.h>

#include <stdexcept>

namespace treecast::sim {

/// A broken promise. what() starts with the name of the check and a colon.
class Violation : public std::logic_error {
 public:
  template <typename... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::logic_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace treecast::sim
