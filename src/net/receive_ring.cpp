#include "net/receive_ring.h"

#include <utility>

#include "net/descriptor.h"

namespace treecast {
namespace {

void check_result(int result, std::string_view description) {
  errno = -result;
  check_system_call(result, description);
}

}  // namespace

ReceiveRing::ReceiveRing(int socket_descriptor) : socket_descriptor_(socket_descriptor) {
  check_result(io_uring_queue_init(kBufferCount, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN),
               "io_uring_setup");
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uintptr_t>(&buffer_ring_), .ring_entries = kBufferCount};
  check_result(io_uring_register_buf_ring(&ring_, &registration, 0), "io_uring_register");
  for (uint16_t index = 0; index < kBufferCount; ++index) provide_buffer(index);
}

ReceiveRing::~ReceiveRing() {
  io_uring_sync_cancel_reg cancellation{.flags = IORING_ASYNC_CANCEL_ANY, .timeout = {-1, -1}};
  io_uring_register_sync_cancel(&ring_, &cancellation);
  io_uring_get_events(&ring_);
  io_uring_queue_exit(&ring_);
}

int ReceiveRing::read_batch(const MessageHandler& handler) {
  if (!std::exchange(is_armed_, true)) {
    io_uring_sqe* const request = io_uring_get_sqe(&ring_);
    io_uring_prep_recvmsg_multishot(request, socket_descriptor_, &layout_, 0);
    request->flags |= IOSQE_BUFFER_SELECT;
    request->buf_group = 0;
  }
  io_uring_submit_and_get_events(&ring_);
  int message_count = 0;
  for (io_uring_cqe* completion = nullptr; io_uring_peek_cqe(&ring_, &completion) == 0;
       io_uring_cqe_seen(&ring_, completion)) {
    is_armed_ = completion->flags & IORING_CQE_F_MORE;
    if (!(completion->flags & IORING_CQE_F_BUFFER)) continue;
    const uint16_t index = completion->flags >> IORING_CQE_BUFFER_SHIFT;
    auto* const output = reinterpret_cast<io_uring_recvmsg_out*>(buffers_[index].data());
    msghdr message{.msg_name = io_uring_recvmsg_name(output),
                   .msg_control = io_uring_recvmsg_cmsg_firsthdr(output, &layout_),
                   .msg_controllen = output->controllen,
                   .msg_flags = static_cast<int>(output->flags)};
    handler(message, {static_cast<uint8_t*>(io_uring_recvmsg_payload(output, &layout_)),
                      io_uring_recvmsg_payload_length(output, completion->res, &layout_)});
    provide_buffer(index);
    ++message_count;
  }
  return message_count;
}

// The ring's tail overlays the reserved field of its first entry.
void ReceiveRing::provide_buffer(uint16_t index) {
  io_uring_buf& entry = buffer_ring_[buffer_ring_[0].resv++ % kBufferCount];
  entry.addr = reinterpret_cast<uintptr_t>(buffers_[index].data());
  entry.len = buffers_[index].size();
  entry.bid = index;
}

}  // namespace treecast
