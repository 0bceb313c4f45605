#include "crypto/host_key_file.h"

#include <fmt/format.h>

#include <optional>

#include "base/hex.h"
#include "crypto/key_lines.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr std::string_view kLabel = "treecast-host-key-v1";
constexpr std::string_view kHint = "'treecast keygen --member NAME' creates one";

}  // namespace

std::string format_host_key(const SigningSeed& seed) {
  return fmt::format("# public_key {}\n{} {}\n", format_hex(Signer(seed).get_public_key()), kLabel, format_hex(seed));
}

SigningSeed parse_host_key(std::string_view text) {
  std::optional<SigningSeed> seed;
  visit_key_lines(text, [&](const std::vector<std::string>& fields) {
    if (seed) throw UsageError("expected nothing after the host key");
    if (fields.size() != 2 || fields[0] != kLabel || !parse_hex(fields[1], seed.emplace()))
      throw UsageError(fmt::format("expected a host key, which is '{}' and 64 hexadecimal digits; {}", kLabel, kHint));
  });
  if (!seed) throw UsageError(fmt::format("no host key found; {}", kHint));
  return *seed;
}

}  // namespace treecast
