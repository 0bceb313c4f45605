#include "protocol/follow/log_fetcher.h"

#include <utility>

#include "protocol/pull/pull_service.h"

namespace treecast {
namespace {

/// The round trip is not measured. A credit for this one fills any path up to that length.
constexpr Duration kAssumedRoundTripTime = 200ms;
constexpr Duration kSampleInterval = 100ms;
constexpr Duration kPacingInterval = 25ms;
/// Keeps a PullRequest within kMaxRecordMessageSize.
constexpr size_t kMaxRangeCount = 2048;

}  // namespace

void LogFetcher::replace_connection(std::unique_ptr<Connection> connection) {
  connection_ = std::move(connection);
  requested_.clear();
}

void LogFetcher::poll(PollTimer& timer) {
  sample_rate(timer.now);
  if (!connection_) return;
  while (const std::optional<Record> record = connection_->receive_record()) {
    if (handle_record(*record, timer.now)) continue;
    ++context_.environment.counters.invalid_messages;
    return replace_connection(nullptr);
  }
  if (connection_->get_state() == ConnectionState::kClosed) return replace_connection(nullptr);
  missing_.apply_skips();
  // Without a base, every skipped byte would have to be requested after all.
  PullRequest request{.reuse_end = replica_.get_status().has_base ? context_.reuse_map.get_end() : kMaxOffset};
  add_requests(window_.get_backfill_window(), request, timer);
  add_requests(window_.get_live_window(), request, timer);
  // An empty request keeps the connection open.
  if (request.waiting.empty() && !timer.is_due(request_time_ + kRefreshInterval)) return;
  request_time_ = timer.now;
  timer.schedule(timer.now + kRefreshInterval);
  connection_->send_record({encode_tagged(request)});
  ++context_.environment.counters.requests_sent;
}

bool LogFetcher::handle_record(const Record& record, TimePoint now) {
  const std::optional<PullReply> reply = decode_tagged<PullReply>(record.message);
  if (!reply || reply->offset >= kMaxOffset) return false;
  const Range range{reply->offset, reply->offset + record.payload.size};
  if (!range.empty()) {
    const Range accepted = window_.find_acceptable(range);
    const uint64_t new_size =
        accepted.empty()
            ? 0
            : replica_.adopt_payload(accepted.begin,
                                     record.payload.slice({accepted.begin - range.begin, accepted.end - range.begin}));
    requested_.erase(range);
    credit_.record_delivery(range.size(), kAssumedRoundTripTime, now);
    sample_size_ += new_size;
    context_.environment.counters.payload_bytes_received += range.size();
    context_.environment.counters.duplicate_bytes_received += range.size() - new_size;
  }
  const Offset reuse_end = context_.reuse_map.get_end();
  if (!reply->skip || context_.is_stream() || !context_.reuse_map.apply_skip(*reply->skip)) return true;
  // The supplier has dropped the requests for these ranges.
  for (const Range skipped : reply->skip->ranges.get_ranges())
    requested_.erase(skipped.intersect({reuse_end, kMaxOffset}));
  return true;
}

void LogFetcher::add_requests(Range window, PullRequest& request, PollTimer& timer) {
  const Announcement& announcement = context_.get_announcement();
  const Rate max_rate = context_.is_active() ? kUnlimitedRate : announcement.catch_up_rate;
  const uint64_t max_size = std::max(max_rate.get_byte_count(kPacingInterval), kSmallBatchSize);
  while (request.waiting.get_ranges().size() < kMaxRangeCount) {
    const Range missing = missing_.find_first({requested_.get_contiguous_end(window.begin), window.end});
    if (missing.empty()) return;
    Range range = requested_.find_first_gap(missing);
    window.begin = range.empty() ? missing.end : range.begin;
    if (range.empty()) continue;
    // Requests that wait beyond the end of the log must not block an earlier range that is missing again. Requests go
    // out in groups, so that their cost follows the bytes.
    const uint64_t pending_size = requested_.count_values({0, range.begin});
    if (pending_size >= (request.waiting.empty() ? credit_.get_size() * 2 / 3 : credit_.get_size())) return;
    if (!timer.is_due(pacer_.get_ready_time())) return;
    range.end = std::min(range.end, range.begin + std::min(credit_.get_size() - pending_size, max_size));
    if (max_rate < kUnlimitedRate) pacer_.record_transmission(range.size(), max_rate, timer.now, kPacingInterval);
    for (RangeSet* set : {&requested_, &request.waiting}) set->insert(range);
    window.begin = range.end;
  }
}

void LogFetcher::sample_rate(TimePoint now) {
  if (!sample_time_) sample_time_ = now;
  if (now - *sample_time_ < kSampleInterval) return;
  rate_ = Rate::from_bytes(std::exchange(sample_size_, 0), now - *std::exchange(sample_time_, now));
  window_.resize(rate_, kAssumedRoundTripTime);
  replica_.set_buffer_capacity(window_.get_buffer_capacity());
}

}  // namespace treecast
