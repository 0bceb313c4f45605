#pragma once

#include "protocol/budget/site_budget.h"
#include "protocol/pull/lane.h"
#include "protocol/rate/pacer.h"

namespace treecast {

/// What a member fetches at one position of the log.
struct CursorDemand {
  Range window;
  Offset horizon = 0;    ///< Only repairs are requested beyond it.
  Offset known_end = 0;  ///< See LaneDemand.
  /// By stripe, how far other members wait for this one. Its own gaps must not stall them, so this extends the horizon.
  std::span<const Offset> awaited_ends;
  uint32_t group_stripes = 0;         ///< Bit mask of the stripes that the group delivers.
  std::span<const Offset> lost_ends;  ///< For each of those stripes: the bytes that are missing below this were lost.
  Rate max_rate = kUnlimitedRate;
  bool is_held_back = false;   ///< See SlowdownDetector.
  bool is_backlogged = false;  ///< See LaneDemand.
};

/// The lanes of all stripes at one position of the log. Compares them with each other, and applies the rate caps.
class Cursor {
 public:
  Cursor(const TransferContext& context, PeerTable& peers, const MissingBytes& missing, BudgetAccount& account,
         uint32_t index);

  /// Makes the next poll() review all requests.
  void request_review() { review_time_ = kInfinitePast; }
  void poll(const CursorDemand& demand, PollTimer& timer);

  std::deque<Lane>& get_lanes() { return lanes_; }
  const std::deque<Lane>& get_lanes() const { return lanes_; }
  Range get_window() const { return window_; }
  /// See StripeRoute.
  Offset find_position() const;

 private:
  TimePoint get_review_time() const;
  /// The median of the stripes' first missing offsets. With `merges_parents`, the stripes of one parent count once, so
  /// that a slow parent of most stripes does not set the standard.
  Offset find_median_offset(bool merges_parents) const;
  /// True if most stripes can request nothing more until the prefix advances. A single stripe is its own prefix.
  bool is_at_horizon(const CursorDemand& demand) const;
  void update_overdue_end(Offset known_end, TimePoint now);
  /// Shortens a request to another site. Returns false if it must not be sent yet.
  bool fit_to_budget(Lane::Assignment& assignment) const;
  void send_requests(const CursorDemand& demand, PollTimer& timer);

  const TransferContext& context_;
  const MissingBytes& missing_;
  std::deque<Lane> lanes_;
  Range window_;
  uint32_t group_stripes_ = 0;
  std::deque<std::pair<TimePoint, Offset>> passed_ends_;  ///< The offsets that most stripes had passed recently.
  Offset overdue_end_ = 0;
  Offset behind_end_ = 0;
  bool is_held_back_ = false;  ///< See LaneDemand.
  TimePoint review_time_ = kInfinitePast;
  TimePoint latest_review_time_ = kInfinitePast;
  Pacer pacer_;
  BudgetAccount& account_;
};

}  // namespace treecast
