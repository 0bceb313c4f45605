#pragma once

#include <deque>
#include <map>

#include "base/time.h"
#include "protocol/connection/connection.h"
#include "protocol/connection/packet.h"

namespace treecast {

/// Reassembles the records of an incoming stream. Bytes go straight to their record, in any order. Only those behind
/// a missing record header wait in a copy.
class ReceiveStream {
 public:
  /// True if `range` is within the limit, and the stream is not too fragmented to take it.
  bool can_accept(Range range) const;
  /// The final memory of `range`, if that lies in one payload and none of it has arrived. Otherwise empty.
  MutableByteView find_buffer(Range range);
  /// Requires can_accept(). Copies the new bytes, unless they are in find_buffer()'s memory.
  void write_piece(uint64_t offset, const StreamPiece& piece);
  std::optional<Record> take_record();
  /// Widens the window to several times the bytes that were taken in a round trip.
  void tune_window(TimePoint now, Duration round_trip);

  /// True once the peer has sent a record header with an excessive size.
  bool is_malformed() const { return is_malformed_; }
  uint64_t get_received_size() const { return received_size_; }
  uint64_t get_contiguous_end() const { return received_.get_contiguous_end(0); }
  uint64_t get_window() const { return window_; }
  uint64_t get_limit() const { return taken_end_ + window_; }

 private:
  struct PartialRecord {
    Range payload_range;  ///< The message precedes it.
    uint64_t missing_size = 0;
    Bytes message;
    Buffer payload;  ///< Allocated for its first real byte.

    MutableByteView get_payload_bytes(Range range);
  };

  PartialRecord& find_record(uint64_t offset);
  void store_piece(uint64_t offset, const StreamPiece& piece, Range range);
  /// Each stores a prefix of `range`, whose bytes begin at `source` unless they are virtual, and returns its size.
  uint64_t store_in_record(Range range, const uint8_t* source);
  uint64_t store_in_header(Range range, const uint8_t* source);

  RangeSet received_;
  uint64_t received_size_ = 0;
  std::deque<PartialRecord> records_;
  uint64_t header_offset_ = 0;  ///< Of the first incomplete record header.
  std::array<uint8_t, kRecordHeaderSize> header_{};
  uint64_t header_size_ = 0;                         ///< The bytes of header_ that have arrived.
  std::map<uint64_t, StreamPiece> unplaced_pieces_;  ///< By offset. All lie behind that header.
  bool is_malformed_ = false;
  uint64_t taken_end_ = 0;
  uint64_t window_ = kInitialReceiveWindow;
  TimePoint tuning_time_ = kInfinitePast;
  uint64_t tuning_offset_ = 0;
};

}  // namespace treecast
