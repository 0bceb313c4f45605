#include "base/hex.h"

#include <boost/algorithm/hex.hpp>

namespace treecast {

std::string format_hex(ByteView bytes) {
  std::string text;
  boost::algorithm::hex_lower(bytes.begin(), bytes.end(), std::back_inserter(text));
  return text;
}

bool parse_hex(std::string_view text, MutableByteView output) {
  if (text.size() != 2 * output.size() || text.find_first_not_of("0123456789abcdefABCDEF") != std::string_view::npos)
    return false;
  boost::algorithm::unhex(text.begin(), text.end(), output.data());
  return true;
}

}  // namespace treecast
