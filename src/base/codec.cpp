#include "base/codec.h"

namespace treecast {

void Encoder::write(const std::string& text) {
  write_varint(text.size());
  write_bytes(as_bytes(text));
}

void Encoder::write(const Bytes& bytes) {
  write_varint(bytes.size());
  write_bytes(bytes);
}

void Encoder::write(const RangeSet& set) {
  write_varint(set.get_ranges().size());
  uint64_t previous_end = 0;
  for (const Range range : set.get_ranges()) {
    write_varint(range.begin - previous_end);
    write_varint(range.size());
    previous_end = range.end;
  }
}

void Encoder::write_varint(uint64_t value) {
  for (; value >= 0x80; value >>= 7) output_.push_back(static_cast<uint8_t>(value | 0x80));
  output_.push_back(static_cast<uint8_t>(value));
}

void Encoder::write_bytes(ByteView bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }

void Decoder::read(std::string& text) { text = as_text(read_bytes(read_varint(input_.size()))); }

void Decoder::read(Bytes& value) {
  const ByteView bytes = read_bytes(read_varint(input_.size()));
  value.assign(bytes.begin(), bytes.end());
}

void Decoder::read(RangeSet& set) {
  set.clear();
  uint64_t end = 0;
  for (uint64_t count = read_varint(input_.size()); count > 0 && is_valid_; --count) {
    const uint64_t begin = end + read_varint(kMaxOffset - end);
    end = begin + read_varint(kMaxOffset - begin);
    set.insert({begin, end});
  }
}

uint64_t Decoder::read_varint(uint64_t max_value) {
  uint64_t value = 0;
  for (unsigned shift = 0; shift < 64 && !input_.empty(); shift += 7) {
    const uint64_t byte = input_.front();
    input_ = input_.subspan(1);
    if (shift == 63 && byte > 1) break;
    value |= (byte & 0x7f) << shift;
    if (value > max_value) break;
    if (byte < 0x80) return value;
  }
  invalidate();
  return 0;
}

ByteView Decoder::read_bytes(uint64_t size) {
  if (size > input_.size()) {
    invalidate();
    return {};
  }
  const ByteView bytes = input_.first(size);
  input_ = input_.subspan(size);
  return bytes;
}

void Decoder::invalidate() {
  is_valid_ = false;
  input_ = {};
}

}  // namespace treecast
