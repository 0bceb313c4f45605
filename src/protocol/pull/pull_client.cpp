#include "protocol/pull/pull_client.h"

#include <utility>

#include "protocol/pull/pull_service.h"

namespace treecast {
namespace {

constexpr Duration kClientTimeout = 6 * kRefreshInterval;
/// The member can forward a record only once it is complete, so on a slow path a record is a part of a block.
constexpr Duration kRecordDuration = 25ms;
constexpr uint64_t kMinRecordSize = 8 * kKiB;
constexpr uint64_t kReadAheadSize = 4 * kMiB;

}  // namespace

bool PullClient::poll(const ServedLog& log, PollTimer& timer) {
  if (connection_->may_have_input()) {
    while (const std::optional<Record> record = connection_->receive_record()) {
      if (handle_request(*record, log, timer.now)) continue;
      ++context_.environment.counters.invalid_messages;
      return false;
    }
    if (connection_->get_state() == ConnectionState::kClosed) return false;
  }
  if (timer.is_due(activity_time_ + kClientTimeout, 1s)) return false;
  answer_skipped_ranges();
  queue_available_ranges(log);
  is_reading_ = false;
  return true;
}

uint64_t PullClient::send_record(const ServedLog& log, uint64_t max_size) {
  // The first records are small, since the path's rate is not yet known.
  max_size = std::max(std::min({max_size, path_rate_.get_byte_count(kRecordDuration), sent_size_ / 8}), kMinRecordSize);
  if (context_.self == kSenderIndex) has_drained_ |= connection_->get_undelivered_size() < kMinRecordSize / 4;
  const uint64_t previous_size = sent_size_;
  while (sent_size_ == previous_size && can_send()) is_reading_ = !send_next_range(log, max_size);
  return sent_size_ - previous_size;
}

UplinkPacer::Sample PullClient::take_sample() {
  const uint64_t undelivered_size = connection_->get_undelivered_size();
  const uint64_t delivered_size = std::max(Range{undelivered_size, sent_size_}.size(), delivered_size_);
  return {delivered_size - std::exchange(delivered_size_, delivered_size),
          !std::exchange(has_drained_, false) && undelivered_size > 0};
}

bool PullClient::is_fetching(StripeIndex stripe, TimePoint now) const {
  return now - request_times_[stripe] < kRefreshInterval;
}

Offset PullClient::predict_next_request(TimePoint now) const {
  Offset offset = kMaxOffset;
  for (StripeIndex stripe = 0; stripe < context_.layout.get_stripe_count(); ++stripe) {
    if (is_fetching(stripe, now) && (group_stripes_ >> stripe & 1) == 0)
      offset = std::min(offset, request_ends_[stripe]);
  }
  return offset;
}

bool PullClient::handle_request(const Record& record, const ServedLog& log, TimePoint now) {
  const std::optional<PullRequest> request = decode_tagged<PullRequest>(record.message);
  if (!request || request->member >= context_.get_member_count()) return false;
  if (connection_->get_peer_member().value_or(request->member) != request->member) return false;
  if (std::max(request->waiting.get_upper_bound(), request->immediate.get_upper_bound()) > kMaxOffset) return false;
  member_ = request->member;
  activity_time_ = now;
  group_stripes_ = request->group_stripes;
  checked_reuse_end_ = known_reuse_end_ = request->reuse_end;
  for (RangeSet* set : {&pending_, &waiting_}) {
    set->erase_all(request->cancelled);
    set->insert_all(request->waiting);
    set->insert_all(request->immediate);
  }
  for (const RangeSet* ranges : {&request->waiting, &request->immediate}) {
    for (const Range range : ranges->get_ranges()) {
      const StripeIndex stripe = context_.layout.get_stripe(range.begin);
      request_times_[stripe] = now;
      request_ends_[stripe] = range.end;
    }
    requested_end_ = std::max(requested_end_, ranges->get_upper_bound());
  }
  if (request->immediate.empty()) return true;

  answer_skipped_ranges();
  queue_available_ranges(log);
  PullReply reply;
  for (Range rest : request->immediate.get_ranges()) {
    for (Range range; !(range = waiting_.find_first_overlap(rest)).empty(); rest.begin = range.end)
      reply.refused.insert(range);
  }
  for (RangeSet* set : {&pending_, &waiting_}) set->erase_all(reply.refused);
  if (!reply.refused.empty()) send_reply(reply);
  return true;
}

void PullClient::answer_skipped_ranges() {
  const ReuseMap& reuse_map = context_.reuse_map;
  if (pending_.empty() || checked_reuse_end_ >= reuse_map.get_end()) return;
  if (!connection_->get_capabilities().contains(Capability::kReuseMap)) return;
  const Offset begin = std::max(std::exchange(checked_reuse_end_, reuse_map.get_end()), pending_.get_ranges()[0].begin);
  bool has_overlap = false;
  Range rest{begin, pending_.get_upper_bound()};
  for (Range range; !(range = reuse_map.get_ranges().find_first_overlap(rest)).empty(); rest.begin = range.end) {
    has_overlap |= !pending_.find_first_overlap(range).empty();
    for (RangeSet* set : {&pending_, &waiting_}) set->erase(range);
  }
  sent_reuse_end_ = std::max(sent_reuse_end_, known_reuse_end_);
  while (has_overlap && sent_reuse_end_ < reuse_map.get_end()) {
    const PullReply reply{.skip = reuse_map.build_skip(sent_reuse_end_, kMaxRecordMessageSize / 2)};
    sent_reuse_end_ = reply.skip->ranges.get_upper_bound();
    send_reply(reply);
  }
}

void PullClient::queue_available_ranges(const ServedLog& log) {
  Range rest{0, std::min(log.end, log.reader.get_available().get_upper_bound())};
  for (Range range; !(range = waiting_.find_first_overlap(rest)).empty();) {
    Range held = log.find_first_held(range);
    held.end = std::min(held.end, context_.layout.get_run_end(held.begin));
    rest.begin = held.empty() ? range.end : held.end;
    if (held.empty()) continue;
    waiting_.erase(held);
    if (!ready_.empty() && ready_.back().end == held.begin && held.begin % context_.layout.get_run_size() != 0) {
      ready_.back().end = held.end;
    } else {
      ready_.push_back(held);
    }
  }
}

bool PullClient::send_next_range(const ServedLog& log, uint64_t max_size) {
  Range range = pending_.find_first_overlap(ready_.front());
  if (range.empty() || !log.reader.get_available().contains(range)) {
    // The replica has discarded bytes that failed verification, and fetches them again.
    waiting_.insert(range);
    ready_.front().begin = range.empty() ? ready_.front().end : range.end;
    if (ready_.front().empty()) ready_.pop_front();
    return true;
  }
  if (!log.reader.prefetch(range)) {
    uint64_t size = 0;
    for (auto next = std::next(ready_.begin()); next != ready_.end() && (size += next->size()) <= kReadAheadSize;
         ++next) {
      if (log.reader.get_available().contains(*next)) log.reader.prefetch(*next);
    }
    return false;
  }
  range.end = std::min(range.end, range.begin + max_size);
  send_reply({range.begin, log.find_held_end(context_, range.begin, known_reuse_end_)},
             log.reader.share_payload(range));
  const bool is_repair = (group_stripes_ >> context_.layout.get_stripe(range.begin) & 1) != 0;
  context_.count_sent_bytes(is_repair ? range.size() : 0, is_repair ? 0 : range.size());
  sent_size_ += range.size();
  served_end_ = range.end;
  for (RangeSet* set : {&pending_, &waiting_}) set->erase(range);
  ready_.front().begin = range.end;
  if (ready_.front().empty()) ready_.pop_front();
  return true;
}

void PullClient::update_record_size(TimePoint now) {
  blocked_duration_ += std::max<Duration>(now - block_time_, 0s);
  has_undelivered_bytes_ = has_undelivered_bytes_ && connection_->get_undelivered_size() > 0;
  block_time_ = has_undelivered_bytes_ && !connection_->is_writable() ? now : kInfiniteFuture;
  if (sent_size_ == sampled_size_ || now - sample_time_ < 4 * kRecordDuration) return;
  path_rate_ = Rate::from_bytes(sent_size_ - std::exchange(sampled_size_, sent_size_),
                                std::exchange(blocked_duration_, 0s) + 1us);
  sample_time_ = now;
}

void PullClient::send_reply(const PullReply& reply, Payload payload) {
  has_undelivered_bytes_ = true;
  connection_->send_record({encode_tagged(reply), std::move(payload)});
}

}  // namespace treecast
