#include "net/tcp/record_stream.h"

#include <algorithm>

namespace treecast {
namespace {

/// The kernel and the send queue each hold what the path delivers in this time. It outlasts a thread's wake-up on a
/// busy host, and makes wake-ups rare on a slow path.
constexpr Duration kQueueDuration = 32ms;
constexpr size_t kMaxQueueLimit = 2 * kMiB;
/// Small records share a system call up to this size.
constexpr size_t kMaxBatchSize = 256 * kKiB;
/// A connection yields to the others of its loop after this many bytes in one direction.
constexpr size_t kMaxTurnSize = 4 * kMiB;
/// A read continues this far beyond the current record. Those bytes are copied, but small records need no further call.
constexpr size_t kReadAheadSize = 4 * kKiB;
/// What a queued record costs beyond its bytes.
constexpr size_t kRecordMemoryOverhead = 128;
constexpr Duration kArrivalQueryInterval = 20ms;

size_t get_memory_size(const Record& record) { return get_sealed_size(record) + kRecordMemoryOverhead; }

}  // namespace

RecordStream::RecordStream(TcpSession session, EventLoop& user_loop)
    : user_loop_(user_loop),
      socket_(std::move(session.socket)),
      sealer_(session.secrets.send_secret),
      parser_(session.secrets.receive_secret) {
  socket_->set_unsent_limit(queue_limit_);
}

void RecordStream::queue_record(Record record) {
  queued_size_ += get_sealed_size(record);
  const std::lock_guard lock(mutex_);
  send_queue_.push_back(std::move(record));
}

std::pair<std::optional<Record>, bool> RecordStream::take_record() {
  if (received_queue_size_ == 0) return {};
  const std::lock_guard lock(mutex_);
  Record record = std::move(received_queue_.front());
  received_queue_.pop_front();
  const bool was_full = is_reading_paused();
  received_queue_size_ -= get_memory_size(record);
  return {std::move(record), was_full};
}

// The start of a record waits in the kernel until the rest has arrived, which takes long on a slow path.
uint64_t RecordStream::get_received_size() {
  uint64_t size = read_size_;
  if (receive_threshold_ > 1 && TimePoint::clock::now() - arrival_query_time_ >= kArrivalQueryInterval) {
    arrival_query_time_ = TimePoint::clock::now();
    size += socket_->get_unread_size();
  }
  arrived_size_ = std::max(arrived_size_, size);
  return arrived_size_;
}

void RecordStream::start_io(IoThread* thread) {
  io_thread_ = thread;
  io_loop_ = thread ? &thread->get_loop() : &user_loop_;
  interest_ = {true, false};
  io_loop_->watch_descriptor(socket_->get_descriptor(), [self = shared_from_this()] { self->handle_event(); });
  resume_io();
}

void RecordStream::detach_io() { io_loop_->unwatch_descriptor(socket_->get_descriptor()); }

void RecordStream::resume_io() {
  if (is_closed_) return;
  if (send_state_ == SendState::kIdle && send_records()) wake_user_loop();
  update_interest();
}

void RecordStream::stop_io() {
  if (is_closed_.exchange(true)) return;
  detach_io();
  unsent_batch_ = {};
}

void RecordStream::handle_event() {
  bool has_news = receive_records();
  if (!is_closed_) {
    if (send_state_ == SendState::kPending) has_news |= send_records();
    update_interest();
  }
  if (has_news && io_thread_) wake_user_loop();
}

bool RecordStream::receive_records() {
  if (is_reading_paused()) return false;
  std::vector<Record> records;
  std::optional<bool> may_have_more = true;
  for (const uint64_t end_size = read_size_ + kMaxTurnSize; may_have_more == true && read_size_ < end_size;) {
    may_have_more = read_socket(records);
  }
  {
    const std::lock_guard lock(mutex_);
    for (Record& record : records) {
      received_queue_size_ += get_memory_size(record);
      received_queue_.push_back(std::move(record));
    }
  }
  if (!may_have_more) stop_io();

  const size_t missing_size = parser_.get_missing_size();
  const size_t threshold = missing_size > kReadAheadSize ? missing_size : 1;
  if (receive_threshold_.exchange(threshold) != threshold) socket_->set_receive_threshold(threshold);
  return !may_have_more || !records.empty();
}

std::optional<bool> RecordStream::read_socket(std::vector<Record>& records) {
  std::array<uint8_t, kReadAheadSize> read_ahead;
  std::array<iovec, 4> buffers;
  std::ranges::transform(parser_.get_missing_parts(), buffers.begin(), [](MutableByteView part) {
    return iovec{part.data(), part.size()};
  });
  buffers.back() = {read_ahead.data(), read_ahead.size()};
  const size_t missing_size = parser_.get_missing_size();
  const std::optional<size_t> size = socket_->receive_bytes(buffers);
  if (!size) return std::nullopt;
  read_size_ += *size;
  if (io_thread_) io_thread_->add_transferred_size(*size);
  const size_t direct_size = std::min(*size, missing_size);
  const bool is_valid = parser_.commit_input(direct_size, records) &&
                        parser_.append_input(ByteView(read_ahead).first(*size - direct_size), records);
  if (!is_valid) return std::nullopt;
  return *size == missing_size + kReadAheadSize;
}

bool RecordStream::send_records() {
  bool has_become_writable = false;
  for (size_t turn_size = 0; turn_size < kMaxTurnSize;) {
    if (unsent_batch_.bytes.empty() && !seal_batch()) break;
    const std::optional<size_t> size = socket_->send_bytes(unsent_batch_.bytes);
    if (!size) {
      send_state_ = SendState::kFailed;  // The records that have arrived are still read, and then the stream closes.
      return has_become_writable;
    }
    unsent_batch_.bytes = unsent_batch_.bytes.subspan(*size);
    turn_size += *size;
    if (io_thread_) io_thread_->add_transferred_size(*size);
    size_since_adaptation_ += *size;
    const size_t previous_limit = queue_limit_;
    if (size_since_adaptation_ >= previous_limit) adapt_queue_limit();
    const size_t previous_size = queued_size_.fetch_sub(*size);
    has_become_writable |= previous_size >= std::min<size_t>(previous_limit, queue_limit_) && is_writable();
    if (!unsent_batch_.bytes.empty()) break;
    unsent_batch_ = {};
  }
  send_state_ = queued_size_ > 0 ? SendState::kPending : SendState::kIdle;
  return has_become_writable;
}

bool RecordStream::seal_batch() {
  std::vector<Record> records;
  size_t size = 0;
  {
    const std::lock_guard lock(mutex_);
    while (!send_queue_.empty() && (size == 0 || size + get_sealed_size(send_queue_.front()) <= kMaxBatchSize)) {
      size += get_sealed_size(records.emplace_back(std::move(send_queue_.front())));
      send_queue_.pop_front();
    }
  }
  if (records.empty()) return false;
  const Buffer buffer = allocate_buffer(size);
  MutableByteView output = buffer.bytes;
  for (const Record& record : records) {
    sealer_.seal_record(record, output.first(get_sealed_size(record)));
    output = output.subspan(get_sealed_size(record));
  }
  unsent_batch_ = buffer.share();
  return true;
}

// The first samples of the rate may show a shaper's burst, so the limit also stays below what has been delivered.
void RecordStream::adapt_queue_limit() {
  size_since_adaptation_ = 0;
  const TcpDeliveryStatistics statistics = socket_->get_delivery_statistics();
  const uint64_t size =
      std::min(statistics.bytes_per_second * (kQueueDuration / 1ms) / 1000, statistics.acknowledged_size);
  const size_t limit = std::clamp<uint64_t>(size, kMinQueueLimit, kMaxQueueLimit);
  if (queue_limit_.exchange(limit) != limit) socket_->set_unsent_limit(limit);
}

void RecordStream::update_interest() {
  const std::pair interest(!is_reading_paused(), send_state_ == SendState::kPending);
  if (std::exchange(interest_, interest) == interest) return;
  io_loop_->set_descriptor_interest(socket_->get_descriptor(), interest.first, interest.second);
}

// The loop polls its user after every event.
void RecordStream::wake_user_loop() {
  user_loop_.post([] {});
}

}  // namespace treecast
