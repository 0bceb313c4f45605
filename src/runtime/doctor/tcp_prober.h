#pragma once

#include <deque>
#include <list>
#include <set>

#include "net/tcp/tcp_socket.h"
#include "protocol/doctor/doctor_session.h"

namespace treecast {

/// Finds the members whose TCP port accepts no connection. Sends no data.
class TcpProber {
 public:
  TcpProber(const Roster& roster, const Address& local_address, uint8_t dscp)
      : roster_(roster), local_address_(local_address), dscp_(dscp) {}

  /// Does nothing if `member` was added before.
  void add_member(MemberIndex member, Duration round_trip_time);
  /// Returns the next deadline, or nullopt if every added member has a result.
  std::optional<TimePoint> poll(TimePoint now);
  const std::set<MemberIndex>& get_unreachable_members() const { return unreachable_members_; }

 private:
  struct Attempt {
    MemberIndex member = 0;
    Duration timeout{};
    uint32_t failure_count = 0;
    TimePoint deadline;
    std::unique_ptr<TcpSocket> socket;
  };

  void start_attempt(Attempt& attempt, TimePoint now) const;

  const Roster& roster_;
  const Address local_address_;
  const uint8_t dscp_;
  std::set<MemberIndex> added_members_;
  std::set<MemberIndex> unreachable_members_;
  std::deque<Attempt> queued_attempts_;
  std::list<Attempt> attempts_;
  TimePoint check_time_ = kInfinitePast;
};

}  // namespace treecast
