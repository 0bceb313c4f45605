#pragma once

#include "net/event_loop.h"
#include "net/interface_table.h"

namespace treecast {

/// Follows the changes of this host's interfaces, addresses and routes.
class NetworkMonitor {
 public:
  /// `on_change` is called inside poll(), at most ten times a second. Throws Error.
  NetworkMonitor(EventLoop& loop, std::function<void()> on_change);
  ~NetworkMonitor();

  /// Call in every loop turn. Returns the next deadline.
  TimePoint poll(TimePoint now);
  /// Says why a socket that is bound to `local_address` cannot reach `peer`, if the cause is on this host.
  std::optional<std::string> find_failure(const Address& local_address, const std::optional<Address>& peer) const;
  /// Says why the interface `name` is unusable.
  std::optional<std::string> find_interface_failure(const std::string& name) const;

 private:
  void read_notifications();

  EventLoop& loop_;
  std::function<void()> on_change_;
  Descriptor socket_;
  InterfaceTable interfaces_;
  bool has_changed_ = true;  ///< At first too, because interfaces_ is read before the subscription.
  TimePoint next_update_time_ = kInfinitePast;
};

}  // namespace treecast
