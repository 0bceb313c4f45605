#include "wire/time_account.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace treecast {

std::string_view to_string(TimeCause cause) {
  constexpr std::array kNames{"startup",  "source", "max_rate", "group_rate", "sender",    "link",
                              "upstream", "cpu",    "disk",     "site_link",  "site_rate", "majority",
                              "buffer",   "spool",  "absent",   "unknown"};
  static_assert(kNames.size() == kTimeCauseCount);
  return kNames.at(static_cast<size_t>(cause));
}

uint64_t TimeAccount::get_duration_ms(TimeCause cause) const {
  const auto index = static_cast<size_t>(cause);
  return index < durations_ms.size() ? durations_ms[index] : 0;
}

uint64_t TimeAccount::sum_durations_ms() const {
  return std::accumulate(durations_ms.begin(), durations_ms.end(), uint64_t{0});
}

void TimeAccount::add_duration_ms(TimeCause cause, uint64_t duration_ms) {
  if (duration_ms == 0) return;
  const auto index = static_cast<size_t>(cause);
  durations_ms.resize(std::max(durations_ms.size(), index + 1));
  durations_ms[index] += duration_ms;
}

void TimeAccount::add_account(const TimeAccount& other) {
  for (size_t index = 0; index < other.durations_ms.size(); ++index)
    add_duration_ms(static_cast<TimeCause>(std::min(index, kTimeCauseCount - 1)), other.durations_ms[index]);
}

TimeCause TimeAccount::find_main_cause() const {
  const auto index = static_cast<size_t>(std::ranges::max_element(durations_ms) - durations_ms.begin());
  return index < std::min(durations_ms.size(), kTimeCauseCount) ? static_cast<TimeCause>(index) : TimeCause::kUnknown;
}

void SiteAccount::add_account(const SiteAccount& other) {
  time.add_account(other.time);
  received_size += other.received_size;
  ingress_size += other.ingress_size;
  remote_group_size += other.remote_group_size;
}

void keep_last_members(std::vector<MemberAccount>& accounts) {
  // A member that changes its parent is reported on two paths. The longer account is the later one.
  std::ranges::sort(accounts, std::greater(), [](const MemberAccount& account) {
    return std::tuple(account.member, account.finish_tick, account.time.sum_durations_ms());
  });
  const auto has_same_member = [](const auto& left, const auto& right) { return left.member == right.member; };
  accounts.erase(std::unique(accounts.begin(), accounts.end(), has_same_member), accounts.end());
  std::ranges::sort(accounts, {}, [](const MemberAccount& account) {
    return std::tuple(UINT64_MAX - account.finish_tick.value_or(UINT64_MAX), account.durable_end, account.member);
  });
  accounts.resize(std::min(accounts.size(), kLastMemberCount));
}

}  // namespace treecast
