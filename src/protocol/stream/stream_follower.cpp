#include "protocol/stream/stream_follower.h"

namespace treecast {
namespace {

/// Several minutes of statements. Beyond that, the lag is overestimated.
constexpr size_t kMaxStatementCount = 1024;

}  // namespace

void StreamFollower::handle_heartbeat(const Heartbeat& heartbeat, TimePoint now) {
  StreamState& known = context_.sender.stream;
  const StreamState& stated = heartbeat.sender.stream;
  const uint64_t input_offset = std::max(known.input_offset, stated.input_offset);
  if (stated.released_offset > known.released_offset) known = stated;
  known.input_offset = input_offset;

  const uint64_t time_us = heartbeat.answered_query_time_us;
  if (time_us == 0 || time_us > static_cast<uint64_t>(now.time_since_epoch() / 1us)) return;
  const TimePoint time{std::chrono::microseconds(time_us)};
  if (time <= context_.statement_time) return;
  context_.statement_time = time;
  if (statements_.size() == kMaxStatementCount) statements_.pop_back();
  statements_.push_back({time, input_offset});
}

void StreamFollower::poll() {
  const ReplicaStatus& status = replica_.get_status();
  if (!status.is_open || status.failure) return;
  for (; !statements_.empty() && statements_.front().input_offset <= status.durable_content_size;
       statements_.pop_front()) {
    complete_time_ = statements_.front().time;
  }
  if (status.durable_run_id == 0) return;
  const StreamState& stated = context_.sender.stream;
  if (status.durable_run_id == context_.get_announcement().final_run_id) {
    replica_.record_release(status.durable_content_size, /*is_end=*/status.published_digest.has_value());
  } else if (status.durable_run_id == stated.released_run_id) {
    replica_.record_release(std::min(status.durable_content_size, stated.released_offset), /*is_end=*/false);
  }
}

}  // namespace treecast
