#pragma once

#include <set>

#include "storage/dataset/version_checker.h"

namespace treecast {

/// Runs all checks of `checker` on several threads. Throws Error.
std::set<Damage> find_damage(const VersionChecker& checker);

}  // namespace treecast
