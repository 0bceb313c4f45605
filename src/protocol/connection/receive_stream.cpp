#include "protocol/connection/receive_stream.h"

namespace treecast {
namespace {

/// Carries 25 Gbit/s at 300 ms, and keeps a truncated offset unambiguous.
constexpr uint64_t kMaxReceiveWindow = 1024 * kMiB;
/// The sender may double its rate in a round trip, and a loss delays the records behind it by another.
constexpr uint64_t kWindowGain = 4;
/// The window allows one fragment for this many bytes, so tiny packets cannot multiply its memory.
constexpr uint64_t kBytesPerFragment = 256;

}  // namespace

bool ReceiveStream::can_accept(Range range) const {
  const uint64_t fragment_count = received_.get_ranges().size() + unplaced_pieces_.size();
  return range.end <= get_limit() &&
         (fragment_count < window_ / kBytesPerFragment || range.begin <= get_contiguous_end());
}

MutableByteView ReceiveStream::find_buffer(Range range) {
  if (range.empty() || range.end > header_offset_ || !received_.find_first_overlap(range).empty()) return {};
  PartialRecord& record = find_record(range.begin);
  return record.payload_range.intersect(range) == range ? record.get_payload_bytes(range) : MutableByteView();
}

void ReceiveStream::write_piece(uint64_t offset, const StreamPiece& piece) {
  for (Range gap; !(gap = received_.find_first_gap({offset, offset + piece.size})).empty();) {
    received_size_ += received_.insert(gap);
    store_piece(offset, piece, gap);
  }
  while (!unplaced_pieces_.empty() && unplaced_pieces_.begin()->first < header_offset_ + kRecordHeaderSize) {
    const auto entry = unplaced_pieces_.extract(unplaced_pieces_.begin());
    store_piece(entry.key(), entry.mapped(), {entry.key(), entry.key() + entry.mapped().size});
  }
}

void ReceiveStream::store_piece(uint64_t offset, const StreamPiece& piece, Range range) {
  while (!range.empty() && range.begin < header_offset_ + kRecordHeaderSize) {
    const uint8_t* source = piece.is_virtual() ? nullptr : &piece.data.bytes[range.begin - offset];
    range.begin += range.begin < header_offset_ ? store_in_record(range, source) : store_in_header(range, source);
  }
  if (range.empty()) return;
  StreamPiece& remainder = unplaced_pieces_[range.begin] = piece.slice({range.begin - offset, range.end - offset});
  if (remainder.is_virtual() || remainder.data.owner) return;
  const auto copy = std::make_shared<Bytes>(remainder.data.bytes.begin(), remainder.data.bytes.end());
  remainder.data = {copy, *copy};
}

uint64_t ReceiveStream::store_in_record(Range range, const uint8_t* source) {
  PartialRecord& record = find_record(range.begin);
  const bool is_message = range.begin < record.payload_range.begin;
  range.end = std::min(range.end, is_message ? record.payload_range.begin : record.payload_range.end);
  record.missing_size -= range.size();
  if (!source) return range.size();
  uint8_t* const target = is_message
                              ? &record.message[record.message.size() - (record.payload_range.begin - range.begin)]
                              : record.get_payload_bytes(range).data();
  if (target != source) std::memcpy(target, source, range.size());
  return range.size();
}

uint64_t ReceiveStream::store_in_header(Range range, const uint8_t* source) {
  const uint64_t begin = header_offset_ + kRecordHeaderSize;
  const uint64_t size = std::min(range.end, begin) - range.begin;
  if (source) std::memcpy(&header_[range.begin - header_offset_], source, size);
  if ((header_size_ += size) < kRecordHeaderSize) return size;

  const auto message_size = load_little_endian<uint32_t>(header_.data());
  const auto payload_size = load_little_endian<uint32_t>(&header_[sizeof(uint32_t)]);
  is_malformed_ = message_size > kMaxRecordMessageSize || payload_size > kMaxRecordPayloadSize;
  if (is_malformed_) return size;
  header_offset_ = begin + message_size + payload_size;
  header_size_ = 0;
  records_.push_back({{begin + message_size, header_offset_}, header_offset_ - begin, Bytes(message_size)});
  return size;
}

ReceiveStream::PartialRecord& ReceiveStream::find_record(uint64_t offset) {
  if (PartialRecord& last = records_.back(); offset >= last.payload_range.begin) return last;
  return *std::ranges::upper_bound(records_, offset, {}, [](const auto& record) { return record.payload_range.end; });
}

MutableByteView ReceiveStream::PartialRecord::get_payload_bytes(Range range) {
  if (!payload.owner) payload = allocate_buffer(payload_range.size());
  return payload.bytes.subspan(range.begin - payload_range.begin, range.size());
}

std::optional<Record> ReceiveStream::take_record() {
  if (records_.empty() || records_.front().missing_size > 0) return std::nullopt;
  PartialRecord& first = records_.front();
  Record record{std::move(first.message), {first.payload_range.size()}};
  if (first.payload.owner) record.payload.pieces.push_back(first.payload.share());
  taken_end_ = first.payload_range.end;
  records_.pop_front();
  return record;
}

void ReceiveStream::tune_window(TimePoint now, Duration round_trip) {
  if (now - tuning_time_ > round_trip) {
    tuning_time_ = now;
    tuning_offset_ = taken_end_;
  }
  window_ = std::clamp(kWindowGain * (taken_end_ - tuning_offset_), window_, kMaxReceiveWindow);
}

}  // namespace treecast
