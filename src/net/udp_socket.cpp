#include "net/udp_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/filter.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "net/route.h"
#include "net/socket_address.h"

namespace treecast {
namespace {

constexpr size_t kMaxMessagesPerCall = 64;

void set_option(int descriptor, int level, int name, const auto& value, std::string_view description) {
  check_system_call(setsockopt(descriptor, level, name, &value, sizeof value), description);
}

/// Sets an option that only saves work, if the kernel has it. Linux 4.18 lacks UDP_GRO and IPV6_MULTICAST_ALL.
void set_option_if_supported(int descriptor, int level, int name, int value, std::string_view description) {
  const int result = setsockopt(descriptor, level, name, &value, sizeof value);
  if (result < 0 && errno != ENOPROTOOPT) check_system_call(result, description);
}

/// `privileged_name` ignores the system's limit, and needs CAP_NET_ADMIN.
void request_buffer_size(int descriptor, int privileged_name, int name, uint32_t size) {
  if (setsockopt(descriptor, SOL_SOCKET, privileged_name, &size, sizeof size) == 0) return;
  set_option(descriptor, SOL_SOCKET, name, size, "cannot set the socket buffer size");
}

void configure_socket(int descriptor, const SocketOptions& options) {
  request_buffer_size(descriptor, SO_RCVBUFFORCE, SO_RCVBUF, options.receive_buffer_size);
  request_buffer_size(descriptor, SO_SNDBUFFORCE, SO_SNDBUF, options.send_buffer_size);
  set_option(descriptor, SOL_SOCKET, SO_REUSEADDR, int{is_multicast_address(options.address)}, "SO_REUSEADDR");
  set_option(descriptor, SOL_SOCKET, SO_REUSEPORT, int{options.reuses_port || is_multicast_address(options.address)},
             "SO_REUSEPORT");
  set_option(descriptor, SOL_SOCKET, SO_RXQ_OVFL, 1, "SO_RXQ_OVFL");
  set_option(descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1, "SO_TIMESTAMPNS");
  set_option_if_supported(descriptor, IPPROTO_UDP, UDP_GRO, 1, "UDP_GRO");

  // The PROBE mode sets don't-fragment and ignores the cached path MTU, which the protocol measures for itself.
  // The IPv4 options also apply to the IPv4 traffic of a dual-stack socket.
  const bool fragments = options.allows_fragmentation;
  set_option(descriptor, IPPROTO_IP, IP_MTU_DISCOVER, fragments ? IP_PMTUDISC_DONT : IP_PMTUDISC_PROBE,
             "IP_MTU_DISCOVER");
  set_option(descriptor, IPPROTO_IP, IP_MULTICAST_ALL, 0, "IP_MULTICAST_ALL");
  if (options.address.is_ipv4()) return;
  set_option(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, 0, "IPV6_V6ONLY");
  set_option(descriptor, IPPROTO_IPV6, IPV6_MTU_DISCOVER, fragments ? IPV6_PMTUDISC_DONT : IPV6_PMTUDISC_PROBE,
             "IPV6_MTU_DISCOVER");
  set_option(descriptor, IPPROTO_IPV6, IPV6_DONTFRAG, int{!fragments}, "IPV6_DONTFRAG");
  set_option_if_supported(descriptor, IPPROTO_IPV6, IPV6_MULTICAST_ALL, 0, "IPV6_MULTICAST_ALL");
}

/// What a msghdr points to, besides the payload: the destination, and the segment size, DSCP and TTL.
struct MessageStorage {
  SocketAddress destination;
  alignas(cmsghdr) std::array<uint8_t, 3 * CMSG_SPACE(sizeof(int))> control;
};

void append_control_value(msghdr& message, int level, int type, auto value) {
  uint8_t* const output = static_cast<uint8_t*>(message.msg_control) + message.msg_controllen;
  const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(output, &header, sizeof header);
  std::memcpy(output + CMSG_LEN(0), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

msghdr build_message(const OutgoingBatch& batch, MessageStorage& storage) {
  const SendOptions& options = batch.options;
  storage = {.destination = SocketAddress::from_address(options.destination)};
  msghdr message{.msg_name = &storage.destination,
                 .msg_namelen = sizeof storage.destination,
                 .msg_iov = const_cast<iovec*>(batch.buffers.data()),
                 .msg_iovlen = batch.buffers.size(),
                 .msg_control = storage.control.data()};
  const bool is_ipv4 = options.destination.is_ipv4();
  const int level = is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6;
  if (options.dscp != 0) append_control_value(message, level, is_ipv4 ? IP_TOS : IPV6_TCLASS, options.dscp << 2);
  if (options.ttl != 0) append_control_value(message, level, is_ipv4 ? IP_TTL : IPV6_HOPLIMIT, int{options.ttl});
  if (batch.is_segmented()) {
    append_control_value(message, IPPROTO_UDP, UDP_SEGMENT, static_cast<uint16_t>(batch.segment_size));
  }
  return message;
}

/// Returns the result of one sendmmsg call.
int send_messages(int descriptor, std::span<const OutgoingBatch> batches) {
  std::array<MessageStorage, kMaxMessagesPerCall> storage;
  std::array<mmsghdr, kMaxMessagesPerCall> messages;
  const size_t count = std::min(batches.size(), kMaxMessagesPerCall);
  for (size_t index = 0; index < count; ++index) messages[index] = {build_message(batches[index], storage[index])};
  return sendmmsg(descriptor, messages.data(), count, 0);
}

bool is_for_group(const OutgoingBatch& batch) { return is_multicast_address(batch.options.destination); }

/// As send_messages(), but a batch that the interface's queue rejects fails with ENOBUFS. Without IP_RECVERR, the
/// kernel reports success. The option is not left on, because any peer's ICMP error would then fail an unrelated call.
int send_reporting_queue_drops(int descriptor, std::span<const OutgoingBatch> batches) {
  const bool is_ipv4 = batches.front().options.destination.is_ipv4();
  const int level = is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6;
  const int name = is_ipv4 ? IP_RECVERR : IPV6_RECVERR;
  set_option(descriptor, level, name, 1, "IP_RECVERR");
  const int sent_count = send_messages(descriptor, batches);
  const int error = errno;
  set_option(descriptor, level, name, 0, "IP_RECVERR");  // Also empties the error queue.
  get_socket_option(descriptor, SOL_SOCKET, SO_ERROR);   // Clears a pending ICMP error.
  errno = error;
  return sent_count;
}

}  // namespace

bool OutgoingBatch::is_segmented() const {
  size_t size = 0;
  for (const iovec& buffer : buffers) size += buffer.iov_len;
  return size > segment_size;
}

UdpSocket::UdpSocket(const SocketOptions& options, SocketCounters& counters)
    : descriptor_(socket(get_address_family(options.address), SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                  "cannot create a UDP socket"),
      counters_(counters),
      on_send_error_(options.on_send_error) {
  configure_socket(get_descriptor(), options);
  const SocketAddress address = SocketAddress::from_address(options.address, options.interface_index);
  const std::string description = fmt::format("cannot listen on {}", options.address.to_string());
  check_system_call(bind(get_descriptor(), &address.generic, sizeof address), description);
  local_address_ = get_bound_address(get_descriptor());
}

size_t UdpSocket::send_batches(std::span<const OutgoingBatch> batches) {
  size_t consumed_count = 0;
  while (consumed_count < batches.size()) {
    // After a partial success, sendmmsg loses the error. The next call starts with the message that failed.
    const int sent_count = send_leading_batches(batches.subspan(consumed_count));
    if (sent_count < 0 && !handle_send_error(batches[consumed_count], errno)) break;
    consumed_count += sent_count < 0 ? 1 : sent_count;
  }
  return consumed_count;
}

int UdpSocket::send_leading_batches(std::span<const OutgoingBatch> batches) {
  const bool has_group_batches = is_for_group(batches.front());
  batches = {batches.begin(), std::ranges::find(batches, !has_group_batches, is_for_group)};
  if (!retry_policy_.should_detect_rejection(has_group_batches, TimePoint::clock::now())) {
    return send_messages(get_descriptor(), batches);
  }
  const int sent_count = send_reporting_queue_drops(get_descriptor(), batches);
  if (sent_count > 0) retry_policy_.handle_success(has_group_batches);
  return sent_count;
}

bool UdpSocket::handle_send_error(const OutgoingBatch& batch, int error) {
  const bool awaits_queue =
      error == ENOBUFS && retry_policy_.handle_rejection(is_for_group(batch), TimePoint::clock::now());
  if (error == EAGAIN || awaits_queue || error == ENOMEM || error == EINTR) {
    ++counters_.blocked_sends;
    return false;
  }
  if ((error == EIO || error == EINVAL || error == EMSGSIZE) && batch.is_segmented()) return send_without_gso(batch);
  ++(error == EMSGSIZE ? counters_.oversized_sends : counters_.send_errors);
  // Unicast paths are probed with oversized packets on purpose.
  if (on_send_error_ && (error != EMSGSIZE || is_for_group(batch))) on_send_error_(batch.options.destination, error);
  return true;
}

// GSO stays enabled afterwards: it fails per route (IPsec, a tunnel), and one socket serves all routes.
bool UdpSocket::send_without_gso(const OutgoingBatch& batch) {
  Bytes bytes;
  for (const iovec& buffer : batch.buffers) {
    const auto* const begin = static_cast<const uint8_t*>(buffer.iov_base);
    bytes.insert(bytes.end(), begin, begin + buffer.iov_len);
  }
  for (size_t offset = 0; offset < bytes.size(); offset += batch.segment_size) {
    const iovec buffer{&bytes[offset], std::min<size_t>(batch.segment_size, bytes.size() - offset)};
    const OutgoingBatch segment{batch.options, {&buffer, 1}, batch.segment_size};
    // A batch cannot be sent again once a part of it has left, so its remainder is lost.
    if (send_messages(get_descriptor(), {&segment, 1}) < 0) return handle_send_error(segment, errno) || offset > 0;
  }
  ++counters_.gso_failures;
  return true;
}

void UdpSocket::join_group(uint32_t interface_index, const std::optional<Address>& source) {
  const auto to_storage = [](const Address& address) {
    const SocketAddress socket_address = SocketAddress::from_address(address);
    sockaddr_storage storage{};
    std::memcpy(&storage, &socket_address, sizeof socket_address);
    return storage;
  };
  const int level = local_address_.is_ipv4() ? IPPROTO_IP : IPPROTO_IPV6;
  const std::string description = fmt::format("cannot join multicast group {}", local_address_.to_string());
  if (source) {
    const group_source_req request{interface_index, to_storage(local_address_), to_storage(*source)};
    set_option(get_descriptor(), level, MCAST_JOIN_SOURCE_GROUP, request, description);
  } else {
    const group_req request{interface_index, to_storage(local_address_)};
    set_option(get_descriptor(), level, MCAST_JOIN_GROUP, request, description);
  }
}

// Another unicast socket still cannot bind the port, because it binds without SO_REUSEPORT. SO_REUSEADDR would let
// any user bind the port and take its traffic.
void UdpSocket::share_port_with_groups() { set_option(get_descriptor(), SOL_SOCKET, SO_REUSEPORT, 1, "SO_REUSEPORT"); }

void UdpSocket::rebind(const Address& address) {
  const UdpSocket replacement({address}, counters_);
  check_system_call(dup3(replacement.get_descriptor(), get_descriptor(), O_CLOEXEC), "dup3");
  local_address_ = replacement.local_address_;
  last_overflow_count_ = 0;
}

// A second receiver still cannot bind the port, because it binds without SO_REUSEPORT.
std::unique_ptr<UdpSocket> UdpSocket::open_send_only_socket() {
  set_option(get_descriptor(), SOL_SOCKET, SO_REUSEPORT, 1, "SO_REUSEPORT");
  auto socket = std::make_unique<UdpSocket>(
      SocketOptions{.address = local_address_, .reuses_port = true, .on_send_error = on_send_error_}, counters_);
  // The program selects the port's first socket for every datagram.
  sock_filter instruction{.code = BPF_RET | BPF_K, .k = 0};
  set_option(get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{1, &instruction},
             "SO_ATTACH_REUSEPORT_CBPF");
  return socket;
}

void UdpSocket::set_multicast_interface(uint32_t interface_index) {
  const ip_mreqn request{.imr_ifindex = static_cast<int>(interface_index)};
  set_option(get_descriptor(), IPPROTO_IP, IP_MULTICAST_IF, request, "IP_MULTICAST_IF");
  if (local_address_.is_ipv4()) return;
  set_option(get_descriptor(), IPPROTO_IPV6, IPV6_MULTICAST_IF, interface_index, "IPV6_MULTICAST_IF");
}

// The kernel doubles a requested size, to allow for its own bookkeeping.
uint32_t UdpSocket::get_receive_buffer_size() const {
  return get_socket_option(get_descriptor(), SOL_SOCKET, SO_RCVBUF) / 2;
}

void UdpSocket::set_receive_buffer_size(uint32_t size) {
  request_buffer_size(get_descriptor(), SO_RCVBUFFORCE, SO_RCVBUF, size);
}

ReceiveQueue UdpSocket::get_receive_queue() const {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  check_system_call(getsockopt(get_descriptor(), SOL_SOCKET, SO_MEMINFO, values.data(), &size), "SO_MEMINFO");
  return {values[SK_MEMINFO_RMEM_ALLOC], values[SK_MEMINFO_DROPS], values[SK_MEMINFO_RCVBUF]};
}

}  // namespace treecast
