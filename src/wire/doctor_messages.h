#pragma once

// The messages of `treecast doctor`. Their Message::transfer_id is the run's random Channel::id.

#include "wire/announcement.h"

namespace treecast {

/// Sender to member: join the run's group, probe the peers, and send a DoctorReply.
struct DoctorRequest {
  static constexpr std::string_view kSignatureContext = "treecast doctor request 2";

  Channel run;
  MemberIndex recipient = 0;
  uint32_t sequence_number = 0;
  /// The challenge of the member's latest reply, or 0. Each challenge authorizes one disk measurement.
  uint64_t challenge = 0;
  Address recipient_address;
  std::vector<Address> peers;  ///< The recipient's planned parents.

  void visit_fields(auto& visit) { visit(run, recipient, sequence_number, Fixed{challenge}, recipient_address, peers); }
};

/// Member to a peer, which answers to the member's roster address as a parent does.
struct DoctorPeerRequest {
  Signed<DoctorRequest> request;
  uint32_t peer_index = 0;

  void visit_fields(auto& visit) { visit(request, peer_index); }
};

struct DoctorPeerReply {
  uint32_t peer_index = 0;

  void visit_fields(auto& visit) { visit(peer_index); }
};

/// Sender to a member or to the group: a datagram padded to an IP packet of `packet_size` bytes. It has no reply.
struct DoctorProbe {
  bool is_for_group = false;
  uint32_t packet_size = 0;
  Bytes padding;

  void visit_fields(auto& visit) { visit(is_for_group, packet_size, padding); }
};

/// The state of the file system that holds a receiver's data directory.
struct DiskMeasurement {
  uint64_t free_size = 0;
  std::optional<Rate> write_rate;  ///< nullopt if the write test was skipped or failed.
  std::string error;               ///< Empty unless an operation failed.

  void visit_fields(auto& visit) { visit(free_size, write_rate, error); }
};

/// Member to sender: everything that the member has observed in this run.
struct DoctorReply {
  uint32_t sequence_number = 0;  ///< Of the request.
  uint64_t challenge = 0;
  std::string name;
  std::string software_version;
  uint32_t receive_buffer_size = 0;
  uint32_t unicast_packet_size = 0;           ///< The largest probe received, or 0.
  std::optional<uint32_t> group_packet_size;  ///< The same for the group; nullopt if the member did not join it.
  std::optional<DiskMeasurement> disk;        ///< nullopt until the measurement has ended.
  RangeSet reached_peers;                     ///< Indexes into DoctorRequest::peers.
  /// A reply goes to the run's sender_address, as a transfer's reports do. If the request came from another address,
  /// a copy with this field goes there.
  std::optional<Address> translated_address;
  bool is_host_name = false;            ///< `name` was not configured; see ReceiverName.
  std::optional<PublicKey> public_key;  ///< Of the member's host key.

  void visit_fields(auto& visit) {
    visit(sequence_number, Fixed{challenge}, name, software_version, receive_buffer_size, unicast_packet_size,
          group_packet_size, disk, reached_peers, translated_address, is_host_name, public_key);
  }
};

}  // namespace treecast
