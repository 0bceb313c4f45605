#pragma once

#include <set>

#include "protocol/doctor/mtu_search.h"
#include "protocol/environment.h"
#include "protocol/rate/pacer.h"
#include "protocol/timing.h"

namespace treecast {

/// What a DoctorSession knows of one member.
struct MemberObservation {
  MtuSearch mtu_search;
  std::optional<DoctorReply> reply;  ///< The latest.
  Duration min_round_trip_time = Duration::max();
  bool is_unreachable = false;  ///< The member never replied, or stopped replying.
};

/// The sender's side of `doctor`: probes the group, and queries each member until its observation is complete.
/// A member sends one reply for each unicast request, so pacing the requests also paces the replies.
class DoctorSession {
 public:
  struct Inputs {
    DoctorRun run;
    uint32_t max_packet_size = kStandardPacketSize;
    Rate max_rate = kUnlimitedRate;
    const Roster& roster;
    Signer signer;
  };

  DoctorSession(Transport& transport, Inputs inputs);

  void handle_message(const Message& message, TimePoint now);
  /// Returns the next deadline, or nullopt when every observation is final.
  std::optional<TimePoint> poll(TimePoint now);
  const MemberObservation& get_observation(MemberIndex member) const { return queries_[member].observation; }

 private:
  struct Query {
    MemberObservation observation;
    uint32_t sequence_number = 0;  ///< Of the outstanding request and its retransmissions.
    uint32_t unanswered_count = 0;
    TimePoint request_time;  ///< Of the first transmission.
    TimePoint first_reply_time = kInfiniteFuture;
    TimePoint due_time = kInfinitePast;
  };

  void send_next_request(TimePoint now);
  void send_probe(const Destination& destination, uint32_t packet_size, TimePoint now);
  void record_transmission(uint32_t packet_size, TimePoint now);
  void schedule_request(MemberIndex member, TimePoint due_time);
  bool is_complete(const Query& query, TimePoint now) const;

  Transport& transport_;
  Inputs inputs_;
  Announcement announcement_;
  std::vector<Query> queries_;
  std::set<std::pair<TimePoint, MemberIndex>> schedule_;  ///< The members whose query has begun and not ended.
  MemberIndex next_new_member_ = 0;
  uint32_t latest_small_mtu_ = 0;
  Pacer pacer_;
  TimePoint group_probe_time_ = kInfinitePast;
};

}  // namespace treecast
