#include "net/multicast_memberships.h"

#include <algorithm>
#include <memory>

namespace treecast {

MulticastMemberships::~MulticastMemberships() {
  for (const auto& [channel, descriptor] : descriptors_) loop_.unwatch_descriptor(descriptor);
}

void MulticastMemberships::join_channel(uint64_t subscriber, const MulticastChannel& channel) {
  if (subscriptions_.contains(subscriber) && subscriptions_.at(subscriber) == channel) return;
  leave_channel(subscriber);
  if (!descriptors_.contains(channel)) {
    const SocketOptions options{.address = channel.group, .interface_index = channel.interface_index};
    const auto socket = std::make_shared<UdpSocket>(options, counters_);
    socket->join_group(channel.interface_index, channel.source);
    loop_.watch_descriptor(socket->get_descriptor(), [this, socket] { read_socket_(*socket); });
    descriptors_[channel] = socket->get_descriptor();
  }
  subscriptions_[subscriber] = channel;
}

void MulticastMemberships::leave_channel(uint64_t subscriber) {
  const auto subscription = subscriptions_.extract(subscriber);
  if (subscription.empty()) return;
  const auto has_same_channel = [&](const auto& entry) { return entry.second == subscription.mapped(); };
  if (std::any_of(subscriptions_.begin(), subscriptions_.end(), has_same_channel)) return;
  loop_.unwatch_descriptor(descriptors_.extract(subscription.mapped()).mapped());
}

}  // namespace treecast
