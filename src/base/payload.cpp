#include "base/payload.h"

namespace treecast {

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
