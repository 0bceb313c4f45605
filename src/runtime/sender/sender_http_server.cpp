#include "runtime/sender/sender_http_server.h"

#include "runtime/control/control_client.h"
#include "runtime/metrics/prometheus_format.h"
#include "runtime/metrics/status_page.h"

namespace treecast {

std::unique_ptr<HttpServer> start_sender_http_server(const SendConfiguration& configuration,
                                                     const std::filesystem::path& transfer_directory) {
  if (!configuration.metrics_address) return nullptr;
  const auto query_status = [transfer_directory] {
    const std::optional<std::string> reply = query_control_socket(transfer_directory, {"status"});
    if (!reply) throw Error("the network thread does not answer");
    return *reply;
  };
  std::vector<HttpResource> resources = create_page_resources(configuration.topology, query_status);
  resources.push_back(
      {"/metrics", kMetricsContentType, [query_status] { return format_metrics(parse_send_status(query_status())); }});
  return std::make_unique<HttpServer>(*configuration.metrics_address, resources);
}

}  // namespace treecast
