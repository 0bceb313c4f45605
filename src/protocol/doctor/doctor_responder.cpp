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
  if (const auto* probe = std::get_if<DoctorProbe>(&message.body)) handle_probe(*probe, message.transfer_id);
  const auto* request = std::get_if<Signed<DoctorRequest>>(&message.body);
  if (request == nullptr) return;
  if (request->verify(inputs_.verifier)) {
    handle_request(request->value, source_address, now);
  } else {
    ++environment_.counters.invalid_messages;
  }
}

TimePoint DoctorResponder::poll(TimePoint now) {
  while (!runs_.empty()) {
    const auto oldest = find_oldest_run();
    if (oldest->second.expiry > now) return oldest->second.expiry;
    end_run(oldest);
  }
  return kInfiniteFuture;
}

void DoctorResponder::handle_request(const DoctorRequest& request, const Address& source_address, TimePoint now) {
  if (!runs_.contains(request.run.id)) begin_run(request.run, now);
  RunState& run = runs_.at(request.run.id);
  run.expiry = now + kRunTimeout;
  if (request.challenge == challenge_) {
    renew_challenge();
    if (!run.reply.disk && !is_measuring_) start_measurement(now);
  }
  run.reply.sequence_number = request.sequence_number;
  run.reply.challenge = challenge_;
  environment_.transport.send_message({.address = source_address, .announcement = &run.announcement},
                                      {run.reply, request.run.id, request.recipient});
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

void DoctorResponder::begin_run(const DoctorRun& run, TimePoint now) {
  if (runs_.size() == kMaxRunCount) end_run(find_oldest_run());
  RunState& state = runs_[run.id];
  state.announcement = run.to_announcement();
  state.reply = {.name = inputs_.name,
                 .software_version = inputs_.software_version,
                 .receive_buffer_size = inputs_.receive_buffer_size};
  if (run.group.kind == GroupKind::kNone || !inputs_.may_join_group(now)) return;
  state.reply.group_packet_size = 0;
  environment_.transport.join_group(state.announcement);
}

void DoctorResponder::end_run(RunMap::iterator run) {
  if (run->second.reply.group_packet_size) environment_.transport.leave_group(run->second.announcement);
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
