#include "net/tcp/tcp_connection.h"

#include <algorithm>
#include <map>

namespace treecast {
namespace {

/// Longer than a burst of a few records.
constexpr Duration kRatePeriod = 30ms;

}  // namespace

void TcpConnectionPool::flush(TimePoint now) {
  move_connections_if_busy(now);
  // A queue that is full has limited this turn's records, even if the kernel now takes them all.
  has_send_backlog_ = std::ranges::any_of(connections_, [](const TcpConnection* connection) {
    return connection->get_state() == ConnectionState::kOpen && !connection->is_writable();
  });
  std::map<EventLoop*, std::vector<std::shared_ptr<RecordStream>>> streams_by_loop;
  for (const TcpConnection* connection : std::exchange(unflushed_connections_, {})) {
    streams_by_loop[connection->io_loop_].push_back(connection->stream_);
  }
  for (auto& [io_loop, loop_streams] : streams_by_loop) {
    run_on_io_loop(*io_loop, [streams = std::move(loop_streams)] {
      for (const auto& stream : streams) stream->resume_io();
    });
  }
  has_send_backlog_ |= std::ranges::any_of(connections_, [this](const TcpConnection* connection) {
    return connection->io_loop_ == &loop_ && !connection->stream_->is_closed() &&
           connection->stream_->has_unsent_bytes();
  });
}

void TcpConnectionPool::close_connections_except(const std::vector<ClusterKey>& keys) {
  for (TcpConnection* connection : connections_) {
    if (std::ranges::count(keys, connection->cluster_key_) == 0) connection->close();
  }
  loop_.post([] {});  // The loop polls its user after every event.
}

void TcpConnectionPool::move_connections_if_busy(TimePoint now) {
  if (options_.max_thread_count == 0 || now - period_start_time_ < kRatePeriod) return;
  const double seconds = to_seconds(now - std::exchange(period_start_time_, now));
  const uint64_t size = transferred_size_ - std::exchange(period_start_size_, transferred_size_);
  const auto rate = static_cast<uint64_t>(static_cast<double>(size) / seconds);
  if (rate < options_.max_inline_bytes_per_second) return;
  for (TcpConnection* connection : connections_) {
    if (connection->io_loop_ != &loop_ || connection->stream_->is_closed()) continue;
    connection->stream_->detach_io();
    connection->start_io(&select_thread());
  }
}

IoThread& TcpConnectionPool::select_thread() {
  const auto count_connections = [&](IoThread& thread) {
    return std::ranges::count(connections_, &thread.get_loop(), &TcpConnection::io_loop_);
  };
  const auto thread = std::ranges::min_element(threads_, {}, count_connections);
  const bool is_any_idle = thread != threads_.end() && count_connections(*thread) == 0;
  return is_any_idle || threads_.size() == options_.max_thread_count ? *thread : threads_.emplace_back("tcp");
}

void TcpConnectionPool::run_on_io_loop(EventLoop& io_loop, std::function<void()> function) {
  if (&io_loop == &loop_) {
    function();
  } else {
    io_loop.post(std::move(function));
  }
}

TcpConnection::TcpConnection(TcpConnectionPool& pool, std::unique_ptr<TcpSocket> socket, const ClusterKey& key,
                             const Service& service)
    : pool_(pool), cluster_key_(key) {
  if (socket) {
    handshake_ = std::make_unique<TcpHandshake>(pool_.loop_, std::move(socket), key, service,
                                                [this](std::optional<TcpSession> session) {
                                                  handshake_.reset();
                                                  if (session) start_stream(std::move(*session));
                                                  early_records_.clear();
                                                });
  }
  pool_.connections_.insert(this);
}

TcpConnection::TcpConnection(TcpConnectionPool& pool, TcpSession session)
    : pool_(pool),
      cluster_key_(session.cluster_key),
      peer_member_(session.parameters.member),
      follower_key_(session.parameters.follower_key) {
  start_stream(std::move(session));
  pool_.connections_.insert(this);
}

TcpConnection::~TcpConnection() {
  close();
  pool_.connections_.erase(this);
}

void TcpConnection::start_stream(TcpSession session) {
  capabilities_ = session.parameters.capabilities;
  stream_ = std::make_shared<RecordStream>(std::move(session), pool_.loop_);
  for (Record& record : early_records_) stream_->queue_record(std::move(record));
  start_io(nullptr);
}

void TcpConnection::start_io(IoThread* thread) {
  io_loop_ = thread ? &thread->get_loop() : &pool_.loop_;
  pool_.run_on_io_loop(*io_loop_, std::bind_front(&RecordStream::start_io, stream_, thread));
}

// The socket closes with the last reference to the stream.
void TcpConnection::close() {
  handshake_.reset();
  early_records_.clear();
  pool_.unflushed_connections_.erase(this);
  if (!stream_) return;
  pool_.run_on_io_loop(*std::exchange(io_loop_, nullptr), std::bind_front(&RecordStream::stop_io, std::move(stream_)));
}

ConnectionState TcpConnection::get_state() const {
  if (handshake_) return ConnectionState::kConnecting;
  return stream_ && !stream_->is_closed() ? ConnectionState::kOpen : ConnectionState::kClosed;
}

void TcpConnection::send_record(Record record) {
  if (const ConnectionState state = get_state(); state == ConnectionState::kConnecting) {
    early_size_ += get_sealed_size(record);
    early_records_.push_back(std::move(record));
  } else if (state == ConnectionState::kOpen) {
    pool_.transferred_size_ += get_sealed_size(record);
    stream_->queue_record(std::move(record));
    pool_.unflushed_connections_.insert(this);
  }
}

bool TcpConnection::is_writable() const {
  if (handshake_) return early_size_ < RecordStream::kMinQueueLimit;
  return get_state() == ConnectionState::kOpen && stream_->is_writable();
}

std::optional<Record> TcpConnection::receive_record() {
  if (!stream_) return std::nullopt;
  auto [record, was_full] = stream_->take_record();
  if (record) pool_.transferred_size_ += get_sealed_size(*record);
  if (was_full) pool_.unflushed_connections_.insert(this);
  return std::move(record);
}

uint64_t TcpConnection::get_received_size() const {
  if (stream_) received_size_ = stream_->get_received_size();
  return received_size_;
}

}  // namespace treecast
