#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace treecast {

/// Logs and returns a warning that names the changed settings which a reload does not apply, if there are any.
/// See SenderOptions::list_changed_settings.
std::optional<std::string> report_unapplied_settings(
    const std::function<std::vector<std::string>()>& list_changed_settings);

}  // namespace treecast
