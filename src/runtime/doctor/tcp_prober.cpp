#include "runtime/doctor/tcp_prober.h"

#include <sys/socket.h>

#include "treecast/error.h"

namespace treecast {
namespace {

/// Half of the default limit of open files.
constexpr size_t kMaxSocketCount = 512;
/// At 20% loss, one path in 390,000 loses this many consecutive SYN packets.
constexpr uint32_t kMaxFailureCount = 8;
constexpr Duration kCheckInterval = 20ms;
constexpr Duration kMinTimeout = 200ms;

bool is_connected(const TcpSocket& socket) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  return getpeername(socket.get_descriptor(), reinterpret_cast<sockaddr*>(&address), &size) == 0;
}

}  // namespace

void TcpProber::add_member(MemberIndex member, Duration round_trip_time) {
  if (added_members_.insert(member).second) queued_attempts_.push_back({member, kMinTimeout + 2 * round_trip_time});
}

std::optional<TimePoint> TcpProber::poll(TimePoint now) {
  if (now >= check_time_) {
    check_time_ = now + kCheckInterval;
    attempts_.remove_if([&](Attempt& attempt) {
      if (attempt.socket && is_connected(*attempt.socket)) return true;
      if (now < attempt.deadline) return false;
      if (++attempt.failure_count == kMaxFailureCount) return unreachable_members_.insert(attempt.member).second;
      start_attempt(attempt, now);
      return false;
    });
  }
  for (; !queued_attempts_.empty() && attempts_.size() < kMaxSocketCount; queued_attempts_.pop_front())
    start_attempt(attempts_.emplace_back(std::move(queued_attempts_.front())), now);
  return attempts_.empty() ? std::nullopt : std::optional(check_time_);
}

void TcpProber::start_attempt(Attempt& attempt, TimePoint now) const {
  attempt.deadline = now + attempt.timeout;
  try {
    attempt.socket = TcpSocket::open_connecting_socket(local_address_, roster_.members[attempt.member].address, dscp_,
                                                       kStandardPacketSize);
  } catch (const Error&) {
    attempt.socket.reset();
  }
}

}  // namespace treecast
