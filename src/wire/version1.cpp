#include "wire/version1.h"

namespace treecast {

TransferIdentity version1::Identity::convert() const {
  return {.id = id,
          .kind = is_stream ? TransferKind::kStream : TransferKind::kDataset,
          .name = name,
          .version = version,
          .log_begin = roster_end};
}

Announcement version1::Announcement::convert() const {
  return {.transfer = transfer.convert(),
          .generation = generation,
          .phase = phase,
          .sender_address = sender_address,
          .group = {group_kind, group_address, ttl},
          .dscp = dscp,
          .max_packet_size = max_packet_size,
          .run_size = run_size,
          .max_rate = max_rate,
          .max_site_rate = max_site_rate,
          .catch_up_rate = catch_up_rate,
          .min_rate = min_rate,
          .rate_window_ms = rate_window_ms,
          .plan = {transfer.stripe_count, transfer.max_children, transfer.sender_site, transfer.chain_sites}};
}

Notice version1::Notice::convert() const {
  return {.transfer_id = transfer_id,
          .member_name = format_member_placeholder(member),
          .sequence_number = sequence_number,
          .reason = reason,
          .durable_offset = durable_offset,
          .detail = detail};
}

bool Announcement::decode_version1(ByteView bytes) {
  return version1::decode_and_convert<version1::Announcement>(bytes, *this);
}

bool Notice::decode_version1(ByteView bytes) { return version1::decode_and_convert<version1::Notice>(bytes, *this); }

}  // namespace treecast
