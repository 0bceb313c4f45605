#pragma once

#include <functional>
#include <map>

#include "protocol/transport.h"

namespace treecast {

/// Joins the control messages of one loop turn that share a peer and a transfer, in order. Every path carries the
/// result, and no MTU probe fits in it.
class MessageBundler {
 public:
  /// Takes the plaintext of one datagram.
  using Output = std::function<void(const Destination& destination, TransferId transfer_id, ByteView plaintext)>;

  explicit MessageBundler(Output output) : output_(std::move(output)) {}

  void add_message(const Destination& destination, TransferId transfer_id, ByteView message);
  /// Outputs the messages that must precede a packet to `peer`.
  void flush_peer(const Address& peer, TransferId transfer_id);
  void flush_all();

 private:
  struct Bundle {
    Destination destination;
    TransferId transfer_id = 0;
    Bytes bytes;
    size_t message_count = 0;
  };

  void flush_bundle(Bundle& bundle);

  Output output_;
  std::vector<Bundle> bundles_;  ///< In the order of their first messages.
  std::map<std::pair<Address, TransferId>, size_t> indexes_;
};

}  // namespace treecast
