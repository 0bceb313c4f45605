#pragma once

#include "crypto/stream_cipher.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Answers one ObjectQuery. Keeps no queue: the fetcher asks again for whatever is not sent at once.
class ObjectResponder {
 public:
  /// The one node that may decrypt a log.
  struct Reader {
    PublicKey public_key{};
    uint64_t generation = 0;  ///< A later one may have other bytes at the same offsets.
  };

  /// `message` holds an ObjectQuery. Returns nullopt, having sent an ObjectCookie, unless `is_source_expected` or the
  /// query has the cookie of `source_address`.
  static std::optional<ObjectResponder> accept_query(Environment& environment, const Message& message,
                                                     const Address& source_address, bool is_source_expected = false,
                                                     const std::optional<Reader>& reader = std::nullopt);
  /// The same for a log that only a sender may read. A receiver with a host key encrypts it for the sender that the
  /// query names, and ignores the query unless `verifier` accepts that sender.
  static std::optional<ObjectResponder> accept_sender_query(Environment& environment, const Verifier& verifier,
                                                            const Message& message, const Address& source_address,
                                                            uint64_t generation = 0);

  /// Sends the queried part of `bytes`, which start at `offset` of the object.
  void send_bytes(ByteView bytes, Offset offset = 0);
  /// Sends the queried bytes that are in RAM, and starts to load those that follow. Omits those outside `verified`: any
  /// holder of the cluster key can put bytes into a replica's buffer, and would learn the key stream at their offsets.
  void send_log(LogReader& log, const RangeSet& verified, const StripeLayout& layout);

 private:
  ObjectResponder(Transport& transport, const Destination& destination, ObjectQuery query,
                  const std::optional<StreamCipherKey>& key);
  /// `range` is in RAM.
  void send_range(LogReader& reader, Range range);

  Transport& transport_;
  Destination destination_;
  ObjectQuery query_;
  std::optional<StreamCipherKey> key_;
  uint32_t sent_packet_count_ = 0;
};

/// Answers `message`, an ObjectQuery, if it names the roster of `context` or, for a stream, its `log`.
/// A receiver passes the `verifier` of the stream's senders.
void answer_object_query(const TransferContext& context, LogReader& log, const RangeSet& verified,
                         const Message& message, const Address& source_address, const Verifier* verifier = nullptr);

}  // namespace treecast
