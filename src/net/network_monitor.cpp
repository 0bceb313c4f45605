#include "net/network_monitor.h"

#include <fmt/format.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include "net/route.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr Duration kMinUpdateInterval = 100ms;

}  // namespace

NetworkMonitor::NetworkMonitor(EventLoop& loop, std::function<void()> on_change)
    : loop_(loop),
      on_change_(std::move(on_change)),
      socket_(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE),
              "cannot create a netlink socket") {
  const sockaddr_nl address{
      .nl_family = AF_NETLINK,
      .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE};
  check_system_call(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "cannot subscribe to network changes");
  loop_.watch_descriptor(socket_.get(), [this] { read_notifications(); });
}

NetworkMonitor::~NetworkMonitor() { loop_.unwatch_descriptor(socket_.get()); }

// The notifications are discarded, because the kernel may drop some. The state is read anew instead.
void NetworkMonitor::read_notifications() {
  has_changed_ = true;
  char byte = 0;
  while (recv(socket_.get(), &byte, sizeof byte, 0) > 0) continue;
}

TimePoint NetworkMonitor::poll(TimePoint now) {
  if (!has_changed_) return kInfiniteFuture;
  if (now < next_update_time_) return next_update_time_;
  next_update_time_ = now + kMinUpdateInterval;
  try {
    interfaces_ = InterfaceTable();
  } catch (const Error&) {
    return next_update_time_;  // The process lacks a descriptor or memory for now.
  }
  has_changed_ = false;
  on_change_();
  return now;
}

std::optional<std::string> NetworkMonitor::find_failure(const Address& local_address,
                                                        const std::optional<Address>& peer) const {
  Address source = local_address;
  if (is_wildcard_address(source)) {
    if (!peer) return std::nullopt;
    const std::optional<Route> route = find_route(*peer);
    if (!route) return "this host has no route to " + peer->format_ip();
    source = route->local_address;
  }
  const NetworkInterface* interface = interfaces_.find_by_address(source);
  if (interface == nullptr) return fmt::format("{} is no longer an address of this host", source.format_ip());
  return find_interface_failure(interface->name);
}

std::optional<std::string> NetworkMonitor::find_interface_failure(const std::string& name) const {
  const NetworkInterface* interface = interfaces_.find_by_name(name);
  if (interface == nullptr) return fmt::format("interface {} no longer exists", name);
  if (!interface->is_up) return fmt::format("interface {} is down", name);
  if (!interface->has_carrier) return fmt::format("interface {} has no carrier", name);
  return std::nullopt;
}

}  // namespace treecast
