#include "runtime/doctor/diagnosis.h"

#include <fmt/format.h>

#include "base/units.h"
#include "net/udp_socket.h"

namespace treecast {
namespace {

void check_identity(const DoctorReply& reply, const DoctorRequirements& requirements, MemberDiagnosis& diagnosis) {
  diagnosis.software_version = reply.software_version;
  if (reply.name != diagnosis.name) {
    diagnosis.findings.push_back({"wrong_name", fmt::format("{} answers as \"{}\"", diagnosis.address, reply.name)});
  }
  if (reply.software_version != requirements.software_version) {
    diagnosis.findings.push_back({"wrong_version", fmt::format("runs {}, the sender runs {}", reply.software_version,
                                                               requirements.software_version)});
  }
}

void check_network(const MemberObservation& observation, uint32_t packet_size, MemberDiagnosis& diagnosis) {
  const DoctorReply& reply = *observation.reply;
  const uint32_t path_mtu = observation.mtu_search.get_result();
  diagnosis.round_trip_s = to_seconds(observation.min_round_trip_time);
  diagnosis.path_mtu = path_mtu;
  if (path_mtu < packet_size) {
    diagnosis.findings.push_back({"small_mtu", fmt::format("path MTU {}, below --mtu {}", path_mtu, packet_size)});
  }
  diagnosis.receive_buffer_bytes = reply.receive_buffer_size;
  if (reply.receive_buffer_size < kMinReceiveBufferSize) {
    diagnosis.findings.push_back(
        {"small_socket_buffer", "receive buffer of " + format_size(reply.receive_buffer_size)});
  }
  if (!reply.group_packet_size) return;
  diagnosis.receives_multicast = *reply.group_packet_size > 0;
  if (*reply.group_packet_size == 0) {
    diagnosis.findings.push_back({"no_multicast", "no group packet of the sender arrived"});
  } else if (*reply.group_packet_size < packet_size && path_mtu >= packet_size) {
    diagnosis.findings.push_back(
        {"small_multicast_mtu", fmt::format("group packets of {} bytes are lost", packet_size)});
  }
}

void check_disk(const std::optional<DiskMeasurement>& disk, const DoctorRequirements& requirements,
                MemberDiagnosis& diagnosis) {
  if (!disk) {
    diagnosis.findings.push_back({"slow_disk", "the measurement timed out"});
    return;
  }
  if (!disk->error.empty()) {
    diagnosis.findings.push_back({"disk_error", disk->error});
    return;
  }
  diagnosis.free_bytes = disk->free_size;
  if (disk->free_size < requirements.free_size) {
    diagnosis.findings.push_back(
        {"full_disk", fmt::format("{} free, below --min-free-space {}", format_size(disk->free_size),
                                  format_size(requirements.free_size))});
  }
  if (!disk->write_rate) return;
  diagnosis.disk_rate_bps = disk->write_rate->bits_per_second;
  if (*disk->write_rate < requirements.disk_rate) {
    diagnosis.findings.push_back(
        {"slow_disk", fmt::format("writes at {}, below --min-disk-rate {}", format_rate(*disk->write_rate),
                                  format_rate(requirements.disk_rate))});
  }
}

}  // namespace

MemberDiagnosis diagnose_member(const Roster& roster, MemberIndex index, const MemberObservation& observation,
                                const DoctorRequirements& requirements) {
  const Member& member = roster.members[index];
  MemberDiagnosis diagnosis{member.name, member.address.to_string(), roster.site_names[member.site],
                            roster.rack_names[member.rack]};
  if (!member.has_address()) {
    diagnosis.findings.push_back({"unresolved_host", roster.address_errors.at(index)});
    return diagnosis;
  }
  if (observation.is_unreachable) {
    diagnosis.findings.push_back({"unreachable", observation.reply ? "stopped replying" : "no reply"});
    return diagnosis;
  }
  check_identity(*observation.reply, requirements, diagnosis);
  check_network(observation, requirements.packet_size, diagnosis);
  check_disk(observation.reply->disk, requirements, diagnosis);
  return diagnosis;
}

const std::string& get_remedy(const std::string& problem) {
  static const std::map<std::string, std::string> kRemedies{
      {"unreachable",
       "Check that the receiver runs at the roster's address, and that firewalls pass UDP in both directions. "
       "A receiver with the wrong key cannot reply, and says so in its log and in `treecast status`."},
      {"unresolved_host", "Correct the host name in the roster or its DNS record, or give the IP address."},
      {"wrong_name", "Correct the roster's row, or the receiver's --name, which defaults to the host name."},
      {"wrong_version", "Install the sender's version of treecast, and restart the receiver."},
      {"no_multicast",
       "These members receive by relay, or from their site's gateways. To use the sender's multicast, check --ttl, "
       "multicast routing, the VLAN's IGMP or MLD querier, the firewall and the receiver's --interface."},
      {"small_mtu", "Raise the MTU of every link on the path, or pass the smallest path MTU as --mtu."},
      {"small_multicast_mtu", "Raise the MTU of the tunnel or link that carries the group, or lower --mtu."},
      {"small_socket_buffer",
       fmt::format("Run `sysctl -w net.core.rmem_max={} net.core.wmem_max={}`, and restart the receiver.",
                   SocketOptions{}.receive_buffer_size, SocketOptions{}.send_buffer_size)},
      {"slow_disk",
       "Check the disk and its other users, or move --data-dir. A push waits for its slowest member unless --min-rate "
       "is set."},
      {"full_disk", "Free space on the file system of --data-dir, or lower --keep-versions or --stream-spool."},
      {"disk_error",
       "Check that --data-dir is mounted and that the receiver may write it, and read the kernel's log."}};
  return kRemedies.at(problem);
}

}  // namespace treecast
