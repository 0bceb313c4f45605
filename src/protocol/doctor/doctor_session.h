#pragma once

#include "protocol/doctor/mtu_search.h"
#include "protocol/environment.h"
#include "protocol/polling/fleet_poller.h"

namespace treecast {

/// What a DoctorSession knows of one member.
struct MemberObservation {
  MtuSearch mtu_search;
  std::optional<DoctorReply> reply;  ///< The latest.
  Duration min_round_trip_time = Duration::max();
  bool is_unreachable = true;  ///< The member never replied, or stopped replying.
  bool reaches_sender_address = false;
  std::optional<Address> translated_address;  ///< See DoctorReply.
  std::vector<MemberIndex> peers;             ///< See DoctorRequest.
};

/// The sender's side of `doctor`: probes the group, and queries each member until its observation is complete.
class DoctorSession {
 public:
  struct Inputs {
    Channel run;
    uint32_t max_packet_size = kStandardPacketSize;
    Rate max_rate = kUnlimitedRate;
    const Topology& topology;
    Signer signer;
    NeighbourBudget neighbour_budget;
    /// Called for each retransmission to a member that has never replied.
    std::function<void(MemberIndex)> on_silence = [](MemberIndex) {};
  };

  DoctorSession(Transport& transport, Inputs inputs);

  void handle_message(const Message& message, TimePoint now);
  /// Returns the next deadline, or nullopt when every observation is final.
  std::optional<TimePoint> poll(TimePoint now);
  const MemberObservation& get_observation(MemberIndex member) const { return observations_[member]; }

 private:
  void send_request(MemberIndex member, TimePoint now);
  void send_probe(const Destination& destination, uint32_t packet_size, TimePoint now);
  /// `elapsed` counts from the member's first reply.
  bool is_complete(const MemberObservation& observation, Duration elapsed) const;

  Transport& transport_;
  Inputs inputs_;
  std::vector<MemberObservation> observations_;
  FleetPoller poller_;
  uint32_t latest_small_mtu_ = 0;
  TimePoint group_probe_time_ = kInfinitePast;
};

}  // namespace treecast
