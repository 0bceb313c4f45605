#include "sim/connection/traffic.h"

#include <numeric>

#include "sim/core/cubic_flow.h"

namespace treecast::sim {
namespace {

constexpr uint32_t kMeshHostCount = 9;
constexpr Duration kSampleInterval = 1ms;
constexpr size_t kRequestSize = 30;

class TrafficProcess final : public Process {
 public:
  struct Flow {
    std::unique_ptr<Connection> connection;
    std::deque<TimePoint> request_times;
  };

  TrafficProcess(Node& node, const TrafficCase& traffic, std::vector<Duration>& latencies)
      : connector_(*node.get_environment().connector),
        traffic_(traffic),
        latencies_(latencies),
        service_{.max_packet_size = traffic.link.mtu,
                 .sibling_count = traffic.flow_count == 0 ? kMeshHostCount - 1 : traffic.flow_count},
        listener_(connector_.open_listener(service_)) {}

  void add_flow(const Node& server) { flows.push_back({connector_.open_connection(server.get_address(), service_)}); }
  void handle_message(const Message& /*message*/, const Address& /*source_address*/, TimePoint /*now*/) override {}

  TimePoint poll(TimePoint now) override {
    while (auto connection = listener_->accept_connection()) clients_.push_back({std::move(connection)});
    for (auto& [connection, request_count] : clients_) {
      while (connection->receive_record()) ++request_count;
      for (; request_count > 0 && connection->is_writable(); --request_count) {
        connection->send_record({Bytes(kRequestSize), {traffic_.record_size}});
      }
    }
    for (auto& [connection, request_times] : flows) {
      for (; connection->receive_record(); request_times.pop_front()) latencies_.push_back(now - request_times.front());
      for (; request_times.size() < traffic_.outstanding_count; request_times.push_back(now)) {
        connection->send_record({Bytes(kRequestSize)});
      }
    }
    return kInfiniteFuture;
  }

  std::deque<Flow> flows;

 private:
  struct Client {
    std::unique_ptr<Connection> connection;
    uint64_t request_count = 0;
  };

  Connector& connector_;
  const TrafficCase& traffic_;
  std::vector<Duration>& latencies_;
  Service service_;
  std::unique_ptr<Listener> listener_;
  std::deque<Client> clients_;
};

class TrafficRun {
 public:
  explicit TrafficRun(const TrafficCase& traffic) : traffic_(traffic), cluster_(build_cluster_options()) {
    const bool is_mesh = traffic_.flow_count == 0;
    if (traffic_.outstanding_count == 0) {
      const uint64_t credit = traffic_.link.rate.get_byte_count(4 * traffic_.round_trip + 200ms);
      traffic_.outstanding_count =
          2 + credit / traffic_.record_size / (is_mesh ? kMeshHostCount - 1 : traffic_.flow_count);
    }
    std::vector<TrafficProcess*> processes;
    for (NodeIndex index = 0; index < cluster_.get_receiver_count(); ++index) {
      processes.push_back(&cluster_.get_node(index).start<TrafficProcess>(traffic_, latencies_));
    }
    for (NodeIndex client = 0; client < (is_mesh ? kMeshHostCount : traffic_.flow_count); ++client) {
      for (NodeIndex server = 0; server < processes.size(); ++server) {
        if (is_mesh ? server == client : server != client + traffic_.flow_count) continue;
        processes[client]->add_flow(cluster_.get_node(server));
        connections_.push_back(processes[client]->flows.back().connection.get());
      }
      if (is_mesh) links_.push_back(&cluster_.get_network().get_ancestor(client, Level::kHost).downlink);
    }
    if (!is_mesh) shape_site_link();
    if (traffic_.policer_burst_size > 0) add_policers();
    cluster_.get_options().node.send_filters.emplace_back([this](const Transmission& transmission) {
      const auto* packets = std::get_if<ConnectionPackets>(&transmission.content);
      feedback_count_ += packets && packets->feedback && packets->stream_size == 0 ? 1 : 0;
      return true;
    });
  }

  TrafficResult measure() {
    const Duration warmup_duration = traffic_.duration / 3;
    if (!traffic_.starts_tcp_first) cluster_.get_scheduler().run_until(TimePoint(warmup_duration / 4));
    for (uint32_t index = 0; index < traffic_.tcp_flow_count; ++index) {
      links_[0]->tcp_flows.push_back(std::make_shared<CubicFlow>(*links_[0], traffic_.round_trip / 2));
    }
    const TimePoint tcp_start_time = cluster_.get_time();
    if (traffic_.starts_tcp_first) {
      for (Node& node : cluster_.get_nodes()) node.pause();
      cluster_.get_scheduler().run_until(TimePoint(warmup_duration * 3 / 4));
      for (Node& node : cluster_.get_nodes()) node.resume();
    }
    cluster_.get_scheduler().run_until(TimePoint(warmup_duration));
    const Totals start = collect_totals(tcp_start_time);
    latencies_.clear();
    const Duration duration = traffic_.duration - warmup_duration;
    TrafficResult result;
    for (int64_t index = 0; index < duration / kSampleInterval; ++index) {
      cluster_.get_scheduler().run_until(cluster_.get_time() + kSampleInterval);
      result.mean_queue_delay += links_[0]->model.get_queue_delay(cluster_.get_time()) / (duration / kSampleInterval);
    }
    const Totals end = collect_totals(tcp_start_time);

    std::vector<double> sizes;
    std::ranges::transform(end.sizes, start.sizes, std::back_inserter(sizes), std::minus());
    const double size = std::reduce(sizes.begin(), sizes.end());
    result.goodput_share = size / compute_ideal_size(duration);
    result.total_goodput_share =
        std::reduce(end.sizes.begin(), end.sizes.end()) / compute_ideal_size(traffic_.duration);
    result.slowest_flow_share = std::ranges::min(sizes) * static_cast<double>(sizes.size()) / size;
    result.overflow_share = (end.overflow_count - start.overflow_count) / (end.offered_count - start.offered_count);
    result.tcp_share =
        (end.tcp_size - start.tcp_size) / static_cast<double>(traffic_.link.rate.get_byte_count(duration));
    result.polls_per_megabyte = (end.poll_count - start.poll_count) / size * 1e6;
    result.feedbacks_per_megabyte = (end.feedback_count - start.feedback_count) / size * 1e6;
    std::ranges::sort(latencies_);
    if (latencies_.empty()) return result;
    result.median_latency = latencies_[latencies_.size() / 2];
    result.p99_latency = latencies_[latencies_.size() * 99 / 100];
    return result;
  }

 private:
  struct Totals {
    std::vector<double> sizes;  ///< By connection.
    double offered_count = 0;
    double overflow_count = 0;
    double tcp_size = 0;
    double poll_count = 0;
    double feedback_count = 0;
  };

  ClusterOptions build_cluster_options() const {
    ClusterOptions options{.seed = traffic_.seed,
                           .rack_sizes = {{kMeshHostCount}},
                           .host_link = traffic_.link,
                           .rack_round_trip = 100us,
                           .site_round_trips = {traffic_.round_trip},
                           .batch_interval = 1ms,
                           .node = {.receive_buffer_size = 32 * kMiB},
                           .processor = traffic_.processor};
    options.host_link.delay = traffic_.round_trip / 4;
    if (traffic_.flow_count > 0) {
      options.rack_sizes = {{traffic_.flow_count}, {traffic_.flow_count}};
      const Rate rate = std::max(Rate::from_mbit(1000), traffic_.link.rate * 2.5);
      options.host_link = {.rate = rate, .queue_size = 8 * kMiB, .mtu = kMaxPacketSize};
    }
    options.apply_rack_sizes();
    return options;
  }

  void shape_site_link() {
    Domain& site = cluster_.get_site(1);
    site.update_links([&](LinkParameters& link) {
      link = traffic_.link;
      link.delay = traffic_.round_trip / 2;
      link.mtu += kEthernetHeaderSize;
    });
    links_.push_back(&site.downlink);
  }

  void add_policers() {
    for (Link* link : links_) {
      link->policer = {traffic_.link.rate, traffic_.policer_burst_size};
      link->update_parameters([](LinkParameters& parameters) { parameters.rate = kUnlimitedRate; });
    }
  }

  Totals collect_totals(TimePoint tcp_start_time) {
    Totals totals{.feedback_count = static_cast<double>(feedback_count_)};
    for (const Connection* connection : connections_) {
      totals.sizes.push_back(static_cast<double>(connection->get_received_size()));
    }
    for (const Link* link : links_) {
      totals.offered_count += static_cast<double>(link->counters.offered_packets);
      totals.overflow_count += static_cast<double>(link->counters.overflow_packets);
      for (const auto& flow : link->tcp_flows) {
        totals.tcp_size +=
            static_cast<double>(flow->get_throughput().get_byte_count(cluster_.get_time() - tcp_start_time));
      }
    }
    for (const Node& node : cluster_.get_nodes()) totals.poll_count += static_cast<double>(node.get_counters().polls);
    return totals;
  }

  double compute_ideal_size(Duration duration) const {
    const LinkParameters& link = traffic_.link;
    const double efficiency =
        (link.mtu - kIpAndUdpHeaderSize - kPacketOverhead) / (1.0 * link.mtu + kEthernetHeaderSize);
    return static_cast<double>(links_.size() * link.rate.get_byte_count(duration)) * efficiency * (1 - link.loss);
  }

  TrafficCase traffic_;
  std::vector<Duration> latencies_;
  Cluster cluster_;
  std::vector<const Connection*> connections_;
  std::vector<Link*> links_;
  uint64_t feedback_count_ = 0;
};

}  // namespace

TrafficResult run_traffic(const TrafficCase& traffic) { return TrafficRun(traffic).measure(); }

}  // namespace treecast::sim
