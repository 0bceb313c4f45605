#include "protocol/doctor/doctor_responder.h"

#include <algorithm>

namespace treecast {
namespace {

constexpr size_t kMaxRunCount = 8;
/// Longer than a sender retransmits one request.
constexpr Duration kRunTimeout = 5s;

}  // namespace

DoctorResponder::DoctorResponder(Environment& environment, Inputs inputs)
    : environment_(environment), inputs_(std::move(inputs)) {
  renew_challenge();
}

void DoctorResponder::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (const auto* probe = std::get_if<DoctorProbe>(&message.body)) {
    handle_probe(*probe, message.transfer_id);
  } else if (const auto* request = std::get_if<Signed<DoctorRequest>>(&message.body)) {
    if (is_authentic(*request)) handle_request(*request, source_address, now);
  } else if (const auto* peer_request = std::get_if<DoctorPeerRequest>(&message.body)) {
    if (is_authentic(peer_request->request)) handle_peer_request(*peer_request);
  } else if (const auto* peer_reply = std::get_if<DoctorPeerReply>(&message.body)) {
    if (!runs_.contains(message.transfer_id) || peer_reply->peer_index >= kMaxStripeCount) return;
    runs_.at(message.transfer_id).reply.reached_peers.insert_value(peer_reply->peer_index);
  }
}

bool DoctorResponder::is_authentic(const Signed<DoctorRequest>& request) {
  if (request.verify(inputs_.verifier)) return true;
  ++environment_.counters.invalid_messages;
  return false;
}

TimePoint DoctorResponder::poll(TimePoint now) {
  while (!runs_.empty()) {
    const auto oldest = find_oldest_run();
    if (oldest->second.expiry > now) return oldest->second.expiry;
    end_run(oldest);
  }
  return kInfiniteFuture;
}

void DoctorResponder::handle_request(const Signed<DoctorRequest>& signed_request, const Address& source_address,
                                     TimePoint now) {
  const DoctorRequest& request = signed_request.value;
  if (!runs_.contains(request.run.id)) begin_run(request.run, now);
  RunState& run = runs_.at(request.run.id);
  run.expiry = now + kRunTimeout;
  if (request.challenge == challenge_) {
    renew_challenge();
    if (!run.reply.disk && !is_measuring_) start_measurement(now);
  }
  run.reply.sequence_number = request.sequence_number;
  run.reply.challenge = challenge_;
  probe_peers(signed_request, run);
  Message reply{run.reply, request.run.id, request.recipient};
  environment_.transport.send_message({.address = request.run.sender_address, .channel = run.channel}, reply);
  if (source_address == request.run.sender_address) return;
  std::get<DoctorReply>(reply.body).translated_address = source_address;
  environment_.transport.send_message({.address = source_address, .channel = run.channel}, reply);
}

void DoctorResponder::probe_peers(const Signed<DoctorRequest>& request, const RunState& run) {
  // The sender asks about ten times. With two copies each, 20% loss fails one path in 100,000,000.
  const int copy_count = request.value.sequence_number < 2 ? 1 : 2;
  for (uint32_t index = 0; index < request.value.peers.size(); ++index) {
    for (int copy = 0; copy < copy_count && !run.reply.reached_peers.contains_value(index); ++copy) {
      environment_.transport.send_message(
          {.address = request.value.peers[index], .channel = run.channel},
          {DoctorPeerRequest{request, index}, request.value.run.id, request.value.recipient});
    }
  }
}

void DoctorResponder::handle_peer_request(const DoctorPeerRequest& peer_request) {
  const DoctorRequest& request = peer_request.request.value;
  environment_.transport.send_message({.address = request.recipient_address, .channel = request.run},
                                      {DoctorPeerReply{peer_request.peer_index}, request.run.id});
}

void DoctorResponder::handle_probe(const DoctorProbe& probe, TransferId run_id) {
  const auto run = runs_.find(run_id);
  if (run == runs_.end()) return;
  DoctorReply& reply = run->second.reply;
  if (!probe.is_for_group) {
    reply.unicast_packet_size = std::max(reply.unicast_packet_size, probe.packet_size);
  } else if (reply.group_packet_size) {
    reply.group_packet_size = std::max(*reply.group_packet_size, probe.packet_size);
  }
}

void DoctorResponder::begin_run(const Channel& run, TimePoint now) {
  if (runs_.size() == kMaxRunCount) end_run(find_oldest_run());
  RunState& state = runs_[run.id];
  state.channel = run;
  state.reply = {.name = inputs_.name,
                 .software_version = inputs_.software_version,
                 .receive_buffer_size = inputs_.receive_buffer_size,
                 .is_host_name = inputs_.is_host_name};
  if (environment_.identity) state.reply.public_key = environment_.identity->get_public_key();
  if (run.group.kind == GroupKind::kNone || !inputs_.may_join_group(now)) return;
  state.reply.group_packet_size = 0;
  environment_.transport.join_group(state.channel);
}

void DoctorResponder::end_run(RunMap::iterator run) {
  if (run->second.reply.group_packet_size) environment_.transport.leave_group(run->second.channel);
  runs_.erase(run);
}

DoctorResponder::RunMap::iterator DoctorResponder::find_oldest_run() {
  return std::ranges::min_element(runs_, {}, [](const auto& entry) { return entry.second.expiry; });
}

void DoctorResponder::start_measurement(TimePoint now) {
  is_measuring_ = true;
  inputs_.measure_disk(now, [this](const DiskMeasurement& measurement) {
    is_measuring_ = false;
    for (auto& [run_id, run] : runs_) run.reply.disk = measurement;
  });
}

// Never 0, which every first request carries.
void DoctorResponder::renew_challenge() { challenge_ = environment_.generate_random() | 1; }

}  // namespace treecast
