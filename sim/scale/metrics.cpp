#include "sim/scale/metrics.h"

#include <fmt/format.h>

#include <utility>

#include "sim/core/cubic_flow.h"
#include "sim/core/trace.h"

namespace treecast::sim {
namespace {

/// A link is flooded during a sample in which it is offered this multiple of its capacity.
constexpr double kFloodFactor = 1.25;
constexpr Duration kFloodSampleInterval = 5 * Metrics::kSampleInterval;

/// Rounds to four decimal places, to keep the output short. Returns 0 if `denominator` is 0.
double divide(double numerator, double denominator) {
  return denominator == 0 ? 0 : std::round(numerator / denominator * 1e4) / 1e4;
}

Json describe_distribution(std::vector<double> values) {
  if (values.empty()) return Json::object();
  std::sort(values.begin(), values.end());
  return {{"p50", values[values.size() / 2]}, {"p99", values[values.size() * 99 / 100]}, {"max", values.back()}};
}

/// The highest mean of `rates`, which has one element per sample, over any second.
double find_peak_rate(const std::vector<double>& rates) {
  constexpr size_t kSamplesPerSecond = 1s / Metrics::kSampleInterval;
  double sum = 0;
  double max_sum = 0;
  for (size_t index = 0; index < rates.size(); ++index) {
    sum += rates[index] - (index < kSamplesPerSecond ? 0 : rates[index - kSamplesPerSecond]);
    max_sum = std::max(max_sum, sum);
  }
  return divide(max_sum, kSamplesPerSecond);
}

uint64_t sum_over_nodes(Cluster& cluster, const std::function<uint64_t(Node&)>& get_value) {
  uint64_t sum = 0;
  for (Node& node : cluster.get_nodes()) sum += get_value(node);
  return sum;
}

uint64_t sum_counter(Cluster& cluster, uint64_t ProtocolCounters::*field) {
  return sum_over_nodes(cluster, [&](Node& node) { return node.get_environment().counters.*field; });
}

uint64_t count_messages(Cluster& cluster, size_t body_index) {
  return sum_over_nodes(cluster, [&](Node& node) { return node.get_counters().messages_sent[body_index]; });
}

}  // namespace

std::string format_result(const Json& result) {
  std::vector<std::string> lines;
  for (const auto& item : result.items()) lines.push_back(fmt::format("\"{}\": {}", item.key(), item.value().dump()));
  return fmt::format("{{{}}}\n", fmt::join(lines, ",\n "));
}

Metrics::Metrics(VirtualTransfer& transfer)
    : transfer_(transfer), cluster_(transfer.cluster), stalls_(transfer.disks.size()) {}

void Metrics::add_sample() {
  const uint64_t packet_count = cluster_.get_sender().get_counters().packets_received;
  const VirtualSender* sender = transfer_.get_sender();
  const bool is_sending = sender && !sender->get_verdict_time();
  if (is_sending || packet_count > sender_packet_count_) {
    sender_packet_rates_.push_back(divide(packet_count - sender_packet_count_, to_seconds(kSampleInterval)));
  }
  sender_packet_count_ = packet_count;
  const uint64_t message_count = cluster_.get_sender().get_counters().messages_received;
  sender_message_rates_.push_back(
      divide(message_count - std::exchange(sender_message_count_, message_count), to_seconds(kSampleInterval)));

  const TimePoint now = cluster_.get_time();
  const Offset expected_end = is_sending ? transfer_.sender_disk.source_status.produced_end : 0;
  for (MemberIndex member = 0; member < stalls_.size(); ++member) {
    MemberStalls& stalls = stalls_[member];
    const Offset durable_end = transfer_.disks[member].durable_end;
    const Offset confirmed_end = sender ? sender->get_record(member).confirmed_end : 0;
    const Duration stall = std::max(stalls.durable.add_sample(now, durable_end, durable_end < expected_end),
                                    stalls.confirmed.add_sample(now, confirmed_end, confirmed_end < expected_end));
    if (stall <= stalls.longest) continue;
    stalls.longest = stall;
    stalls.longest_end_time = now;
  }
  if (now.time_since_epoch() % kFloodSampleInterval == 0s) sample_floods();
  site_inputs_.resize(transfer_.options.cluster.site_count);
  for (uint32_t number = 0; number < site_inputs_.size(); ++number) {
    SiteInput& input = site_inputs_[number];
    const uint64_t size = cluster_.get_site(number).downlink.counters.offered_bytes;
    input.rates_mbit.push_back(
        Rate::from_bytes(size - std::exchange(input.offered_size, size), kSampleInterval).to_mbit());
  }
}

void Metrics::sample_floods() {
  for (const Level level : {Level::kSite, Level::kRack, Level::kHost}) {
    for (const Domain& domain : cluster_.get_network().get_domains(level)) {
      for (const Link* link : {&domain.uplink, &domain.downlink}) {
        LinkFlood& flood = floods_[link];
        const uint64_t size =
            link->counters.offered_bytes - std::exchange(flood.offered_size, link->counters.offered_bytes);
        const bool is_flooded = Rate::from_bytes(size, kFloodSampleInterval) > link->get_capacity() * kFloodFactor;
        flood.duration = is_flooded ? flood.duration + kFloodSampleInterval : 0s;
        longest_flood_ = std::max(longest_flood_, flood.duration);
      }
    }
  }
}

Json Metrics::describe_progress() const {
  Json row = {{"time_s", to_seconds(cluster_.get_time())}};
  const VirtualSender* sender = transfer_.get_sender();
  if (!sender) return row;
  const SessionProgress progress = sender->get_session().get_progress();
  row.update({{"rate_mbit", std::lround(progress.rate.to_mbit())},
              {"cause", to_string(progress.cause)},
              {"limiting_member", progress.limiting_member ? Json(*progress.limiting_member) : Json()},
              {"sent_end", progress.sent_end},
              {"release_offset", progress.release_offset},
              {"packets_received", sender_packet_count_}});
  std::vector<std::pair<Offset, MemberIndex>> durable_ends;
  for (MemberIndex member = 0; member < transfer_.disks.size(); ++member) {
    if (cluster_.get_node(member).is_started()) durable_ends.emplace_back(transfer_.disks[member].durable_end, member);
  }
  if (durable_ends.empty()) return row;
  std::sort(durable_ends.begin(), durable_ends.end());
  row.update({{"min_durable_end", durable_ends.front().first},
              {"median_durable_end", durable_ends[durable_ends.size() / 2].first},
              {"max_durable_end", durable_ends.back().first},
              {"slowest", describe_member(durable_ends.front().second)}});
  return row;
}

Json Metrics::describe_member(MemberIndex member) const {
  const Node& node = cluster_.get_node(member);
  const std::deque<Domain>& racks = cluster_.get_network().get_domains(Level::kRack);
  const auto rack =
      std::find_if(racks.begin(), racks.end(), [&](const Domain& domain) { return domain.nodes.contains(member); });
  Json description = {{"name", node.get_name()}, {"rack", rack - racks.begin()}};
  for (const TransferSnapshot& snapshot :
       node.get_process<VirtualReceiver>()->get_receiver().get_snapshots(node.get_local_time())) {
    description.update({{"state", to_string(snapshot.state)},
                        {"rate_mbit", std::lround(snapshot.receive_rate.to_mbit())},
                        {"cause", to_string(snapshot.cause)},
                        {"relayed_stripes", snapshot.relayed_stripe_count}});
    for (const MemberIndex parent : snapshot.parents) {
      if (parent == kSenderIndex) {
        description["parents"]["sender"] = transfer_.sender_disk.source_status.produced_end;
      } else {
        description["parents"][cluster_.get_node(parent).get_name()] = transfer_.disks[parent].durable_end;
      }
    }
  }
  return description;
}

Json Metrics::build_result() const {
  Json result = describe_verdict();
  result.update({{"ejections", describe_ejections()},
                 {"completion_s", describe_completion({})},
                 {"survivor_completion_s", describe_completion(transfer_.faulted_nodes)},
                 {"longest_survivor_stall", describe_longest_stall(transfer_.faulted_nodes)},
                 {"longest_uninterrupted_stall", describe_longest_stall(transfer_.interrupted_nodes)},
                 {"sender", describe_sender()},
                 {"direct_feedback_model", model_direct_feedback()},
                 {"busiest_head", describe_busiest_head()},
                 {"receiver_cpu_s_per_gb", describe_receiver_cpu()},
                 {"links", describe_links()}});
  result.update(describe_totals());
  return result;
}

Json Metrics::describe_verdict() const {
  const VirtualSender* sender = transfer_.get_sender();
  const Verdict verdict = (sender ? sender->get_session().get_verdict() : std::nullopt)
                              .value_or(Verdict{.failure = "no verdict within the time limit"});
  return {{"is_delivered", verdict.is_delivered},
          {"failure", verdict.failure},
          {"t1_s", get_t1()},
          {"verdict_s", divide(get_duration(), 1)},
          {"verdict_over_t1", divide(get_duration(), get_t1())}};
}

Json Metrics::describe_ejections() const {
  std::map<std::string, std::vector<MemberIndex>> members_by_reason;
  uint32_t ejection_count = 0;
  uint32_t survivor_count = 0;
  for (const Notice& notice : transfer_.sender_disk.notices) {
    if (!notice.reason || notice.reason == EjectionReason::kRemoved) continue;
    const MemberIndex member = cluster_.get_topology()->roster.find_member(notice.member_name).value();
    members_by_reason[std::string(to_string(*notice.reason))].push_back(member);
    ++ejection_count;
    survivor_count += !transfer_.faulted_nodes.contains_value(member);
  }
  return {{"count", ejection_count}, {"survivor_count", survivor_count}, {"members", members_by_reason}};
}

Json Metrics::describe_completion(const RangeSet& excluded_nodes) const {
  std::vector<double> times;
  uint32_t member_count = 0;
  for (MemberIndex member = 0; member < transfer_.disks.size(); ++member) {
    if (excluded_nodes.contains_value(member)) continue;
    ++member_count;
    if (const auto& time = transfer_.disks[member].completion_time) times.push_back(divide(to_seconds(*time), 1));
  }
  Json completion = describe_distribution(times);
  completion["incomplete_count"] = member_count - times.size();
  return completion;
}

Json Metrics::describe_longest_stall(const RangeSet& excluded_nodes) const {
  Json longest = {{"duration_s", 0}};
  for (MemberIndex member = 0; member < stalls_.size(); ++member) {
    const double seconds = to_seconds(stalls_[member].longest);
    if (excluded_nodes.contains_value(member) || seconds <= longest["duration_s"].get<double>()) continue;
    longest = {{"duration_s", seconds}, {"member", member}, {"end_s", to_seconds(stalls_[member].longest_end_time)}};
  }
  return longest;
}

Json Metrics::describe_sender() const {
  Node& sender = cluster_.get_sender();
  Json packet_rates = describe_distribution(sender_packet_rates_);
  packet_rates["mean"] = divide(sender_packet_count_, sender_packet_rates_.size() * to_seconds(kSampleInterval));
  packet_rates["max_1s"] = find_peak_rate(sender_packet_rates_);
  return {{"packets_received_per_s", packet_rates},
          {"messages_received_max_1s", find_peak_rate(sender_message_rates_)},
          {"max_connections", sender.get_counters().max_connection_count},
          {"wire_bytes_sent_over_size", divide_by_content_size(sender.get_counters().wire_bytes_sent)},
          {"share_of_repairs", divide(sender.get_environment().counters.repair_bytes_sent,
                                      sum_counter(cluster_, &ProtocolCounters::repair_bytes_sent))}};
}

Json Metrics::model_direct_feedback() const {
  const uint64_t report_count = count_messages(cluster_, MessageBody(Report{}).index());
  const uint64_t request_count = count_messages(cluster_, MessageBody(Request{}).index());
  const double seconds = to_seconds(cluster_.get_time());
  return {{"reports_per_s", divide(report_count, seconds)}, {"requests_per_s", divide(request_count, seconds)}};
}

Json Metrics::describe_busiest_head() const {
  uint64_t wire_byte_count = 0;
  uint64_t message_count = 0;
  uint64_t connection_count = 0;
  for (MemberIndex member = 0; member < cluster_.get_receiver_count(); ++member) {
    const NodeCounters& counters = cluster_.get_node(member).get_counters();
    wire_byte_count = std::max(wire_byte_count, counters.wire_bytes_sent);
    message_count = std::max(message_count, counters.messages_received);
    connection_count = std::max(connection_count, counters.max_connection_count);
  }
  return {{"wire_bytes_sent_over_size", divide_by_content_size(wire_byte_count)},
          {"max_connections", connection_count},
          {"messages_received_per_s", divide(message_count, to_seconds(cluster_.get_time()))}};
}

Json Metrics::describe_receiver_cpu() const {
  std::vector<double> costs;
  for (const Domain& host : cluster_.get_network().get_domains(Level::kHost)) {
    const Processor& processor = cluster_.get_node(host.nodes.begin).get_processor();
    if (host.nodes.begin >= cluster_.get_receiver_count() || !processor.is_modelled()) continue;
    const double gigabytes = static_cast<double>(host.nodes.size() * transfer_.options.content_size) / 1e9;
    costs.push_back(divide(to_seconds(processor.get_process_time()), gigabytes));
  }
  return describe_distribution(costs);
}

Json Metrics::describe_links() const {
  Json links = {{"longest_flood_s", to_seconds(longest_flood_)}};
  for (uint32_t number = 0; number < transfer_.options.cluster.site_count; ++number) {
    links["site_input_over_size"].push_back(
        divide_by_content_size(cluster_.get_site(number).downlink.counters.offered_bytes));
  }
  for (const SiteInput& input : site_inputs_) links["site_input_peak_mbit"].push_back(find_peak_rate(input.rates_mbit));
  for (const auto& [name, level] : {std::pair{"site", Level::kSite}, {"rack", Level::kRack}, {"host", Level::kHost}}) {
    uint64_t input_count = 0;
    uint64_t output_count = 0;
    for (const Domain& domain : cluster_.get_network().get_domains(level)) {
      input_count += domain.downlink.counters.overflow_packets;
      output_count += domain.uplink.counters.overflow_packets;
      for (const Link* link : {&domain.uplink, &domain.downlink}) {
        for (const auto& flow : link->tcp_flows) {
          links["tcp_over_fair_share"].push_back(divide(flow->get_throughput() / link->get_fair_share(), 1));
        }
      }
    }
    links["input_overflow_packets"][name] = input_count;
    links["output_overflow_packets"][name] = output_count;
  }
  links["input_overflow_packets"]["socket"] =
      sum_over_nodes(cluster_, [](Node& node) { return node.get_counters().socket_overflow_packets; });
  return links;
}

Json Metrics::describe_totals() const {
  Json totals = {{"duplicate_fraction", divide(sum_counter(cluster_, &ProtocolCounters::duplicate_bytes_received),
                                               sum_counter(cluster_, &ProtocolCounters::payload_bytes_received))}};
  for (const CounterDescriptor& counter : kProtocolCounterDescriptors) {
    totals["counters"][std::string(counter.name)] = sum_counter(cluster_, counter.field);
  }
  for (size_t index = 0; index < std::variant_size_v<MessageBody>; ++index) {
    totals["messages_sent"][get_message_name(index)] = count_messages(cluster_, index);
  }
  totals["simulator"] = {
      {"virtual_time_s", to_seconds(cluster_.get_time())},
      {"events", cluster_.get_scheduler().get_event_count()},
      {"polls", sum_over_nodes(cluster_, [](Node& node) { return node.get_counters().polls; })},
      {"busy_polls", sum_over_nodes(cluster_, [](Node& node) { return node.get_counters().busy_polls; })}};
  return totals;
}

double Metrics::get_t1() const {
  const VirtualTransferOptions& options = transfer_.options;
  const ClusterOptions& cluster = options.cluster;
  const Rate bottleneck =
      std::min({cluster.host_link.rate, cluster.sender_rate.value_or(kUnlimitedRate), cluster.rack_rate,
                cluster.site_count > 1 ? cluster.site_rate : kUnlimitedRate, options.sender.announcement.max_rate,
                options.sender.stream_rate.value_or(kUnlimitedRate)});
  return to_seconds(bottleneck.get_transmission_time(options.content_size));
}

double Metrics::get_duration() const {
  const VirtualSender* sender = transfer_.get_sender();
  return to_seconds((sender ? sender->get_verdict_time() : std::nullopt).value_or(cluster_.get_time()));
}

double Metrics::divide_by_content_size(uint64_t byte_count) const {
  return divide(byte_count, transfer_.options.content_size);
}

}  // namespace treecast::sim
