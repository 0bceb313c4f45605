#pragma once

#include "protocol/environment.h"
#include "protocol/receiver/transfer_snapshot.h"

namespace treecast {

enum class RateControllerKind : uint8_t { kDeliveryRate, kLossDriven };

/// A resident receiver: accepts offers, and routes datagrams to its transfers.
class ReceiverNode {
 public:
  struct Inputs {
    std::string name;
    const Verifier& verifier;
    ReplicaStore& store;
    RateControllerKind rate_controller = RateControllerKind::kDeliveryRate;
  };

  /// Resumes the stored transfers.
  ReceiverNode(Environment& environment, Inputs inputs, TimePoint now);

  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Takes `size` log bytes at header.offset: one packet, or consecutive packets with the last one's timestamp.
  /// `payload` holds the bytes, and is empty only with the simulator's virtual payloads.
  void handle_data(const DataHeader& header, uint64_t size, ByteView payload, TimePoint now);
  /// Sends what is due and returns the next deadline. Also call after each batch of datagrams or completions.
  TimePoint poll(TimePoint now);

  std::vector<TransferSnapshot> get_snapshots(TimePoint now) const;
};

}  // namespace treecast
