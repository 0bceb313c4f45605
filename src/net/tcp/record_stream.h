#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "net/tcp/io_thread.h"
#include "net/tcp/record_codec.h"
#include "net/tcp/tcp_handshake.h"

namespace treecast {

/// Moves records between two queues and an authenticated TCP socket. The user's event loop works on the queues. The
/// I/O loop, which is a worker's or the same one, seals and sends, receives and opens, and wakes the user's loop.
class RecordStream : public std::enable_shared_from_this<RecordStream> {
 public:
  /// Also the limit of a connection that has not opened yet.
  static constexpr size_t kMinQueueLimit = 32 * kKiB;
  /// The socket is not read while the received records that the user has not taken exceed this.
  static constexpr size_t kMaxReceivedQueueSize = 4 * kMiB;

  RecordStream(TcpSession session, EventLoop& user_loop);

  // On the user's loop. See Connection.

  void queue_record(Record record);
  bool is_writable() const { return queued_size_ < queue_limit_; }
  bool has_unsent_bytes() const { return queued_size_ > 0; }
  /// Also returns whether the queue was full. Reading then pauses until resume_io().
  std::pair<std::optional<Record>, bool> take_record();
  /// Once this is true, take_record() has all records.
  bool is_closed() const { return is_closed_; }
  uint64_t get_received_size();
  uint64_t get_undelivered_size() const { return queued_size_ + socket_->get_unacknowledged_size(); }

  // On the I/O loop, which keeps the object alive from start_io() to detach_io() or stop_io().

  /// Without a `thread`, the user's loop performs the I/O.
  void start_io(IoThread* thread);
  /// Another loop may then call start_io().
  void detach_io();
  /// Sends the queued records, and resumes reading if there is room.
  void resume_io();
  void stop_io();

 private:
  enum class SendState : uint8_t { kIdle, kPending, kFailed };

  bool is_reading_paused() const { return received_queue_size_ > kMaxReceivedQueueSize; }
  void handle_event();
  /// Returns true if a record has arrived or the connection has ended.
  bool receive_records();
  /// Makes one system call. Returns nullopt if the connection has ended, and otherwise whether more bytes may wait.
  std::optional<bool> read_socket(std::vector<Record>& records);
  /// Returns true if is_writable() has become true.
  bool send_records();
  /// Returns false if no record is queued.
  bool seal_batch();
  void adapt_queue_limit();
  void update_interest();
  void wake_user_loop();

  EventLoop& user_loop_;
  std::unique_ptr<TcpSocket> socket_;

  std::mutex mutex_;  ///< Guards the two queues.
  std::deque<Record> send_queue_;
  std::deque<Record> received_queue_;
  std::atomic<size_t> queued_size_ = 0;  ///< What the kernel has not accepted yet.
  std::atomic<size_t> queue_limit_ = kMinQueueLimit;
  std::atomic<size_t> received_queue_size_ = 0;
  std::atomic<uint64_t> read_size_ = 0;
  std::atomic<size_t> receive_threshold_ = 1;  ///< Above 1 while the kernel holds back the rest of a record.
  std::atomic<bool> is_closed_ = false;

  // Used by the user's loop only.
  uint64_t arrived_size_ = 0;
  TimePoint arrival_query_time_ = kInfinitePast;

  // Used by the I/O loop only.
  IoThread* io_thread_ = nullptr;
  EventLoop* io_loop_ = nullptr;
  RecordSealer sealer_;
  RecordParser parser_;
  SendState send_state_ = SendState::kIdle;
  SharedBytes unsent_batch_;
  size_t size_since_adaptation_ = 0;
  std::pair<bool, bool> interest_;  ///< In reading and in writing.
};

}  // namespace treecast
