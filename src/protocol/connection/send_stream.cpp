#include "protocol/connection/send_stream.h"

#include "base/check.h"

namespace treecast {

void SendStream::append_record(Record record) {
  TREECAST_CHECK(record.message.size() <= kMaxRecordMessageSize && record.payload.size <= kMaxRecordPayloadSize);
  const Buffer prefix = allocate_buffer(kRecordHeaderSize + record.message.size());
  store_little_endian<uint32_t>(record.message.size(), prefix.bytes.data());
  store_little_endian<uint32_t>(record.payload.size, &prefix.bytes[sizeof(uint32_t)]);
  std::ranges::copy(record.message, prefix.bytes.begin() + kRecordHeaderSize);
  append_piece({prefix.bytes.size(), prefix.share()});

  const uint64_t record_end = end_ + record.payload.size;
  if (record.payload.pieces.empty()) append_piece({record.payload.size});
  for (SharedBytes& piece : record.payload.pieces) append_piece({piece.bytes.size(), std::move(piece)});
  TREECAST_CHECK(end_ == record_end);
}

void SendStream::append_piece(StreamPiece piece) {
  if (piece.size == 0) return;
  end_ += piece.size;
  entries_.push_back({end_, std::move(piece)});
}

Range SendStream::get_next_range() const {
  return lost_.empty() ? Range{sent_end_, std::min(end_, limit_)} : lost_.get_ranges().front();
}

bool SendStream::is_last_range(Range range) const {
  return range.end >= lost_.get_upper_bound() && std::max(range.end, sent_end_) == std::min(end_, limit_);
}

void SendStream::read_range(Range range, std::vector<StreamPiece>& pieces) const {
  for (auto entry = std::ranges::upper_bound(entries_, range.begin, {}, &Entry::end); !range.empty(); ++entry) {
    const uint64_t begin = entry->end - entry->piece.size;
    pieces.push_back(entry->piece.slice({range.begin - begin, std::min(range.end, entry->end) - begin}));
    range.begin = entry->end;
  }
}

void SendStream::mark_sent(Range range) {
  lost_.erase(range);
  sent_end_ = std::max(sent_end_, range.end);
}

void SendStream::mark_acknowledged(Range range) {
  if (acknowledged_.insert(range.intersect({0, sent_end_})) == 0) return;
  lost_.erase(range);
  const uint64_t released_end = acknowledged_.get_contiguous_end(0);
  while (!entries_.empty() && entries_.front().end <= released_end) entries_.pop_front();
}

void SendStream::mark_lost(Range range) {
  for (Range gap; !(gap = acknowledged_.find_first_gap(range)).empty(); range.begin = gap.end) lost_.insert(gap);
}

}  // namespace treecast
