#pragma once

// The wire types inside the records that release 0.1.0 stored, in the positional encoding of base/codec.h. The structs
// are frozen: when today's types change, only the conversions change. storage/migration has the records themselves.
// These types are here because a member forwards a stored announcement as it was signed.

#include "wire/announcement.h"

namespace treecast::version1 {

struct Identity {
  uint64_t id = 0;
  bool is_stream = false;
  std::string name;
  std::string version;
  uint32_t stripe_count = 0;
  uint32_t max_children = 0;
  uint32_t sender_site = 0;
  bool chain_sites = false;
  uint64_t roster_end = 0;

  TransferIdentity convert() const;
  void visit_fields(auto& visit) {
    visit(Fixed{id}, is_stream, name, version, stripe_count, max_children, sender_site, chain_sites, roster_end);
  }
};

struct Announcement {
  Identity transfer;
  uint64_t generation = 0;
  TransferPhase phase{};
  Address sender_address;
  GroupKind group_kind{};
  Address group_address;
  uint8_t ttl = 0;
  uint8_t dscp = 0;
  uint32_t max_packet_size = 0;
  uint32_t run_size = 0;
  Rate max_rate;
  Rate max_site_rate;
  Rate catch_up_rate;
  Rate min_rate;
  uint32_t rate_window_ms = 0;
  std::optional<Digest> label_checksum;

  treecast::Announcement convert() const;
  void visit_fields(auto& visit) {
    visit(transfer, generation, phase, sender_address, group_kind, group_address, ttl, dscp, max_packet_size, run_size,
          max_rate, max_site_rate, catch_up_rate, min_rate, rate_window_ms, label_checksum);
  }
};

/// The member_name of a converted notice, which had only an index. No roster has such a name.
inline std::string format_member_placeholder(uint32_t member) { return '\0' + std::to_string(member); }

struct Notice {
  uint64_t transfer_id = 0;
  uint32_t member = 0;
  uint64_t sequence_number = 0;
  std::optional<EjectionReason> reason;
  uint64_t durable_offset = 0;
  std::string detail;

  treecast::Notice convert() const;
  void visit_fields(auto& visit) { visit(Fixed{transfer_id}, member, sequence_number, reason, durable_offset, detail); }
};

/// Returns false unless `bytes` is exactly one well-formed Old.
template <typename Old>
bool decode_and_convert(ByteView bytes, auto& output) {
  const std::optional<Old> old = decode<Old>(bytes);
  if (old) output = old->convert();
  return old.has_value();
}

}  // namespace treecast::version1
