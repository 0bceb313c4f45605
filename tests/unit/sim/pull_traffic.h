#pragma once

// What send filters need to inject faults into the connections that carry the log.

#include "sim/core/network.h"

namespace treecast::sim {

inline bool is_pull_request(const Transmission& transmission) {
  return transmission.connection_end == ConnectionEnd::kInitiator;
}

inline bool is_pull_reply(const Transmission& transmission) {
  return transmission.connection_end == ConnectionEnd::kAcceptor;
}

/// Inverts a bit of the log bytes that `transmission` carries, if any, as a defect of its source would.
inline void corrupt_payload(Transmission& transmission) {
  // A record's header and message form a piece of their own, which is smaller.
  constexpr uint64_t kMinPayloadPieceSize = 100;
  if (auto* run = std::get_if<DataRun>(&transmission.content)) run->payload.back() ^= 1;
  if (!is_pull_reply(transmission)) return;
  for (StreamPiece& piece : std::get<ConnectionPackets>(transmission.content).pieces) {
    if (piece.size < kMinPayloadPieceSize) continue;
    const auto copy = std::make_shared<Bytes>(piece.data.bytes.begin(), piece.data.bytes.end());
    copy->back() ^= 1;
    piece.data = {copy, *copy};
  }
}

}  // namespace treecast::sim
