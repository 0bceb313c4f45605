#include "net/group_sockets.h"

#include <algorithm>
#include <utility>

#include "net/route.h"

namespace treecast {

GroupSockets::~GroupSockets() {
  while (!groups_.empty()) leave_group(groups_.begin()->first);
}

uint16_t GroupSockets::join_group(uint64_t subscriber, const GroupAddress& address) {
  if (groups_.contains(subscriber) && groups_.at(subscriber)->address != address) leave_group(subscriber);
  std::shared_ptr<Group> group;
  for (const auto& [other_subscriber, other] : groups_) {
    if (other->address == address) group = other;
  }
  if (!group) {
    const SocketOptions options{.address = address.address, .interface_index = address.interface_index};
    group = std::make_shared<Group>(options, counters_, address);
    if (is_multicast_address(address.address)) group->socket.join_group(address.interface_index, address.source);
  }
  groups_[subscriber] = group;
  group->pause_flags.try_emplace(subscriber);
  update_watch(group);
  return group->socket.get_local_address().port;
}

void GroupSockets::leave_group(uint64_t subscriber) {
  const auto entry = groups_.extract(subscriber);
  if (entry.empty()) return;
  entry.mapped()->pause_flags.erase(subscriber);
  update_watch(entry.mapped());
}

void GroupSockets::set_paused(uint64_t subscriber, bool is_paused) {
  const auto entry = groups_.find(subscriber);
  if (entry == groups_.end()) return;
  entry->second->pause_flags[subscriber] = is_paused;
  update_watch(entry->second);
}

TimePoint GroupSockets::get_backlog_time(uint64_t subscriber) const {
  const auto entry = groups_.find(subscriber);
  return entry == groups_.end() ? kInfiniteFuture : entry->second->backlog_time;
}

void GroupSockets::update_watch(const std::shared_ptr<Group>& group) {
  const bool should_watch = std::ranges::any_of(group->pause_flags, [](const auto& flag) { return !flag.second; });
  if (std::exchange(group->is_watched, should_watch) == should_watch) return;
  if (should_watch) {
    loop_.watch_descriptor(group->socket.get_descriptor(), [this, group] { read_group(*group); });
    if (group->socket.get_receive_queue().size == 0) group->backlog_time = kInfiniteFuture;
  } else {
    loop_.unwatch_descriptor(group->socket.get_descriptor());
    group->backlog_time = std::min(group->backlog_time, TimePoint::clock::now());
  }
}

void GroupSockets::read_group(Group& group) {
  UdpSocket& socket = group.socket;
  if (!group.is_draining) {
    // The counter also has drops of other causes. A queue that has overflowed since the previous read began is still
    // more than half full, although the kernel frees the memory of read datagrams in steps of up to a quarter.
    const ReceiveQueue queue = socket.get_receive_queue();
    const bool has_drops = std::exchange(group.drop_count, queue.drop_count) != queue.drop_count;
    group.is_draining = has_drops && queue.size > queue.capacity / 2;
    if (group.is_draining) socket.set_receive_buffer_size(0);
  }
  group.backlog_time = read_socket_(socket).value_or(kInfiniteFuture);
  // A read that reaches its limit with the last datagram is not followed by another.
  if (group.backlog_time != kInfiniteFuture && socket.get_receive_queue().size > 0) return;
  group.backlog_time = kInfiniteFuture;
  if (!std::exchange(group.is_draining, false)) return;
  socket.set_receive_buffer_size(SocketOptions{}.receive_buffer_size);
  group.drop_count = socket.get_receive_queue().drop_count;
}

}  // namespace treecast
