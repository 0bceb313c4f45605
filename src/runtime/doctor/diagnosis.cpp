#include "runtime/doctor/diagnosis.h"

#include <fmt/format.h>

#include "base/units.h"
#include "crypto/datagram.h"
#include "net/udp_socket.h"
#include "protocol/receiver/receiver_name.h"
#include "topology/site_boundary.h"
#include "wire/release.h"

namespace treecast {
namespace {

void check_version(const std::string& version, uint8_t wire_version, const DoctorRequirements& requirements,
                   MemberDiagnosis& diagnosis) {
  diagnosis.software_version = version;
  if (wire_version == kWireVersion && are_adjacent_releases(version, requirements.software_version)) return;
  diagnosis.findings.push_back(
      {"wrong_version", fmt::format("runs {}, the sender runs {}", version, requirements.software_version)});
}

void check_identity(const DoctorReply& reply, const DoctorRequirements& requirements, MemberDiagnosis& diagnosis) {
  if (!ReceiverName(reply.name, reply.is_host_name).may_match(NameHash::compute(diagnosis.name))) {
    diagnosis.findings.push_back({"wrong_name", fmt::format("{} answers as \"{}\"", diagnosis.address, reply.name)});
  }
  check_version(reply.software_version, kWireVersion, requirements, diagnosis);
}

void check_host_key(const DoctorReply& reply, const std::optional<PublicKey>& expected_key,
                    MemberDiagnosis& diagnosis) {
  if (!expected_key || reply.public_key == expected_key) return;
  diagnosis.findings.push_back({"wrong_host_key", reply.public_key ? "its --identity is not the roster's public_key"
                                                                   : "runs without --identity"});
}

void check_network(const MemberObservation& observation, uint32_t packet_size, MemberDiagnosis& diagnosis) {
  const DoctorReply& reply = *observation.reply;
  const uint32_t path_mtu = observation.mtu_search.get_result();
  diagnosis.round_trip_s = to_seconds(observation.min_round_trip_time);
  diagnosis.path_mtu = path_mtu;
  if (!observation.reaches_sender_address) {
    diagnosis.findings.push_back(
        {"sender_unreachable", fmt::format("cannot reach the sender's own address; the sender's packets arrive from {}",
                                           observation.translated_address->format_ip())});
  }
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

/// A peer that the sender cannot reach either has its own finding.
void check_peers(const Roster& roster, const DoctorSession& session, const MemberObservation& observation,
                 MemberDiagnosis& diagnosis) {
  std::vector<std::string> names;
  for (size_t index = 0; index < observation.peers.size(); ++index) {
    const MemberIndex peer = observation.peers[index];
    if (observation.reply->reached_peers.contains_value(index) || session.get_observation(peer).is_unreachable)
      continue;
    names.push_back(roster.members[peer].name);
  }
  if (!names.empty())
    diagnosis.findings.push_back({"peer_unreachable", fmt::format("no reply from {}", fmt::join(names, ", "))});
}

DoctorFinding explain_silence(const Member& member, const MemberObservation& observation, const SilenceCauses& causes) {
  if (causes.network_failure) return {"local_network", *causes.network_failure};
  if (causes.send_errors.contains(member.address)) return {"local_network", causes.send_errors.at(member.address)};
  return {"unreachable", observation.reply ? "stopped replying" : "no reply"};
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

MemberDiagnosis diagnose_host(const Roster& roster, MemberIndex index, const DoctorSession& session,
                              const SilenceCauses& causes, const DoctorRequirements& requirements) {
  const Member& member = roster.members[index];
  MemberDiagnosis diagnosis{member.name, member.address.to_string(), roster.site_names[member.site],
                            roster.rack_names[member.rack]};
  if (!member.has_address()) {
    diagnosis.findings.push_back({"unresolved_host", roster.address_errors.at(index)});
    return diagnosis;
  }
  const MemberObservation& observation = session.get_observation(index);
  if (observation.is_unreachable) {
    if (const auto release = causes.releases.find(index); release != causes.releases.end())
      check_version(release->second.software_version, release->second.wire_version, requirements, diagnosis);
    const auto is_silent = [&](MemberIndex gateway) { return session.get_observation(gateway).is_unreachable; };
    const std::optional<std::string> outage = describe_gateway_outage(roster, causes.own_site, index, is_silent);
    if (outage && !causes.network_failure) diagnosis.findings.push_back({"no_gateway", *outage});
    if (diagnosis.findings.empty()) diagnosis.findings.push_back(explain_silence(member, observation, causes));
    return diagnosis;
  }
  check_identity(*observation.reply, requirements, diagnosis);
  check_host_key(*observation.reply, roster.find_public_key(index), diagnosis);
  check_network(observation, requirements.packet_size, diagnosis);
  if (causes.members_without_tcp.contains(index))
    diagnosis.findings.push_back({"no_tcp", fmt::format("TCP port {} accepts no connection", member.address.port)});
  check_peers(roster, session, observation, diagnosis);
  check_disk(observation.reply->disk, requirements, diagnosis);
  return diagnosis;
}

}  // namespace

MemberDiagnosis diagnose_member(const Roster& roster, MemberIndex index, const DoctorSession& session,
                                const SilenceCauses& causes, const DoctorRequirements& requirements) {
  MemberDiagnosis diagnosis = diagnose_host(roster, index, session, causes, requirements);
  if (!roster.public_keys.empty() && !roster.find_public_key(index))
    diagnosis.findings.push_back({"no_host_key", "its row has no public_key"});
  return diagnosis;
}

const std::string& get_remedy(const std::string& problem) {
  static const std::map<std::string, std::string> kRemedies{
      {"unreachable",
       "Check that the receiver runs at the roster's address, and that firewalls pass UDP in both directions. "
       "A receiver with the wrong key cannot reply, and says so in its log and in `treecast status`. Release 0.1.0 "
       "cannot reply either."},
      {"no_gateway",
       "These members are behind gateways that do not reply. Start one of those, or name another in --sites."},
      {"local_network",
       "The sender's host cannot send to these members. Check its interfaces, routes and firewall, and --listen."},
      {"sender_unreachable",
       "Members report to the sender's own address, so it must not be behind NAT. In a container, use the host's "
       "network. On a host with several addresses, pass a reachable one as --listen."},
      {"peer_unreachable",
       "Members repair and relay for each other. Open the receivers' UDP port between all of them, in both directions, "
       "and check their routes."},
      {"no_tcp",
       "These members relay and repair by UDP instead, which takes more CPU time. Open their port, and the sender's, "
       "for TCP from the sender and all receivers. `treecast status` on the host says if another program has the "
       "port."},
      {"unresolved_host", "Correct the host name in the roster or its DNS record, or give the IP address."},
      {"wrong_name", "Correct the roster's row, or the receiver's --name, which defaults to the host name."},
      {"no_host_key",
       "Any receiver can act in these members' names, and removing a row shuts no host out. Run `treecast keygen "
       "--member "
       "NAME` on each, restart its receiver with --identity, and add the printed key to its row."},
      {"wrong_host_key",
       "Restart the receiver with the right --identity, or put the public key of its file into the row."},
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
