#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace treecast {

/// Returns two lower-case digits for each byte.
std::string format_hex(ByteView bytes);
/// Returns false unless `text` is two hexadecimal digits for each byte of `output`.
[[nodiscard]] bool parse_hex(std::string_view text, MutableByteView output);

}  // namespace treecast
