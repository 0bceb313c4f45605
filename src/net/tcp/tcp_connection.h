#pragma once

#include <set>

#include "net/tcp/io_thread.h"
#include "net/tcp/record_stream.h"
#include "net/usable_cores.h"

namespace treecast {

class TcpConnection;

/// A wake-up of another thread costs as much as the I/O of 50 kB. The event loop therefore performs the I/O of all
/// connections until their sum exceeds a rate. Those that exist then move to threads, and stay there.
struct TcpThreadOptions {
  /// A host with two cores needs the second for hashing and writing. Four threads carry about 50 Gbit/s.
  size_t max_thread_count = count_usable_cores() <= 2 ? 0 : std::min(count_usable_cores() - 1, 4);
  /// Takes about a fifth of the event loop's time.
  uint64_t max_inline_bytes_per_second = 400'000'000;
};

/// The connections of a node, and the threads that perform their I/O. Outlives the connections.
class TcpConnectionPool {
 public:
  TcpConnectionPool(EventLoop& loop, const TcpThreadOptions& options) : loop_(loop), options_(options) {}

  /// Starts to send the records that were queued since the last call, and wakes each thread at most once.
  void flush(TimePoint now);
  /// Closes the connections whose cluster key is not among `keys`.
  void close_connections_except(const std::vector<ClusterKey>& keys);
  /// Of all records that were sent or received.
  uint64_t get_transferred_size() const { return transferred_size_; }
  /// True if a connection's throughput depends on how soon the event loop runs again.
  bool has_send_backlog() const { return has_send_backlog_; }

 private:
  friend class TcpConnection;

  void move_connections_if_busy(TimePoint now);
  /// Returns the thread with the fewest connections. A thread starts with its first connection.
  IoThread& select_thread();
  void run_on_io_loop(EventLoop& io_loop, std::function<void()> function);

  EventLoop& loop_;
  TcpThreadOptions options_;
  TimePoint period_start_time_;
  bool has_send_backlog_ = false;  ///< At the last flush().
  uint64_t transferred_size_ = 0;
  uint64_t period_start_size_ = 0;  ///< transferred_size_ at period_start_time_.
  std::deque<IoThread> threads_;
  std::set<TcpConnection*> connections_;
  std::set<TcpConnection*> unflushed_connections_;
};

class TcpConnection final : public Connection {
 public:
  /// An outgoing connection. If `socket` is null, it is closed from the start.
  TcpConnection(TcpConnectionPool& pool, std::unique_ptr<TcpSocket> socket, const ClusterKey& key,
                const Service& service);
  /// An incoming connection.
  TcpConnection(TcpConnectionPool& pool, TcpSession session);
  TcpConnection(const TcpConnection&) = delete;
  TcpConnection& operator=(const TcpConnection&) = delete;
  ~TcpConnection() override;

  ConnectionState get_state() const override;
  CapabilitySet get_capabilities() const override { return capabilities_; }
  void send_record(Record record) override;
  bool is_writable() const override;
  std::optional<Record> receive_record() override;
  uint64_t get_received_size() const override;
  uint64_t get_undelivered_size() const override { return stream_ ? stream_->get_undelivered_size() : 0; }
  std::optional<MemberIndex> get_peer_member() const override { return peer_member_; }
  std::optional<PublicKey> get_follower_key() const override { return follower_key_; }

 private:
  friend class TcpConnectionPool;

  void start_stream(TcpSession session);
  void start_io(IoThread* thread);
  void close();

  TcpConnectionPool& pool_;
  ClusterKey cluster_key_;
  CapabilitySet capabilities_;
  std::optional<MemberIndex> peer_member_;
  std::optional<PublicKey> follower_key_;
  std::unique_ptr<TcpHandshake> handshake_;  ///< Set while connecting.
  std::vector<Record> early_records_;        ///< Queued while connecting.
  size_t early_size_ = 0;
  mutable uint64_t received_size_ = 0;  ///< Outlasts stream_.
  std::shared_ptr<RecordStream> stream_;
  EventLoop* io_loop_ = nullptr;  ///< Of stream_.
};

}  // namespace treecast
