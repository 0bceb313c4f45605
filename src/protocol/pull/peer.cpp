#include "protocol/pull/peer.h"

#include <utility>

#include "protocol/backoff.h"
#include "protocol/pull/pull_service.h"

namespace treecast {
namespace {

constexpr Duration kMinRetryInterval = 40ms;
constexpr Duration kMaxRetryInterval = 4 * kRefreshInterval;
/// The reply then fits into kMinPacketSize.
constexpr size_t kMaxNeedsPerQuery = 4;

}  // namespace

void Peer::mark_active() {
  if (std::ranges::count(active_peers_, this) == 0)
    active_peers_.insert(std::ranges::upper_bound(active_peers_, node_, {}, &Peer::get_node), this);
}

void Peer::add_need(const Need& need, TimePoint now) {
  mark_active();
  needs_.push_back(need);
  unanswered_time_ = std::min(unanswered_time_, now);
}

void Peer::add_request(Range range, bool may_wait) {
  mark_active();
  (may_wait ? request_.waiting : request_.immediate).insert(range);
}

void Peer::cancel_request(Range range) {
  for (RangeSet* set : {&request_.waiting, &request_.immediate}) set->erase(range);
  if (connection_) request_.cancelled.insert(range);
}

void Peer::send_messages(HoldingsQuery query, uint32_t group_stripes, TimePoint now) {
  // A silent member may not know the transfer yet.
  if (!needs_.empty() && node_ != kSenderIndex && context_.makes_offers &&
      now - unanswered_time_ >= kHeartbeatInterval + round_trip_time_ && now - offer_time_ >= kRefreshInterval) {
    offer_time_ = now;
    context_.send_offer(node_);
  }
  for (std::span rest(needs_); !rest.empty(); rest = rest.subspan(query.needs.size())) {
    query.needs.assign(rest.begin(), rest.begin() + std::min(rest.size(), kMaxNeedsPerQuery));
    context_.send(node_, query);
  }
  needs_.clear();
  if (!has_request()) return;
  if (!connection_) {
    connection_ =
        context_.environment.connector->open_connection(context_.get_address(node_), get_pull_service(context_));
    received_size_ = 0;
  }
  request_.member = context_.self;
  request_.reuse_end = query.reuse_end;
  request_.group_stripes = group_stripes;
  connection_->send_record({encode_tagged(std::exchange(request_, {}))});
  ++context_.environment.counters.requests_sent;
}

void Peer::handle_holdings(const Holdings& holdings, TimePoint now) {
  const Duration sample = std::max<Duration>(subtract_timestamps(to_timestamp(now), holdings.echoed_timestamp), 0s);
  // A timeout that is too short costs more than one that is too long, so only a decrease is smoothed.
  round_trip_time_ = std::max(sample, (round_trip_time_ + sample) / 2);
  base_round_trip_time_ = std::min(sample, base_round_trip_time_.value_or(sample));
  reply_time_ = now;
  unanswered_time_ = kInfiniteFuture;
}

std::optional<Peer::Delivery> Peer::receive_delivery(TimePoint now) {
  if (!connection_ || !connection_->may_have_input()) return std::nullopt;
  if (const uint64_t size = connection_->get_received_size(); std::exchange(received_size_, size) != size) {
    data_time_ = now;
    unanswered_time_ = kInfiniteFuture;
  }
  if (std::optional<Record> record = connection_->receive_record()) {
    std::optional<PullReply> reply = decode_tagged<PullReply>(record->message);
    if (reply && reply->offset < kMaxOffset &&
        reply->offset + record->payload.size <= context_.layout.get_run_end(reply->offset)) {
      failure_count_ = 0;
      return Delivery{std::move(*reply), std::move(record->payload)};
    }
    ++context_.environment.counters.invalid_messages;
  } else if (connection_->get_state() != ConnectionState::kClosed) {
    return std::nullopt;
  }
  // A server closes an idle connection, so the first failure is none of the node.
  if (failure_count_++ > 0)
    reconnect_time_ = now + compute_backoff(kMinRetryInterval, kMaxRetryInterval, failure_count_);
  close_connection();
  return std::nullopt;
}

void Peer::close_connection() {
  connection_.reset();
  request_ = {};
  ++close_count_;
}

TimePoint Peer::get_retry_time(TimePoint query_time) const {
  if (unsolicited_time_ > query_time) return query_time + round_trip_time_;
  const Duration silence = query_time - unanswered_time_;
  return query_time + round_trip_time_ + std::clamp(silence / 2, kMinRetryInterval, kMaxRetryInterval);
}

}  // namespace treecast
