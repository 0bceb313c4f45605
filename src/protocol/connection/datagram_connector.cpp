#include "protocol/connection/datagram_connector.h"

#include <utility>

namespace treecast {
namespace {

using Kind = ConnectionSignal::Kind;

constexpr Duration kMinSignalInterval = 50ms;
constexpr Duration kMaxSignalInterval = 500ms;
/// A connection fails if the peer leaves requests or probes unanswered for this long. Local pauses do not count.
constexpr Duration kSilenceTimeout = 30s;
/// Replayed requests can create half-open connections, of a few KiB each.
constexpr size_t kMaxHalfOpenCount = 1024;

}  // namespace

struct DatagramConnector::Entry {
  ConnectionId id = 0;
  ConnectionId peer_id = 0;
  uint64_t token = 0;
  Destination peer;
  uint64_t session_tag = 0;
  Phase phase = Phase::kRequesting;
  TimePoint deadline = kInfinitePast;
  bool is_released = false;  ///< Its Handle is destroyed.
  bool is_queued = false;    ///< In send_queue_.
  bool was_writable = true;  ///< Before the current poll.
  TimePoint accept_time;
  Duration request_duration{};
  bool* may_have_input = nullptr;  ///< That of its Handle.
  std::unique_ptr<PacketPath> path;
  std::optional<DatagramSession> session;

  /// Requests a poll, unless the handshake's timer is running.
  void wake() {
    if (phase == Phase::kOpen) deadline = kInfinitePast;
  }
  void signal_input() const {
    if (may_have_input) *may_have_input = true;
  }
  void close() {
    phase = Phase::kClosed;
    signal_input();
  }
};

class DatagramConnector::Handle final : public Connection {
 public:
  explicit Handle(Entry& entry) : entry_(entry), session_(entry.session.value()) {
    entry.may_have_input = &may_have_input_;
  }
  Handle(const Handle&) = delete;
  ~Handle() override {
    entry_.is_released = true;
    entry_.may_have_input = nullptr;
    entry_.deadline = kInfinitePast;
  }

  ConnectionState get_state() const override {
    if (entry_.phase == Phase::kOpen) return ConnectionState::kOpen;
    return entry_.phase == Phase::kClosed ? ConnectionState::kClosed : ConnectionState::kConnecting;
  }
  CapabilitySet get_capabilities() const override { return entry_.path->get_capabilities(); }
  void send_record(Record record) override {
    if (entry_.phase != Phase::kClosed) session_.send_record(std::move(record));
    entry_.wake();
  }
  bool is_writable() const override { return entry_.phase != Phase::kClosed && session_.is_writable(); }
  std::optional<Record> receive_record() override {
    std::optional<Record> record = session_.receive_record();
    if (record) entry_.wake();
    may_have_input_ = record || entry_.phase != Phase::kOpen;
    return record;
  }
  uint64_t get_received_size() const override { return session_.get_received_size(); }
  uint64_t get_undelivered_size() const override { return session_.get_undelivered_size(); }
  std::optional<MemberIndex> get_peer_member() const override { return entry_.path->get_peer_member(); }

 private:
  Entry& entry_;
  DatagramSession& session_;
};

class DatagramConnector::ServiceListener final : public Listener {
 public:
  ServiceListener(DatagramConnector& connector, const Service& service) : connector_(connector), service_(service) {
    connector_.listeners_.push_back(this);
  }
  ServiceListener(const ServiceListener&) = delete;
  ~ServiceListener() override { std::erase(connector_.listeners_, this); }

  std::unique_ptr<Connection> accept_connection() override {
    if (connections_.empty()) return nullptr;
    std::unique_ptr<Connection> connection = std::move(connections_.front());
    connections_.pop_front();
    return connection;
  }
  void add_connection(Entry& entry) { connections_.push_back(std::make_unique<Handle>(entry)); }
  const Service& get_service() const { return service_; }

 private:
  DatagramConnector& connector_;
  Service service_;
  std::deque<std::unique_ptr<Connection>> connections_;
};

DatagramConnector::DatagramConnector(Transport& transport, PacketNetwork& network,
                                     std::function<uint64_t()> generate_random)
    : transport_(transport), network_(network), generate_random_(std::move(generate_random)) {}

DatagramConnector::~DatagramConnector() = default;

std::unique_ptr<Connection> DatagramConnector::open_connection(const Address& address, const Service& service) {
  return std::make_unique<Handle>(add_entry(address, service, ConnectionEnd::kInitiator, generate_random_()));
}

std::unique_ptr<Listener> DatagramConnector::open_listener(const Service& service) {
  return std::make_unique<ServiceListener>(*this, service);
}

DatagramConnector::Entry& DatagramConnector::add_entry(const Address& address, const Service& service,
                                                       ConnectionEnd end, uint64_t token) {
  ConnectionId id = 0;
  while (id == 0 || entries_.contains(id)) id = static_cast<ConnectionId>(generate_random_());
  Entry& entry = *(entries_[id] = std::make_unique<Entry>());
  entry.id = id;
  entry.token = token;
  entry.peer = {.address = address, .channel = service.channel};
  entry.session_tag = service.session_tag;
  entry.path = network_.create_path(entry.peer, service, end, id);
  entry.session.emplace(*entry.path, service, address.get_header_size());
  return entry;
}

DatagramConnector::Entry* DatagramConnector::find_entry(ConnectionId id) {
  if (latest_entry_ && latest_entry_->id == id) return latest_entry_;
  const auto entry = entries_.find(id);
  return latest_entry_ = entry == entries_.end() ? nullptr : entry->second.get();
}

void DatagramConnector::remove_entry(Entry& entry) {
  if (entry.phase == Phase::kHalfOpen) --half_open_count_;
  if (entry.is_queued) std::erase(send_queue_, &entry);
  accepted_requests_.erase({entry.peer.address, entry.token});
  latest_entry_ = nullptr;
  entries_.erase(ConnectionId{entry.id});
}

DatagramConnector::ServiceListener* DatagramConnector::find_listener(TransferId channel_id,
                                                                     uint64_t session_tag) const {
  const auto listener = std::find_if(listeners_.rbegin(), listeners_.rend(), [&](const ServiceListener* candidate) {
    return candidate->get_service().channel.id == channel_id && candidate->get_service().session_tag == session_tag;
  });
  return listener == listeners_.rend() ? nullptr : *listener;
}

bool DatagramConnector::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  const auto* signal = std::get_if<ConnectionSignal>(&message.body);
  if (!signal) return false;
  Entry* entry = find_entry(signal->destination_id);
  if (signal->kind == Kind::kRequest) {
    handle_request(*signal, message.transfer_id, source_address, now);
  } else if (!entry || entry->token != signal->token || entry->phase == Phase::kClosed) {
    if (signal->kind != Kind::kReset) send_reset(*signal, message.transfer_id, source_address);
  } else if (signal->kind == Kind::kAccept && entry->phase == Phase::kRequesting) {
    handle_accept(*entry, *signal, now);
  } else if (signal->kind == Kind::kReset && entry->phase == Phase::kHalfOpen) {
    remove_entry(*entry);
  } else if (signal->kind == Kind::kReset) {
    entry->close();
  }
  return true;
}

void DatagramConnector::handle_request(const ConnectionSignal& request, TransferId channel_id, const Address& address,
                                       TimePoint now) {
  if (const auto accepted = accepted_requests_.find({address, request.token}); accepted != accepted_requests_.end()) {
    const Entry& entry = *entries_.at(accepted->second);
    if (entry.phase == Phase::kHalfOpen) send_signal(entry, Kind::kAccept, request.timestamp);
    return;
  }
  const ServiceListener* listener = find_listener(channel_id, request.session_tag);
  if (!listener) return send_reset(request, channel_id, address);
  if (half_open_count_ == kMaxHalfOpenCount) {
    const auto get_expiry_time = [](const auto& entry) {
      return entry.second->phase == Phase::kHalfOpen ? entry.second->deadline : kInfiniteFuture;
    };
    remove_entry(*std::ranges::min_element(entries_, {}, get_expiry_time)->second);
  }
  Entry& entry = add_entry(address, listener->get_service(), ConnectionEnd::kAcceptor, request.token);
  if (!entry.path->accept_hello(request.hello)) {
    remove_entry(entry);
    return send_reset(request, channel_id, address);
  }
  entry.phase = Phase::kHalfOpen;
  ++half_open_count_;
  entry.peer_id = request.source_id;
  entry.accept_time = now;
  entry.deadline = now + kSilenceTimeout;
  accepted_requests_[{address, request.token}] = entry.id;
  send_signal(entry, Kind::kAccept, request.timestamp);
}

void DatagramConnector::handle_accept(Entry& entry, const ConnectionSignal& accept, TimePoint now) {
  entry.peer_id = accept.source_id;
  entry.phase = entry.path->accept_hello(accept.hello) ? Phase::kOpen : Phase::kClosed;
  const uint64_t elapsed_ns = now.time_since_epoch().count() - accept.timestamp;
  const Duration round_trip(std::min<uint64_t>(elapsed_ns, kSilenceTimeout.count()));
  entry.session->start(ConnectionEnd::kInitiator, entry.peer_id, round_trip, now);
  entry.wake();
}

void DatagramConnector::send_signal(const Entry& entry, Kind kind, uint64_t timestamp) {
  ConnectionSignal signal{kind, entry.token, entry.id, entry.peer_id, entry.session_tag, timestamp};
  if (kind == Kind::kRequest || kind == Kind::kAccept) signal.hello = entry.path->get_hello();
  transport_.send_message(entry.peer, {std::move(signal), entry.peer.channel.id});
}

void DatagramConnector::send_reset(const ConnectionSignal& cause, TransferId channel_id, const Address& address) {
  transport_.send_message({.address = address, .channel = {channel_id}},
                          {ConnectionSignal{Kind::kReset, cause.token, 0, cause.source_id}, channel_id});
}

MutableByteView DatagramConnector::find_receive_buffer(const PacketHeader& header, uint32_t size) {
  Entry* entry = find_entry(header.connection_id);
  return entry ? entry->session->find_receive_buffer(header.stream_offset, size) : MutableByteView();
}

void DatagramConnector::handle_packets(const ConnectionPackets& packets, TimePoint arrival_time, TimePoint now) {
  Entry* entry = find_entry(packets.header.connection_id);
  if (entry && entry->phase == Phase::kHalfOpen) {
    --half_open_count_;
    entry->phase = Phase::kOpen;
    entry->session->start(ConnectionEnd::kAcceptor, entry->peer_id, now - entry->accept_time, now);
    ServiceListener* listener = find_listener(entry->peer.channel.id, entry->session_tag);
    entry->is_released = listener == nullptr;
    if (listener) listener->add_connection(*entry);
  }
  if (!entry || entry->phase != Phase::kOpen) return;
  entry->session->handle_packets(packets, arrival_time, now);
  if (packets.stream_size > 0) entry->signal_input();
  entry->wake();
}

TimePoint DatagramConnector::poll(TimePoint now) {
  has_events_ = false;
  polled_entries_.clear();
  TimePoint deadline = kInfiniteFuture;
  for (size_t index = 0; index < entries_.size();) {
    Entry& entry = *entries_.nth(index++)->second;
    if (entry.deadline > now && !entry.is_queued) {
      deadline = std::min(deadline, entry.deadline);
    } else if (entry.is_released || entry.phase == Phase::kHalfOpen) {
      if (entry.phase == Phase::kOpen) send_signal(entry, Kind::kReset);
      remove_entry(entry);
      --index;
    } else {
      poll_entry(entry, now);
      polled_entries_.push_back(&entry);
    }
  }
  send_batches(now);
  for (Entry* entry : polled_entries_) {
    if (entry->phase == Phase::kOpen) {
      entry->deadline = entry->session->get_deadline(entry->is_queued);
      has_events_ |= !entry->was_writable && entry->session->is_writable();
    }
    deadline = std::min(deadline, entry->deadline);
  }
  return deadline;
}

void DatagramConnector::poll_entry(Entry& entry, TimePoint now) {
  const Phase previous_phase = entry.phase;
  if (entry.phase == Phase::kOpen) {
    poll_session(entry, now);
  } else if (entry.phase == Phase::kRequesting && entry.request_duration < kSilenceTimeout) {
    send_signal(entry, Kind::kRequest, now.time_since_epoch().count());
    const Duration interval = std::clamp(entry.request_duration, kMinSignalInterval, kMaxSignalInterval);
    entry.request_duration += interval;
    entry.deadline = now + interval;
  } else {
    entry.close();
  }
  if (entry.phase == Phase::kClosed) entry.deadline = kInfiniteFuture;
  has_events_ |= entry.phase != previous_phase;
}

void DatagramConnector::poll_session(Entry& entry, TimePoint now) {
  DatagramSession& session = *entry.session;
  entry.was_writable = session.is_writable();
  const uint32_t probe_count = session.get_probe_count();
  session.poll(now);
  if (session.has_failed() || session.get_silence_duration() > kSilenceTimeout) {
    entry.close();
    return send_signal(entry, Kind::kReset);
  }
  if (session.get_probe_count() > probe_count && session.get_silence_duration() > kMinSignalInterval) {
    send_signal(entry, Kind::kQuery);
  }
  if (!std::exchange(entry.is_queued, true)) send_queue_.push_back(&entry);
}

void DatagramConnector::send_batches(TimePoint now) {
  for (; !send_queue_.empty(); send_queue_.pop_front()) {
    Entry& entry = *send_queue_.front();
    const SendResult result = entry.phase == Phase::kOpen ? entry.session->send_batch(now) : SendResult::kNothingDue;
    if (result == SendResult::kBlocked) return;
    entry.is_queued = result == SendResult::kSent;
    if (entry.is_queued) send_queue_.push_back(&entry);
  }
}

}  // namespace treecast
