#include "storage/fs/holes.h"

#include <algorithm>

namespace treecast {
namespace {

/// Smaller holes would fragment the file and its writes.
constexpr uint64_t kMinHoleSize = 64 * kKiB;

/// Reads a few bytes of each possible hole, which spares dense data a cache miss for every block.
bool may_contain_hole(ByteView piece) {
  const auto is_zero_sample = [piece](size_t index) {
    return is_zero_block(piece.subspan(index, std::min(sizeof(uint64_t), piece.size() - index)));
  };
  for (size_t index = 0; index < piece.size(); index += kMinHoleSize / 2) {
    if (is_zero_sample(index)) return true;
  }
  return !piece.empty() && piece.back() == 0;
}

}  // namespace

bool is_zero_block(ByteView bytes) {
  static constexpr std::array<uint8_t, kHoleBlockSize> kZeros{};
  return std::equal(bytes.begin(), bytes.end(), kZeros.begin());
}

std::vector<Range> find_holes(uint64_t file_offset, std::span<const ByteView> pieces) {
  if (std::ranges::none_of(pieces, may_contain_hole)) return {};
  std::vector<Range> holes;
  uint64_t end = file_offset;
  for (ByteView piece : pieces) {
    while (!piece.empty()) {
      const size_t size = std::min<size_t>(piece.size(), kHoleBlockSize - end % kHoleBlockSize);
      if (is_zero_block(piece.first(size))) {
        if (holes.empty() || holes.back().end != end) holes.push_back({end, end});
        holes.back().end += size;
      }
      end += size;
      piece = piece.subspan(size);
    }
  }
  // A run at either end may continue in the adjacent write.
  std::erase_if(holes, [&](Range hole) {
    return hole.size() < (hole.begin == file_offset || hole.end == end ? kHoleBlockSize : kMinHoleSize);
  });
  return holes;
}

}  // namespace treecast
