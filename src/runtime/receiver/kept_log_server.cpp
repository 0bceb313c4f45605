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
  const auto* logs_request = std::get_if<KeptLogsRequest>(&message.body);
  const auto* file_request = std::get_if<FrameFileRequest>(&message.body);
  if ((!logs_request && !file_request) || pending_request_count_ == kMaxPendingRequestCount) return;
  const Destination destination{.address = source_address,
                                .channel = {.dscp = logs_request ? logs_request->dscp : file_request->dscp}};
  ++pending_request_count_;
  jobs_.submit(
      executor_, [directory = data_directory_, request = message.body] { return build_replies(directory, request); },
      [this, message, destination](std::vector<MessageBody> replies) {
        for (MessageBody& reply : replies) {
          transport_.send_message(destination, {std::move(reply), message.transfer_id, message.origin});
        }
      });
}

}  // namespace treecast
