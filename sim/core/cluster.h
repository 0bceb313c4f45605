#pragma once

#include "protocol/receiver/receiver_node.h"
#include "sim/core/node.h"

namespace treecast::sim {

enum class DataPath : uint8_t {
  kMulticast,
  kIslands,  ///< Multicast works within each site only.
  kRelay,    ///< The announcement names no group.
};

struct ClusterOptions {
  uint64_t seed = 1;
  uint32_t thread_count = 1;

  uint32_t receiver_count = 32;
  uint32_t site_count = 1;
  uint32_t mean_rack_size = 30;   ///< In hosts.
  double rack_size_spread = 0.6;  ///< Rack sizes are uniform within this fraction of the mean.
  /// Hosts by site and rack. Replaces the four fields above; call apply_rack_sizes() after setting it.
  std::vector<std::vector<uint32_t>> rack_sizes;
  uint32_t receivers_per_host = 1;
  RangeSet archives;          ///< The receivers with that role.
  uint32_t sender_count = 1;  ///< Nodes on the sender's host, which has its own rack in site 0.

  /// Both directions of each host's link, except that loss, reordering and duplication apply to its input only.
  /// Its MTU is an IP packet size.
  LinkParameters host_link{.delay = 25us, .rate = Rate::from_mbit(1000), .mtu = kMaxPacketSize};
  uint64_t shaper_burst_size = 0;  ///< Of each host's link, in addition to its queue. See Link.
  std::optional<Rate> sender_rate;
  Rate rack_rate = kUnlimitedRate;
  Rate site_rate = kUnlimitedRate;  ///< This and site_loss apply to each site except site 0.
  double site_loss = 0;
  std::optional<uint64_t> shared_queue_size;  ///< Of the racks' and sites' links. The default is that of host_link.
  uint32_t lossy_host_count = 0;
  double lossy_host_loss = 0.03;
  Duration rack_round_trip = 1ms;                ///< Between two racks of a site.
  std::vector<Duration> site_round_trips{40ms};  ///< From site 0 to site 1, 2 and so on; repeats if too short.
  /// If nonzero, each link divides a batch into parts that it transmits within this time, and a host receives each part
  /// with its last packet. Zero needs fewer events, but delivers a whole batch with its first packet: set it to study
  /// rate control. See journal/simulator-score.md.
  Duration batch_interval{};

  DataPath data_path = DataPath::kMulticast;
  uint32_t unicast_rack_count = 0;  ///< This many racks, the last ones, have no multicast.
  PlanParameters plan;
  std::string sites;                   ///< The text of --sites, in which the sites are named site0, site1 and so on.
  bool has_independent_sites = false;  ///< See SenderOptions.
  Duration receiver_clock_offset{};    ///< The lead of the receivers' wall clocks over the virtual time.
  double keyed_share = 0;              ///< This share of the receivers, evenly spread, has host keys.
  NodeOptions node;
  ProcessorOptions processor;  ///< Of each host. The sender's has speed 1, no pauses and no link cost.

  /// Sets site_count and receiver_count from rack_sizes, unless that is empty.
  void apply_rack_sizes();
};

/// The simulated machines, their network, the roster and the keys. Nodes start without a process.
class Cluster {
 public:
  explicit Cluster(ClusterOptions options);

  ClusterOptions& get_options() { return options_; }
  Scheduler& get_scheduler() { return scheduler_; }
  TimePoint get_time() const { return scheduler_.get_time(); }
  Network& get_network() { return network_; }
  std::deque<Node>& get_nodes() { return nodes_; }
  Node& get_node(NodeIndex index) { return nodes_[index]; }
  Node& get_sender(uint32_t index = 0) { return nodes_[options_.receiver_count + index]; }
  uint32_t get_receiver_count() const { return options_.receiver_count; }
  /// Site 0 holds the sender.
  Domain& get_site(uint32_t number) { return network_.get_domains(Level::kSite)[options_.site_count - 1 - number]; }
  const std::shared_ptr<const Topology>& get_topology() const { return topology_; }
  /// From ClusterOptions::sites, by the roster's site index.
  const std::vector<std::optional<Rate>>& get_ingress_rates() const { return ingress_rates_; }
  /// Of the latest key. The reference stays valid after add_key().
  const Signer& get_signer() const { return signers_.back(); }
  /// The keys before the latest one, newest first.
  std::vector<PublicKey> list_earlier_keys() const;
  /// Accepts every key that has ever signed.
  const Verifier& get_verifier() const { return verifier_; }
  /// Accepts the keys in the receivers' key files.
  const Verifier& get_receiver_verifier() const { return receiver_verifier_; }
  /// These two functions change the receivers' key files, but do not make running receivers reload them.
  void add_key();
  void remove_earlier_keys();

  /// Drops the packets from `nodes` to all other nodes.
  Callback block_output(Range nodes) { return network_.add_partition({nodes}, get_complement(nodes)); }
  /// Drops the packets from all other nodes to `nodes`.
  Callback block_input(Range nodes) { return network_.add_partition(get_complement(nodes), {nodes}); }
  /// Returns `announcement` with the sender's address, the group and, if it is zero, the run size filled in.
  Announcement complete_announcement(Announcement announcement, const Node& sender) const;

 private:
  static RangeSet get_complement(Range nodes) { return {{0, nodes.begin}, {nodes.end, kMaxOffset}}; }
  void add_site(uint32_t number, std::vector<RosterRow>& rows);
  void assign_host_keys(std::vector<RosterRow>& rows);
  Domain& add_host(Shard& shard, const ProcessorOptions& processor_options);
  Node& add_node(std::string name, Shard& shard);
  void add_sender_host();
  void degrade_links();

  ClusterOptions options_;
  Random random_;
  Scheduler scheduler_;
  Network network_;
  std::deque<Signer> signers_{Signer(SigningSeed{1})};
  std::vector<PublicKey> receiver_keys_{get_signer().get_public_key()};
  Verifier verifier_{receiver_keys_};
  Verifier receiver_verifier_{receiver_keys_};
  std::shared_ptr<const Topology> topology_;
  std::vector<std::optional<Rate>> ingress_rates_;
  std::deque<Processor> processors_;  ///< By host.
  std::deque<Node> nodes_;
};

}  // namespace treecast::sim
