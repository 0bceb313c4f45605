#pragma once

#include "protocol/pull/cursor.h"

namespace treecast {

/// Fetches the missing bytes of two windows from other nodes: relay, repair, back-fill and catch-up are all this.
class Puller {
 public:
  enum CursorIndex : uint8_t { kLive, kBackfill };

  /// Takes what the peers send.
  struct Sink {
    std::function<void(Offset offset, const Payload& payload)> handle_payload;
    std::function<void(const Skip& skip)> handle_skip;
  };

  Puller(const TransferContext& context, const Replica& replica, const MissingBytes& missing, BudgetAccount& account);
  Puller(const Puller&) = delete;

  void handle_holdings(const Holdings& holdings, MemberIndex origin, TimePoint now);
  /// `origin` has sent a message that answers no query.
  void handle_unsolicited_message(MemberIndex origin, TimePoint now);
  /// Another member awaits overdue bytes, so an idle lane checks that its own parent is alive.
  void handle_overdue_need(const Need& need, TimePoint now);
  void receive_records(const Sink& sink, TimePoint now);
  /// The back-fill's window may be empty.
  void poll(const CursorDemand& live, const CursorDemand& backfill, PollTimer& timer);
  /// Tells the stripe's parent what the group delivers.
  void set_reception(StripeIndex stripe, GroupReception reception);

  /// In each lane that awaits its first byte from outside the rack, cancels the requests and ends the penalties of the
  /// rack's members. Returns true if there was such a lane.
  bool forgive_neighbours(TimePoint now);

  const Cursor& get_live_cursor() const { return live_; }
  /// The cursor whose window has the first missing byte.
  const Cursor& get_first_cursor() const { return backfill_ ? *backfill_ : live_; }
  /// The cursor that is going to fetch `offset`.
  const Cursor& find_cursor(Offset offset) const {
    return offset < live_.get_window().begin ? get_first_cursor() : live_;
  }

 private:
  void visit_cursors(const auto& visit);
  void handle_delivery(const Peer& peer, const Peer::Delivery& delivery, const Sink& sink, TimePoint now);
  void detect_discards(TimePoint now);
  GroupReport build_group_report(MemberIndex node) const;

  const TransferContext& context_;
  const Replica& replica_;
  const MissingBytes& missing_;
  const Token token_;
  PeerTable peers_{context_};
  BudgetAccount& account_;
  Cursor live_;
  std::optional<Cursor> backfill_;
  std::vector<GroupReception> receptions_;  ///< By stripe.
  uint64_t corrupt_frame_count_;
  Offset literal_end_ = 0;
};

}  // namespace treecast
