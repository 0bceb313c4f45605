#include "runtime/sender/member_exchange.h"

#include <fmt/format.h>

#include "treecast/error.h"

namespace treecast {

void MemberExchange::wait_until(const std::function<bool(PollTimer&)>& is_done, std::string_view advice) {
  const std::optional<Duration>& timeout = configuration_.policy.deadline;
  const TimePoint deadline = timeout ? configuration_.start_time + *timeout : kInfiniteFuture;
  const TimePoint start_time = TimePoint::clock::now();
  bool has_succeeded = false;
  runtime_.run_until(stop_event_, [&](TimePoint now) {
    PollTimer timer(now);
    has_succeeded = is_done(timer);
    return has_succeeded || timer.is_due(deadline) ? std::nullopt : std::optional(timer.get_next_deadline());
  });
  wait_duration_ += TimePoint::clock::now() - start_time;
  if (stop_event_.is_set()) throw Error(fmt::format("interrupted{}", advice));
  if (has_succeeded) return;
  throw Error(
      fmt::format("--deadline of {:g} s passed before the transfer began{}", to_seconds(timeout.value_or(0s)), advice));
}

}  // namespace treecast
