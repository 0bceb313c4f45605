#pragma once

#include "runtime/metrics/http_server.h"
#include "topology/plan.h"

namespace treecast {

/// Returns the files of page/ and the two JSON documents that they fetch. `produce_status` returns a SendStatus.
std::vector<HttpResource> create_page_resources(const std::shared_ptr<const Topology>& topology,
                                                std::function<std::string()> produce_status);

}  // namespace treecast
