#pragma once

// Log bytes that the network, the replica and the disk share by reference. They never change once they are shared.

#include <memory>

#include "base/bytes.h"
#include "base/range_set.h"

namespace treecast {

/// A view that keeps its memory alive. May be copied to, read on and destroyed on any thread.
struct SharedBytes {
  std::shared_ptr<const void> owner;
  ByteView bytes;

  SharedBytes slice(Range range) const { return {owner, bytes.subspan(range.begin, range.size())}; }
};

/// Uninitialized memory that one thread fills and then shares.
struct Buffer {
  std::shared_ptr<void> owner;
  MutableByteView bytes;

  /// `range` must not be written afterwards.
  SharedBytes share(Range range) const { return {owner, bytes.subspan(range.begin, range.size())}; }
  SharedBytes share() const { return {owner, bytes}; }
};

/// Thread-safe.
Buffer allocate_buffer(size_t size);

/// `size` consecutive log bytes.
struct Payload {
  uint64_t size = 0;
  std::vector<SharedBytes> pieces;  ///< Their concatenation is the bytes. Empty for the simulator's virtual payloads.

  void append(SharedBytes piece) {
    size += piece.bytes.size();
    pieces.push_back(std::move(piece));
  }
  /// `range` counts from the payload's first byte, and lies within it.
  Payload slice(Range range) const;
};

}  // namespace treecast
