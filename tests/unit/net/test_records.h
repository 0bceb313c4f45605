#pragma once

#include <algorithm>

#include "protocol/connection/connection.h"

namespace treecast {

/// The bytes depend on `seed`. The payload has two pieces.
inline Record create_record(size_t message_size, size_t payload_size, uint8_t seed) {
  Record record{Bytes(message_size, seed)};
  if (payload_size == 0) return record;
  const Buffer buffer = allocate_buffer(payload_size);
  for (size_t index = 0; index < payload_size; ++index) buffer.bytes[index] = static_cast<uint8_t>(seed + index % 251);
  record.payload.append(buffer.share({0, payload_size / 3}));
  record.payload.append(buffer.share({payload_size / 3, payload_size}));
  return record;
}

inline Bytes join_pieces(const Payload& payload) {
  Bytes bytes;
  for (const SharedBytes& piece : payload.pieces) bytes.insert(bytes.end(), piece.bytes.begin(), piece.bytes.end());
  return bytes;
}

inline bool is_same_record(const Record& first, const Record& second) {
  return first.message == second.message && first.payload.size == second.payload.size &&
         join_pieces(first.payload) == join_pieces(second.payload);
}

}  // namespace treecast
