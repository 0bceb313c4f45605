#pragma once

#include "crypto/stream_cipher.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// Copies a byte range of an object from one node into RAM, without verifying it. Two queries are outstanding while
/// data arrives. Their size doubles after a nearly complete reply, and otherwise halves.
class ObjectFetcher {
 public:
  struct Inputs {
    ObjectId object;
    Range range;
    Address supplier;
    Channel channel;
    MemberIndex origin = kSenderIndex;
    uint32_t max_packet_size = kStandardPacketSize;
    Duration timeout = 1500ms;  ///< Without a new byte.
    Rate max_rate = kUnlimitedRate;
  };

  ObjectFetcher(Environment& environment, Inputs inputs, TimePoint now);
  ObjectFetcher(const ObjectFetcher&) = delete;
  ObjectFetcher& operator=(const ObjectFetcher&) = delete;
  ~ObjectFetcher();

  /// Sends the queries that are due. Returns true once the range is complete or the timeout has passed.
  bool poll(PollTimer& timer);

  bool is_complete() const { return received_.contains(inputs_.range); }
  /// When the latest new byte arrived, or else the fetch started.
  TimePoint get_progress_time() const { return progress_time_; }
  /// The offset of get_bytes().
  Offset get_begin() const { return inputs_.range.begin; }
  /// The received prefix of the range. Empty with the simulator's virtual payloads.
  ByteView get_bytes() const;
  /// Removes get_bytes() from the range and from RAM.
  Bytes take_bytes();

 private:
  friend class ObjectRouter;

  void handle_cookie(const ObjectCookie& reply);
  void handle_data(Range range, ByteView payload, Timestamp timestamp, TimePoint now);
  void finish_queries(size_t count);
  bool send_query(TimePoint now);

  Environment& environment_;
  Inputs inputs_;
  uint64_t cookie_ = 0;
  ObjectQuery query_;                   ///< The latest.
  std::vector<RangeSet> outstanding_;   ///< The ranges of each outstanding query, the oldest first.
  std::optional<StreamCipherKey> key_;  ///< From the cookie in query_.
  RangeSet received_;
  Bytes bytes_;  ///< From get_begin() on.
  uint32_t packet_count_;
  uint32_t timeout_count_ = 0;  ///< Since the latest data packet.
  Duration retransmission_timeout_;
  TimePoint retransmission_time_;
  TimePoint progress_time_;
  TimePoint pacing_time_;
};

/// For the header of the stream frame at `offset` from `node`, whose copy ends at `end`.
ObjectFetcher::Inputs describe_header_fetch(const TransferContext& context, MemberIndex node, Offset offset,
                                            Offset end);

}  // namespace treecast
