#include "protocol/follow/follow_link.h"

#include <utility>

namespace treecast {

FollowLink::FollowLink(Environment& environment, const Address& address, Service service,
                       const ObjectReference& known_state, Duration timeout)
    : environment_(&environment),
      address_(address),
      service_(std::move(service)),
      timeout_(timeout),
      connection_(environment.connector->open_connection(address, service_)),
      request_{.state = known_state, .state_offset = known_state.size} {}

void FollowLink::send_request(FollowRequest request, PollTimer& timer) {
  request.state = request_.state;
  request.state_offset = request_.state_offset;
  request_ = std::move(request);
  connection_->send_record({encode_tagged(request_)});
  is_awaiting_reply_ = true;
  request_time_ = progress_time_ = timer.now;
  timer.schedule(timer.now + timeout_);
}

std::optional<FollowLink::Reply> FollowLink::poll(PollTimer& timer) {
  if (!connection_) return std::nullopt;
  if (const uint64_t size = connection_->get_received_size(); std::exchange(received_size_, size) != size)
    progress_time_ = timer.now;
  const std::optional<Record> record = connection_->receive_record();
  if (!record) {
    if (connection_->get_state() == ConnectionState::kClosed ||
        (is_awaiting_reply_ && timer.is_due(progress_time_ + timeout_)))
      connection_.reset();
    return std::nullopt;
  }
  std::optional<FollowStatus> status = decode_tagged<FollowStatus>(record->message);
  if (!std::exchange(is_awaiting_reply_, false) || !status || !append_record_part(*status, record->payload)) {
    ++environment_->counters.invalid_messages;
    connection_.reset();
    return std::nullopt;
  }
  if (status->state.size == 0) return Reply{std::move(*status)};
  if (request_.state_offset < request_.state.size) {
    send_request(request_, timer);
    return std::nullopt;
  }
  return Reply{std::move(*status), record_.empty() ? std::nullopt : std::optional(std::exchange(record_, {}))};
}

bool FollowLink::append_record_part(const FollowStatus& status, const Payload& payload) {
  if (status.state.size == 0) return true;
  if (std::exchange(request_.state, status.state) != status.state) {
    request_.state_offset = 0;
    record_.clear();
  }
  const uint64_t missing_size = status.state.size - request_.state_offset;
  if (status.state.size > kMaxEncodedRosterSize || status.state_offset != request_.state_offset ||
      payload.size > missing_size || (payload.size == 0 && missing_size > 0))
    return false;
  for (const SharedBytes& piece : payload.pieces) record_.insert(record_.end(), piece.bytes.begin(), piece.bytes.end());
  request_.state_offset += payload.size;
  return true;
}

}  // namespace treecast
