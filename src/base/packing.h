#pragma once

// LZ77 with a preset dictionary, the *base*. It shrinks a table of similar rows to the bytes in which each row differs
// from its predecessor, or from the base. The packed form is a series of sequences:
//
//   varint   2 * the literal size, plus 1 if a distance follows
//   bytes    the literal
//   varint   the distance back from the end of the base and the output so far. If omitted, the previous one applies
//   varint   the size of the match at that distance

#include <optional>

#include "base/bytes.h"

namespace treecast {

/// The result is shorter than compute_packed_size_bound(). The two inputs together must be under 4 GiB.
Bytes pack_bytes(ByteView input, ByteView base);
constexpr uint64_t compute_packed_size_bound(uint64_t size) { return 2 * size + 16; }
/// Returns nullopt unless `packed` is well-formed and yields `size` bytes. Any base suits bytes that were packed
/// without one.
[[nodiscard]] std::optional<Bytes> unpack_bytes(ByteView packed, ByteView base, size_t size);

}  // namespace treecast
