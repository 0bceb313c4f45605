#include "protocol/sender/notice_sender.h"

#include <utility>

#include "protocol/backoff.h"
#include "protocol/head/announcer.h"

namespace treecast {
namespace {

constexpr Duration kBatchInterval = 20ms;
constexpr uint32_t kBatchSize = 8;
constexpr size_t kNeighbourCopyCount = 4;
constexpr Duration kCopyRepeatInterval = 200ms;
/// A member that has just restarted takes a copy only after it has loaded the roster.
constexpr Duration kCopyTimeout = 3s;
constexpr Duration kMinRepeatInterval = 50ms;
constexpr Duration kMaxRepeatInterval = 800ms;
/// A removed receiver is often gone for good. It sends no reports, so a verdict awaits a fixed number of attempts.
constexpr Duration kMaxRemovalInterval = 512 * kHeartbeatInterval;
constexpr uint32_t kMinRemovalAttemptCount = 3;

}  // namespace

void NoticeSender::enqueue_notice(Notice notice) {
  // A journal's numbers are local to its state directory. Those on the wire increase from run to run.
  const Announcement& announcement = context_.get_announcement();
  notice.sequence_number += Range{announcement.get_notice_floor(), announcement.notice_floor}.size();
  if (notice.is_replacement) {
    const MemberIndex member = context_.topology->roster.find_member(notice.member_name).value();
    replacements_.emplace_back(member, std::move(notice));
    return;
  }
  deliveries_.erase(std::exchange(sequence_numbers_[notice.member_name], notice.sequence_number));
  removed_names_.erase(notice.member_name);
  const std::optional<MemberIndex> member = context_.topology->roster.find_member(notice.member_name);
  if (!member && !notice.address) return;
  if (!member) removed_names_.insert(notice.member_name);
  deliveries_[notice.sequence_number] = {{notice}, member};
  schedule_.emplace(kInfinitePast, ~notice.sequence_number);
}

void NoticeSender::handle_acknowledgment(const NoticeAcknowledgment& acknowledgment, MemberIndex origin) {
  const auto entry = deliveries_.find(acknowledgment.sequence_number);
  if (entry == deliveries_.end()) return;
  if (entry->second.member.value_or(origin) != origin) {
    if (origin < members_.size()) entry->second.needs_copy_acknowledgment = false;
    return;
  }
  if (entry->second.member) members_[origin].is_notice_acknowledged = true;
  deliveries_.erase(entry);
}

void NoticeSender::poll(bool has_verdict, PollTimer& timer) {
  // A host that has both addresses has the new generation once it has joined, so it ignores the notice.
  std::erase_if(replacements_, [this](const auto& entry) {
    const auto& [member, notice] = entry;
    if (!members_[member].last_seen_time) return false;
    deliveries_[notice.sequence_number] = {{notice}};
    schedule_.emplace(kInfinitePast, ~notice.sequence_number);
    return true;
  });
  if (has_verdict && !std::exchange(has_verdict_, true)) {
    for (auto& [sequence_number, delivery] : deliveries_) {
      if (!delivery.member || !delivery.notice.value.reason) continue;
      delivery.next_time = kInfinitePast;
      delivery.needs_copy_acknowledgment = true;
      schedule_.emplace(kInfinitePast, ~sequence_number);
    }
  }
  if (deliveries_.empty() || !timer.renew_if_due(batch_time_, kBatchInterval)) return;
  for (uint32_t sent_count = 0; sent_count < kBatchSize && schedule_.begin()->first <= timer.now;) {
    const auto [due_time, complement] = schedule_.extract(schedule_.begin()).value();
    const auto entry = deliveries_.find(~complement);
    if (entry == deliveries_.end() || entry->second.next_time != due_time) continue;
    send_notice(entry->second, timer.now);
    schedule_.emplace(entry->second.next_time, complement);
    ++sent_count;
  }
}

bool NoticeSender::has_unsent_notices() const {
  return std::ranges::any_of(deliveries_, [](const auto& entry) { return entry.second.next_time == kInfinitePast; });
}

bool NoticeSender::are_notices_delivered(TimePoint now) const {
  return std::ranges::all_of(deliveries_, [&](const auto& entry) {
    const Delivery& delivery = entry.second;
    if (!delivery.member) return delivery.attempt_count >= kMinRemovalAttemptCount;
    return delivery.attempt_count > 0 && members_[*delivery.member].last_seen_time <= now - 2s;
  });
}

bool NoticeSender::poll_copy_acknowledgments(bool is_verdict_stored, PollTimer& timer) {
  if (is_verdict_stored) copy_deadline_ = std::min(copy_deadline_, timer.now + kCopyTimeout);
  return context_.get_announcement().phase == TransferPhase::kConcluded &&
         std::ranges::any_of(deliveries_, [](const auto& entry) { return entry.second.needs_copy_acknowledgment; }) &&
         !timer.is_due(copy_deadline_);
}

// The member is random, because all neighbours may be down.
void NoticeSender::request_copy_acknowledgment(const Signed<Notice>& notice) const {
  const size_t first_index = context_.environment.generate_random() % members_.size();
  for (size_t distance = 0; distance < members_.size(); ++distance) {
    const auto member = static_cast<MemberIndex>((first_index + distance) % members_.size());
    if (members_[member].is_ejected() || context_.get_address(member) == Address{}) continue;
    const Announcement& announcement = context_.get_announcement();
    return context_.environment.transport.send_message(
        {.address = context_.get_address(member), .channel = announcement.get_channel()},
        {notice, announcement.transfer.id, member});
  }
}

void NoticeSender::send_notice(Delivery& delivery, TimePoint now) {
  const bool is_first_copy = delivery.next_time == kInfinitePast;
  if (delivery.attempt_count == 0) delivery.notice = Signed<Notice>::create(delivery.notice.value, signer_);
  const Duration max_interval = delivery.member ? kMaxRepeatInterval : kMaxRemovalInterval;
  delivery.next_time = now + compute_backoff(kMinRepeatInterval, max_interval, delivery.attempt_count++);
  if (!delivery.member) return context_.send(*delivery.notice.value.address, delivery.notice);
  if (delivery.needs_copy_acknowledgment) {
    delivery.next_time = now + kCopyRepeatInterval;
    request_copy_acknowledgment(delivery.notice);
  }
  if (is_first_copy || delivery.needs_copy_acknowledgment) {
    // Neighbours are listed from the nearest to the most distant; some of each may have failed with the member.
    std::vector<MemberIndex> neighbours = find_neighbours(*context_.topology, *delivery.member);
    const auto is_ejected = [&](MemberIndex neighbour) { return members_[neighbour].is_ejected(); };
    if (neighbours.size() > 2 * kNeighbourCopyCount && !std::ranges::all_of(neighbours, is_ejected))
      std::erase_if(neighbours, is_ejected);
    for (size_t index = 0; index < neighbours.size(); ++index) {
      if (index < kNeighbourCopyCount || index + kNeighbourCopyCount >= neighbours.size()) {
        context_.send(neighbours[index], delivery.notice);
      }
    }
  }
  context_.send(*delivery.member, delivery.notice);
}

}  // namespace treecast
