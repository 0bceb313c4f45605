#include "runtime/metrics/status_page.h"

#include <nlohmann/json.hpp>

#include "runtime/metrics/prometheus_format.h"

namespace treecast {
namespace {

struct PageFile {
  std::string_view name;
  std::string_view contents;
};

constexpr PageFile kPageFiles[] = {
#include "page_files.inc"
};

HttpResource create_file_resource(const PageFile& file) {
  const std::string extension(file.name.substr(file.name.rfind('.') + 1));
  return {file.name == "index.html" ? "/" : "/" + std::string(file.name),
          "text/" + (extension == "js" ? "javascript" : extension) + "; charset=utf-8",
          [file](const HttpQuery&) { return std::string(file.contents); }};
}

}  // namespace

std::string format_trees(const Topology& topology) {
  nlohmann::json document;
  for (const Member& member : topology.roster.members) document["addresses"].push_back(member.address.to_string());
  for (StripeIndex stripe = 0; stripe < topology.plan.get_stripe_count(); ++stripe) {
    nlohmann::json& parents = document["parents"][stripe];
    for (MemberIndex member = 0; member < topology.roster.members.size(); ++member) {
      const MemberIndex parent = topology.plan.get_parent(stripe, member);
      parents.push_back(parent == kSenderIndex ? nlohmann::json() : nlohmann::json(parent));
    }
  }
  return document.dump();
}

std::vector<HttpResource> create_page_resources(const PageDocuments& documents) {
  std::vector<HttpResource> resources{{"/overview.json", kJsonContentType, documents.produce_overview},
                                      {"/status.json", kJsonContentType, documents.produce_status},
                                      {"/trees.json", kJsonContentType, documents.produce_trees},
                                      {"/metrics", kMetricsContentType, documents.produce_metrics}};
  for (const PageFile& file : kPageFiles) resources.push_back(create_file_resource(file));
  return resources;
}

}  // namespace treecast
