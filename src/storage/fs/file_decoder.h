#pragma once

#include <algorithm>

#include "base/codec.h"
#include "storage/fs/file_system.h"

namespace treecast {

/// Reads `output.size()` bytes at `offset` like File::read().
using ByteSupplier = std::function<size_t(uint64_t offset, MutableByteView output)>;

/// A Decoder for a range of a file that is too large to load. `supplier` outlives it, and may throw.
class FileDecoder {
 public:
  FileDecoder(const ByteSupplier& supplier, Range range) : supplier_(&supplier), rest_(range) {}

  /// Together, `values` take at most `max_size` bytes.
  void decode_values(size_t max_size, auto&&... values) {
    if (buffer_.size() - buffer_offset_ < std::min<uint64_t>(max_size, rest_.size())) {
      buffer_.resize(std::min<uint64_t>(std::max<size_t>(max_size, kBufferSize), rest_.size()));
      buffer_.resize((*supplier_)(rest_.begin, buffer_));
      buffer_offset_ = 0;
    }
    const ByteView input = ByteView(buffer_).subspan(buffer_offset_);
    Decoder decoder(input);
    decoder(values...);
    is_valid_ &= decoder.is_valid();
    const size_t size = input.size() - decoder.get_remaining().size();
    buffer_offset_ += size;
    rest_.begin += size;
  }
  uint64_t decode_varint() {
    uint64_t value = 0;
    decode_values(compute_varint_size(UINT64_MAX), value);
    return value;
  }

  bool is_valid() const { return is_valid_; }
  Range get_remaining_range() const { return rest_; }

 private:
  static constexpr size_t kBufferSize = 256 * kKiB;

  const ByteSupplier* supplier_;
  Range rest_;
  Bytes buffer_;
  size_t buffer_offset_ = 0;  ///< Where rest_ begins.
  bool is_valid_ = true;
};

}  // namespace treecast
