#include "crypto/host_key_file.h"

#include <fmt/format.h>

#include <boost/algorithm/string/erase.hpp>
#include <iterator>
#include <optional>
#include <sstream>

#include "base/hex.h"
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
  std::istringstream lines(boost::erase_all_copy(std::string(text), kUtf8ByteOrderMark));
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    std::istringstream line_stream(line);
    const std::vector<std::string> fields(std::istream_iterator<std::string>(line_stream), {});
    if (fields.empty() || fields[0].starts_with('#')) continue;
    if (seed) throw UsageError(fmt::format("line {}: expected nothing after the host key", line_number));
    if (fields.size() != 2 || fields[0] != kLabel || !parse_hex(fields[1], seed.emplace())) {
      throw UsageError(fmt::format("line {}: expected a host key, which is '{}' and 64 hexadecimal digits; {}",
                                   line_number, kLabel, kHint));
    }
  }
  if (!seed) throw UsageError(fmt::format("no host key found; {}", kHint));
  return *seed;
}

}  // namespace treecast
