#include "net/datagram_reader.h"

#include <netinet/udp.h>

#include <cstring>
#include <utility>

#include "net/receive_ring.h"
#include "net/socket_address.h"

namespace treecast {
namespace {

std::optional<uint32_t> find_control_value(msghdr& message, int level, int type) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != level || header->cmsg_type != type) continue;
    uint32_t value = 0;
    std::memcpy(&value, CMSG_DATA(header), sizeof value);
    return value;
  }
  return std::nullopt;
}

}  // namespace

void DatagramReader::read_datagrams(UdpSocket& socket, const DatagramHandler& handler, int max_count) {
  constexpr int kMultishotRetryCount = 32;  // The kernel yields after this many messages.
  if (!socket.ring_) socket.ring_ = std::make_shared<ReceiveRing>(socket.get_descriptor());
  for (int count = 0; count < max_count;) {
    const int message_count = socket.ring_->read_batch(
        [&](msghdr& message, MutableByteView batch) { handle_message(socket, message, batch, handler); });
    if (message_count < kMultishotRetryCount) return;
    count += message_count;
  }
  has_unread_datagrams_ = true;
}

void DatagramReader::handle_message(UdpSocket& socket, msghdr& message, MutableByteView batch,
                                    const DatagramHandler& handler) {
  if (const auto overflow_count = find_control_value(message, SOL_SOCKET, SO_RXQ_OVFL)) {
    socket.counters_.kernel_drops += *overflow_count - std::exchange(socket.last_overflow_count_, *overflow_count);
  }
  if (message.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) {
    ++socket.counters_.truncated_datagrams;
    return;
  }
  const uint32_t segment_size = find_control_value(message, IPPROTO_UDP, UDP_GRO).value_or(batch.size());
  dispatch_segments(static_cast<const SocketAddress*>(message.msg_name)->to_address(), batch, segment_size, handler);
}

void dispatch_segments(const Address& source, MutableByteView batch, size_t segment_size,
                       const DatagramHandler& handler) {
  for (size_t offset = 0; offset < batch.size(); offset += segment_size) {
    handler(source, batch.subspan(offset, std::min(segment_size, batch.size() - offset)));
  }
}

}  // namespace treecast
