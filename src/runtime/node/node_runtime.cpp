#include "runtime/node/node_runtime.h"

#include <fmt/format.h>

#include <system_error>

#include "base/buffer_pool.h"
#include "base/units.h"
#include "crypto/random.h"
#include "fanout/fanout_client.h"
#include "runtime/log.h"
#include "runtime/node/cpu_load_meter.h"
#include "runtime/node/datagram_connections.h"
#include "runtime/node/tcp_connections.h"

namespace treecast {
namespace {

/// A wake-up this late means that the process was stopped or starved.
constexpr Duration kPauseThreshold = 100ms;
/// Enough to empty the largest receive buffer. Elapsed time, because a starved process needs seconds for as much CPU
/// time, and its peers would time out meanwhile.
constexpr Duration kMaxDrainTime = 100ms;
/// The kernel neither paces nor acknowledges data in datagrams, so the loop stays responsive for this long after any.
constexpr Duration kDatagramDataTimeout = 100ms;
/// Longer than the pause of a node that relays one stripe of a stream which is dense enough for bulk mode.
constexpr Duration kRelayTimeout = 1s;

void write_protocol_log(LogLevel level, const std::string& text) {
  constexpr std::array kSeverities{LogSeverity::kDebug, LogSeverity::kInfo, LogSeverity::kWarning};
  write_log(kSeverities.at(static_cast<size_t>(level)), text);
}

/// TREECAST_DISABLE_TCP=1 makes all connections use datagrams. It is off by default, because TCP takes less CPU time
/// and falls back by itself. Set it to test or measure the fallback; see journal/tcp-connection.md.
bool is_tcp_disabled() {
  const char* value = std::getenv("TREECAST_DISABLE_TCP");
  return value != nullptr && std::string_view(value) == "1";
}

}  // namespace

NodeRuntime::NodeRuntime(const EndpointOptions& options, const std::vector<ReceiverKey>& keys, PacketSink& sink,
                         std::shared_ptr<const Identity> identity)
    : key_ring_(keys),
      dispatcher_(key_ring_, counters_, environment_, sink),
      endpoint_(loop_, options, create_fanout_client, std::bind_front(&NodeRuntime::handle_datagram, this),
                std::bind_front(&NodeRuntime::handle_send_error, this, std::ref(sink))),
      transport_(endpoint_, forwarding_, options, key_ring_, counters_),
      environment_{transport_, generate_random<uint64_t>, write_protocol_log} {
  environment_.identity = std::move(identity);
  environment_.measure_cpu_load = std::bind_front(&CpuLoadMeter::measure_load, CpuLoadMeter());
  if (const std::optional<std::string> warning = get_socket_buffer_warning())
    write_log(LogSeverity::kWarning, *warning);
  if (const CapabilitySet disabled{kSupportedCapabilities.bits & ~get_local_capabilities().bits}; disabled.bits != 0)
    write_log(LogSeverity::kInfo,
              fmt::format("disabled capabilities: {}", fmt::join(list_capability_names(disabled), ", ")));
  connections_ = std::make_unique<DatagramConnections>(forwarding_, transport_, key_ring_, counters_);
  environment_.connector = &connections_->get_connector();
  dispatcher_.set_connector(connections_->get_connector());
  if (is_tcp_disabled()) return;
  tcp_connections_ =
      std::make_unique<TcpConnections>(loop_, endpoint_, forwarding_, key_ring_, connections_->get_connector());
  environment_.connector = &tcp_connections_->get_connector();
  if (const std::optional<std::string> warning = tcp_connections_->get_warning())
    write_log(LogSeverity::kWarning, *warning);
}

NodeRuntime::~NodeRuntime() {
  connections_->get_connector().poll(TimePoint::clock::now());
  transport_.flush_messages();
}

void NodeRuntime::run_until(const StopEvent& stop_event,
                            const std::function<std::optional<TimePoint>(TimePoint)>& poll) {
  loop_.watch_descriptor(stop_event.get_descriptor(), [] {});
  turn_start_time_ = kInfiniteFuture;
  while (!stop_event.is_set()) {
    const TimePoint now = TimePoint::clock::now();
    const std::optional<TimePoint> poll_deadline = poll_protocol(poll, now);
    const TimePoint flush_deadline = flush_output(now);
    report_network_change();
    if (!poll_deadline) break;

    const TimePoint turn_end_time = TimePoint::clock::now();
    const Duration turn_duration = turn_end_time - std::min(now, turn_start_time_);
    counters_.longest_loop_turn_us = std::max<uint64_t>(counters_.longest_loop_turn_us, turn_duration / 1us);
    turn_start_time_ = kInfiniteFuture;
    datagram_end_ = nullptr;

    const TimePoint wake_time = compute_wake_time(now);
    // In bulk mode, the protocol's timers share the turns of the data.
    const bool delays_timer = uses_bulk_mode(now) && *poll_deadline > now;
    const TimePoint timer_deadline = delays_timer ? std::max(*poll_deadline, wake_time) : *poll_deadline;
    const TimePoint deadline = std::min({timer_deadline, flush_deadline, trim_buffer_pool(now)});
    wait_for_events(wake_time, deadline);
    if (TimePoint::clock::now() - std::max(deadline, now) > kPauseThreshold) drain_sockets();
  }
  loop_.unwatch_descriptor(stop_event.get_descriptor());
}

bool NodeRuntime::uses_bulk_mode(TimePoint now) const {
  return allows_bulk_mode_ && tcp_connections_ && now > datagram_data_time_ + kDatagramDataTimeout;
}

bool NodeRuntime::is_relaying(TimePoint now) const { return now < relay_time_ + kRelayTimeout; }

TimePoint NodeRuntime::compute_wake_time(TimePoint now) {
  const ProtocolCounters& counters = environment_.counters;
  if (std::exchange(relayed_size_, counters.relay_bytes_sent) != counters.relay_bytes_sent) relay_time_ = now;
  const uint64_t active_size = counters.payload_bytes_received - counters.group_bytes_received +
                               counters.relay_bytes_sent + counters.repair_bytes_sent;
  const bool is_passive = std::exchange(active_size_, active_size) == active_size && counters.group_bytes_received > 0;
  const bool has_unread_packets = endpoint_.take_unread_flag();
  const TimePoint packet_time = coalescer_.compute_wake_time(packet_count_, has_unread_packets, is_passive, now);
  if (!tcp_connections_) return packet_time;
  const TcpConnectionPool& pool = tcp_connections_->get_pool();
  record_coalescer_.record_turn(pool.get_transferred_size() + counters.group_bytes_received, now);
  if (transport_.take_data_flag()) datagram_data_time_ = now;
  if (has_unread_packets) return kInfinitePast;
  const bool has_send_backlog = pool.has_send_backlog();
  if (uses_bulk_mode(now)) {
    const auto& limits = has_send_backlog ? RecordCoalescer::kLowLatencyLimits : RecordCoalescer::kBulkLimits;
    return now + std::min(record_coalescer_.compute_delay(limits), coalescer_.get_buffer_duration());
  }
  if (coalescer_.has_dense_traffic()) return packet_time;
  return has_send_backlog ? kInfinitePast : now + record_coalescer_.compute_delay(RecordCoalescer::kLowLatencyLimits);
}

std::optional<TimePoint> NodeRuntime::poll_protocol(const std::function<std::optional<TimePoint>(TimePoint)>& poll,
                                                    TimePoint now) {
  for (DatagramConnector& connector = connections_->get_connector();;) {
    const std::optional<TimePoint> deadline = poll(now);
    const TimePoint tcp_deadline = tcp_connections_ ? tcp_connections_->poll(TimePoint::clock::now()) : kInfiniteFuture;
    now = TimePoint::clock::now();  // A stale send time would look like a queue on the path.
    const TimePoint connector_deadline = connector.poll(now);
    if (!deadline) return std::nullopt;
    if (!connector.has_events()) return std::min({*deadline, tcp_deadline, connector_deadline});
  }
}

TimePoint NodeRuntime::flush_output(TimePoint now) {
  transport_.flush_messages();
  const TimePoint deadline = endpoint_.flush(now);
  const bool has_waiting_data = connections_->finish_turn();
  return has_waiting_data && deadline > now + kBlockedRetryInterval ? now : deadline;
}

CounterValues NodeRuntime::get_counters() const {
  RuntimeCounters counters = counters_;
  if (tcp_connections_) counters.tcp_fallbacks = tcp_connections_->get_connector().get_fallback_count();
  return collect_counters(environment_.counters, counters, endpoint_.get_counters());
}

std::vector<std::string> NodeRuntime::get_warnings(TimePoint now) const {
  std::vector<std::string> warnings = dispatcher_.get_warnings(now);
  send_error_warning_.append_if_recent(now, warnings);
  const std::optional<std::string> tcp_warning = tcp_connections_ ? tcp_connections_->get_warning() : std::nullopt;
  for (const auto& warning : {get_network_warning(), get_socket_buffer_warning(), tcp_warning}) {
    if (warning) warnings.push_back(*warning);
  }
  return warnings;
}

std::optional<std::string> NodeRuntime::get_network_warning() const {
  if (const auto& failure = endpoint_.get_failure()) return "local network failure: " + *failure;
  if (const auto& failure = endpoint_.get_group_failure()) return "multicast is unavailable: " + *failure;
  return std::nullopt;
}

void NodeRuntime::report_network_change() {
  const std::optional<std::string> warning = get_network_warning();
  if (warning == logged_network_warning_) return;
  logged_network_warning_ = warning;
  environment_.network_failure = endpoint_.get_failure();
  write_log(warning ? LogSeverity::kWarning : LogSeverity::kInfo, warning.value_or("the local network works again"));
}

void NodeRuntime::handle_send_error(PacketSink& sink, const Address& destination, int error) {
  const std::string reason =
      error == EPERM ? "this host's firewall rejects the packets" : std::generic_category().message(error);
  send_error_warning_.record(TimePoint::clock::now(),
                             fmt::format("cannot send to {}: {}", destination.to_string(), reason));
  sink.handle_send_error(destination, reason);
}

void NodeRuntime::send_inventory_message(const InventoryMessage& message, const Address& destination,
                                         size_t key_index) {
  Bytes datagram(kDatagramHeaderSize);
  append_tagged(message, datagram);
  datagram.resize(datagram.size() + kDatagramTagSize);
  key_ring_.seal_under_key(key_index, datagram, HeaderForm::kInventory);
  forwarding_.send_direct_message(destination, key_index, datagram);
  ++counters_.packets_sent;
}

std::optional<std::string> NodeRuntime::get_socket_buffer_warning() const {
  const uint32_t granted_size = get_receive_buffer_size();
  if (granted_size >= kMinReceiveBufferSize) return std::nullopt;
  return fmt::format(
      "the socket's receive buffer is only {}, which drops packets at high rates; "
      "raise the limits with: sysctl -w net.core.rmem_max={} net.core.wmem_max={}",
      format_size(granted_size), SocketOptions{}.receive_buffer_size, SocketOptions{}.send_buffer_size);
}

void NodeRuntime::wait_for_events(TimePoint earliest_time, TimePoint deadline) {
  loop_.run_once_after(earliest_time, deadline);
  dispatcher_.finish_turn();
}

void NodeRuntime::handle_datagram(const Address& source_address, MutableByteView datagram) {
  // The datagrams of a GRO batch are adjacent in memory. They arrived together, so they share one clock reading.
  if (datagram.data() != datagram_end_) read_time_ = TimePoint::clock::now();
  datagram_end_ = datagram.data() + datagram.size();
  packet_count_ += datagram.size() / kStandardPacketSize + 1;
  turn_start_time_ = std::min(turn_start_time_, read_time_);
  forwarding_.record_arrival(source_address);
  if (!datagram.empty() && datagram[0] == kEnvelopeVersion) return handle_envelope(source_address, datagram);
  deliver_datagram(source_address, datagram);
}

void NodeRuntime::handle_envelope(const Address& source_address, MutableByteView datagram) {
  auto opened = dispatcher_.open_envelope(source_address, datagram, read_time_);
  if (!opened) return;
  auto delivery = forwarding_.handle_envelope(std::move(opened->first), source_address, opened->second, read_time_);
  if (delivery) deliver_datagram(delivery->origin, delivery->datagram);
}

void NodeRuntime::deliver_datagram(const Address& origin, MutableByteView datagram) {
  if (connections_->handle_datagram(datagram, endpoint_.get_arrival_time(), read_time_)) {
    datagram_data_time_ = read_time_;
    return;
  }
  dispatcher_.dispatch_datagram(origin, datagram, read_time_, read_time_ - endpoint_.get_arrival_time());
  transport_.flush_messages();  // The next datagram can change the key of a reply.
}

// After a pause, the heartbeats and reports that prove the peers alive wait in the unicast socket, behind data. They
// must be handled before any timeout is evaluated. Nothing is stored or reported meanwhile, so this must end even if
// packets arrive faster than they are handled.
void NodeRuntime::drain_sockets() {
  for (const TimePoint end_time = TimePoint::clock::now() + kMaxDrainTime; TimePoint::clock::now() < end_time;) {
    wait_for_events(kInfinitePast, kInfinitePast);
    if (endpoint_.get_socket().get_receive_queue().size == 0) return;
  }
}

}  // namespace treecast
