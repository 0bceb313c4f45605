#pragma once

#include "base/check.h"
#include "base/tagged_codec.h"
#include "treecast/error.h"

namespace treecast::fuzz {

// Each target defines these two functions.

/// Valid inputs, from which the search starts.
std::vector<Bytes> generate_seeds();
/// Parses `input`, and aborts if the result violates the parser's contract.
void check_input(ByteView input);

std::vector<Bytes> convert_to_seeds(const std::vector<std::string>& texts);

/// Calls a parser of user input, for which UsageError is the only permitted failure.
void ignore_usage_error(const auto& parse) {
  try {
    parse();
  } catch (const UsageError&) {
  }
}

/// Decodes `input`, and checks that the value is unchanged after another encoding and decoding.
template <typename T>
std::optional<T> check_round_trip(ByteView input) {
  std::optional<T> value = decode_tagged<T>(input);
  if (value) TREECAST_CHECK(encode_tagged(decode_tagged<T>(encode_tagged(*value)).value()) == encode_tagged(*value));
  return value;
}

}  // namespace treecast::fuzz
