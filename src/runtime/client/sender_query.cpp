#include "runtime/client/sender_query.h"

#include <fmt/format.h>

#include "runtime/control/control_client.h"
#include "runtime/log.h"
#include "runtime/sender/send_archive.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/error.h"

namespace treecast {

SendStatus query_send_status(const SenderStateSummary& summary) {
  if (const auto reply = query_control_socket(summary.directory, {"status"})) return parse_send_status(*reply);
  SendStatus status = load_final_status(summary);
  if (status.state == "interrupted" && is_control_socket_open(summary.directory)) status.state = "unresponsive";
  return status;
}

std::optional<SendReport> load_report(const Path& path) {
  try {
    return parse_send_report(as_text(read_file(get_posix_file_system(), path).value_or(Bytes{})));
  } catch (const Error& error) {
    write_log(LogSeverity::kWarning, fmt::format("skipping the report {}: {}", path.string(), error.what()));
    return std::nullopt;
  }
}

}  // namespace treecast
