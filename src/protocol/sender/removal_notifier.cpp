#include "protocol/sender/removal_notifier.h"

namespace treecast {
namespace {

/// Bounds the rate of acknowledgments.
constexpr Duration kSendInterval = 20ms;
constexpr uint32_t kMaxBackoffExponent = 9;
constexpr uint32_t kMinAttemptCount = 3;

}  // namespace

void RemovalNotifier::handle_acknowledgment(const NoticeAcknowledgment& acknowledgment) {
  for (auto& [name, delivery] : deliveries_) {
    if (delivery.notice.sequence_number == acknowledgment.sequence_number) delivery.next_time = kInfiniteFuture;
  }
}

void RemovalNotifier::poll(PollTimer& timer) {
  for (const std::vector<Notice>& notices = journal_.get_durable_notices(); read_count_ < notices.size();
       ++read_count_) {
    const Notice& notice = notices[read_count_];
    deliveries_.erase(notice.member_name);
    if (notice.address && !context_.topology->roster.find_member(notice.member_name))
      deliveries_[notice.member_name] = {notice};
  }
  if (deliveries_.empty() || !timer.renew_if_due(send_time_, kSendInterval)) return;
  // The latest removals come first. Earlier generations have probably delivered the others.
  Delivery& delivery = std::ranges::min_element(deliveries_, {}, [](const auto& entry) {
                         return std::pair(entry.second.next_time, ~entry.second.notice.sequence_number);
                       })->second;
  if (delivery.next_time > timer.now) return;
  context_.send(*delivery.notice.address, Signed<Notice>::create(delivery.notice, signer_));
  delivery.next_time = timer.now + kHeartbeatInterval * (1 << std::min(delivery.attempt_count++, kMaxBackoffExponent));
}

bool RemovalNotifier::are_notices_delivered() const {
  return std::ranges::all_of(deliveries_, [](const auto& entry) {
    return entry.second.next_time == kInfiniteFuture || entry.second.attempt_count >= kMinAttemptCount;
  });
}

std::vector<std::string> RemovalNotifier::list_removed_names() const {
  std::vector<std::string> names;
  names.reserve(deliveries_.size());
  for (const auto& [name, delivery] : deliveries_) names.push_back(name);
  return names;
}

}  // namespace treecast
