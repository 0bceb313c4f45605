#include "protocol/follow/supplier_search.h"

#include <utility>

namespace treecast {
namespace {

/// Another follower learns of a version within its query interval, and then opens the log.
constexpr Duration kPeerTimeout = 3s;
/// The last node has no alternative, and may be far away.
constexpr Duration kLastTimeout = 12s;
constexpr Duration kRetryInterval = 100ms;

}  // namespace

SupplierSearch::SupplierSearch(Environment& environment, const std::vector<Address>& addresses, const Service& service,
                               FollowRequest request, TimePoint now)
    : request_(std::move(request)), deadline_(now + kPeerTimeout) {
  for (const Address& address : addresses) {
    const Duration timeout = &address == &addresses.back() ? kLastTimeout : kPeerTimeout;
    attempts_.push_back({FollowLink(environment, address, service, {}, timeout)});
  }
}

bool SupplierSearch::poll(PollTimer& timer) {
  for (Attempt& attempt : attempts_) {
    if (attempt.state == State::kPending) attempt.state = poll_attempt(attempt.link, timer);
  }
  std::erase_if(attempts_, [](const Attempt& attempt) { return attempt.state == State::kFailed; });
  return attempts_.empty() || attempts_.front().state == State::kAccepted;
}

SupplierSearch::State SupplierSearch::poll_attempt(FollowLink& link, PollTimer& timer) {
  if (const std::optional<FollowLink::Reply> reply = link.poll(timer)) {
    const FollowRefusal refusal = reply->status.refusal;
    if (refusal == FollowRefusal::kNone) return State::kAccepted;
    if (refusal != FollowRefusal::kNoLog || timer.now >= deadline_) return State::kFailed;
  }
  if (link.has_failed()) return State::kFailed;
  if (!link.is_awaiting_reply() && timer.is_due(link.get_request_time() + kRetryInterval))
    link.send_request(request_, timer);
  return State::kPending;
}

FollowLink* SupplierSearch::find_result() { return attempts_.empty() ? nullptr : &attempts_.front().link; }

}  // namespace treecast
