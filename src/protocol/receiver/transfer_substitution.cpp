#include "protocol/receiver/transfer_substitution.h"

#include "protocol/backoff.h"

namespace treecast {
namespace {

constexpr Duration kMinStallTimeout = 5s;
/// The timeout doubles with each pass over the entries, because a holder verifies its copy before it serves it.
constexpr Duration kMaxStallTimeout = 5min;

}  // namespace

bool is_equivalent_transfer(const Announcement& first, const Announcement& second) {
  return first.transfer.id != second.transfer.id && first.transfer.version == second.transfer.version &&
         first.binding && second.binding && first.binding->value.checksum == second.binding->value.checksum;
}

void TransferSubstitution::set_target(const Signed<Announcement>* target, const DesiredState& state) {
  std::vector<Signed<Announcement>> entries;
  if (target) entries.push_back(*target);
  for (const Signed<Announcement>& entry : state.announcements) {
    if (target && is_equivalent_transfer(entry.value, target->value)) entries.push_back(entry);
  }
  const auto get_signature = [](const Signed<Announcement>& entry) { return entry.signature; };
  if (std::ranges::equal(entries, entries_, {}, get_signature, get_signature)) return;
  *this = {};
  entries_ = std::move(entries);
}

bool TransferSubstitution::poll(const std::list<HeldTransfer>& transfers, PollTimer& timer) {
  if (entries_.size() < 2) return false;
  const auto transfer = std::ranges::find(transfers, entries_[index_].value.transfer.id, &HeldTransfer::get_id);
  const bool is_stalled = transfer != transfers.end() && transfer->get_replica().get_status().is_open &&
                          transfer->get_replica().get_received().empty();
  const Duration stall_time = stall_timer_.update(is_stalled, timer.now);
  if (!is_stalled ||
      !timer.is_due(timer.now - stall_time + compute_backoff(kMinStallTimeout, kMaxStallTimeout, pass_count_))) {
    return false;
  }
  stall_timer_ = {};
  index_ = (index_ + 1) % entries_.size();
  if (index_ == 0) ++pass_count_;
  return true;
}

}  // namespace treecast
