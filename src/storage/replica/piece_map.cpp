#include "storage/replica/piece_map.h"

#include "base/check.h"

namespace treecast {

void PieceMap::visit_pieces(Range range, const auto& visit) const {
  if (range.empty()) return;
  for (auto entry = pieces_.upper_bound(range.begin); entry != pieces_.end(); ++entry) {
    const Range piece_range{entry->first - entry->second.bytes.size(), entry->first};
    if (piece_range.begin >= range.end) return;
    visit(piece_range, entry->second);
  }
}

void PieceMap::insert(Offset offset, SharedBytes piece) {
  const Offset end = offset + piece.bytes.size();
  size_ += piece.bytes.size();
  // Consecutive packets are often adjacent parts of one buffer.
  if (const auto previous = pieces_.find(offset); previous != pieces_.end() && previous->second.owner == piece.owner &&
                                                  std::to_address(previous->second.bytes.end()) == piece.bytes.data()) {
    piece.bytes = {previous->second.bytes.data(), previous->second.bytes.size() + piece.bytes.size()};
    pieces_.erase(previous);
  }
  pieces_.emplace_hint(pieces_.end(), end, std::move(piece));
}

void PieceMap::erase(Range range) {
  if (range.empty()) return;
  for (auto entry = pieces_.upper_bound(range.begin); entry != pieces_.end();) {
    auto& [end, piece] = *entry;
    const Offset begin = end - piece.bytes.size();
    if (begin >= range.end) return;
    size_ -= range.intersect({begin, end}).size();
    if (begin < range.begin) pieces_.emplace_hint(entry, range.begin, piece.slice({0, range.begin - begin}));
    if (end > range.end) {
      piece.bytes = piece.bytes.last(end - range.end);
      return;
    }
    entry = pieces_.erase(entry);
  }
}

Payload PieceMap::share_range(Range range) const {
  Payload payload;
  visit_pieces(range, [&](Range piece_range, const SharedBytes& piece) {
    const Range overlap = range.intersect(piece_range);
    payload.append(piece.slice({overlap.begin - piece_range.begin, overlap.end - piece_range.begin}));
  });
  TREECAST_CHECK(payload.size == range.size());
  return payload;
}

uint64_t PieceMap::count_bytes(Range range) const {
  uint64_t byte_count = 0;
  visit_pieces(range,
               [&](Range piece_range, const SharedBytes&) { byte_count += range.intersect(piece_range).size(); });
  return byte_count;
}

}  // namespace treecast
