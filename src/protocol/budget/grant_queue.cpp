#include "protocol/budget/grant_queue.h"

namespace treecast {
namespace {

/// A member repeats its request every kHeartbeatInterval.
constexpr Duration kRequestTimeout = 1s;
/// A late grant may make up for this much time.
constexpr Duration kMaxBurstDuration = 25ms;
/// Streams get at most this many times the bytes of a waiting push, whose members would otherwise take their suppliers
/// for failed.
constexpr uint64_t kStreamWeight = 31;

}  // namespace

void GrantQueue::add_request(const BudgetRequest& request, const std::optional<Address>& address, TimePoint now) {
  request_time_ = now;
  std::deque<Entry>& queue = request.is_stream ? streams_ : pushes_;
  const auto entry = std::ranges::find(queue, request.token, [](const Entry& other) { return other.request.token; });
  (entry == queue.end() ? queue.emplace_back() : *entry) = {request, address, now};
}

std::optional<GrantQueue::Entry> GrantQueue::take_grant(PollTimer& timer) {
  for (std::deque<Entry>* queue : {&streams_, &pushes_}) {
    while (!queue->empty() && timer.now - queue->front().renewal_time > kRequestTimeout) queue->pop_front();
  }
  if ((streams_.empty() && pushes_.empty()) || !timer.is_due(pacer_.get_ready_time())) return std::nullopt;
  const bool is_push_due =
      !pushes_.empty() && (streams_.empty() || overtaking_size_ / kStreamWeight >= pushes_.front().request.size);
  std::deque<Entry>& queue = is_push_due ? pushes_ : streams_;
  const Entry entry = queue.front();
  queue.pop_front();
  overtaking_size_ = is_push_due || pushes_.empty() ? 0 : overtaking_size_ + entry.request.size;
  pacer_.record_transmission(entry.request.size, entry.request.rate, timer.now, kMaxBurstDuration);
  return entry;
}

bool GrantQueue::is_in_use(TimePoint now) const { return now - kRequestTimeout < request_time_; }

}  // namespace treecast
