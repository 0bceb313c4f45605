#include "treecast/doctor.h"

#include "crypto/random.h"
#include "runtime/doctor/diagnosis.h"
#include "runtime/doctor/tcp_prober.h"
#include "runtime/node/neighbour_budget.h"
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
        session_(runtime_.get_environment().transport, build_inputs(configuration)),
        tcp_prober_(configuration.topology->roster, runtime_.get_local_address(), configuration.announcement.dscp),
        member_count_(configuration.topology->roster.members.size()) {
    runtime_.get_forwarding().add_roster(RosterView::from_command(*configuration.whole_topology));
    causes_.own_site = configuration.topology->parameters.sender_site;
  }

  const DoctorSession& run_session() {
    runtime_.run_until(StopEvent(), [this](TimePoint now) -> std::optional<TimePoint> {
      const std::optional<TimePoint> deadline = session_.poll(now);
      const std::optional<TimePoint> tcp_deadline = tcp_prober_.poll(now);
      return tcp_deadline ? std::min(*tcp_deadline, deadline.value_or(kInfiniteFuture)) : deadline;
    });
    causes_.members_without_tcp = tcp_prober_.get_unreachable_members();
    causes_.network_failure = runtime_.get_environment().network_failure;
    return session_;
  }
  const SilenceCauses& get_silence_causes() const { return causes_; }

 private:
  DoctorSession::Inputs build_inputs(const SendConfiguration& configuration) {
    const Announcement& announcement = configuration.announcement;
    const Roster& roster = configuration.topology->roster;
    const Address sender_address{announcement.sender_address.ip, runtime_.get_local_address().port};
    // A member of another wire version still answers this request.
    const auto request_version = [this, &roster](MemberIndex member) {
      runtime_.send_inventory_message({InventoryRequest{}, run_id_, member}, roster.members[member].address, 0);
    };
    return {.run = {run_id_, sender_address, announcement.group, announcement.dscp},
            .max_packet_size = announcement.max_packet_size,
            .max_rate = std::min(announcement.max_rate, announcement.max_site_rate),
            .topology = *configuration.topology,
            .signer = Signer(configuration.key.signing_seed),
            .neighbour_budget = find_neighbour_budget(roster),
            .on_silence = request_version};
  }

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    session_.handle_message(message, now);
    if (message.origin < member_count_ && session_.get_observation(message.origin).reply &&
        runtime_.get_forwarding().has_direct_path(source_address))
      tcp_prober_.add_member(message.origin, session_.get_observation(message.origin).min_round_trip_time);
  }
  void handle_inventory_message(const InventoryMessage& message, const Address&, size_t, TimePoint) override {
    const auto* reply = std::get_if<InventoryReply>(&message.body);
    if (reply != nullptr && message.query_id == run_id_) causes_.releases[message.member] = *reply;
  }
  void handle_send_error(const Address& destination, const std::string& reason) override {
    causes_.send_errors[destination] = reason;
  }

  const TransferId run_id_ = generate_random<TransferId>();
  SilenceCauses causes_;
  NodeRuntime runtime_;
  DoctorSession session_;
  TcpProber tcp_prober_;
  const size_t member_count_;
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
    report.members.push_back(diagnose_member(roster, index, session, prober.get_silence_causes(), requirements));
    for (const DoctorFinding& finding : report.members.back().findings) {
      report.remedies.try_emplace(finding.problem, get_remedy(finding.problem));
    }
  }
  return report;
}

}  // namespace treecast
