#include "wire/name_hash.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "crypto/sha256.h"

namespace treecast {

NameHash NameHash::compute(std::string_view name) {
  const auto hash_text = [](std::string_view text) {
    const std::string lowercase_text = boost::to_lower_copy(std::string(text), std::locale::classic());
    return load_little_endian<uint64_t>(compute_sha256(as_bytes(lowercase_text)).data());
  };
  return {hash_text(name), hash_text(name.substr(0, name.find('.')))};
}

}  // namespace treecast
