#pragma once

// The messages by which one node copies a byte range of an object from another, without a binding.

#include "wire/announcement.h"
#include "wire/data_packet.h"

namespace treecast {

enum class ObjectKind : uint8_t {
  kDigested,      ///< An encoded roster or DesiredState, named by `digest`.
  kStreamLog,     ///< Named by `log_id`.
  kFrameFile,     ///< A dataset's log without its content bytes, named by `name` and `log_id`.
  kPackedRoster,  ///< Named by `digest` and `base_tag`. See protocol/objects/packed_roster.h.
  kMaxValue = kPackedRoster
};

struct ObjectId {
  ObjectKind kind = ObjectKind::kDigested;
  TransferId log_id = 0;
  std::string name;
  Digest digest{};
  uint64_t base_tag = 0;

  static ObjectId from_reference(const ObjectReference& reference) { return {.digest = reference.digest}; }
  static ObjectId from_stream(TransferId transfer_id) { return {ObjectKind::kStreamLog, transfer_id}; }
  bool operator==(const ObjectId&) const = default;
  void visit_fields(auto& visit) { visit(kind, Fixed{log_id}, name, digest, Fixed{base_tag}); }
};

/// Answered with data packets, whose offsets are those of the object and whose timestamps count up from `timestamp`.
struct ObjectQuery {
  static constexpr uint32_t kMaxPacketCount = 64;

  ObjectId object;
  RangeSet ranges;
  uint32_t transfer_tag = 0;  ///< For the packets' DataHeader. Random.
  Timestamp timestamp = 0;
  uint32_t packet_size = 0;
  uint8_t dscp = 0;
  uint64_t cookie = 0;         ///< From the supplier's latest ObjectCookie.
  uint32_t sender_key_id = 0;  ///< A SenderKeyId, in a sender's query for a log.

  void visit_fields(auto& visit) {
    visit(object, ranges, Fixed{transfer_tag}, Fixed{timestamp}, packet_size, dscp, Fixed{cookie},
          Fixed{sender_key_id});
  }
};

/// Answers a query from an address that the supplier does not expect, until the query repeats `cookie`. A replayed
/// query thus cannot direct data at a third party.
struct ObjectCookie {
  uint32_t transfer_tag = 0;
  uint64_t cookie = 0;
  /// If not empty, the object's bytes are encrypted, and this is the StreamCipherKey, sealed to the origin of the
  /// query.
  Bytes key_box;
  /// Instead of a cookie: the query has reached beyond the end of a packed roster, whose size only the supplier knows.
  uint64_t object_size = 0;

  void visit_fields(auto& visit) { visit(Fixed{transfer_tag}, Fixed{cookie}, key_box, object_size); }
};

}  // namespace treecast
