#include "protocol/doctor/doctor_session.h"

namespace treecast {
namespace {

constexpr Rate kMaxRate = Rate::from_mbit(50);
/// A request counts as this many bytes, which exceed any reply. At kMaxRate, 10,850 requests leave per second.
constexpr uint32_t kRequestCost = kMinPacketSize;
constexpr Duration kRetransmissionTimeout = 300ms;
constexpr uint32_t kMaxUnansweredCount = 12;
constexpr Duration kGroupProbeInterval = 100ms;
/// Between requests to a member whose group reception or disk measurement is pending.
constexpr Duration kQueryInterval = 400ms;
/// Both count from the member's first reply.
constexpr Duration kGroupTimeout = 3s;
constexpr Duration kDiskTimeout = 8s;

}  // namespace

DoctorSession::DoctorSession(Transport& transport, Inputs inputs)
    : transport_(transport),
      inputs_(std::move(inputs)),
      announcement_(inputs_.run.to_announcement()),
      queries_(inputs_.roster.members.size(), {.observation = {MtuSearch(inputs_.max_packet_size)}}) {
  inputs_.max_rate = std::min(inputs_.max_rate, kMaxRate);
}

void DoctorSession::handle_message(const Message& message, TimePoint now) {
  const auto* reply = std::get_if<DoctorReply>(&message.body);
  if (reply == nullptr || message.transfer_id != inputs_.run.id || message.origin >= queries_.size()) return;
  Query& query = queries_[message.origin];
  if (reply->sequence_number != query.sequence_number || schedule_.erase({query.due_time, message.origin}) == 0) return;
  ++query.sequence_number;
  query.unanswered_count = 0;
  query.first_reply_time = std::min(query.first_reply_time, now);

  MemberObservation& observation = query.observation;
  const bool is_first_reply = !observation.reply;
  observation.reply = *reply;
  observation.min_round_trip_time = std::min(observation.min_round_trip_time, now - query.request_time);
  MtuSearch& search = observation.mtu_search;
  if (!is_first_reply && !search.is_finished()) {
    search.record_outcome(reply->unicast_packet_size, latest_small_mtu_);
    if (search.is_finished() && search.get_result() < inputs_.max_packet_size) latest_small_mtu_ = search.get_result();
  }
  if (is_complete(query, now)) return;
  schedule_request(message.origin, is_first_reply || !search.is_finished() ? now : now + kQueryInterval);
}

std::optional<TimePoint> DoctorSession::poll(TimePoint now) {
  PollTimer timer(now);
  // Group probes take at most a quarter of the rate.
  const Duration probe_interval = std::max(
      kGroupProbeInterval, 4 * inputs_.max_rate.get_transmission_time(kMinPacketSize + inputs_.max_packet_size));
  if (inputs_.run.group.kind != GroupKind::kNone && timer.renew_if_due(group_probe_time_, probe_interval)) {
    for (const uint32_t packet_size : {kMinPacketSize, inputs_.max_packet_size}) {
      send_probe({.scope = Destination::Scope::kGroup, .announcement = &announcement_}, packet_size, now);
    }
  }
  while (next_new_member_ < queries_.size() || !schedule_.empty()) {
    const TimePoint due_time = next_new_member_ < queries_.size() ? now : schedule_.begin()->first;
    if (!timer.is_due(std::max(due_time, pacer_.get_ready_time()))) return timer.get_next_deadline();
    send_next_request(now);
  }
  return std::nullopt;
}

// Queries that have begun take priority, so that each ends soon whatever the roster's size.
void DoctorSession::send_next_request(TimePoint now) {
  const bool has_due_query = !schedule_.empty() && schedule_.begin()->first <= now;
  const MemberIndex member = has_due_query ? schedule_.extract(schedule_.begin()).value().second : next_new_member_++;
  Query& query = queries_[member];
  MemberObservation& observation = query.observation;
  if (query.unanswered_count == kMaxUnansweredCount || !inputs_.roster.members[member].has_address()) {
    observation.is_unreachable = true;
    return;
  }
  if (query.unanswered_count++ == 0) query.request_time = now;

  const Destination destination{.address = inputs_.roster.members[member].address, .announcement = &announcement_};
  // A member ignores probes until a request has introduced the run.
  if (observation.reply && !observation.mtu_search.is_finished()) {
    send_probe(destination, observation.mtu_search.get_probe_size(), now);
  }
  const DoctorRequest request{inputs_.run, member, query.sequence_number,
                              observation.reply ? observation.reply->challenge : 0};
  transport_.send_message(destination,
                          {Signed<DoctorRequest>::create(request, inputs_.signer), inputs_.run.id, kSenderIndex});
  record_transmission(kRequestCost, now);
  schedule_request(member, now + kRetransmissionTimeout);
}

void DoctorSession::send_probe(const Destination& destination, uint32_t packet_size, TimePoint now) {
  const DoctorProbe probe{destination.scope == Destination::Scope::kGroup, packet_size};
  const DoctorRun& run = inputs_.run;
  transport_.send_message(destination,
                          {pad_probe(probe, run.id, kSenderIndex, run.sender_address), run.id, kSenderIndex});
  record_transmission(packet_size, now);
}

void DoctorSession::record_transmission(uint32_t packet_size, TimePoint now) {
  pacer_.record_transmission(packet_size, inputs_.max_rate, 2ms, now);
}

void DoctorSession::schedule_request(MemberIndex member, TimePoint due_time) {
  queries_[member].due_time = due_time;
  schedule_.emplace(due_time, member);
}

bool DoctorSession::is_complete(const Query& query, TimePoint now) const {
  const DoctorReply& reply = *query.observation.reply;
  const Duration elapsed = now - query.first_reply_time;
  const bool is_group_pending = reply.group_packet_size && *reply.group_packet_size < inputs_.max_packet_size;
  return query.observation.mtu_search.is_finished() && (!is_group_pending || elapsed >= kGroupTimeout) &&
         (reply.disk || elapsed >= kDiskTimeout);
}

}  // namespace treecast
