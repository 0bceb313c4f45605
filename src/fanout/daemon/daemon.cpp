#include "fanout/daemon/daemon.h"

#include <fmt/format.h>

#include "net/route.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr uint32_t kReceiveBufferSize = 16 * kMiB;
constexpr uint32_t kSendBufferSize = 32 * kMiB;
/// Under load, many datagrams share one wake-up of each sending thread.
constexpr int kMaxDatagramsPerTurn = 1024;
constexpr Duration kExpiryInterval = 1s;
constexpr Duration kCreditCheckInterval = 250us;
/// Small beside the forest's own delays. A single daemon adds nothing to those of its links.
constexpr Duration kForestNoticeInterval = 4ms;
/// Less than half of a sender's credit.
constexpr uint64_t kMaxCoalescedSize = 384 * kKiB;

uint32_t find_sender_site(const Roster& roster, const std::optional<std::string>& name) {
  if (!name) return 0;
  const auto site = std::find(roster.site_names.begin(), roster.site_names.end(), *name);
  if (site == roster.site_names.end()) throw UsageError(fmt::format("sender site \"{}\" is not in the roster", *name));
  return site - roster.site_names.begin();
}

std::vector<MemberIndex> find_local_members(const Roster& roster, const FanoutOptions& options) {
  const bool serves_one_address = options.uses_forest && !is_wildcard_address(options.listen_address);
  std::vector<MemberIndex> members;
  bool is_local = false;
  for (MemberIndex index = 0; index < roster.members.size(); ++index) {
    const Address& address = roster.members[index].address;
    if (index == 0 || address.ip != roster.members[index - 1].address.ip) {
      is_local = serves_one_address ? address.ip == options.listen_address.ip : is_local_address(address);
    }
    if (!is_local) continue;
    members.push_back(index);
    const Address& first_address = roster.members[members.front()].address;
    if (options.uses_forest && address.ip != first_address.ip) {
      throw UsageError(fmt::format("this machine has the roster addresses {} and {}: run a daemon that listens on each",
                                   first_address.format_ip(), address.format_ip()));
    }
  }
  if (!members.empty()) return members;
  throw UsageError(serves_one_address ? fmt::format("no receiver in the roster has the listen address {}",
                                                    options.listen_address.format_ip())
                                      : "no receiver in the roster has an address of this machine");
}

Address select_machine_address(const Address& member_address, const FanoutOptions& options) {
  return options.uses_forest ? member_address
                             : find_route(member_address).value_or(Route{member_address}).local_address;
}

uint32_t find_forest_mtu(const ForestPlan& plan) {
  const std::optional<Route> route = find_route(plan.machines[(plan.local_machine + 1) % plan.machines.size()].address);
  return route ? std::max(route->mtu, kMinPacketSize) : kStandardPacketSize;
}

}  // namespace

FanoutDaemon::FanoutDaemon(EventLoop& loop, const Roster& roster, const FanoutOptions& options)
    : loop_(loop),
      carries_unicast_(options.carries_unicast),
      tree_(build_link_tree(roster, find_sender_site(roster, options.sender_site))),
      local_members_(find_local_members(roster, options)),
      endpoints_(roster, tree_, local_members_,
                 select_machine_address(roster.members[local_members_.front()].address, options)),
      socket_({options.listen_address, kReceiveBufferSize, kSendBufferSize, /*allows_fragmentation=*/true},
              socket_counters_),
      outputs_(socket_, options.thread_count, counters_),
      ring_writer_(options.ring_capacity, options.uses_forest ? kForestNoticeInterval : 0s,
                   std::bind_front(&OutputPool::add_output, &outputs_)),
      router_(tree_, options.seed, counters_, std::bind_front(&FanoutDaemon::deliver_packets, this)) {
  if (options.uses_forest) start_forest(roster, options);
  loop_.watch_descriptor(socket_.get_descriptor(), [this] { read_socket(); });
}

FanoutDaemon::~FanoutDaemon() { loop_.unwatch_descriptor(socket_.get_descriptor()); }

void FanoutDaemon::set_link_config(std::string_view text) {
  router_.set_config(parse_link_config(text, tree_));
  ++config_generation_;
}

TimePoint FanoutDaemon::poll(TimePoint now) {
  if (now >= next_expiry_time_) {
    for (const NodeIndex node : endpoints_.expire_endpoints(now)) set_groups(node, {});
    next_expiry_time_ = now + kExpiryInterval;
  }
  const TimePoint forest_deadline = forest_ ? forest_->poll(now) : kInfiniteFuture;
  const Duration clock_lead = forest_ ? forest_->get_clock_lead() : 0ns;
  const TimePoint router_deadline = router_.poll(now + clock_lead) - clock_lead;
  const TimePoint credit_deadline = grant_credits(now);
  const TimePoint notice_deadline = ring_writer_.poll(now);
  outputs_.flush();
  return std::min({forest_deadline, router_deadline, credit_deadline, notice_deadline, next_expiry_time_});
}

TimePoint FanoutDaemon::compute_wake_time(TimePoint now) {
  coalescer_.record_turn(received_size_, now);
  const uint64_t max_size = std::min<uint64_t>(kMaxCoalescedSize, receive_buffer_size_ / 8);
  const bool may_sleep = !reader_.take_unread_flag() && forest_ && !carries_unicast_;
  return wake_time_ = may_sleep ? now + coalescer_.compute_delay({kForestNoticeInterval, max_size}) : kInfinitePast;
}

Duration FanoutDaemon::compute_sleep_time(TimePoint now) const {
  const TimePoint sleep_end_time = std::max(std::min(now, wake_time_), reader_.get_arrival_time());
  return std::min(sleep_end_time - reader_.get_arrival_time(), kForestNoticeInterval);
}

FanoutStatistics FanoutDaemon::collect_statistics(TimePoint now) const {
  FanoutStatistics statistics{now - start_time_, config_generation_, endpoints_.get_endpoint_count(),
                              router_.get_membership_count()};
  statistics.counters = {{"kernel_drops", socket_counters_.kernel_drops},
                         {"overload_drops", counters_.overload_drops},
                         {"send_errors", socket_counters_.send_errors + socket_counters_.oversized_sends},
                         {"max_send_delay_us", counters_.max_send_delay_us},
                         {"delayed_credits", counters_.delayed_credits},
                         {"shared_deliveries", counters_.shared_deliveries},
                         {"invalid_datagrams", counters_.invalid_datagrams},
                         {"unroutable_packets", counters_.unroutable_packets},
                         {"config_errors", counters_.config_errors},
                         {"forest_bytes_sent", counters_.forest_bytes_sent},
                         {"forest_timeouts", counters_.forest_timeouts},
                         {"forest_late_batches", counters_.forest_late_batches},
                         {"forest_reroutes", counters_.forest_reroutes}};

  std::vector<bool> leads_to_endpoint(tree_.nodes.size());
  const auto mark_path = [&](NodeIndex node) {
    for (; node != LinkTree::kCoreNode; node = tree_.nodes[node].parent) leads_to_endpoint[node] = true;
  };
  mark_path(tree_.sender_node);
  for (const MemberIndex member : local_members_) mark_path(tree_.member_nodes[member]);
  for (NodeIndex node = 0; node < tree_.nodes.size(); ++node) {
    const std::array directions{router_.get_counters(node, kUp), router_.get_counters(node, kDown)};
    if (leads_to_endpoint[node] || directions[kUp].group.offered_packets > 0)
      statistics.links.emplace_back(node, directions);
  }
  return statistics;
}

void FanoutDaemon::start_forest(const Roster& roster, const FanoutOptions& options) {
  const Address address{roster.members[local_members_.front()].address.ip, socket_.get_local_address().port};
  ForestPlan plan = build_forest_plan(roster, find_sender_site(roster, options.sender_site), address);
  const ForestParameters parameters{options.forest_mtu != 0 ? options.forest_mtu : find_forest_mtu(plan),
                                    options.resequencing_timeout};
  forest_.emplace(std::move(plan), parameters, std::chrono::steady_clock::now(), counters_,
                  std::bind_front(&OutputPool::add_output, &outputs_),
                  [this](TimePoint send_time, const SharedBatch& batch) {
                    const NodeIndex origin = batch->route.origin_node;
                    if (origin < tree_.nodes.size() && tree_.nodes[origin].children.empty()) {
                      router_.submit_batch(send_time, batch);
                    } else {
                      ++counters_.invalid_datagrams;
                    }
                  });
}

void FanoutDaemon::read_socket() {
  const DatagramHandler handler = [this](const Address& source, MutableByteView datagram) {
    received_size_ += datagram.size();
    if (!handle_datagram(std::chrono::steady_clock::now(), source, datagram)) ++counters_.invalid_datagrams;
  };
  reader_.read_datagrams(socket_, handler, kMaxDatagramsPerTurn);
}

bool FanoutDaemon::handle_datagram(TimePoint now, const Address& source, MutableByteView datagram) {
  const std::optional<DecodedEnvelope> decoded = decode_envelope(datagram);
  if (!decoded) return false;
  if (const auto* const header = std::get_if<EndpointData>(&decoded->envelope)) {
    handle_endpoint_data(now, source, *header, decoded->packets);
    return true;
  }
  if (const auto* const hello = std::get_if<FanoutHello>(&decoded->envelope)) return handle_hello(now, source, *hello);
  return forest_ && forest_->handle_datagram(now, compute_sleep_time(now), source, *decoded);
}

bool FanoutDaemon::handle_hello(TimePoint now, const Address& source, const FanoutHello& hello) {
  if (hello.groups.size() > kMaxGroupCount) return false;
  const LocalEndpoint* const endpoint = endpoints_.register_endpoint(now, source, hello);
  if (!endpoint) return false;
  if (endpoint->node != tree_.sender_node) set_groups(endpoint->node, hello.groups);
  if (const PacketRing& ring = ring_writer_.get_ring(); hello.mailbox_id != 0 && hello.ring_id != ring.get_id()) {
    mailbox_.send_descriptor(hello.mailbox_id, hello.token, ring.get_descriptor());
  }
  outputs_.add_output(make_control_output(source, FanoutWelcome{hello.token, carries_unicast_}));
  return true;
}

void FanoutDaemon::handle_endpoint_data(TimePoint now, const Address& source, const EndpointData& header,
                                        ByteView packets) {
  const bool is_unicast = header.scope == FanoutScope::kUnicast;
  const LocalEndpoint* const origin = endpoints_.find_endpoint(source);
  const LocalEndpoint* const destination =
      is_unicast && carries_unicast_ ? endpoints_.find_endpoint(header.peer) : nullptr;
  if (!origin || (is_unicast && !destination)) {
    counters_.unroutable_packets += (packets.size() - 1) / header.segment_size + 1;
    return;
  }

  if (header.requests_credit) {
    credit_requests_.push_back(source);
    counters_.delayed_credits += outputs_.is_congested();
  }
  BatchRoute route{header.scope, header.group, origin->public_address, origin->node};
  if (is_unicast) {
    route.destination = destination->socket_address;
    route.destination_node = destination->node;
  } else if (forest_) {
    return forest_->originate_batch(now, compute_sleep_time(now), route, header.segment_size, packets);
  }
  router_.submit_batch(now, std::make_shared<PacketBatch>(
                                PacketBatch{route, header.segment_size, Bytes(packets.begin(), packets.end())}));
}

TimePoint FanoutDaemon::grant_credits(TimePoint now) {
  if (credit_requests_.empty()) return kInfiniteFuture;
  if (outputs_.is_congested()) return now + kCreditCheckInterval;
  for (const Address& source : credit_requests_) outputs_.add_output(make_control_output(source, FanoutCredit{}));
  credit_requests_.clear();
  return kInfiniteFuture;
}

void FanoutDaemon::deliver_packets(NodeIndex node, const SharedBatch& batch, PacketMask mask, TimePoint link_time) {
  if (batch->route.scope == FanoutScope::kUnicast) return outputs_.add_output({batch->route.destination, batch, mask});
  const Address destination = endpoints_.get_group_address(node);
  if (endpoints_.get_ring_id(node) != ring_writer_.get_ring().get_id())
    return outputs_.add_output({destination, batch, mask});
  const TimePoint now = std::chrono::steady_clock::now();
  const TimePoint arrival_time =
      batch->release_time ? std::max(*batch->release_time, link_time - forest_->get_clock_lead()) : now;
  ring_writer_.deliver_packets(destination, *batch, mask, arrival_time);
  ++counters_.shared_deliveries;
}

void FanoutDaemon::set_groups(NodeIndex node, const std::vector<TransferId>& groups) {
  router_.set_groups(node, groups);
  if (forest_) forest_->set_local_groups(router_.get_groups());
}

}  // namespace treecast
