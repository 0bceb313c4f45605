#pragma once

// Where the members' time goes. Advisory: neither the rate nor the verdict depends on these figures.

#include "wire/announcement.h"

namespace treecast {

/// What keeps a member from being finished. The values index a TimeAccount on the wire, so append new ones.
enum class TimeCause : uint8_t {
  kStartup,  ///< The sender waits for members to join.
  kSource,
  kMaxRate,
  kGroupRate,  ///< The sender paces the group for what the network and most members take.
  kSender,     ///< The sender's link, CPU or disk.
  kLink,       ///< A node of the member's site holds the missing bytes.
  kUpstream,   ///< The member's parents lack the bytes too, for a cause that is not its site's.
  kCpu,
  kDisk,
  kSiteLink,  ///< A node of another site holds the missing bytes.
  kSiteRate,
  kMajority,
  kBuffer,  ///< A stream's sender waits for other members to confirm or read.
  kSpool,   ///< The member's stream spool is full.
  kAbsent,
  kUnknown,  ///< A cause that only a later release knows.
  kMaxValue = kUnknown
};

constexpr size_t kTimeCauseCount = static_cast<size_t>(TimeCause::kMaxValue) + 1;

/// The name used in reports, such as "site_link".
std::string_view to_string(TimeCause cause);

struct TimeAccount {
  std::vector<uint64_t> durations_ms;  ///< By TimeCause, without trailing zeros.

  uint64_t get_duration_ms(TimeCause cause) const;
  uint64_t sum_durations_ms() const;
  void add_duration_ms(TimeCause cause, uint64_t duration_ms);
  /// Counts the causes of later releases as kUnknown.
  void add_account(const TimeAccount& other);
  /// Returns kUnknown if the account is empty.
  TimeCause find_main_cause() const;
  void visit_fields(auto& visit) { visit(durations_ms); }
};

/// Sums over members of one site. In a report, they count from the start of the report's binding and never decrease.
struct SiteAccount {
  uint32_t site = 0;
  TimeAccount time;
  uint64_t received_size = 0;      ///< Without duplicates.
  uint64_t ingress_size = 0;       ///< Received by unicast from other sites.
  uint64_t remote_group_size = 0;  ///< Received from the group of a sender in another site.

  void add_account(const SiteAccount& other);
  void visit_fields(auto& visit) { visit(site, time, received_size, ingress_size, remote_group_size); }
};

/// One member's time in the present generation. A report carries only those of its subtree's last members.
struct MemberAccount {
  MemberIndex member = 0;
  Offset durable_end = 0;               ///< Zero once the member has finished.
  std::optional<uint64_t> finish_tick;  ///< The sender's tick at that time.
  TimeAccount time;

  void visit_fields(auto& visit) { visit(member, durable_end, finish_tick, time); }
};

constexpr size_t kLastMemberCount = 5;

/// Keeps the accounts of kLastMemberCount members: the unfinished ones with the lowest offsets, and then those that
/// have finished last.
void keep_last_members(std::vector<MemberAccount>& accounts);

}  // namespace treecast
