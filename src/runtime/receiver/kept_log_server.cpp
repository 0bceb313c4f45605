#include "runtime/receiver/kept_log_server.h"

#include "storage/dataset/kept_logs.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kMaxPendingRequestCount = 32;

std::vector<MessageBody> build_replies(const Path& data_directory, const MessageBody& request) {
  if (const auto* file_request = std::get_if<FrameFileRequest>(&request)) {
    std::vector<FrameFilePart> parts = read_frame_file_parts(get_posix_file_system(), data_directory, *file_request);
    return {std::move_iterator(parts.begin()), std::move_iterator(parts.end())};
  }
  try {
    return {find_kept_logs(get_posix_file_system(), data_directory, std::get<KeptLogsRequest>(request))};
  } catch (const Error&) {
    return {KeptLogs{}};  // The sender waits for an answer. The transfer then reports the error.
  }
}

}  // namespace

void KeptLogServer::handle_message(const Message& message, const Address& source_address) {
  const bool is_request =
      std::holds_alternative<KeptLogsRequest>(message.body) || std::holds_alternative<FrameFileRequest>(message.body);
  if (!is_request || pending_request_count_ == kMaxPendingRequestCount) return;
  ++pending_request_count_;
  jobs_.submit(
      executor_, [directory = data_directory_, request = message.body] { return build_replies(directory, request); },
      [this, message, source_address](std::vector<MessageBody> replies) {
        for (MessageBody& reply : replies) {
          transport_.send_message({.address = source_address}, {std::move(reply), message.transfer_id, message.origin});
        }
      });
}

}  // namespace treecast
