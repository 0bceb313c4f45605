#include "protocol/doctor/doctor_session.h"

namespace treecast {
namespace {

constexpr Duration kGroupProbeInterval = 100ms;
/// Between requests to a member with a path that has not yet worked, or whose disk measurement is pending.
constexpr Duration kQueryInterval = 400ms;
/// Both count from the member's first reply.
constexpr Duration kPathTimeout = 3s;
constexpr Duration kDiskTimeout = 8s;

}  // namespace

DoctorSession::DoctorSession(Transport& transport, Inputs inputs)
    : transport_(transport),
      inputs_(std::move(inputs)),
      observations_(inputs_.topology.roster.members.size(), {MtuSearch(inputs_.max_packet_size)}),
      poller_(observations_.size(), inputs_.max_rate, inputs_.neighbour_budget) {
  const Roster& roster = inputs_.topology.roster;
  const Plan& plan = inputs_.topology.plan;
  for (MemberIndex member = 0; member < observations_.size(); ++member) {
    std::set<MemberIndex> parents;
    for (StripeIndex stripe = 0; stripe < plan.get_stripe_count(); ++stripe) {
      const MemberIndex parent = plan.get_parent(stripe, member);
      if (parent != kSenderIndex && roster.members[parent].has_address()) parents.insert(parent);
    }
    observations_[member].peers.assign(parents.begin(), parents.end());
  }
}

void DoctorSession::handle_message(const Message& message, TimePoint now) {
  const auto* reply = std::get_if<DoctorReply>(&message.body);
  if (reply == nullptr || message.transfer_id != inputs_.run.id || message.origin >= observations_.size()) return;
  MemberObservation& observation = observations_[message.origin];
  observation.reaches_sender_address |= !reply->translated_address;
  if (reply->translated_address) observation.translated_address = reply->translated_address;
  const auto timing = poller_.accept_reply(message.origin, reply->sequence_number, now);
  if (!timing) return;

  const bool is_first_reply = !observation.reply;
  observation.reply = *reply;
  observation.min_round_trip_time = std::min(observation.min_round_trip_time, timing->round_trip_time);
  MtuSearch& search = observation.mtu_search;
  if (!is_first_reply && !search.is_finished()) {
    search.record_outcome(reply->unicast_packet_size, latest_small_mtu_);
    if (search.is_finished() && search.get_result() < inputs_.max_packet_size) latest_small_mtu_ = search.get_result();
  }
  if (is_complete(observation, timing->since_first_reply)) {
    observation.is_unreachable = false;
  } else {
    poller_.schedule_request(message.origin, is_first_reply || !search.is_finished() ? now : now + kQueryInterval);
  }
}

std::optional<TimePoint> DoctorSession::poll(TimePoint now) {
  PollTimer timer(now);
  // Group probes take at most a quarter of the rate.
  const Duration probe_interval = std::max(
      kGroupProbeInterval, 4 * poller_.get_rate().get_transmission_time(kMinPacketSize + inputs_.max_packet_size));
  if (inputs_.run.group.kind != GroupKind::kNone && timer.renew_if_due(group_probe_time_, probe_interval)) {
    for (const uint32_t packet_size : {kMinPacketSize, inputs_.max_packet_size}) {
      send_probe({.scope = Destination::Scope::kGroup, .channel = inputs_.run}, packet_size, now);
    }
  }
  while (const std::optional<MemberIndex> member = poller_.take_due_member(timer)) send_request(*member, now);
  return poller_.is_finished() ? std::nullopt : std::optional(timer.get_next_deadline());
}

void DoctorSession::send_request(MemberIndex member, TimePoint now) {
  const std::vector<Member>& members = inputs_.topology.roster.members;
  if (!members[member].has_address()) return;
  const MemberObservation& observation = observations_[member];
  if (!observation.reply && poller_.get_retransmission_count(member) > 0) inputs_.on_silence(member);
  const Destination destination{.address = members[member].address, .channel = inputs_.run};
  // A member ignores probes until a request has introduced the run.
  if (observation.reply && !observation.mtu_search.is_finished()) {
    send_probe(destination, observation.mtu_search.get_probe_size(), now);
  }
  DoctorRequest request{inputs_.run, member, poller_.get_sequence_number(member),
                        observation.reply ? observation.reply->challenge : 0, destination.address};
  for (const MemberIndex peer : observation.peers) request.peers.push_back(members[peer].address);
  transport_.send_message(destination,
                          {Signed<DoctorRequest>::create(request, inputs_.signer), inputs_.run.id, kSenderIndex});
}

void DoctorSession::send_probe(const Destination& destination, uint32_t packet_size, TimePoint now) {
  const DoctorProbe probe{destination.scope == Destination::Scope::kGroup, packet_size};
  const Channel& run = inputs_.run;
  transport_.send_message(destination,
                          {pad_probe(probe, run.id, kSenderIndex, run.sender_address), run.id, kSenderIndex});
  poller_.record_transmission(packet_size, now);
}

bool DoctorSession::is_complete(const MemberObservation& observation, Duration elapsed) const {
  const DoctorReply& reply = *observation.reply;
  const bool is_path_pending = (reply.group_packet_size && *reply.group_packet_size < inputs_.max_packet_size) ||
                               !observation.reaches_sender_address ||
                               !reply.reached_peers.contains({0, observation.peers.size()});
  return observation.mtu_search.is_finished() && (!is_path_pending || elapsed >= kPathTimeout) &&
         (reply.disk || elapsed >= kDiskTimeout);
}

}  // namespace treecast
