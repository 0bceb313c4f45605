#include "protocol/stream/late_joiner.h"

#include <utility>

#include "protocol/head/announcer.h"

namespace treecast {
namespace {

constexpr Duration kStallTimeout = 300ms;
constexpr Duration kQueryInterval = 200ms;
constexpr Duration kSearchInterval = 1s;
/// How long a silent node, which may retain the needed bytes, is awaited if most have replied, and otherwise.
constexpr Duration kReplyTimeout = 1500ms;
constexpr Duration kOutageTimeout = 10s;
/// Covers reopening the replica and finding parents.
constexpr Duration kStartUpTime = 2s;
constexpr uint64_t kMinRepeatedMargin = kMiB;

}  // namespace

void LateJoiner::handle_message(const Message& message, TimePoint /*now*/) {
  if (!search_) return;
  const auto* reply = std::get_if<ExtentReply>(&message.body);
  if (reply == nullptr || reply->token != search_->token || !search_->extents.contains(message.origin)) return;
  search_->extents[message.origin] = reply->extent;
  const std::optional<Signed<ReleasePoint>>& point = reply->release_point;
  if (point && point->value.transfer_id == context_.get_announcement().transfer.id && point->verify(verifier_)) {
    search_->proven_release_offset = std::max(search_->proven_release_offset, point->value.offset);
  }
}

void LateJoiner::poll(PollTimer& timer) {
  if (!context_.is_stream()) return;
  const ReplicaStatus& status = replica_.get_status();
  const Offset needed_offset = replica_.get_received().get_contiguous_end(0);
  const bool is_released = is_concluded() || needed_offset < context_.sender.release_offset;
  if (!is_released && needed_offset > status.retained_begin) entry_margin_ = 0;
  const bool is_waiting = is_released && status.is_open && !status.failure && !status.published_digest &&
                          status.spool_state != SpoolState::kUnread;
  if (std::exchange(needed_offset_, needed_offset) != needed_offset || !is_waiting) {
    search_.reset();
    search_time_ = kInfiniteFuture;
  }
  if (!is_waiting) return;
  // The release point shows how fast neighbours trim. The sender's rate is zero between bursts.
  if (search_time_ == kInfiniteFuture) stall_start_ = {timer.now, context_.sender.release_offset};
  if (search_time_ == kInfiniteFuture) search_time_ = timer.now + kStallTimeout;
  if (!timer.is_due(search_time_)) return;
  const uint64_t released_size = std::min(Range{stall_start_.release_offset, context_.sender.release_offset}.size(),
                                          kUnlimitedRate.get_byte_count(1s));
  entry_margin_ = std::max(entry_margin_,
                           Rate::from_bytes(released_size, timer.now - stall_start_.time).get_byte_count(kStartUpTime));
  if (!search_) start_search(timer.now);
  if (!poll_search(timer)) return;
  search_.reset();
  timer.renew_if_due(search_time_, kSearchInterval);
}

void LateJoiner::start_search(TimePoint now) {
  search_.emplace(context_.generate_token(), now);
  for (const MemberIndex neighbour : find_neighbours(*context_.topology, context_.self)) search_->extents[neighbour];
  if (is_concluded()) search_->proven_release_offset = kMaxOffset;
}

bool LateJoiner::poll_search(PollTimer& timer) {
  std::optional<ObjectFetcher>& fetcher = search_->header_fetcher;
  if (!fetcher) {
    if (is_retained()) return true;
    if (!poll_queries(timer)) return false;
    // The sender comes last, so that a stall of the whole fleet does not reach it.
    if (!is_concluded() && search_->extents.try_emplace(kSenderIndex).second) {
      search_->query_time = kInfinitePast;
      poll_queries(timer);
      return false;
    }
    const std::optional<MemberIndex> supplier = select_supplier();
    if (!supplier) return true;
    const LogExtent& extent = *search_->extents[*supplier];
    fetcher.emplace(context_.environment,
                    describe_header_fetch(context_, *supplier, extent.entry_offset, extent.retained.end), timer.now);
  }
  if (!fetcher->poll(timer)) return false;
  if (const std::optional<uint64_t> first_offset = replica_.skip_to_frame(fetcher->get_begin(), fetcher->get_bytes())) {
    context_.write_log(LogLevel::kWarning,
                       "joining the stream at offset {}: no reachable node retains the bytes before", *first_offset);
  }
  entry_margin_ = std::clamp(2 * entry_margin_, kMinRepeatedMargin, kMaxOffset);
  return true;
}

bool LateJoiner::poll_queries(PollTimer& timer) {
  const bool is_query_due = timer.renew_if_due(search_->query_time, kQueryInterval);
  size_t silent_count = 0;
  bool is_sender_silent = false;
  for (const auto& [node, extent] : search_->extents) {
    // Replies are renewed, because their entries expire while a silent node is awaited.
    if (is_query_due && !(extent && node == kSenderIndex)) {
      context_.send(node, ExtentQuery{.token = search_->token, .entry_margin = entry_margin_});
    }
    if (extent) continue;
    ++silent_count;
    is_sender_silent |= node == kSenderIndex;
  }
  const bool is_outage = is_sender_silent || 2 * silent_count > search_->extents.size();
  return silent_count == 0 || timer.is_due(search_->start_time + (is_outage ? kOutageTimeout : kReplyTimeout) +
                                           (is_sender_silent ? kReplyTimeout : 0s));
}

bool LateJoiner::is_retained() const {
  return std::ranges::any_of(search_->extents, [&](const auto& entry) {
    return entry.second && entry.second->retained.contains(needed_offset_);
  });
}

std::optional<MemberIndex> LateJoiner::select_supplier() const {
  std::optional<MemberIndex> supplier;
  Range candidates{needed_offset_ + 1, search_->proven_release_offset + 1};
  for (const auto& [node, extent] : search_->extents) {
    if (!extent || !extent->retained.intersect(candidates).contains(extent->entry_offset)) continue;
    candidates.end = extent->entry_offset;
    supplier = node;
  }
  return supplier;
}

}  // namespace treecast
