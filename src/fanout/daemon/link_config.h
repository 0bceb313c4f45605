#pragma once

#include "fanout/daemon/link_tree.h"
#include "fanout/link_model.h"

namespace treecast {

struct LinkSettings {
  LinkParameters parameters;
  bool passes_groups = true;
};

/// By NodeIndex and LinkDirection.
using LinkConfig = std::vector<std::array<LinkSettings, 2>>;

/// Parses the TOML format of docs/fanout.md. Throws UsageError with the line or key at fault.
LinkConfig parse_link_config(std::string_view text, const LinkTree& tree);

}  // namespace treecast
