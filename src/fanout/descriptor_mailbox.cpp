#include "fanout/descriptor_mailbox.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "crypto/random.h"

namespace treecast {
namespace {

/// More than the kernel queues by default. Another process cannot keep the reader busy.
constexpr int kMaxReadCount = 16;

/// The name is padded with zeros.
sockaddr_un build_address(uint64_t id) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "treecast-fanout-{:016x}", id);
  return address;
}

/// A token and room for exactly one descriptor.
struct DescriptorMessage {
  uint64_t token = 0;
  iovec buffer{&token, sizeof token};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{
      .msg_iov = &buffer, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = CMSG_LEN(sizeof(int))};
};

}  // namespace

DescriptorMailbox::DescriptorMailbox()
    : id_(generate_random<uint64_t>() | 1),
      socket_(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "cannot create a Unix socket") {
  const sockaddr_un address = build_address(id_);
  check_system_call(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "cannot bind a Unix socket");
}

void DescriptorMailbox::send_descriptor(uint64_t recipient_id, uint64_t token, int descriptor) const {
  sockaddr_un address = build_address(recipient_id);
  DescriptorMessage message{token};
  message.header.msg_name = &address;
  message.header.msg_namelen = sizeof address;
  const cmsghdr control{.cmsg_len = CMSG_LEN(sizeof descriptor), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(message.control.data(), &control, sizeof control);
  std::memcpy(&message.control[CMSG_LEN(0)], &descriptor, sizeof descriptor);
  sendmsg(socket_.get(), &message.header, MSG_NOSIGNAL);
}

int DescriptorMailbox::receive_descriptor(uint64_t token) const {
  for (int count = 0; count < kMaxReadCount; ++count) {
    DescriptorMessage message;
    const ssize_t size = recvmsg(socket_.get(), &message.header, MSG_CMSG_CLOEXEC);
    if (size < 0) break;
    const cmsghdr* const control = CMSG_FIRSTHDR(&message.header);
    if (!control || control->cmsg_type != SCM_RIGHTS || control->cmsg_len != CMSG_LEN(sizeof(int))) continue;
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(control), sizeof descriptor);
    if (size == sizeof token && message.token == token) return descriptor;
    close(descriptor);
  }
  return -1;
}

}  // namespace treecast
