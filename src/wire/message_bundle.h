#pragma once

// A bundle is the plaintext of a datagram with several control messages:
//
//   0 (1) | size (2) | message | size (2) | message ...
//
// A single message starts with the tag of its first field, which is never 0.

#include "base/codec.h"

namespace treecast {

constexpr uint8_t kBundleMarker = 0;
constexpr size_t kBundleEntryOverhead = sizeof(uint16_t);

inline bool is_bundle(ByteView plaintext) { return !plaintext.empty() && plaintext[0] == kBundleMarker; }

/// `bundle` may be empty.
inline void append_to_bundle(ByteView message, Bytes& bundle) {
  if (bundle.empty()) bundle.push_back(kBundleMarker);
  const auto size = static_cast<uint16_t>(message.size());
  Encoder{bundle}(Fixed{size});
  bundle.insert(bundle.end(), message.begin(), message.end());
}

/// Returns no messages if `bundle` is malformed.
inline std::vector<ByteView> split_bundle(ByteView bundle) {
  std::vector<ByteView> messages;
  for (ByteView rest = bundle.subspan(sizeof(kBundleMarker)); !rest.empty();) {
    if (rest.size() < kBundleEntryOverhead) return {};
    const size_t entry_size = kBundleEntryOverhead + load_little_endian<uint16_t>(rest.data());
    if (rest.size() < entry_size) return {};
    messages.push_back(rest.first(entry_size).subspan(kBundleEntryOverhead));
    rest = rest.subspan(entry_size);
  }
  return messages;
}

}  // namespace treecast
