#include "storage/fs/nfs4_acl.h"

#include <arpa/inet.h>

#include <array>
#include <cstring>
#include <string_view>

namespace treecast {
namespace {

constexpr uint32_t kAllowType = 0;
constexpr uint32_t kDenyType = 1;
constexpr uint32_t kInheritOnlyFlag = 0x8;
constexpr uint32_t kReadAccess = 0x1;
constexpr uint32_t kExecuteAccess = 0x20;
constexpr size_t kWordSize = 4;

/// Removes `kCount` words from the start of `bytes`.
template <size_t kCount>
std::optional<std::array<uint32_t, kCount>> take_words(ByteView& bytes) {
  std::array<uint32_t, kCount> words{};
  if (bytes.size() < sizeof(words)) return std::nullopt;
  std::memcpy(words.data(), bytes.data(), sizeof(words));
  bytes = bytes.subspan(sizeof(words));
  for (uint32_t& word : words) word = ntohl(word);
  return words;
}

}  // namespace

std::optional<uint32_t> compute_nfs4_mode_mask(ByteView encoded) {
  const auto entry_count = take_words<1>(encoded);
  if (!entry_count) return std::nullopt;
  uint32_t allowed_bits = 0;  // The first entry that matches a user decides.
  uint32_t denied_bits = 0;
  for (uint32_t index = 0; index < entry_count->front(); ++index) {
    const auto header = take_words<4>(encoded);
    if (!header) return std::nullopt;
    const auto [type, flags, access, name_size] = *header;
    const size_t padded_size = (size_t{name_size} + kWordSize - 1) / kWordSize * kWordSize;
    if (encoded.size() < padded_size) return std::nullopt;
    const std::string_view name(reinterpret_cast<const char*>(encoded.data()), name_size);
    encoded = encoded.subspan(padded_size);
    if ((flags & kInheritOnlyFlag) != 0 || name == "OWNER@") continue;
    const uint32_t permissions = ((access & kReadAccess) != 0 ? 04 : 0) | ((access & kExecuteAccess) != 0 ? 01 : 0);
    const uint32_t bits = permissions * (name == "GROUP@" ? 010 : 011);
    if (type == kAllowType && (name == "GROUP@" || name == "EVERYONE@")) allowed_bits |= bits;
    if (type == kDenyType) denied_bits |= bits & ~allowed_bits;
  }
  return 0777 & ~denied_bits;
}

}  // namespace treecast
