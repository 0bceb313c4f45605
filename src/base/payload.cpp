#include "base/payload.h"

namespace treecast {

Buffer allocate_buffer(size_t size) {
  std::shared_ptr<uint8_t[]> memory = std::make_shared_for_overwrite<uint8_t[]>(size);
  const MutableByteView bytes(memory.get(), size);
  return {std::move(memory), bytes};
}

Payload Payload::slice(Range range) const {
  Payload result{range.size()};
  uint64_t begin = 0;
  for (const SharedBytes& piece : pieces) {
    const Range overlap = range.intersect({begin, begin + piece.bytes.size()});
    if (!overlap.empty()) result.pieces.push_back(piece.slice({overlap.begin - begin, overlap.end - begin}));
    begin += piece.bytes.size();
  }
  return result;
}

}  // namespace treecast
