#include "runtime/unapplied_settings.h"

#include <fmt/format.h>

#include "runtime/log.h"
#include "treecast/error.h"

namespace treecast {

std::optional<std::string> report_unapplied_settings(
    const std::function<std::vector<std::string>()>& list_changed_settings) {
  if (!list_changed_settings) return std::nullopt;
  std::string warning;
  try {
    const std::vector<std::string> names = list_changed_settings();
    if (names.empty()) return std::nullopt;
    warning = fmt::format("changed, but not applied before a restart: {}", fmt::join(names, ", "));
  } catch (const Error& error) {
    warning = fmt::format("the other settings stay as they were, and a restart would fail: {}", error.what());
  }
  write_log(LogSeverity::kWarning, warning);
  return warning;
}

}  // namespace treecast
