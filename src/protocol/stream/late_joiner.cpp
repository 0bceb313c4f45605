#include "protocol/stream/late_joiner.h"

#include <utility>

#include "protocol/head/announcer.h"
#include "protocol/stream/archives.h"

namespace treecast {
namespace {

constexpr Duration kStallTimeout = 300ms;
constexpr Duration kQueryInterval = 200ms;
constexpr Duration kSearchInterval = 1s;
/// How long a node that may retain the needed bytes is awaited, if it is silent, has failed or repairs its copy.
constexpr Duration kSilenceTimeout = 60s;
/// How long each search awaits a node beyond that.
constexpr Duration kReplyTimeout = 1500ms;
/// After this time without a query, a silent node may have been back.
constexpr Duration kMaxQueryGap = 10s;
constexpr uint64_t kMinCorruptFrameCount = 3;
/// Holds a damaged frame and the next one.
constexpr uint64_t kFrameCheckSize = 3 * kMiB;
/// Covers reopening the replica and finding parents.
constexpr Duration kStartUpTime = 2s;
constexpr uint64_t kMinRepeatedMargin = kMiB;

}  // namespace

void LateJoiner::handle_message(const Message& message, TimePoint /*now*/) {
  const auto* reply = std::get_if<ExtentReply>(&message.body);
  if (reply == nullptr) return;
  std::optional<LogExtent> extent = reply->extent;
  // A node serves nothing beyond its own damaged frame until it has repaired it.
  if (extent && extent->is_damaged && extent->retained.end < needed_offset_ &&
      needed_offset_ <= extent->last_frame_offset) {
    extent.reset();
  }
  if (extent) silence_start_times_.erase(message.origin);
  if (!search_ || reply->token != search_->token || !search_->extents.contains(message.origin)) return;
  if (extent) exclude_damage(message.origin, *extent);
  search_->extents[message.origin] = extent;
  const std::optional<Signed<ReleasePoint>>& point = reply->release_point;
  if (point && point->value.transfer_id == context_.get_announcement().transfer.id && point->verify(verifier_)) {
    search_->proven_release_offset = std::max(search_->proven_release_offset, point->value.offset);
  }
}

void LateJoiner::poll(PollTimer& timer) {
  if (!context_.is_stream()) return;
  const ReplicaStatus& status = replica_.get_status();
  if (std::exchange(consumed_end_, status.consumed_end) != status.consumed_end) {
    corrupt_frame_count_ = status.corrupt_frame_count;
    intact_offsets_.clear();
  }
  // The bytes of a damaged frame arrive again and again, which is no progress.
  const Offset needed_offset = is_frame_suspect() ? consumed_end_ : replica_.get_received().get_contiguous_end(0);
  const bool lacks_released_bytes = is_released(context_, needed_offset);
  if (!lacks_released_bytes && needed_offset > status.retained_begin) entry_margin_ = 0;
  const bool is_waiting = lacks_released_bytes && status.is_open && !status.failure && !status.published_digest &&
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
  for (const MemberIndex archive : list_archives(context_)) search_->extents[archive];
  if (is_concluded()) search_->proven_release_offset = kMaxOffset;
}

bool LateJoiner::poll_search(PollTimer& timer) {
  std::optional<ObjectFetcher>& fetcher = search_->header_fetcher;
  if (!fetcher) {
    if (const std::optional<MemberIndex> holder = find_holder())
      return !is_frame_suspect() || poll_frame_check(*holder, timer);
    if (!poll_queries(timer)) return false;
    // The gap begins at durable_end, which after a restart has yet to reach the end of the stored frames.
    if (const ReplicaStatus& status = replica_.get_status();
        status.is_loading || status.durable_end < status.consumed_end)
      return false;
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
  if (std::exchange(last_query_time_, timer.now) + kMaxQueryGap < timer.now) silence_start_times_.clear();
  silence_deadline_ = kInfinitePast;
  for (const auto& [node, extent] : search_->extents) {
    // Replies are renewed, because their entries expire while a silent node is awaited.
    if (is_query_due && !(extent && node == kSenderIndex)) {
      context_.send(node, ExtentQuery{.token = search_->token, .entry_margin = entry_margin_});
    }
    if (extent) continue;
    const TimePoint silence_start_time = silence_start_times_.try_emplace(node, timer.now).first->second;
    silence_deadline_ = std::max(silence_deadline_, silence_start_time + kSilenceTimeout);
  }
  return silence_deadline_ == kInfinitePast ||
         timer.is_due(std::max(silence_deadline_, search_->start_time + kReplyTimeout));
}

bool LateJoiner::poll_frame_check(MemberIndex holder, PollTimer& timer) {
  std::optional<ObjectFetcher>& fetcher = search_->frame_fetcher;
  LogExtent& extent = *search_->extents[holder];
  if (std::exchange(search_->checked_node, holder) != holder || !fetcher) {
    ObjectFetcher::Inputs inputs = describe_header_fetch(context_, holder, needed_offset_, extent.retained.end);
    inputs.range.end = std::min(needed_offset_ + kFrameCheckSize, extent.retained.end);
    fetcher.emplace(context_.environment, inputs, timer.now);
  }
  if (!fetcher->poll(timer)) return false;
  if (!fetcher->is_complete()) return true;
  const std::optional<Offset> intact_offset = replica_.find_intact_frame(needed_offset_, fetcher->get_bytes());
  if (intact_offset == needed_offset_) {
    corrupt_frame_count_ = replica_.get_status().corrupt_frame_count;
    return true;
  }
  context_.write_log(LogLevel::kWarning, "{} holds a damaged frame at log offset {}", context_.get_name(holder),
                     needed_offset_);
  intact_offsets_[holder] = intact_offset.value_or(extent.retained.end);
  exclude_damage(holder, extent);
  timer.schedule(timer.now);
  return false;
}

bool LateJoiner::is_frame_suspect() const {
  return replica_.get_status().corrupt_frame_count >= corrupt_frame_count_ + kMinCorruptFrameCount;
}

std::optional<MemberIndex> LateJoiner::find_holder() const {
  for (const auto& [node, extent] : search_->extents) {
    if (extent && extent->retained.contains(needed_offset_)) return node;
  }
  return std::nullopt;
}

void LateJoiner::exclude_damage(MemberIndex node, LogExtent& extent) const {
  const auto entry = intact_offsets_.find(node);
  if (entry == intact_offsets_.end()) return;
  extent.retained.begin = std::max(extent.retained.begin, entry->second);
  extent.entry_offset = std::max(extent.entry_offset, entry->second);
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
