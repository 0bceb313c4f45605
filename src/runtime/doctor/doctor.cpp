#include "treecast/doctor.h"

#include "crypto/random.h"
#include "runtime/doctor/diagnosis.h"
#include "runtime/node/node_runtime.h"
#include "runtime/sender/send_configuration.h"
#include "treecast/version.h"

namespace treecast {
namespace {

constexpr Rate kDefaultMinDiskRate = Rate::from_mbit(400);

/// Runs a DoctorSession on the network.
class FleetProber final : private PacketSink {
 public:
  explicit FleetProber(const SendConfiguration& configuration)
      : runtime_(configuration.endpoint, {derive_receiver_key(configuration.key)}, *this),
        session_(runtime_.get_environment().transport, build_inputs(configuration)) {}

  const DoctorSession& run_session() {
    runtime_.run_until(StopEvent(), std::bind_front(&DoctorSession::poll, &session_));
    return session_;
  }

 private:
  static DoctorSession::Inputs build_inputs(const SendConfiguration& configuration) {
    const Announcement& announcement = configuration.announcement;
    return {.run = {generate_random<TransferId>(), announcement.sender_address, announcement.group, announcement.dscp},
            .max_packet_size = announcement.max_packet_size,
            .max_rate = std::min(announcement.max_rate, announcement.max_site_rate),
            .roster = configuration.topology->roster,
            .signer = Signer(configuration.key.signing_seed)};
  }

  void handle_message(const Message& message, const Address&, TimePoint now) override {
    session_.handle_message(message, now);
  }
  void handle_data(const DataHeader&, ByteView, TimePoint) override {}

  NodeRuntime runtime_;
  DoctorSession session_;
};

}  // namespace

DoctorReport diagnose_fleet(const DoctorOptions& options) {
  const TimePoint start_time = TimePoint::clock::now();
  SenderOptions sender_options = options.sender;
  sender_options.report_file.clear();  // It belongs to the sends that share these options.
  const SendConfiguration configuration = resolve_send_configuration(sender_options);
  const DoctorRequirements requirements{
      get_software_version(),
      configuration.announcement.max_packet_size,
      options.min_free_size,
      {options.min_disk_rate.value_or(options.sender.max_rate.value_or(kDefaultMinDiskRate.bits_per_second))}};
  FleetProber prober(configuration);
  const DoctorSession& session = prober.run_session();

  DoctorReport report{.software_version = requirements.software_version,
                      .mtu = requirements.packet_size,
                      .has_group = configuration.announcement.group.kind != GroupKind::kNone,
                      .duration_s = to_seconds(TimePoint::clock::now() - start_time)};
  const Roster& roster = configuration.topology->roster;
  for (MemberIndex index = 0; index < roster.members.size(); ++index) {
    report.members.push_back(diagnose_member(roster, index, session.get_observation(index), requirements));
    for (const DoctorFinding& finding : report.members.back().findings) {
      report.remedies.try_emplace(finding.problem, get_remedy(finding.problem));
    }
  }
  return report;
}

}  // namespace treecast
