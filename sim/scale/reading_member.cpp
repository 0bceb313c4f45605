#include "sim/scale/reading_member.h"

namespace treecast::sim {

DesiredState ReadingMember::create_record(const Cluster& cluster) {
  DesiredState state{.name = kDatasetName};
  const Topology& topology = *cluster.get_topology();
  state.decisions = {Signed<Decision>::create({state.get_slot_name(), DecisionKind::kRoster, 1,
                                               ObjectReference::compute(topology.encoded_roster), topology.parameters},
                                              cluster.get_signer())};
  return state;
}

ReadingMember::ReadingMember(Node& node, const Cluster& cluster, const Options& options)
    : node_(node),
      load_(std::make_shared<TopologyLoad>(TopologyLoad{false, options.has_roster ? cluster.get_topology() : nullptr})),
      follower_({node.get_environment(), name_, options.verifier, *this}, options.state) {}

void ReadingMember::schedule_refresh(TimePoint time) {
  refresh_duration_.reset();
  node_.schedule(time, [this] { refresh_start_time_ = node_.get_virtual_time(); });
}

void ReadingMember::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (const auto* offer = std::get_if<StateOffer>(&message.body)) {
    follower_.handle_offer(*offer, source_address, now);
  } else if (const auto* query = std::get_if<ObjectQuery>(&message.body)) {
    supply_object(node_.get_environment(), follower_.find_object(query->object), message, source_address);
  } else {
    follower_.handle_read_message(message, source_address, now);
  }
}

TimePoint ReadingMember::poll(TimePoint now) {
  constexpr Duration kOfferInterval = 2s;
  PollTimer timer(now);
  follower_.poll(kOfferInterval, timer);
  if (follower_.take_save_request()) follower_.save_state({});
  if (refresh_start_time_ && follower_.poll_refresh(nullptr, timer)) {
    refresh_duration_ = node_.get_virtual_time() - *std::exchange(refresh_start_time_, std::nullopt);
    refreshed_state_ = follower_.get_state();
    follower_.stop_refresh();
  }
  return timer.get_next_deadline();
}

void ReadingMember::save_state(DesiredState, VersionGoal, std::function<void(StoredVersions)> callback) {
  constexpr Duration kSyncLatency = 5ms;
  node_.schedule(node_.get_virtual_time() + kSyncLatency, [callback = std::move(callback)] { callback({}); });
}

}  // namespace treecast::sim
