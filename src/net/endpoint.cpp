#include "net/endpoint.h"

#include <utility>

#include "net/route.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kMaxDeferredMessageCount = 256;
/// A datagram of the fan-out layer stands for about four full batches.
constexpr int kMaxFanoutReadCount = 16;

/// `buffer` is empty if the queue was full.
void fill_buffer(MutableByteView buffer, ByteView datagram) {
  std::copy_n(datagram.begin(), buffer.size(), buffer.begin());
}

/// The socket may report an error on the SendThread.
SendErrorHandler post_to_loop(EventLoop& loop, const SendErrorHandler& handler) {
  if (!handler) return nullptr;
  return [&loop, handler](const Address& destination, int error) {
    loop.post(std::bind_front(handler, destination, error));
  };
}

}  // namespace

Endpoint::Endpoint(EventLoop& loop, const EndpointOptions& options, OverlayFactory create_overlay,
                   DatagramHandler handler, const SendErrorHandler& on_send_error)
    : loop_(loop),
      handler_(std::move(handler)),
      interface_name_(options.interface_name),
      monitor_(loop, [this] { handle_network_change(); }),
      socket_({.address = options.listen_address, .on_send_error = post_to_loop(loop, on_send_error)}, counters_),
      send_queue_(socket_),
      group_sockets_(loop, counters_, std::bind_front(&Endpoint::read_socket, this)) {
  if (!interface_name_.empty()) get_interface_index(interface_name_);
  if (options.fanout_address) {
    fanout_ = create_overlay(*options.fanout_address, socket_.get_local_address(), send_queue_);
  }
  loop_.watch_descriptor(socket_.get_descriptor(), [this] { read_socket(socket_); });
}

Endpoint::~Endpoint() {
  send_queue_.flush_and_wait();
  loop_.unwatch_descriptor(socket_.get_descriptor());
}

void Endpoint::send_message(const Destination& destination, ByteView datagram) {
  switch (select_path(destination)) {
    case Path::kDirect:
      send_direct_message(prepare_direct_send(destination), datagram);
      break;
    case Path::kFanout:
      fill_buffer(fanout_->allocate_message(destination, datagram.size()), datagram);
      break;
    case Path::kUndecided:
      if (deferred_messages_.size() == kMaxDeferredMessageCount) {
        ++counters_.send_queue_drops;
      } else {
        deferred_messages_.push_back({destination.address, Bytes(datagram.begin(), datagram.end())});
      }
      break;
    case Path::kUnavailable:
      break;
  }
}

void Endpoint::send_direct_message(const SendOptions& options, ByteView datagram) {
  const bool may_be_unresolved =
      silent_peer_sender_.is_silent(options.destination) && routes_.is_on_link(options.destination);
  if (may_be_unresolved && silent_peer_sender_.send_datagram(options, datagram)) return;
  fill_buffer(send_queue_.allocate_message(options, datagram.size()), datagram);
}

MutableByteView Endpoint::allocate_data(const Destination& destination, uint32_t size, uint32_t segment_size) {
  const Path path = select_path(destination);
  if (path == Path::kDirect) return send_queue_.allocate_data(prepare_direct_send(destination), size, segment_size);
  if (path == Path::kFanout) return fanout_->allocate_data(destination, size, segment_size);
  if (path == Path::kUndecided) return {};
  discard_buffer_.resize(size);
  return discard_buffer_;
}

TimePoint Endpoint::flush(TimePoint now) {
  silent_peer_sender_.advance_time(now);
  const TimePoint deadline = std::min(monitor_.poll(now), fanout_ ? fanout_->poll(now) : kInfiniteFuture);
  send_deferred_messages();
  return send_queue_.flush() ? deadline : now + kBlockedRetryInterval;
}

void Endpoint::join_group(const Channel& channel) {
  const Group& group = channel.group;
  if (group.kind == GroupKind::kFanout && fanout_)
    fanout_->join_group(channel.id, group_sockets_.join_group(channel.id, {Address{socket_.get_local_address().ip}}));
  if (!group.is_ip_multicast()) return;
  joined_groups_[channel.id] = channel;
  join_ip_group(channel);
}

void Endpoint::join_ip_group(const Channel& channel) {
  const Group& group = channel.group;
  const Address& local_address = socket_.get_local_address();
  if (is_wildcard_address(local_address) && local_address.port == group.address.port) socket_.share_port_with_groups();
  GroupAddress membership{.address = group.address, .interface_index = select_interface(channel)};
  if (group.kind == GroupKind::kSourceSpecificMulticast) membership.source = Address{channel.sender_address.ip};
  group_sockets_.join_group(channel.id, membership);
}

void Endpoint::leave_group(const Channel& channel) {
  if (fanout_) fanout_->leave_group(channel.id);
  group_sockets_.leave_group(channel.id);
  joined_groups_.erase(channel.id);
}

void Endpoint::change_address(const Address& address) {
  if (is_wildcard_address(socket_.get_local_address())) return;
  send_queue_.flush_and_wait();
  loop_.unwatch_descriptor(socket_.get_descriptor());
  socket_.rebind(address);
  loop_.watch_descriptor(socket_.get_descriptor(), [this] { read_socket(socket_); });
  handle_network_change();
}

void Endpoint::handle_network_change() {
  multicast_route_target_.reset();
  if (!interface_name_.empty()) group_failure_ = monitor_.find_interface_failure(interface_name_);
  try {
    failure_ = monitor_.find_failure(socket_.get_local_address(), latest_sender_address_);
    for (const auto& [id, channel] : joined_groups_) join_ip_group(channel);
  } catch (const Error&) {
    // The member receives by relay, and joins at a later change.
  }
}

Endpoint::Path Endpoint::select_path(const Destination& destination) const {
  if (destination.scope != Destination::Scope::kUnicast) {
    const Group& group = destination.channel.group;
    if (group.is_ip_multicast()) return Path::kDirect;
    return group.kind == GroupKind::kFanout && fanout_ ? Path::kFanout : Path::kUnavailable;
  }
  const std::optional<bool> uses_daemon = is_unicast_carried();
  if (!uses_daemon.has_value()) return Path::kUndecided;
  return *uses_daemon ? Path::kFanout : Path::kDirect;
}

SendOptions Endpoint::prepare_direct_send(const Destination& destination) {
  const Channel& channel = destination.channel;
  if (!is_wildcard_address(channel.sender_address)) latest_sender_address_ = channel.sender_address;
  if (destination.scope == Destination::Scope::kUnicast) {
    return {destination.address, channel.dscp};
  }
  if (multicast_route_target_ != channel.sender_address) {
    send_queue_.flush_and_wait();  // Queued datagrams must leave through the previous interface.
    try {
      socket_.set_multicast_interface(select_interface(channel));
      multicast_route_target_ = channel.sender_address;
    } catch (const Error&) {
      ++counters_.send_errors;  // The interface has been removed.
    }
  }
  return {channel.group.address, channel.dscp, channel.group.ttl};
}

uint32_t Endpoint::select_interface(const Channel& channel) const {
  if (!interface_name_.empty()) return get_interface_index(interface_name_);
  const uint32_t index = find_interface_index(socket_.get_local_address());
  if (index != 0 || is_wildcard_address(channel.sender_address)) return index;
  return find_route(channel.sender_address).value_or(Route{}).interface_index;
}

void Endpoint::send_deferred_messages() {
  if (deferred_messages_.empty() || select_path({}) == Path::kUndecided) return;
  for (const DeferredMessage& message : std::exchange(deferred_messages_, {})) {
    send_message({.address = message.destination}, message.datagram);
  }
}

std::optional<TimePoint> Endpoint::read_socket(UdpSocket& socket) {
  const auto handle_datagram = [&](const Address& source, MutableByteView datagram) {
    if (&socket == &socket_) silent_peer_sender_.record_arrival(source);
    if (!fanout_) return handler_(source, datagram);
    counters_.kernel_drops += fanout_->handle_datagram(source, datagram, handler_);
    send_deferred_messages();
  };
  if (&socket == &socket_ || !fanout_) return reader_.read_datagrams(socket, handle_datagram);
  return reader_.read_datagrams(socket, handle_datagram, kMaxFanoutReadCount);
}

TimePoint Endpoint::get_arrival_time() const {
  const TimePoint time = reader_.get_arrival_time();
  const std::optional<TimePoint> overlay_time = fanout_ ? fanout_->get_arrival_time() : std::nullopt;
  return std::min(time, overlay_time.value_or(time));
}

}  // namespace treecast
