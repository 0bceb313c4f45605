#include "net/tcp/record_codec.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"

namespace treecast {

static_assert(kMaxRecordMessageSize + kMaxRecordPayloadSize <= SessionCipher::kMaxMessageSize);

void RecordSealer::seal_record(const Record& record, MutableByteView output) {
  TREECAST_CHECK(record.message.size() <= kMaxRecordMessageSize && record.payload.size <= kMaxRecordPayloadSize);
  store_little_endian(static_cast<uint32_t>(record.message.size()), output.data());
  store_little_endian(static_cast<uint32_t>(record.payload.size), &output[sizeof(uint32_t)]);
  cipher_.seal_in_place(message_number_++, {}, output.first(kTcpRecordHeaderSize));

  pieces_.clear();
  size_t offset = kTcpRecordHeaderSize;
  const auto append_piece = [&](ByteView input) {
    pieces_.push_back({input, output.data() + offset});
    offset += input.size();
  };
  append_piece(record.message);
  for (const SharedBytes& piece : record.payload.pieces) append_piece(piece.bytes);
  TREECAST_CHECK(offset + kGcmTagSize == output.size());
  cipher_.seal(message_number_++, {}, pieces_, output.last<kGcmTagSize>());
}

size_t RecordParser::get_missing_size() const {
  size_t size = 0;
  for (const MutableByteView part : missing_parts_) size += part.size();
  return size;
}

bool RecordParser::commit_input(size_t size, std::vector<Record>& records) {
  for (MutableByteView& part : missing_parts_) {
    const size_t part_size = std::min(size, part.size());
    part = part.subspan(part_size);
    size -= part_size;
  }
  TREECAST_CHECK(size == 0);
  if (get_missing_size() > 0) return true;
  return stage_ == Stage::kHeader ? open_header() : open_body(records);
}

bool RecordParser::append_input(ByteView input, std::vector<Record>& records) {
  while (!input.empty()) {
    const MutableByteView part = *std::ranges::find_if_not(missing_parts_, &MutableByteView::empty);
    const size_t size = std::min(input.size(), part.size());
    std::copy_n(input.begin(), size, part.begin());
    input = input.subspan(size);
    if (!commit_input(size, records)) return false;
  }
  return true;
}

bool RecordParser::open_header() {
  if (!cipher_.open_in_place(message_number_++, {}, header_)) return false;
  const auto message_size = load_little_endian<uint32_t>(header_.data());
  const auto payload_size = load_little_endian<uint32_t>(&header_[sizeof(uint32_t)]);
  if (message_size > kMaxRecordMessageSize || payload_size > kMaxRecordPayloadSize) return false;
  message_.resize(message_size);
  if (payload_size > 0) payload_ = allocate_buffer(payload_size);
  missing_parts_ = {message_, payload_.bytes, tag_};
  stage_ = Stage::kBody;
  return true;
}

bool RecordParser::open_body(std::vector<Record>& records) {
  const std::array pieces{GcmPiece{message_, message_.data()}, GcmPiece{payload_.bytes, payload_.bytes.data()}};
  if (!cipher_.open(message_number_++, {}, pieces, tag_)) return false;
  Record& record = records.emplace_back(Record{std::exchange(message_, {})});
  if (!payload_.bytes.empty()) record.payload.append(std::exchange(payload_, {}).share());
  missing_parts_ = {header_};
  stage_ = Stage::kHeader;
  return true;
}

}  // namespace treecast
