#include "net/datagram_reader.h"

#include <netinet/udp.h>

#include <cstring>
#include <utility>

#include "net/socket_address.h"

namespace treecast {
namespace {

constexpr int kBufferCount = 16;
constexpr size_t kBufferSize = 64 * kKiB;
/// The caller answers no peer while it reads.
constexpr Duration kMaxReadTime = 20ms;

/// What a msghdr points to: the source, the buffer, and the GRO segment size, overflow count and arrival time.
struct MessageStorage {
  SocketAddress source;
  iovec buffer;
  alignas(cmsghdr) std::array<uint8_t, 2 * CMSG_SPACE(sizeof(uint32_t)) + CMSG_SPACE(sizeof(timespec))> control;
};

template <typename Value = uint32_t>
std::optional<Value> find_control_value(msghdr& message, int level, int type) {
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header; header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level != level || header->cmsg_type != type) continue;
    Value value{};
    std::memcpy(&value, CMSG_DATA(header), sizeof value);
    return value;
  }
  return std::nullopt;
}

}  // namespace

DatagramReader::DatagramReader() : buffers_(std::make_unique_for_overwrite<uint8_t[]>(kBufferCount * kBufferSize)) {}

std::optional<TimePoint> DatagramReader::read_datagrams(UdpSocket& socket, const DatagramHandler& handler,
                                                        int max_count) {
  const TimePoint end_time = TimePoint::clock::now() + kMaxReadTime;
  for (int count = 0; count < max_count; count += kBufferCount) {
    if (!read_batch(socket, handler)) return std::nullopt;
    if (TimePoint::clock::now() > end_time) break;
  }
  has_unread_datagrams_ = true;
  return arrival_time_;
}

bool DatagramReader::read_batch(UdpSocket& socket, const DatagramHandler& handler) {
  std::array<MessageStorage, kBufferCount> storage;
  std::array<mmsghdr, kBufferCount> messages;
  for (int index = 0; index < kBufferCount; ++index) {
    MessageStorage& entry = storage[index];
    entry.buffer = {&buffers_[index * kBufferSize], kBufferSize};
    messages[index].msg_hdr = {.msg_name = &entry.source,
                               .msg_namelen = sizeof entry.source,
                               .msg_iov = &entry.buffer,
                               .msg_iovlen = 1,
                               .msg_control = entry.control.data(),
                               .msg_controllen = entry.control.size()};
  }

  // A failure is EAGAIN or a pending network error, which this call clears. epoll reports unread datagrams again.
  const int message_count = recvmmsg(socket.get_descriptor(), messages.data(), kBufferCount, 0, nullptr);
  // An ICMP error can enter the error queue just after UdpSocket has turned IP_RECVERR off. epoll reports it until
  // read.
  if (message_count < 0) recv(socket.get_descriptor(), nullptr, 0, MSG_ERRQUEUE);
  // An arrival time that is too early lowers a path's base delay, and later packets then seem to have queued. In this
  // order, a preemption between the two readings makes it too late instead.
  const Duration system_time = std::chrono::system_clock::now().time_since_epoch();
  const TimePoint now = TimePoint::clock::now();
  for (int index = 0; index < message_count; ++index) {
    msghdr& message = messages[index].msg_hdr;
    if (const auto overflow_count = find_control_value(message, SOL_SOCKET, SO_RXQ_OVFL)) {
      socket.counters_.kernel_drops += *overflow_count - std::exchange(socket.last_overflow_count_, *overflow_count);
    }
    if (message.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) {
      ++socket.counters_.truncated_datagrams;
      continue;
    }
    const auto stamp = find_control_value<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
    const TimePoint stamp_time = stamp ? now - system_time + stamp->tv_sec * 1s + stamp->tv_nsec * 1ns : now;
    // The previous datagram's time limits the effect of a step of the system clock.
    arrival_time_ = socket.arrival_time_ = std::clamp(stamp_time, socket.arrival_time_, now);
    const MutableByteView batch(&buffers_[index * kBufferSize], messages[index].msg_len);
    const uint32_t segment_size = find_control_value(message, IPPROTO_UDP, UDP_GRO).value_or(kBufferSize);
    dispatch_segments(storage[index].source.to_address(), batch, segment_size, handler);
  }
  return message_count == kBufferCount;
}

void dispatch_segments(const Address& source, MutableByteView batch, size_t segment_size,
                       const DatagramHandler& handler) {
  for (size_t offset = 0; offset < batch.size(); offset += segment_size) {
    handler(source, batch.subspan(offset, std::min(segment_size, batch.size() - offset)));
  }
}

}  // namespace treecast
