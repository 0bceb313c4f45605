#include "protocol/sender/notice_sender.h"

#include "protocol/head/announcer.h"

namespace treecast {
namespace {

constexpr Duration kBatchInterval = 20ms;
constexpr uint32_t kBatchSize = 8;
constexpr size_t kNeighbourCopyCount = 4;

bool is_recently_seen(const MemberRecord& record, TimePoint now) {
  return record.last_seen_time && now - *record.last_seen_time < 2s;
}

}  // namespace

void NoticeSender::handle_acknowledgment(const NoticeAcknowledgment& acknowledgment, MemberIndex origin) {
  MemberRecord& record = members_[origin];
  if (!record.notice || record.notice->sequence_number != acknowledgment.sequence_number) return;
  record.is_notice_acknowledged = true;
  deliveries_.erase(origin);
}

void NoticeSender::poll(PollTimer& timer) {
  if (deliveries_.empty() || !timer.renew_if_due(batch_time_, kBatchInterval)) return;
  auto entry = deliveries_.upper_bound(last_member_);
  for (size_t visited_count = 0, sent_count = 0; visited_count < deliveries_.size() && sent_count < kBatchSize;
       ++visited_count, ++entry) {
    if (entry == deliveries_.end()) entry = deliveries_.begin();
    if (entry->second.next_time > timer.now) continue;
    send_notice(entry->first, entry->second, timer.now);
    last_member_ = entry->first;
    ++sent_count;
  }
}

bool NoticeSender::are_notices_delivered(TimePoint now) const {
  return std::none_of(deliveries_.begin(), deliveries_.end(), [&](const auto& entry) {
    return entry.second.attempt_count == 0 || is_recently_seen(members_[entry.first], now);
  });
}

void NoticeSender::send_notice(MemberIndex member, Delivery& delivery, TimePoint now) {
  if (!delivery.notice) {
    delivery.notice = Signed<Notice>::create(*members_[member].notice, signer_);
    // Neighbours are listed from the nearest to the most distant; some of each may have failed with the member.
    const std::vector<MemberIndex> neighbours = find_neighbours(*context_.topology, member);
    for (size_t index = 0; index < neighbours.size(); ++index) {
      if (index < kNeighbourCopyCount || index + kNeighbourCopyCount >= neighbours.size()) {
        context_.send(neighbours[index], *delivery.notice);
      }
    }
  }
  context_.send(member, *delivery.notice);
  delivery.next_time = now + 50ms * (1 << std::min(delivery.attempt_count++, 4U));
}

}  // namespace treecast
