#pragma once

#include "protocol/transfer_context.h"

namespace treecast {

/// Copies a range of the log from one node into RAM, without a binding and without verifying it. One query is
/// outstanding at a time; its size doubles when its last byte arrives, and halves after repeated timeouts.
class RangeFetcher {
 public:
  using QuerySender = std::function<void(const RangeQuery&)>;

  /// Gives up after `timeout` without a new byte.
  RangeFetcher(Range range, Token token, Duration timeout, QuerySender send_query, TimePoint now);

  void handle_reply(const RangeReply& reply, TimePoint now);
  /// Sends a query if one is due. Returns true once the range is complete or the timeout has passed.
  bool poll(PollTimer& timer);

  Offset get_begin() const { return range_.begin; }
  /// The received prefix of the range.
  ByteView get_bytes() const {
    return ByteView(bytes_).first(received_.get_contiguous_end(range_.begin) - range_.begin);
  }

 private:
  void send_next_query(TimePoint now);

  Range range_;
  Token token_;
  Duration timeout_;
  QuerySender send_query_;
  Bytes bytes_;
  RangeSet received_;
  Offset query_end_ = 0;  ///< Of the outstanding query, or 0.
  uint64_t query_size_;
  uint32_t timeout_count_ = 0;  ///< Since the last answered query.
  uint32_t packet_size_ = kStandardPacketSize;
  TimePoint query_deadline_ = kInfinitePast;
  TimePoint progress_time_;
};

/// Starts to fetch the header of the frame at `offset` from `node`, whose copy ends at `end`.
RangeFetcher create_header_fetcher(const TransferContext& context, MemberIndex node, Offset offset, Offset end,
                                   TimePoint now);

void answer_range_query(const TransferContext& context, LogReader& log, const RangeQuery& query, MemberIndex origin);

}  // namespace treecast
