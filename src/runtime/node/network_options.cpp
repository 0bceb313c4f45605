#include "runtime/node/network_options.h"

#include <fmt/format.h>
#include <net/if.h>

#include "net/route.h"
#include "treecast/error.h"

namespace treecast {

std::optional<Address> resolve_address_option(std::string_view option_name, const std::string& text,
                                              uint16_t default_port) {
  if (text.empty()) return std::nullopt;
  try {
    return resolve_address(text, default_port);
  } catch (const UsageError& error) {
    throw UsageError(fmt::format("{}: {}", option_name, error.what()));
  }
}

std::string describe_data_path(const Channel& channel, const EndpointOptions& options) {
  if (channel.group.kind == GroupKind::kNone) return "relay";
  if (channel.group.kind == GroupKind::kFanout) return "the fan-out layer";
  uint32_t interface_index = options.interface_name.empty() ? find_interface_index(options.listen_address)
                                                            : if_nametoindex(options.interface_name.c_str());
  if (interface_index == 0) interface_index = find_route(channel.sender_address).value_or(Route{}).interface_index;
  std::array<char, IF_NAMESIZE> name_buffer{};
  const char* interface_name = if_indextoname(interface_index, name_buffer.data());
  return fmt::format("multicast group {} on interface {}", channel.group.address.to_string(),
                     interface_name != nullptr ? interface_name : "(chosen by the routing table)");
}

}  // namespace treecast
