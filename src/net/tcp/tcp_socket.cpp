#include "net/tcp/tcp_socket.h"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <fstream>

#include "net/route.h"
#include "net/socket_address.h"
#include "net/udp_socket.h"

namespace treecast {
namespace {

/// TCP_RTO_MIN_US of Linux 6.15. With the default of 200 ms, the loss of a lone request stalls its connection.
constexpr int kMinRetransmissionTimeoutOption = 45;
constexpr int kMinRetransmissionTimeoutUs = 20'000;
constexpr uint32_t kTcpHeaderSize = 20;
constexpr uint32_t kUdpHeaderSize = 8;

/// Returns the last number in a file of /proc/sys/net, or 0.
uint64_t read_system_limit(const std::string& name) {
  std::ifstream file("/proc/sys/net/" + name);
  uint64_t limit = 0;
  for (uint64_t value = 0; file >> value;) limit = value;
  return limit;
}

/// A connection carries at most one buffer per round trip. Requesting a size turns the kernel's tuning off, and is
/// subject to another limit, which the packages raise for UDP. Returns 0 if the tuning reaches the larger size.
int select_buffer_size(const std::string& kind, uint64_t preferred_size) {
  const uint64_t size = std::min(preferred_size, read_system_limit(fmt::format("core/{}mem_max", kind)));
  const uint64_t max_tuned_size = read_system_limit(fmt::format("ipv4/tcp_{}mem", kind));
  return max_tuned_size != 0 && 2 * size > max_tuned_size ? static_cast<int>(size) : 0;  // The kernel doubles `size`.
}

std::optional<size_t> convert_result(ssize_t result) {
  if (result > 0) return result;
  if (result < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  return std::nullopt;
}

}  // namespace

bool TcpSocket::try_set_option(int level, int name, const auto& value) {
  return setsockopt(get_descriptor(), level, name, &value, sizeof value) == 0;
}

// A reset discards the unsent bytes. Without any, a FIN is better, because it is retransmitted.
TcpSocket::~TcpSocket() {
  int unsent_size = 0;
  ioctl(get_descriptor(), SIOCOUTQNSD, &unsent_size);
  if (unsent_size > 0) try_set_option(SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
}

// An accepted socket inherits these options. A connection works without each of them.
std::unique_ptr<TcpSocket> TcpSocket::create_socket(const Address& address) {
  auto result =
      std::make_unique<TcpSocket>(socket(get_address_family(address), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Neither the connections of an earlier process, nor the outgoing ones of another node, then block a listener's port.
  result->try_set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  result->try_set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  result->try_set_option(IPPROTO_TCP, kMinRetransmissionTimeoutOption, kMinRetransmissionTimeoutUs);
  // CUBIC reads random loss as congestion (journal/tcp-connection.md). It remains if this process may not use BBR.
  result->try_set_option(IPPROTO_TCP, TCP_CONGESTION, "bbr");
  if (!address.is_ipv4()) result->try_set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);
  result->enlarge_buffers();
  return result;
}

void TcpSocket::enlarge_buffers() {
  static const int receive_size = select_buffer_size("r", SocketOptions{}.receive_buffer_size);
  static const int send_size = select_buffer_size("w", SocketOptions{}.receive_buffer_size);
  if (receive_size != 0) try_set_option(SOL_SOCKET, SO_RCVBUF, receive_size);
  if (send_size != 0) try_set_option(SOL_SOCKET, SO_SNDBUF, send_size);
}

std::unique_ptr<TcpSocket> TcpSocket::open_listening_socket(const Address& address) {
  std::unique_ptr<TcpSocket> result = create_socket(address);
  const SocketAddress socket_address = SocketAddress::from_address(address);
  const std::string description = fmt::format("cannot listen on TCP address {}", address.to_string());
  check_system_call(bind(result->get_descriptor(), &socket_address.generic, sizeof socket_address), description);
  check_system_call(listen(result->get_descriptor(), SOMAXCONN), description);
  return result;
}

std::unique_ptr<TcpSocket> TcpSocket::open_connecting_socket(const Address& local_address, const Address& peer_address,
                                                             uint8_t dscp, uint32_t max_packet_size) {
  std::unique_ptr<TcpSocket> result = create_socket(peer_address);
  result->set_dscp(dscp);
  // The SYN announces this size, so it limits both directions. The kernel refuses more than 32 KiB.
  const uint32_t header_size = peer_address.get_header_size() - kUdpHeaderSize + kTcpHeaderSize;
  result->try_set_option(IPPROTO_TCP, TCP_MAXSEG, max_packet_size - header_size);
  if (!is_wildcard_address(local_address)) {
    result->try_set_option(IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    const SocketAddress source = SocketAddress::from_address({local_address.ip});
    check_system_call(bind(result->get_descriptor(), &source.generic, sizeof source), "bind");
  }
  const SocketAddress destination = SocketAddress::from_address(peer_address);
  const int status = connect(result->get_descriptor(), &destination.generic, sizeof destination);
  if (errno != EINPROGRESS) check_system_call(status, "connect");
  return result;
}

std::unique_ptr<TcpSocket> TcpSocket::accept_socket() {
  const int descriptor = accept4(get_descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor < 0 && (errno == EAGAIN || errno == ECONNABORTED || errno == EINTR)) return nullptr;
  return std::make_unique<TcpSocket>(descriptor);
}

std::optional<size_t> TcpSocket::send_bytes(ByteView bytes) {
  return convert_result(send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

std::optional<size_t> TcpSocket::receive_bytes(std::span<const iovec> buffers) {
  msghdr message{.msg_iov = const_cast<iovec*>(buffers.data()), .msg_iovlen = buffers.size()};
  return convert_result(recvmsg(get_descriptor(), &message, 0));
}

// A dual-stack socket takes the value for an IPv4 peer from IP_TOS.
void TcpSocket::set_dscp(uint8_t dscp) {
  try_set_option(IPPROTO_IP, IP_TOS, dscp << 2);
  try_set_option(IPPROTO_IPV6, IPV6_TCLASS, dscp << 2);
}

void TcpSocket::set_receive_threshold(size_t size) { try_set_option(SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(size)); }

void TcpSocket::set_unsent_limit(size_t size) {
  try_set_option(IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(size));
}

size_t TcpSocket::get_segment_size() const { return get_socket_option(get_descriptor(), IPPROTO_TCP, TCP_MAXSEG); }

size_t TcpSocket::get_unread_size() const {
  int size = 0;
  ioctl(get_descriptor(), FIONREAD, &size);
  return size;
}

size_t TcpSocket::get_unacknowledged_size() const {
  int size = 0;
  ioctl(get_descriptor(), SIOCOUTQ, &size);
  return size;
}

TcpDeliveryStatistics TcpSocket::get_delivery_statistics() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_bytes_acked, info.tcpi_delivery_rate};
}

}  // namespace treecast
