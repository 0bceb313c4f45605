#pragma once

#include <deque>

#include "protocol/connection/connection.h"
#include "protocol/connection/packet.h"

namespace treecast {

/// The outgoing stream of a datagram connection. Holds a reference to each byte until it is acknowledged.
class SendStream {
 public:
  void append_record(Record record);

  /// The bytes to send next: the first lost range, or else all new bytes within the peer's limit.
  Range get_next_range() const;
  /// The first range that was sent and is not acknowledged.
  Range get_unacknowledged_range() const { return acknowledged_.find_first_gap({0, sent_end_}); }
  uint64_t get_unsent_size() const { return end_ - sent_end_; }
  /// True if get_next_range() would be empty after mark_sent(range).
  bool is_last_range(Range range) const;
  /// Appends the bytes of `range`, which must not be acknowledged.
  void read_range(Range range, std::vector<StreamPiece>& pieces) const;

  void mark_sent(Range range);
  void mark_acknowledged(Range range);
  void mark_lost(Range range);
  void raise_limit(uint64_t limit) { limit_ = std::max(limit_, limit); }

 private:
  struct Entry {
    uint64_t end = 0;
    StreamPiece piece;
  };

  void append_piece(StreamPiece piece);

  std::deque<Entry> entries_;
  uint64_t end_ = 0;
  uint64_t sent_end_ = 0;
  uint64_t limit_ = kInitialReceiveWindow;
  RangeSet acknowledged_;
  RangeSet lost_;
};

}  // namespace treecast
