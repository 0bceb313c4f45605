#include "protocol/pull/puller.h"

#include <utility>

namespace treecast {

Puller::Puller(const TransferContext& context, const Replica& replica, const MissingBytes& missing,
               BudgetAccount& account)
    : context_(context),
      replica_(replica),
      missing_(missing),
      token_(context.generate_token()),
      account_(account),
      live_(context, peers_, missing, account, kLive),
      receptions_(context.layout.get_stripe_count(), GroupReception::kUnknown),
      corrupt_frame_count_(replica.get_status().corrupt_frame_count) {}

void Puller::visit_cursors(const auto& visit) {
  visit(live_);
  if (backfill_) visit(*backfill_);
}

void Puller::handle_holdings(const Holdings& holdings, MemberIndex origin, TimePoint now) {
  if (holdings.token != token_) return handle_unsolicited_message(origin, now);
  Peer* const peer = peers_.find_peer(origin);
  if (peer == nullptr) return;
  peer->handle_holdings(holdings, now);
  for (const StripeHoldings& entry : holdings.stripes) {
    Cursor* const cursor = entry.need.cursor_index == kLive ? &live_ : backfill_ ? &*backfill_ : nullptr;
    if (cursor == nullptr) continue;
    cursor->get_lanes()[context_.layout.get_stripe(entry.need.offset)].handle_holdings(origin, entry, now);
    cursor->request_review();
  }
}

void Puller::handle_unsolicited_message(MemberIndex origin, TimePoint now) {
  Peer* const peer = peers_.find_peer(origin);
  if (peer != nullptr && peer->handle_unsolicited_message(now))
    visit_cursors([](Cursor& cursor) { cursor.request_review(); });
}

void Puller::handle_overdue_need(const Need& need, TimePoint now) {
  Lane& lane = live_.get_lanes()[context_.layout.get_stripe(need.offset)];
  const Candidate* const parent = lane.get_router().get_parent();
  if (!parent || need.offset < lane.get_needed_offset() ||
      now - kOverdueDelay < std::max(parent->query_time, parent->peer.get_data_time()) ||
      parent->query_time > parent->reply_time)
    return;
  lane.expedite_query();
  live_.request_review();
}

void Puller::receive_records(const Sink& sink, TimePoint now) {
  // A delivery cancels requests only at its own peer, so the list does not change.
  for (Peer* const active_peer : peers_.get_active_peers()) {
    Peer& peer = *active_peer;
    const uint64_t close_count = peer.get_close_count();
    while (const std::optional<Peer::Delivery> delivery = peer.receive_delivery(now))
      handle_delivery(peer, *delivery, sink, now);
    if (peer.get_close_count() != close_count) visit_cursors([](Cursor& cursor) { cursor.request_review(); });
  }
}

void Puller::handle_delivery(const Peer& peer, const Peer::Delivery& delivery, const Sink& sink, TimePoint now) {
  const auto& [reply, payload] = delivery;
  const StripeLayout& layout = context_.layout;
  if (context_.is_remote(peer.get_node())) context_.counters.ingress_size += payload.size;
  if (payload.size > 0) sink.handle_payload(reply.offset, payload);
  if (reply.skip) sink.handle_skip(*reply.skip);
  visit_cursors([&](Cursor& cursor) {
    std::deque<Lane>& lanes = cursor.get_lanes();
    const Range range{delivery.reply.offset, delivery.reply.offset + delivery.payload.size};
    lanes[layout.get_stripe(range.begin)].handle_delivery(peer.get_node(), range, delivery.reply.held_end, now);
    for (const Range refused : delivery.reply.refused.get_ranges()) {
      for (Lane& lane : lanes) lane.handle_refusal(peer.get_node(), refused);
    }
    if (delivery.reply.skip) cursor.request_review();
  });
}

void Puller::poll(const CursorDemand& live, const CursorDemand& backfill, PollTimer& timer) {
  detect_discards(timer.now);
  // The sender resumes from what its children hold, which they know only once their replicas are open.
  if (live_.get_window().empty() && !live.window.empty()) {
    for (Lane& lane : live_.get_lanes()) lane.expedite_query();
  }
  // The cursors share their connections, so one's late cancellation would void the other's request for the same bytes.
  if (!backfill.window.empty()) {
    for (Lane& lane : live_.get_lanes()) lane.cancel_requests(backfill.window);
  }
  if (backfill_) {
    for (Lane& lane : backfill_->get_lanes()) lane.cancel_requests(live.window);
  }
  live_.poll(live, timer);
  if (!backfill.window.empty()) {
    if (!backfill_) backfill_.emplace(context_, peers_, missing_, account_, kBackfill);
    backfill_->poll(backfill, timer);
  } else if (backfill_) {
    for (Lane& lane : backfill_->get_lanes()) lane.cancel_all_requests();
    backfill_.reset();
    live_.request_review();
  }
  for (Peer* const peer : peers_.get_active_peers()) {
    if (!peer->has_messages()) continue;
    peer->send_messages({.token = token_,
                         .timestamp = to_timestamp(timer.now),
                         .revision = context_.get_announcement().get_revision(),
                         .roster_tag = context_.roster_tag,
                         .reuse_end = context_.reuse_map.get_end(),
                         .received_end = replica_.get_received().get_upper_bound(),
                         .group = build_group_report(peer->get_node())},
                        live.group_stripes, timer.now);
  }
  peers_.remove_inactive_peers();
}

void Puller::set_reception(StripeIndex stripe, GroupReception reception) {
  if (std::exchange(receptions_[stripe], reception) == reception) return;
  live_.get_lanes()[stripe].expedite_query();
  live_.request_review();
}

bool Puller::forgive_neighbours(TimePoint now) {
  bool has_forgiven = false;
  for (Lane& lane : (backfill_ ? *backfill_ : live_).get_lanes()) {
    std::deque<Candidate>& candidates = lane.get_router().get_candidates();
    const auto is_far_supplier = [&](const Candidate& candidate) {
      return candidate.get_distance() > Distance::kRack && candidate.requested.contains_value(lane.get_needed_offset());
    };
    if (std::ranges::none_of(candidates, is_far_supplier)) continue;
    for (Candidate& candidate : candidates) {
      if (candidate.get_distance() <= Distance::kRack) candidate.penalty_end = std::min(candidate.penalty_end, now);
    }
    lane.cancel_all_requests();
    has_forgiven = true;
  }
  return has_forgiven;
}

void Puller::detect_discards(TimePoint now) {
  const ReplicaStatus& status = replica_.get_status();
  const uint64_t corrupt_count =
      status.corrupt_frame_count - std::exchange(corrupt_frame_count_, status.corrupt_frame_count);
  const bool has_rejection = std::exchange(literal_end_, status.literal_end) != status.literal_end;
  if (corrupt_count == 0 && !has_rejection) return;
  context_.environment.counters.corrupt_frames += corrupt_count;
  visit_cursors([&](Cursor& cursor) {
    cursor.request_review();
    if (corrupt_count == 0) return;
    for (Lane& lane : cursor.get_lanes()) lane.handle_corruption(now);
  });
}

GroupReport Puller::build_group_report(MemberIndex node) const {
  std::array<uint32_t, static_cast<size_t>(GroupReception::kMaxValue) + 1> masks{};
  for (StripeIndex stripe = 0; stripe < receptions_.size(); ++stripe) {
    const Candidate* const parent = live_.get_lanes()[stripe].get_router().get_parent();
    if (parent && parent->peer.get_node() == node) masks.at(static_cast<size_t>(receptions_[stripe])) |= 1U << stripe;
  }
  const auto [unknown, silent, from_parent, from_other] = masks;
  return {silent, from_parent, from_other};
}

}  // namespace treecast
