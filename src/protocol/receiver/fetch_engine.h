#pragma once

#include "protocol/receiver/group_listener.h"

namespace treecast {

/// Brings the log into a member's replica, from the group and by unicast. See Environment::connector for the choice
/// between the two implementations.
class FetchEngine {
 public:
  virtual ~FetchEngine() = default;

  /// Returns true if any of the bytes were new.
  virtual bool handle_data(const DataHeader& header, const Payload& payload, TimePoint now) = 0;
  virtual void handle_beacon(const Beacon& beacon, MemberIndex origin, TimePoint now) = 0;
  /// `is_background`: the member catches up outside the transfer, at the catch-up rate at most.
  virtual void poll(bool is_background, bool is_dormant, PollTimer& timer) = 0;
  /// Leaves the group and ends all requests.
  virtual void stop(TimePoint now) = 0;

  virtual bool needs_data() const = 0;
  virtual std::optional<MemberIndex> get_parent(StripeIndex stripe) const = 0;
  virtual const GroupListener& get_group() const = 0;
  virtual Range get_live_window() const = 0;
  /// The rate that the member asks of the sender.
  virtual RateEstimate get_estimate() const = 0;
  virtual Rate get_goodput() const = 0;
  /// True if the path from a parent does not carry the transfer's packet size.
  virtual bool has_small_path() const = 0;
  /// The packet size that the member asks of the group.
  virtual uint32_t get_group_packet_size() const = 0;
  virtual bool is_data_expired() const = 0;
  /// True if the member's own link, CPU or disk limits its rate.
  virtual bool is_slow() const = 0;
  /// See ProgressMonitor.
  virtual std::optional<Rate> get_backlogged_rate() const = 0;
  virtual bool is_lagging() const = 0;
  /// See SubtreeStatistics::has_capped_gap.
  virtual bool has_capped_gap(TimePoint now) const = 0;
  /// Bytes received in this generation.
  virtual uint64_t get_fetched_byte_count() const = 0;
};

}  // namespace treecast
