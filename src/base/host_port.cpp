#include "base/host_port.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <memory>

#include "treecast/error.h"

namespace treecast {
namespace {

[[noreturn]] void throw_invalid_address(std::string_view text, std::string_view cause) {
  throw UsageError(fmt::format("invalid address '{}': {}; expected HOST, HOST:PORT or [IPV6]:PORT", text, cause));
}

// getaddrinfo reads "10.1" as 10.0.0.1 and "010.0.0.1" as 8.0.0.1, so a host without letters must be a strict address.
bool is_valid_host(const std::string& host) {
  const auto is_letter = [](unsigned char character) { return std::isalpha(character) != 0; };
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '-' || character == '_';
  };
  if (host.find('\0') == std::string::npos && Address::parse_ip(host, 0)) return true;
  return std::any_of(host.begin(), host.end(), is_letter) && std::all_of(host.begin(), host.end(), is_name_character);
}

}  // namespace

HostPort split_host_port(std::string_view text, uint16_t default_port) {
  std::string_view host = text;
  uint16_t port = default_port;
  const size_t colon = text.rfind(':');
  if (colon != std::string_view::npos && (text.find(':') == colon || text[colon - 1] == ']')) {
    host = text.substr(0, colon);
    const char* const end = text.data() + text.size();
    const auto [port_end, error] = std::from_chars(text.data() + colon + 1, end, port);
    if (error != std::errc{} || port_end != end) throw_invalid_address(text, "the port is not a number up to 65535");
  }
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  HostPort result{std::string(host), port};
  if (!is_valid_host(result.host)) throw_invalid_address(text, "the host is neither a host name nor an IP address");
  return result;
}

Address resolve_host_port(const HostPort& host_port) {
  if (const auto numeric = Address::parse_ip(host_port.host, host_port.port)) return *numeric;

  const addrinfo hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_DGRAM};
  addrinfo* first = nullptr;
  if (const int status = getaddrinfo(host_port.host.c_str(), nullptr, &hints, &first); status != 0) {
    const std::string message = fmt::format("cannot resolve host '{}': {}", host_port.host, gai_strerror(status));
    if (status == EAI_AGAIN || status == EAI_FAIL || status == EAI_MEMORY || status == EAI_SYSTEM) throw Error(message);
    throw UsageError(message);
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(first, freeaddrinfo);
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    if (entry->ai_family != AF_INET) continue;
    return Address::from_ipv4(ntohl(reinterpret_cast<sockaddr_in*>(entry->ai_addr)->sin_addr.s_addr), host_port.port);
  }
  Address address{.port = host_port.port};
  std::memcpy(address.ip.data(), &reinterpret_cast<sockaddr_in6*>(first->ai_addr)->sin6_addr, address.ip.size());
  return address;
}

Address resolve_address(std::string_view text, uint16_t default_port) {
  return resolve_host_port(split_host_port(text, default_port));
}

}  // namespace treecast
