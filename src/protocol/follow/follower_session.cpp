#include "protocol/follow/follower_session.h"

#include <utility>

#include "protocol/backoff.h"
#include "protocol/follow/follow_service.h"

namespace treecast {
namespace {

/// A supplier that delivers nothing for this long, although the member has the next byte, has failed. A peer may need
/// half of it to find a supplier of its own.
constexpr Duration kStallTimeout = 6s;
constexpr Duration kPeerPenalty = 1min;
constexpr Duration kMinSearchInterval = 100ms;
constexpr Duration kMaxSearchInterval = 2s;
/// While the member supplies the follower, it keeps looking for a peer.
constexpr Duration kMinPeerSearchInterval = 2s;
constexpr Duration kMaxPeerSearchInterval = 2min;
constexpr size_t kMaxPeerCount = 9;
/// Peers that are up to this far behind are served from RAM.
constexpr uint64_t kCacheSize = 16 * kMiB;

}  // namespace

FollowerSession::FollowerSession(Environment& environment, const Signed<Announcement>& announcement, Replica& replica,
                                 Upstream& upstream, TimePoint now)
    : context_(create_follow_context(environment, announcement)),
      replica_(replica),
      upstream_(upstream),
      stream_follower_(context_, replica, now),
      fetcher_(context_, replica),
      corrupt_frame_count_(replica.get_status().corrupt_frame_count) {}

std::optional<FollowerNeed> FollowerSession::get_need() const {
  const ReplicaStatus& status = replica_.get_status();
  const Announcement& announcement = context_.get_announcement();
  if (status.published_digest || status.withheld_digest || status.is_publishable || status.failure ||
      status.is_aborted(announcement.phase) || announcement.is_fenced)
    return std::nullopt;
  return FollowerNeed{announcement.transfer.id, announcement.generation, fetcher_.get_needed_offset(), entry_margin_};
}

const FollowedLogStatus* FollowerSession::find_log_status() const {
  const FollowStatus* const status = upstream_.get_status();
  const Announcement& announcement = context_.get_announcement();
  return status && status->log && status->log->need.transfer_id == announcement.transfer.id &&
                 status->log->need.generation == announcement.generation
             ? &*status->log
             : nullptr;
}

void FollowerSession::handle_status(TimePoint now) {
  const FollowedLogStatus* const log = find_log_status();
  if (!log || !context_.is_stream()) return;
  if (log->hears_sender) context_.tick_time = now;
  if (log->hears_sender && log->release_offset <= log->need.offset) entry_margin_ = 0;
  context_.sender.release_offset = std::clamp(log->release_offset, context_.sender.release_offset, kMaxOffset);
  Heartbeat heartbeat;
  heartbeat.sender.stream = log->stream;
  heartbeat.answered_query_time_us = log->answered_query_time_us;
  stream_follower_.handle_heartbeat(heartbeat, now);
}

void FollowerSession::poll(PollTimer& timer) {
  stream_follower_.poll();
  if (context_.get_announcement().phase == TransferPhase::kConcluded) context_.sender.release_offset = kMaxOffset;
  if (context_.sender.release_offset > 0) replica_.release(context_.sender.release_offset);
  replica_.set_cache_begin(Range{kCacheSize, replica_.get_available().get_upper_bound()}.size());
  if (!get_need()) {
    fetcher_.replace_connection(nullptr);
    search_.reset();
  }
  fetcher_.poll(timer);
  if (!fetcher_.is_connected() && std::exchange(supplier_, std::nullopt)) {
    search_.reset();
    failed_search_count_ = 0;
  }
  if (!get_need()) return;
  if (supplier_) review_supplier(timer);
  if (!supplier_ && failed_search_count_ > 0) skip_trimmed_bytes();
  if (!search_) start_search(timer);
  if (!search_ || !search_->poll(timer)) return;
  finish_search(timer.now);
  timer.schedule(timer.now);
}

void FollowerSession::review_supplier(PollTimer& timer) {
  const uint64_t corrupt_count = replica_.get_status().corrupt_frame_count;
  if (const uint64_t previous_count = std::exchange(corrupt_frame_count_, corrupt_count);
      previous_count < corrupt_count) {
    context_.environment.counters.corrupt_frames += corrupt_count - previous_count;
    return abandon_supplier("has supplied a frame that fails verification", timer.now);
  }
  // The member's present order of its followers has no cycle, but a mix with an earlier order may.
  const FollowLink* const member = upstream_.get_link();
  if (member && member->get_address() != supplier_->address &&
      std::ranges::count(upstream_.get_status()->peers, supplier_->address) == 0) {
    fetcher_.replace_connection(nullptr);
    return timer.schedule(timer.now);
  }
  const Offset offset = fetcher_.get_needed_offset();
  const FollowedLogStatus* const log = find_log_status();
  const bool is_due =
      log && log->need.offset == offset && (log->is_held || log->retained_begin > 0) && fetcher_.is_requested(offset);
  if (stall_.update(is_due, timer.now) >= kStallTimeout) abandon_supplier("delivers nothing", timer.now);
}

void FollowerSession::abandon_supplier(const std::string& cause, TimePoint now) {
  const FollowLink* const member = upstream_.get_link();
  if (supplier_->kind == SupplierKind::kPeer) {
    context_.write_log(LogLevel::kWarning, "the follower at {} {}", supplier_->address.to_string(), cause);
    peer_penalty_ends_[supplier_->address] = now + kPeerPenalty;
  } else if (member && member->get_address() == supplier_->address) {
    upstream_.abandon_member(cause, now);
  }
  fetcher_.replace_connection(nullptr);
  supplier_.reset();
  search_.reset();
  failed_search_count_ = 0;
}

void FollowerSession::start_search(PollTimer& timer) {
  const FollowLink* const member = upstream_.get_link();
  if (!member || (supplier_ && (supplier_->kind == SupplierKind::kPeer || upstream_.get_status()->peers.empty())))
    return;
  const Duration interval = supplier_
                                ? compute_backoff(kMinPeerSearchInterval, kMaxPeerSearchInterval, failed_search_count_)
                                : compute_backoff(kMinSearchInterval, kMaxSearchInterval, failed_search_count_);
  if (!timer.is_due(search_time_ + interval)) return;
  search_time_ = timer.now;
  std::erase_if(peer_penalty_ends_, [&](const auto& entry) { return entry.second <= timer.now; });
  std::vector<Address> addresses;
  for (const Address& peer : upstream_.get_status()->peers) {
    if (!peer_penalty_ends_.contains(peer) && addresses.size() < kMaxPeerCount) addresses.push_back(peer);
  }
  searched_member_ = member->get_address();
  if (!supplier_) addresses.push_back(searched_member_);
  const TransferIdentity& transfer = context_.get_announcement().transfer;
  search_.emplace(context_.environment, addresses, member->get_service(),
                  FollowRequest{FollowPurpose::kFetch, transfer.kind, transfer.name, get_need()}, timer.now);
}

void FollowerSession::finish_search(TimePoint now) {
  if (FollowLink* const link = search_->find_result()) {
    const bool is_member = link->get_address() == searched_member_;
    supplier_ = {link->get_address(), is_member ? SupplierKind::kMember : SupplierKind::kPeer};
    fetcher_.replace_connection(link->take_connection());
    stall_ = {};
    failed_search_count_ = 0;
    corrupt_frame_count_ = replica_.get_status().corrupt_frame_count;
    context_.write_log(LogLevel::kInfo, "fetching from the {} at {}", is_member ? "member" : "follower",
                       supplier_->address.to_string());
  } else {
    ++failed_search_count_;
  }
  search_.reset();
  search_time_ = now;
}

void FollowerSession::skip_trimmed_bytes() {
  const FollowedLogStatus* const log = find_log_status();
  const ReplicaStatus& status = replica_.get_status();
  // The gap begins at durable_end, which after a restart has yet to reach the end of the stored frames.
  if (!log || !context_.is_stream() || !upstream_.is_need_trimmed_everywhere() ||
      log->need.offset != fetcher_.get_needed_offset() || log->entry_offset <= log->need.offset || status.is_loading ||
      status.durable_end < status.consumed_end)
    return;
  const std::optional<uint64_t> first_offset = replica_.skip_to_frame(log->entry_offset, log->entry_header);
  if (!first_offset) return;
  context_.write_log(LogLevel::kWarning, "joining the stream at offset {}: no reachable node retains the bytes before",
                     *first_offset);
  entry_margin_ = std::clamp(2 * entry_margin_, kMiB, kMaxOffset);
  search_.reset();
  failed_search_count_ = 0;
}

void FollowerSession::complete_snapshot(TransferSnapshot& snapshot, TimePoint now) const {
  if (fetcher_.is_connected()) snapshot.receive_rate = fetcher_.get_rate();
  if (replica_.get_status().spool_state == SpoolState::kUnread) snapshot.cause = RateLimitCause::kSpoolUnread;
  snapshot.stream = context_.sender.stream;
  if (context_.statement_time != kInfinitePast) snapshot.statement_age = now - context_.statement_time;
  snapshot.lag = now - stream_follower_.get_complete_time();
}

}  // namespace treecast
