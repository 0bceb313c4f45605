#pragma once

#include <string>
#include <string_view>

#include "base/address.h"

namespace treecast {

constexpr uint16_t kDefaultPort = 7400;

struct HostPort {
  std::string host;  ///< A host name or a numeric address, without brackets.
  uint16_t port = 0;

  bool operator==(const HostPort&) const = default;
};

/// Splits `host`, `host:port`, `v6`, `[v6]` or `[v6]:port`. Port 0 is accepted. Throws UsageError.
HostPort split_host_port(std::string_view text, uint16_t default_port = kDefaultPort);

/// Returns the first address that getaddrinfo yields, preferring IPv4. Blocks, and is thread-safe.
/// Throws UsageError if the host is unknown, and Error if the name service fails.
Address resolve_host_port(const HostPort& host_port);

/// Splits and resolves `text`.
Address resolve_address(std::string_view text, uint16_t default_port = kDefaultPort);

}  // namespace treecast
