#include "net/route_table.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>

namespace treecast {
namespace {

/// See rtnetlink(7). An IPv4 request ends after the first 4 bytes of `destination`.
struct RouteRequest {
  nlmsghdr header;
  rtmsg route;
  rtattr interface_attribute;
  uint32_t interface_index;
  rtattr destination_attribute;
  std::array<uint8_t, 16> destination;
};

struct RouteReply {
  nlmsghdr header;
  rtmsg route;
  std::array<uint8_t, 1024> attributes;
};

RouteRequest build_request(const Address& address, uint32_t interface_index) {
  const size_t size = address.is_ipv4() ? 4 : 16;
  RouteRequest request{.header = {.nlmsg_len = static_cast<uint32_t>(offsetof(RouteRequest, destination) + size),
                                  .nlmsg_type = RTM_GETROUTE,
                                  .nlmsg_flags = NLM_F_REQUEST},
                       .route = {.rtm_family = static_cast<uint8_t>(address.is_ipv4() ? AF_INET : AF_INET6),
                                 .rtm_dst_len = static_cast<uint8_t>(8 * size)},
                       .interface_attribute = {RTA_LENGTH(sizeof interface_index), RTA_OIF},
                       .interface_index = interface_index,
                       .destination_attribute = {static_cast<uint16_t>(RTA_LENGTH(size)), RTA_DST}};
  std::memcpy(request.destination.data(), &address.ip[address.ip.size() - size], size);
  return request;
}

uint32_t find_default_device() {
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket");
  std::array<char, IFNAMSIZ> name{};
  socklen_t size = name.size();
  check_system_call(getsockopt(probe.get(), SOL_SOCKET, SO_BINDTODEVICE, name.data(), &size), "SO_BINDTODEVICE");
  return if_nametoindex(name.data());
}

}  // namespace

RouteTable::RouteTable()
    : socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE),
              "cannot create a netlink socket"),
      vrf_index_(find_default_device()) {}

bool RouteTable::is_on_link(const Address& address) const {
  const std::optional<uint32_t> index = find_direct_interface(address);
  if (!index) return false;
  ifreq interface {};
  interface.ifr_ifindex = static_cast<int>(*index);
  return ioctl(socket_.get(), SIOCGIFNAME, &interface) == 0 && ioctl(socket_.get(), SIOCGIFFLAGS, &interface) == 0 &&
         (interface.ifr_flags & (IFF_LOOPBACK | IFF_NOARP | IFF_POINTOPOINT)) == 0;
}

// The kernel has queued its reply when send() returns.
std::optional<uint32_t> RouteTable::find_direct_interface(const Address& address) const {
  const RouteRequest request = build_request(address, vrf_index_);
  RouteReply reply{};
  if (send(socket_.get(), &request, request.header.nlmsg_len, 0) < 0) return std::nullopt;
  ssize_t remaining_size = recv(socket_.get(), &reply, sizeof reply, 0);
  if (reply.header.nlmsg_type != RTM_NEWROUTE || reply.route.rtm_type != RTN_UNICAST) return std::nullopt;
  remaining_size -= offsetof(RouteReply, attributes);
  std::optional<uint32_t> index;
  for (auto* attribute = reinterpret_cast<rtattr*>(reply.attributes.data()); RTA_OK(attribute, remaining_size);
       attribute = RTA_NEXT(attribute, remaining_size)) {
    if (attribute->rta_type == RTA_GATEWAY || attribute->rta_type == RTA_VIA) return std::nullopt;
    if (attribute->rta_type == RTA_OIF) std::memcpy(&index.emplace(), RTA_DATA(attribute), sizeof(uint32_t));
  }
  return index;
}

}  // namespace treecast
