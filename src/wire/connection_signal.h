#pragma once

#include "base/codec.h"

namespace treecast {

/// Chosen at random by each end of a datagram connection, for the packets that it receives. Never 0.
using ConnectionId = uint32_t;

/// Opens, checks or ends a datagram connection. Unlike the connection's packets, it is sealed under the cluster key.
struct ConnectionSignal {
  enum class Kind : uint8_t {
    kRequest,
    kAccept,
    kQuery,  ///< The peer is silent. It answers with kReset if it does not know the connection.
    kReset,  ///< Refuses or closes the connection.
    kMaxValue = kReset
  };

  Kind kind = Kind::kRequest;
  uint64_t token = 0;  ///< Chosen at random by the initiator, so that a replayed signal fits no other connection.
  ConnectionId source_id = 0;
  ConnectionId destination_id = 0;
  uint64_t session_tag = 0;  ///< For kRequest.
  uint64_t timestamp = 0;    ///< The initiator's clock in nanoseconds, which kAccept echoes.
  Bytes hello;               ///< For kRequest and kAccept: the origin's part of the key exchange.

  void visit_fields(auto& visit) {
    visit(kind, Fixed{token}, Fixed{source_id}, Fixed{destination_id}, Fixed{session_tag}, Fixed{timestamp}, hello);
  }
};

}  // namespace treecast
