#pragma once

#include <fmt/core.h>

#include "protocol/environment.h"
#include "protocol/reuse_map.h"
#include "protocol/stripe_layout.h"
#include "protocol/timing.h"

namespace treecast {

/// A node's share of the work of one generation, which it reports to the sender.
struct TransferCounters {
  uint64_t repair_bytes_sent = 0;
  uint64_t relay_bytes_sent = 0;
  uint64_t ingress_size = 0;  ///< See SiteAccount.
  uint64_t remote_group_size = 0;
};

/// Identifies the roster to which a session's member indexes refer.
struct SessionKey {
  uint64_t generation = 0;
  uint64_t roster_tag = 0;  ///< See Request.

  bool operator==(const SessionKey&) const = default;
};

/// What all components of one node share for one generation of a transfer.
struct TransferContext {
  Environment& environment;
  Signed<Announcement> signed_announcement;
  MemberIndex self = kSenderIndex;
  std::shared_ptr<const Topology> topology;
  uint64_t roster_tag = 0;  ///< Nonzero if `topology` has the recorded roster instead of the announcement's.
  StripeLayout layout{signed_announcement.value, count_block_batches(signed_announcement.value)};
  SenderState sender{.generation = signed_announcement.value.generation};  ///< The latest known.
  ReuseMap reuse_map;
  mutable TransferCounters counters;
  TimePoint tick_time = kInfinitePast;  ///< When a receiver last saw sender.tick increase.
  /// sender.stream.input_offset is at least what the stream's current sender had at this time, on this node's clock.
  TimePoint statement_time = kInfinitePast;
  bool makes_offers = true;  ///< False once a later run has stopped this one, which must not spread.

  const Announcement& get_announcement() const { return signed_announcement.value; }
  SessionKey get_key() const { return {get_announcement().generation, roster_tag}; }
  bool is_stream() const { return get_announcement().transfer.kind == TransferKind::kStream; }
  bool is_active() const { return get_announcement().phase == TransferPhase::kActive; }
  uint32_t get_member_count() const { return static_cast<uint32_t>(topology->roster.members.size()); }

  /// These take a roster member or kSenderIndex.
  const Address& get_address(MemberIndex node) const;
  std::string_view get_name(MemberIndex node) const;
  uint32_t get_site(MemberIndex node) const;
  /// True if the data that `node` sends to this node enters its site.
  bool is_remote(MemberIndex node) const {
    return get_site(node) != get_site(self) || (node == kSenderIndex && get_announcement().is_sender_remote);
  }

  /// Returns reuse_map, or an empty map if the member needs the skipped byte at `needed_offset`.
  const ReuseMap& select_reuse_map(Offset needed_offset, Offset literal_end) const {
    return needed_offset < literal_end && reuse_map.get_ranges().contains_value(needed_offset) ? kEmptyReuseMap
                                                                                               : reuse_map;
  }

  Token generate_token() const { return environment.generate_random() | 1; }

  void send(MemberIndex node, MessageBody body) const { send(get_address(node), std::move(body)); }
  void send(const Address& address, MessageBody body) const;
  void send_to_group(MessageBody body) const;
  void count_sent_bytes(uint64_t repair_size, uint64_t relay_size) const;
  void send_offer(MemberIndex member, bool is_unreported = false) const;
  /// The whole group for the sender, and the part within its site for a receiver.
  Destination get_group_destination() const;

  template <typename... Arguments>
  void write_log(LogLevel level, fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    environment.write_log(
        level, get_announcement().transfer.name + ": " + fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

/// A parent probes the packet size with each of its first replies on a binding.
constexpr uint32_t kMaxMtuProbeCount = 6;

/// The size of group packets, given the smallest packet size that members have confirmed. Members whose paths carry
/// less than IPv6's minimum MTU receive by relay.
inline uint32_t compute_group_packet_size(const Announcement& announcement, uint32_t min_packet_size) {
  return std::min(announcement.max_packet_size, std::max(min_packet_size, 1280U));
}

/// The bytes left for the lists of a control message on a path that carries IP packets of `packet_size` bytes.
constexpr size_t compute_list_capacity(uint32_t packet_size) {
  constexpr uint32_t kMaxControlPacketSize = 1280;
  constexpr uint32_t kMaxFixedSize = 240;  // IPv6 and UDP headers, sealing, and a message's scalar fields.
  return std::clamp(packet_size, kMinPacketSize, kMaxControlPacketSize) - kMaxFixedSize;
}

}  // namespace treecast
