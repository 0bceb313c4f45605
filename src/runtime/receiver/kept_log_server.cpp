#include "runtime/receiver/kept_log_server.h"

#include "protocol/objects/object_responder.h"
#include "storage/dataset/kept_logs.h"
#include "storage/fs/posix_file_system.h"
#include "storage/replica/label_log.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kMaxPendingRequestCount = 32;

KeptLogs build_reply(const Path& data_directory, const KeptLogsRequest& request, uint64_t seed) {
  try {
    if (request.is_label_search) return find_label_log(get_posix_file_system(), data_directory, request, seed);
    return find_kept_logs(get_posix_file_system(), data_directory, request);
  } catch (const Error&) {
    return {.has_error = true};  // The sender waits for an answer. The transfer then reports the error.
  }
}

}  // namespace

void KeptLogServer::handle_message(const Message& message, const Address& source_address) {
  if (pending_request_count_ == kMaxPendingRequestCount) return;
  if (const auto* request = std::get_if<KeptLogsRequest>(&message.body)) {
    const Destination destination{.address = source_address, .channel = {.dscp = request->dscp}};
    ++pending_request_count_;
    jobs_.submit(
        executor_, std::bind_front(build_reply, data_directory_, *request, environment_.generate_random()),
        [this, message, destination](KeptLogs logs) {
          environment_.transport.send_message(destination, {std::move(logs), message.transfer_id, message.origin});
        });
  }
  const auto* query = std::get_if<ObjectQuery>(&message.body);
  if (query == nullptr || query->object.kind != ObjectKind::kFrameFile) return;
  const std::optional<ObjectResponder> accepted = ObjectResponder::accept_sender_query(
      environment_, verifier_.with_name(query->object.name), message, source_address);
  if (!accepted) return;
  ++pending_request_count_;
  jobs_.submit(
      executor_,
      [directory = data_directory_, query = *query] {
        return read_frame_file(get_posix_file_system(), directory, query);
      },
      [accepted](const std::map<Offset, Bytes>& parts) {
        ObjectResponder responder = *accepted;
        for (const auto& [offset, bytes] : parts) responder.send_bytes(bytes, offset);
      });
}

}  // namespace treecast
