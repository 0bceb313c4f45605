#include "runtime/metrics/status_page.h"

#include <nlohmann/json.hpp>

namespace treecast {
namespace {

/// With the parameter, the HTTP library does not compress the body, which would occupy its only thread.
constexpr char kJsonContentType[] = "application/json; charset=utf-8";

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
          [file] { return std::string(file.contents); }};
}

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

}  // namespace

std::vector<HttpResource> create_page_resources(const std::shared_ptr<const Topology>& topology,
                                                std::function<std::string()> produce_status) {
  std::vector<HttpResource> resources{
      {"/status.json", kJsonContentType, std::move(produce_status)},
      {"/trees.json", kJsonContentType, [topology] { return format_trees(*topology); }}};
  for (const PageFile& file : kPageFiles) resources.push_back(create_file_resource(file));
  return resources;
}

}  // namespace treecast
