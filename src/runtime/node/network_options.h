#pragma once

#include "base/host_port.h"
#include "net/endpoint.h"

namespace treecast {

/// Resolves `text`, the value of the option `option_name`. Returns nullopt if it is empty. Throws UsageError.
std::optional<Address> resolve_address_option(std::string_view option_name, const std::string& text,
                                              uint16_t default_port = kDefaultPort);

/// Says how the transfer's data travels, and for IP multicast through which of this host's interfaces.
std::string describe_data_path(const Channel& channel, const EndpointOptions& options);

}  // namespace treecast
