#include "sim/core/node.h"

#include <fmt/format.h>

#include <utility>

#include "base/check.h"
#include "protocol/connection/datagram_connector.h"
#include "sim/core/trace.h"

namespace treecast::sim {
namespace {

/// A turn reads for one time slice. As in the runtime, it empties the unicast socket if it is this late.
constexpr Duration kDrainThreshold = 100ms;
constexpr Duration kGroupPolicerBurstDuration = 100ms;

PacketRun divide_into_packets(uint64_t size, uint32_t payload_size, uint32_t overhead) {
  return {static_cast<uint32_t>((size - 1) / payload_size + 1), payload_size + overhead,
          static_cast<uint32_t>((size - 1) % payload_size + 1) + overhead};
}

}  // namespace

/// Carries packets without encoding or encrypting them.
class Node::Path final : public PacketPath {
 public:
  Path(Node& node, const Destination& peer, ConnectionEnd end) : node_(node), peer_(peer), end_(end) {
    node.counters_.max_connection_count = std::max(node.counters_.max_connection_count, ++node.connection_count_);
  }
  Path(const Path&) = delete;
  ~Path() override { --node_.connection_count_; }

  Bytes get_hello() const override { return {}; }
  bool accept_hello(ByteView /*hello*/) override { return true; }
  CapabilitySet get_capabilities() const override { return kSupportedCapabilities; }
  void send_control(const ConnectionPackets& packets) override {
    constexpr uint32_t kLinkOverhead = kEthernetHeaderSize + kIpAndUdpHeaderSize;
    auto transmission = std::make_shared<Transmission>();
    transmission->wire_sizes = packets.count == 1 ? PacketRun{1, packets.compute_datagram_size() + kLinkOverhead}
                                                  : divide_into_packets(packets.stream_size, packets.segment_size,
                                                                        kPacketOverhead + kLinkOverhead);
    transmission->content = packets;
    transmission->connection_end = end_;
    node_.send_transmission(peer_, std::move(transmission));
  }
  bool send_data(const ConnectionPackets& packets) override {
    if (node_.check_send_buffer_full()) return false;
    send_control(packets);
    return true;
  }

 private:
  Node& node_;
  Destination peer_;
  ConnectionEnd end_;
};

Node::Node(Network& network, Domain& domain, Processor& processor, std::string name, const Address& address,
           const NodeOptions& options, uint64_t seed)
    : network_(network),
      domain_(domain),
      shard_(*domain.shard),
      processor_(processor),
      options_(options),
      name_(std::move(name)),
      address_(address),
      random_(std::make_unique<Random>(seed)),
      clock_offset_(random_->draw_duration(10s, 1000h)),
      clock_drift_((2 * random_->draw_fraction() - 1) * options.max_clock_drift),
      environment_{*this, [this] { return random_->draw_bits(); },
                   [this](LogLevel level, const std::string& text) { write_log(level, text); }} {
  domain.receive = [this](const PacketBatch& batch) { receive_batch(batch); };
}

Node::~Node() { kill(); }

void Node::kill() {
  process_.reset();
  connector_.reset();
  connector_ = std::make_unique<DatagramConnector>(static_cast<Transport&>(*this), static_cast<PacketNetwork&>(*this),
                                                   environment_.generate_random);
  environment_.connector = connector_.get();
  ++kill_count_;
  for (const auto& [group, is_paused] : std::exchange(groups_, {})) network_.change_membership(get_index(), group, -1);
  deadline_ = kInfiniteFuture;
  is_paused_ = is_send_blocked_ = false;
  deferred_callbacks_.clear();
  unicast_socket_ = group_socket_ = {};
}

void Node::resume() {
  if (!std::exchange(is_paused_, false)) return;
  local_resume_time_ = get_local_time();
  // A process may be stopped just before it polls, and then sees the new time before the buffered packets.
  if (random_->draw_boolean(0.5)) poll_process();
  for (const Callback& callback : std::exchange(deferred_callbacks_, {})) callback();
  set_deadline(get_virtual_time());
}

void Node::schedule(TimePoint time, Callback callback) {
  shard_.schedule(time, [this, kill_count = kill_count_, callback = std::move(callback)]() mutable {
    if (kill_count != kill_count_) return;
    if (is_paused_) return deferred_callbacks_.push_back(std::move(callback));
    callback();
    request_poll();
  });
}

void Node::schedule_storage_job(uint64_t size, Duration disk_duration, Callback callback) {
  const Duration cost = processor_.get_options().storage_cost.compute_duration(size, 1);
  processor_.submit_work(cost, [this, kill_count = kill_count_, disk_end_time = get_virtual_time() + disk_duration,
                                callback = std::move(callback)](TimePoint end_time) mutable {
    if (kill_count == kill_count_) schedule(std::max(end_time, disk_end_time), std::move(callback));
  });
}

TimePoint Node::get_local_time() const {
  const TimePoint now = get_virtual_time();
  return now + clock_offset_ + scale_duration(now.time_since_epoch(), clock_drift_);
}

void Node::set_clock_drift(double drift) {
  const TimePoint local_time = get_local_time();
  clock_drift_ = drift;
  clock_offset_ += local_time - get_local_time();
}

void Node::write_log(LogLevel level, std::string_view text) const {
  if (options_.log_level && level >= *options_.log_level) print_line(text);
}

void Node::print_line(std::string_view text) const {
  fmt::print(stderr, "{:11.6f} {}: {}\n", to_seconds(get_virtual_time()), name_, text);
}

void Node::trace_batch(std::string_view direction, const PacketBatch& batch) const {
  if (options_.traced_nodes.empty() || !options_.traced_nodes.contains(get_index())) return;
  print_line(fmt::format("{} {}", direction, format_batch(batch)));
}

void Node::request_poll() {
  if (is_turn_queued_) return;
  set_deadline(std::min(
      deadline_, get_virtual_time() + options_.wakeup_latency + options_.coalescing_interval + scheduling_delay_));
}

void Node::set_deadline(TimePoint deadline) {
  deadline_ = std::max({deadline, get_virtual_time(), turn_end_time_});
  if (!timer_times_.empty() && timer_times_.back() <= deadline_) return;
  timer_times_.push_back(deadline_);
  shard_.schedule(deadline_, [this] { handle_timer(); });
}

void Node::handle_timer() {
  timer_times_.pop_back();
  if (!process_ || is_paused_ || is_turn_queued_) return;
  if (deadline_ > get_virtual_time()) return set_deadline(deadline_);
  is_turn_queued_ = true;
  processor_.submit_job([this] { run_turn(); });
}

void Node::run_turn() {
  is_turn_queued_ = false;
  if (!process_ || is_paused_) return;
  const bool reads_all = !processor_.is_modelled() || get_virtual_time() - turn_end_time_ > kDrainThreshold;
  if (!is_group_paused()) read_socket(group_socket_, !processor_.is_modelled());
  read_socket(unicast_socket_, reads_all);
  poll_process();
  if (unicast_socket_.size > 0 || (group_socket_.size > 0 && !is_group_paused())) set_deadline(turn_end_time_);
}

void Node::read_socket(Socket& socket, bool reads_all) {
  // Without a CPU model, only a pause delays reading.
  const TimePoint read_time = processor_.is_modelled() ? get_local_time() : local_resume_time_;
  const Duration max_cost = turn_cost_ + processor_.get_slice_cost();
  while (!socket.batches.empty() && (reads_all || turn_cost_ <= max_cost)) {
    const auto [batch, arrival_time] = std::move(socket.batches.front());
    socket.batches.pop_front();
    const uint64_t wire_size = batch.get_wire_sizes().get_prefix_size(batch.count);
    socket.size -= wire_size;
    turn_cost_ += processor_.get_options().receive_cost.compute_duration(wire_size, batch.count);
    environment_.input_delay = std::max(read_time, arrival_time) - arrival_time;
    dispatch_batch(batch, arrival_time + environment_.input_delay);
  }
  socket.is_draining &= !socket.batches.empty();
}

void Node::poll_process() {
  const TimePoint local_time = get_local_time();
  TimePoint deadline;
  do {
    deadline = process_->poll(local_time);
    deadline = std::min(deadline, connector_->poll(local_time));
  } while (connector_->has_events());
  const Duration timeout = std::min<Duration>(deadline - local_time, 24h);
  turn_end_time_ = processor_.charge(std::exchange(turn_cost_, 0ns) + processor_.get_options().wakeup_cost);
  scheduling_delay_ = processor_.draw_scheduling_delay();
  ++counters_.polls;
  if (timeout <= 0ns) ++counters_.busy_polls;
  // The extra microsecond covers rounding, so that the local clock has passed the deadline at the next poll.
  const Duration virtual_timeout = scale_duration(timeout, 1 / (1 + clock_drift_)) + 1us;
  set_deadline(get_virtual_time() + std::max(virtual_timeout, options_.wakeup_latency) + scheduling_delay_);
}

void Node::receive_batch(const PacketBatch& batch) {
  if (!process_) return;
  const bool is_group = batch.transmission->scope != Destination::Scope::kUnicast;
  Socket& socket = is_group ? group_socket_ : unicast_socket_;
  const bool is_paused = is_paused_ || (is_group && is_group_paused());
  if (!is_paused) request_poll();
  PacketBatch accepted = batch;
  if (is_paused || processor_.is_modelled()) {
    // Linux accepts a datagram while the buffer is not full, whatever its size.
    const uint64_t free_size = socket.is_draining ? 0 : Range{socket.size, options_.receive_buffer_size}.size();
    const uint32_t packet_size = batch.transmission->wire_sizes.packet_size;
    accepted.count = std::min<uint64_t>(batch.count, (free_size + packet_size - 1) / packet_size);
  }
  counters_.socket_overflow_packets += batch.count - accepted.count;
  socket.is_draining |= is_group && accepted.count < batch.count;
  if (accepted.count == 0) return;
  socket.size += accepted.get_wire_sizes().get_prefix_size(accepted.count);
  socket.batches.push_back({std::move(accepted), get_local_time()});
}

void Node::dispatch_batch(const PacketBatch& batch, TimePoint local_time) {
  trace_batch("receive", batch);
  counters_.packets_received += batch.count;
  if (const auto* message = std::get_if<Message>(&batch.transmission->content)) {
    ++counters_.messages_received;
    if (environment_.object_router.handle_message(*message)) return;
    if (connector_->handle_message(*message, batch.transmission->source_address, local_time)) return;
    return process_->handle_message(*message, batch.transmission->source_address, local_time);
  }
  if (const auto* packets = std::get_if<ConnectionPackets>(&batch.transmission->content)) {
    const TimePoint arrival_time = local_time - environment_.input_delay;
    if (batch.count == packets->count) return connector_->handle_packets(*packets, arrival_time, local_time);
    return connector_->handle_packets(packets->slice(batch.first_index, batch.count), arrival_time, local_time);
  }
  const auto& run = std::get<DataRun>(batch.transmission->content);
  const uint64_t run_offset = uint64_t{batch.first_index} * run.payload_size;
  const uint64_t size = std::min(uint64_t{batch.count} * run.payload_size, run.size - run_offset);
  DataHeader header = run.header;
  header.offset += run_offset;
  header.timestamp += batch.first_index + batch.count - 1;
  const ByteView payload = run.payload.empty() ? ByteView() : ByteView(run.payload).subspan(run_offset, size);
  if (environment_.object_router.handle_data(header, size, payload, local_time)) return;
  process_->handle_data(header, payload.empty() ? Payload{size} : Payload{size, {{nullptr, payload}}}, local_time);
}

void Node::send_message(const Destination& destination, const Message& message) {
  thread_local Bytes plaintext;
  plaintext.clear();
  append_tagged(message, plaintext);
  auto transmission = std::make_shared<Transmission>();
  transmission->wire_sizes = {1, static_cast<uint32_t>(plaintext.size()) + kWireOverhead};
  transmission->content = options_.has_real_payloads ? decode_tagged<Message>(plaintext).value() : message;
  send_transmission(destination, std::move(transmission));
}

bool Node::send_data(const Destination& destination, const DataHeader& header, uint64_t size, uint32_t payload_size,
                     LogReader& log) {
  TREECAST_CHECK(size > 0 && log.get_available().contains({header.offset, header.offset + size}));
  if (check_send_buffer_full()) return false;
  if (header.is_from_group && options_.group_rate_limit) {
    group_policer_.rate = *options_.group_rate_limit;
    group_policer_.burst_size = group_policer_.rate.get_byte_count(kGroupPolicerBurstDuration);
    const PacketRun payloads = divide_into_packets(size, payload_size, 0);
    size = payloads.get_prefix_size(group_policer_.admit_packets(get_virtual_time(), payloads));
    if (size == 0) return true;
  }

  auto transmission = std::make_shared<Transmission>();
  DataRun& run = transmission->content.emplace<DataRun>(DataRun{header, size, payload_size});
  // A desired-state record belongs to no transfer, and its recipient decodes it.
  if (options_.has_real_payloads || destination.channel.id == 0) {
    run.payload.resize(size);
    log.read(header.offset, run.payload);
    std::array<uint8_t, kDataHeaderSize + 1> plaintext{};
    encode_data_header(header, std::span(plaintext).first<kDataHeaderSize>());
    run.header = decode_data_header(plaintext).value();
  }
  transmission->wire_sizes = divide_into_packets(size, payload_size, kDataWireOverhead);
  send_transmission(destination, std::move(transmission));
  return true;
}

std::unique_ptr<PacketPath> Node::create_path(const Destination& peer, const Service& /*service*/, ConnectionEnd end,
                                              ConnectionId /*id*/) {
  return std::make_unique<Path>(*this, peer, end);
}

bool Node::check_send_buffer_full() {
  remove_departed_sends();
  if (queued_send_size_ <= options_.send_buffer_size) return false;
  // Linux reports a socket as writable once half of its buffer is free.
  if (!std::exchange(is_send_blocked_, true)) {
    schedule(queued_sends_[queued_sends_.size() / 2].departure_time, [this] { is_send_blocked_ = false; });
  }
  return true;
}

void Node::send_transmission(const Destination& destination, std::shared_ptr<Transmission> transmission) {
  transmission->source = get_index();
  transmission->source_address = address_;
  transmission->scope = destination.scope;
  transmission->channel_id = destination.channel.id;
  if (destination.scope == Destination::Scope::kUnicast) {
    transmission->destination = network_.find_node(destination.address).value();
  } else {
    TREECAST_CHECK(destination.channel.group.kind != GroupKind::kNone);
    transmission->group = destination.channel.id;
  }
  for (const auto& filter : options_.send_filters) {
    if (!filter(*transmission)) return;
  }
  const PacketRun& wire_sizes = transmission->wire_sizes;
  const uint64_t wire_size = wire_sizes.get_prefix_size(wire_sizes.count);
  counters_.wire_bytes_sent += wire_size;
  turn_cost_ += processor_.get_options().send_cost.compute_duration(wire_size, wire_sizes.count);
  if (const auto* message = std::get_if<Message>(&transmission->content))
    ++counters_.messages_sent[message->body.index()];
  trace_batch("send", {transmission, 0, wire_sizes.count});
  remove_departed_sends();
  const LinkModel& uplink = domain_.parent->uplink.model;
  const Duration previous_delay = uplink.get_queue_delay(get_virtual_time());
  network_.send(std::move(transmission));
  if (const Duration delay = uplink.get_queue_delay(get_virtual_time()); delay > previous_delay) {
    queued_sends_.push_back(
        {get_virtual_time() + delay, uplink.get_parameters().rate.get_byte_count(delay - previous_delay)});
    queued_send_size_ += queued_sends_.back().size;
  }
}

void Node::remove_departed_sends() {
  while (!queued_sends_.empty() && queued_sends_.front().departure_time <= get_virtual_time()) {
    queued_send_size_ -= queued_sends_.front().size;
    queued_sends_.pop_front();
  }
}

void Node::join_group(const Channel& channel) {
  TREECAST_CHECK(groups_.try_emplace(channel.id).second);
  network_.change_membership(get_index(), channel.id, 1);
}

void Node::leave_group(const Channel& channel) {
  TREECAST_CHECK(groups_.erase(channel.id) == 1);
  if (groups_.empty()) group_socket_ = {};
  network_.change_membership(get_index(), channel.id, -1);
}

void Node::set_group_paused(const Channel& channel, bool is_paused) {
  groups_.at(channel.id) = is_paused;
  local_resume_time_ = get_local_time();
}

TimePoint Node::get_group_backlog_time(const Channel& channel) const {
  const bool has_backlog = !group_socket_.batches.empty() && groups_.contains(channel.id);
  return has_backlog ? group_socket_.batches.front().arrival_time : kInfiniteFuture;
}

bool Node::is_group_paused() const {
  return !groups_.empty() && std::ranges::all_of(groups_, [](const auto& entry) { return entry.second; });
}

}  // namespace treecast::sim
