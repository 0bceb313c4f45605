#include "wire/capabilities.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "treecast/error.h"

namespace treecast {
namespace {

/// By Capability.
constexpr std::array<std::string_view, 1> kNames{"reuse_map"};
static_assert(kSupportedCapabilities.bits + 1 == uint64_t{1} << kNames.size());

constexpr char kVariableName[] = "TREECAST_DISABLED_CAPABILITIES";

}  // namespace

CapabilitySet parse_capabilities(std::string_view text) {
  CapabilitySet capabilities;
  while (!text.empty()) {
    const std::string_view name = text.substr(0, text.find_first_of(", "));
    text.remove_prefix(std::min(name.size() + 1, text.size()));
    if (name.empty()) continue;
    const auto* entry = std::ranges::find(kNames, name);
    if (entry == kNames.end())
      throw UsageError(fmt::format("unknown capability {:?}; expected any of: {}", name, fmt::join(kNames, ", ")));
    capabilities.insert(static_cast<Capability>(entry - kNames.begin()));
  }
  return capabilities;
}

std::vector<std::string> list_capability_names(CapabilitySet capabilities) {
  std::vector<std::string> names;
  for (size_t index = 0; index < kNames.size(); ++index) {
    if (capabilities.contains(static_cast<Capability>(index))) names.emplace_back(kNames[index]);
  }
  return names;
}

CapabilitySet get_local_capabilities() try {
  static const CapabilitySet capabilities = [] {
    const char* text = std::getenv(kVariableName);
    return CapabilitySet{kSupportedCapabilities.bits & ~parse_capabilities(text ? text : "").bits};
  }();
  return capabilities;
} catch (const UsageError& error) {
  throw UsageError(fmt::format("{}: {}", kVariableName, error.what()));
}

}  // namespace treecast
