#pragma once

#include <set>

#include "protocol/connection/packet_path.h"
#include "protocol/environment.h"
#include "sim/core/network.h"
#include "sim/core/processor.h"

namespace treecast {
class DatagramConnector;
}

namespace treecast::sim {

/// What runs on a node between a start and a kill. Times are those of the node's own clock.
class Process {
 public:
  virtual ~Process() = default;

  virtual void handle_message(const Message& message, const Address& source_address, TimePoint now) = 0;
  virtual void handle_data(const DataHeader& /*header*/, const Payload& /*payload*/, TimePoint /*now*/) {}
  /// Returns the next deadline.
  virtual TimePoint poll(TimePoint now) = 0;
};

/// Shared by all nodes. May be changed between runs of the scheduler.
struct NodeOptions {
  /// Data packets carry bytes, and messages pass through encode() and decode().
  bool has_real_payloads = false;
  /// Of each socket, in wire bytes. On a host without a CPU model, it limits only a paused process or group.
  uint64_t receive_buffer_size = 4 * kMiB;
  uint64_t send_buffer_size = 4 * kMiB;  ///< send_data() fails while the host's uplink queues more of the node's bytes.
  Duration wakeup_latency = 20us;        ///< From a datagram or a completion to the poll that follows it.
  /// Adds to wakeup_latency, except for timers, so that one poll handles several datagrams. 2 ms halves the time to
  /// simulate thousands of nodes at 1 Gbit/s, but delays replies by as much. See journal/scaling.md.
  Duration coalescing_interval{};
  std::optional<Rate> group_rate_limit;  ///< A policer drops the group data that a node sends above this rate.
  double max_clock_drift = 50e-6;
  std::optional<LogLevel> log_level;  ///< Lines at or above this level go to stderr.
  std::set<NodeIndex> traced_nodes;   ///< The packets that these nodes send and receive go to stderr.
  /// Called for each transmission before it is sent. May change it, and drops it by returning false.
  std::vector<std::function<bool(Transmission&)>> send_filters;
};

/// Totals over all processes of a node.
struct NodeCounters {
  uint64_t packets_received = 0;
  uint64_t messages_received = 0;
  uint64_t socket_overflow_packets = 0;
  uint64_t wire_bytes_sent = 0;
  uint64_t max_connection_count = 0;  ///< At one time, of both ends.
  uint64_t polls = 0;
  uint64_t busy_polls = 0;  ///< Polls that returned a deadline that had already passed.
  std::array<uint64_t, std::variant_size_v<MessageBody>> messages_sent{};  ///< By index in MessageBody.
};

/// Two sockets, a clock and an event loop, for one process at a time.
class Node final : private Transport, private PacketNetwork {
 public:
  Node(Network& network, Domain& domain, Processor& processor, std::string name, const Address& address,
       const NodeOptions& options, uint64_t seed);
  Node(const Node&) = delete;
  ~Node() override;

  /// Kills the current process and starts a T, constructed from this node and `arguments`.
  template <typename T, typename... Arguments>
  T& start(Arguments&&... arguments) {
    kill();
    process_ = std::make_unique<T>(*this, std::forward<Arguments>(arguments)...);
    request_poll();
    return *get_process<T>();
  }
  /// Destroys the process, if any, and cancels its callbacks.
  void kill();
  void pause() { is_paused_ = is_started(); }
  void resume();
  bool is_started() const { return process_ != nullptr; }
  bool is_paused() const { return is_paused_; }
  /// Returns nullptr unless a T is started.
  template <typename T>
  T* get_process() const {
    return dynamic_cast<T*>(process_.get());
  }

  /// Runs `callback` in the current process at the virtual time `time`, or after a pause, and then polls.
  void schedule(TimePoint time, Callback callback);
  /// Charges the CPU cost of storing `size` bytes as a worker thread's job. Schedules `callback` for when that has
  /// ended and `disk_duration` has passed.
  void schedule_storage_job(uint64_t size, Duration disk_duration, Callback callback);
  /// Queues packets, as the network does. The process handles them just before its next poll.
  void receive_batch(const PacketBatch& batch);
  void write_log(LogLevel level, std::string_view text) const;

  NodeIndex get_index() const { return domain_.nodes.begin; }
  const std::string& get_name() const { return name_; }
  const Address& get_address() const { return address_; }
  TimePoint get_virtual_time() const { return shard_.get_time(); }
  /// The virtual time with this node's offset and drift.
  TimePoint get_local_time() const;
  /// From now on, the clock gains `drift` seconds per second.
  void set_clock_drift(double drift);
  /// Charges the current turn for the page faults of `size` bytes of new memory.
  void charge_allocation(uint64_t size) {
    turn_cost_ += processor_.get_options().allocation_cost.compute_duration(size, 1);
  }
  Processor& get_processor() { return processor_; }
  Environment& get_environment() { return environment_; }
  Random& get_random() { return *random_; }
  const NodeCounters& get_counters() const { return counters_; }

 private:
  class Path;
  struct ReceivedBatch {
    PacketBatch batch;
    TimePoint arrival_time;  ///< On the node's clock.
  };
  struct Socket {
    std::deque<ReceivedBatch> batches;
    uint64_t size = 0;
    bool is_draining = false;  ///< See GroupSockets.
  };

  /// Bytes of this node in the queue of its host's uplink.
  struct QueuedSend {
    TimePoint departure_time;
    uint64_t size = 0;
  };

  void send_message(const Destination& destination, const Message& message) override;
  bool send_data(const Destination& destination, const DataHeader& header, uint64_t size, uint32_t payload_size,
                 LogReader& log) override;
  void join_group(const Channel& channel) override;
  void leave_group(const Channel& channel) override;
  void set_group_paused(const Channel& channel, bool is_paused) override;
  TimePoint get_group_backlog_time(const Channel& channel) const override;
  bool is_group_paused() const;
  std::unique_ptr<PacketPath> create_path(const Destination& peer, const Service& service, ConnectionEnd end,
                                          ConnectionId id) override;

  /// If it returns true, the node is polled once the send buffer has room.
  bool check_send_buffer_full();
  void send_transmission(const Destination& destination, std::shared_ptr<Transmission> transmission);
  void remove_departed_sends();
  void dispatch_batch(const PacketBatch& batch, TimePoint local_time);
  void trace_batch(std::string_view direction, const PacketBatch& batch) const;
  void print_line(std::string_view text) const;
  void request_poll();
  void set_deadline(TimePoint deadline);
  void handle_timer();
  /// One turn of the event loop: reads the sockets, then polls.
  void run_turn();
  void read_socket(Socket& socket, bool reads_all);
  void poll_process();

  Network& network_;
  Domain& domain_;
  Shard& shard_;
  Processor& processor_;
  const NodeOptions& options_;
  std::string name_;
  Address address_;
  std::unique_ptr<Random> random_;  ///< On the heap, because its 2.5 kB are rarely used.
  Duration clock_offset_;
  double clock_drift_;
  Environment environment_;
  NodeCounters counters_;

  uint64_t connection_count_ = 0;
  std::unique_ptr<DatagramConnector> connector_;
  std::unique_ptr<Process> process_;
  uint64_t kill_count_ = 0;
  TimePoint deadline_ = kInfiniteFuture;  ///< Of the next poll, in virtual time.
  std::vector<TimePoint> timer_times_;    ///< Of the pending timer events, descending.
  bool is_turn_queued_ = false;           ///< The event loop waits for a core.
  Duration turn_cost_{};                  ///< CPU time that is not yet charged.
  TimePoint turn_end_time_;
  Duration scheduling_delay_{};  ///< Of the next wake-up.
  TimePoint local_resume_time_;  ///< The end of the last pause.
  Socket unicast_socket_;
  Socket group_socket_;
  std::map<TransferId, bool> groups_;  ///< Whether each joined group is paused.
  Policer group_policer_;
  bool is_paused_ = false;
  bool is_send_blocked_ = false;
  std::deque<QueuedSend> queued_sends_;
  uint64_t queued_send_size_ = 0;
  std::vector<Callback> deferred_callbacks_;
};

}  // namespace treecast::sim
