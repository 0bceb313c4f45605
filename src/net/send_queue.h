#pragma once

#include "net/send_thread.h"

namespace treecast {

/// Collects the datagrams of one loop turn for sendmmsg, in order. Data may fill only a part of the queue, and none
/// while the socket buffer is full, so control messages find room and wait behind few batches.
/// While the system calls take a large share of the time, and cores are at hand, a SendThread makes them.
///
/// The caller fills a returned buffer before its next call. An empty buffer means that nothing was queued.
class SendQueue {
 public:
  explicit SendQueue(UdpSocket& socket) : socket_(socket) {}

  /// Queues `size` bytes, to be cut into datagrams of `segment_size` bytes, within the limits of a GSO batch.
  [[nodiscard]] MutableByteView allocate_data(const SendOptions& options, uint32_t size, uint32_t segment_size);
  /// Queues one control message.
  [[nodiscard]] MutableByteView allocate_message(const SendOptions& options, uint32_t size);
  /// Returns false if datagrams remain queued because the socket buffer is full.
  bool flush();
  /// Like flush(), and waits for the SendThread.
  void flush_and_wait();

 private:
  void update_thread_use(TimePoint now);

  UdpSocket& socket_;
  std::unique_ptr<SendBuffer> buffer_ = std::make_unique<SendBuffer>();
  std::unique_ptr<SendThread> thread_;
  TimePoint period_start_time_ = TimePoint::clock::now();
  Duration busy_time_{};  ///< In system calls since period_start_time_.
  bool is_blocked_ = false;
};

}  // namespace treecast
