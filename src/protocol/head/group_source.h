#pragma once

#include "protocol/head/parent_role.h"

namespace treecast {

/// The path tags of group packets.
constexpr uint8_t kSenderPathTag = 0;
constexpr uint8_t get_gateway_path_tag(StripeIndex stripe) { return static_cast<uint8_t>(1 + stripe); }

/// Sends stripes to the group: all of them at the sender, and one at a site's gateway. Beacons go out in any case;
/// data goes out only for the stripes in which the node's children receive those beacons.
class GroupSource {
 public:
  GroupSource(const TransferContext& context, const ParentRole& role, uint8_t path_tag, uint32_t offered_stripes);

  bool has_active_stripes() const { return beacon_.active_stripes != 0; }
  bool is_active(StripeIndex stripe) const { return (beacon_.active_stripes >> stripe & 1) != 0; }
  /// Sends prefetched bytes of one run. Returns false if the socket buffer is full.
  [[nodiscard]] bool send_data(LogReader& reader, Range offsets, uint32_t payload_size, TimePoint now);
  /// Tells members that they should have everything below `offset`.
  void advance_sent_end(Offset offset) { beacon_.sent_end = std::max(beacon_.sent_end, offset); }
  /// `is_idle`: no more data follows soon, so only beacons can reveal the loss of the last packets.
  void poll(bool is_idle, PollTimer& timer);

  /// See compute_group_packet_size().
  uint32_t get_payload_size(uint32_t min_packet_size) const;

 private:
  void send_beacon(TimePoint now);
  void update_active_stripes();

  const TransferContext& context_;
  const ParentRole& role_;
  Beacon beacon_;
  TimestampSequence timestamps_;
  Offset announced_end_ = 0;
  uint32_t repeat_count_ = 0;  ///< Consecutive beacons with the same sent_end.
  TimePoint beacon_time_ = kInfinitePast;
};

}  // namespace treecast
