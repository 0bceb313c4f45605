#pragma once

#include "runtime/metrics/http_server.h"
#include "topology/plan.h"

namespace treecast {

/// With the parameter, the HTTP library does not compress the body, which would occupy its only thread.
constexpr char kJsonContentType[] = "application/json; charset=utf-8";

/// The documents that a sender and a monitor both serve. docs/monitoring.md describes them.
struct PageDocuments {
  HttpHandler produce_overview;
  HttpHandler produce_status;
  HttpHandler produce_trees;
  HttpHandler produce_metrics;
};

/// Returns `documents` and the files of page/.
std::vector<HttpResource> create_page_resources(const PageDocuments& documents);

/// Returns the contents of /trees.json.
std::string format_trees(const Topology& topology);

}  // namespace treecast
