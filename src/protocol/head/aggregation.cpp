#include "protocol/head/aggregation.h"

#include <cmath>
#include <functional>
#include <tuple>

#include "base/check.h"

namespace treecast {
namespace {

constexpr size_t kMaxClaimCount = 12;
constexpr size_t kMaxBucketCount = 10;
/// The others are reported once these are acknowledged.
constexpr size_t kMaxRegistrationCount = 800;
/// Likewise. They fill about ten packets, which delay the next report by 100 ms.
constexpr size_t kMaxReceiptCount = 140;
constexpr size_t kMaxFaultCount = 24;

/// Merges adjacent elements, the cheapest pair first, until at most `max_count` remain and no pair costs zero.
template <typename T>
void merge_adjacent(std::vector<T>& elements, size_t max_count, auto compute_cost, auto merge_into_lower) {
  std::vector<double> costs;  // costs[i] is for elements i and i + 1.
  for (size_t index = 1; index < elements.size(); ++index) {
    costs.push_back(compute_cost(elements[index - 1], elements[index]));
  }
  while (!costs.empty()) {
    const auto cheapest = std::min_element(costs.begin(), costs.end());
    if (std::isinf(*cheapest) || (*cheapest > 0 && elements.size() <= max_count)) return;
    const auto index = cheapest - costs.begin();
    merge_into_lower(elements[index], elements[index + 1]);
    elements.erase(elements.begin() + index + 1);
    costs.erase(cheapest);
    if (index > 0) costs[index - 1] = compute_cost(elements[index - 1], elements[index]);
    if (index < std::ssize(costs)) costs[index] = compute_cost(elements[index], elements[index + 1]);
  }
}

void unite_entries(Claim& target, const Claim& added) {
  target.members.insert_all(added.members);
  target.epoch = std::min(target.epoch, added.epoch);
}

void compact_claims(std::vector<Claim>& claims, uint64_t offset_tolerance) {
  std::vector<Claim> authenticated_claims;
  std::erase_if(claims, [&](const Claim& claim) {
    if (claim.mac) authenticated_claims.push_back(claim);
    return claim.mac.has_value();
  });
  std::sort(claims.begin(), claims.end(), [](const Claim& left, const Claim& right) {
    return std::tie(left.published_digest, left.run_id, left.durable_end) <
           std::tie(right.published_digest, right.run_id, right.durable_end);
  });
  merge_adjacent(
      claims, kMaxClaimCount,
      [&](const Claim& lower, const Claim& upper) {
        // The frames of one run are on one branch, so only then do the upper members hold the lower frame.
        if (lower.published_digest != upper.published_digest || lower.run_id != upper.run_id) {
          return std::numeric_limits<double>::infinity();
        }
        const uint64_t distance = upper.durable_end - lower.durable_end;
        return distance <= offset_tolerance ? 0 : static_cast<double>(distance);
      },
      [](Claim& lower, const Claim& upper) {
        TREECAST_CHECK(lower.durable_end <= upper.durable_end && lower.published_digest == upper.published_digest);
        unite_entries(lower, upper);
      });
  std::ranges::move(authenticated_claims, std::back_inserter(claims));
}

/// Replaces the excess registrations with a claim of no bytes, which tells the sender that their members are alive.
void defer_registrations(Summary& summary) {
  Claim claim;
  // A head passes an admission on only while its child still reports that registration, so the selection is stable.
  if (summary.registrations.size() > kMaxRegistrationCount)
    std::ranges::sort(summary.registrations, {}, &Registration::get_key);
  for (; summary.registrations.size() > kMaxRegistrationCount; summary.registrations.pop_back()) {
    claim.members.insert_all(summary.registrations.back().get_members());
  }
  if (!claim.members.empty()) summary.claims.push_back(std::move(claim));
}

/// Sorts a histogram by `get_value`, and merges the buckets whose members' values are lowered the least by that.
template <typename Bucket>
void compact_histogram(std::vector<Bucket>& buckets, size_t max_count, auto get_value) {
  std::sort(buckets.begin(), buckets.end(),
            [&](const Bucket& left, const Bucket& right) { return get_value(left) < get_value(right); });
  merge_adjacent(
      buckets, max_count,
      [&](const Bucket& lower, const Bucket& upper) {
        return upper.member_count * (get_value(upper) / get_value(lower) - 1);
      },
      [](Bucket& lower, const Bucket& upper) { lower.member_count += upper.member_count; });
}

void compact_statistics(SubtreeStatistics& statistics) {
  // Adding 1 prevents a division by zero.
  const auto get_rate = [](const RateBucket& bucket) { return bucket.rate + Rate{1}; };
  compact_histogram(statistics.rates, kMaxBucketCount, get_rate);
  // The statistics must fit into a packet of kMinPacketSize.
  compact_histogram(statistics.spool_windows, kMaxBucketCount,
                    [](const SpoolWindowBucket& bucket) { return static_cast<double>(bucket.size) + 1; });
}

template <typename T>
void append_all(std::vector<T>& target, const std::vector<T>& source) {
  target.insert(target.end(), source.begin(), source.end());
}

void unite_entries(Vote& target, const Vote& added) {
  target.members.insert_all(added.members);
  if (outranks(added.binding, target.binding)) target.binding = added.binding;
}

void merge_vote(std::vector<Vote>& votes, const Vote& added) {
  const auto is_same = [&](const Vote& vote) { return !vote.mac && vote.get_key() == added.get_key(); };
  const auto existing = added.mac ? votes.end() : std::ranges::find_if(votes, is_same);
  if (existing == votes.end()) return votes.push_back(added);
  unite_entries(*existing, added);
}

/// A member that changes its parent is reported on two paths for a second. Its MAC would cancel out in their sum.
template <typename T>
void merge_authenticated_list(std::vector<T>& entries, size_t capacity, auto get_statement) {
  const auto get_order = [&](const T& entry) { return std::pair(entry.mac.has_value(), get_statement(entry)); };
  std::ranges::stable_sort(entries, {}, get_order);
  std::vector<T> merged;
  for (T& added : entries) {
    const auto absorb_added = [&](T& target) {
      T united = target;
      unite_entries(united, added);
      const uint64_t new_count = united.members.count_values() - target.members.count_values();
      if (new_count == 0) return true;
      if (new_count < added.members.count_values() || compute_field_size(united) > capacity) return false;
      add_to_aggregate(*united.mac, *added.mac);
      target = std::move(united);
      return true;
    };
    const auto first_equal = std::ranges::lower_bound(merged, get_order(added), {}, get_order);
    if (!added.mac || std::none_of(first_equal, merged.end(), absorb_added)) merged.push_back(std::move(added));
  }
  entries = std::move(merged);
}

bool has_mac(const auto& element) {
  if constexpr (requires { element.mac; }) return element.mac.has_value();
  return false;
}

/// Distributes list elements over parts of bounded size.
class SummarySplitter {
 public:
  SummarySplitter(std::optional<SubtreeStatistics> statistics, size_t capacity)
      : capacity_(capacity), used_size_(compute_field_size(statistics)), parts_{Summary{std::move(statistics)}} {}

  template <typename T>
  void add_element(std::vector<T> Summary::*list, T element) {
    const size_t size = compute_field_size(element);
    if constexpr (requires { element.members; }) {
      const std::vector<Range>& ranges = element.members.get_ranges();
      if (size > capacity_ && ranges.size() > 1 && !has_mac(element)) {
        const uint64_t middle = ranges[ranges.size() / 2].begin;
        T upper = element;
        upper.members.erase({0, middle});
        element.members.erase({middle, kMaxOffset});
        add_element(list, std::move(element));
        add_element(list, std::move(upper));
        return;
      }
    }
    if (used_size_ + size > capacity_) {
      parts_.emplace_back();
      used_size_ = 0;
    }
    used_size_ += size;
    (parts_.back().*list).push_back(std::move(element));
  }

  std::vector<Summary> take_parts() { return std::move(parts_); }

 private:
  size_t capacity_;
  size_t used_size_;
  std::vector<Summary> parts_;
};

}  // namespace

void merge_summary(Summary& summary, const Summary& other) {
  append_all(summary.claims, other.claims);
  append_all(summary.registrations, other.registrations);
  append_all(summary.faults, other.faults);
  append_all(summary.receipts, other.receipts);
  append_all(summary.member_accounts, other.member_accounts);
  for (const Vote& vote : other.votes) merge_vote(summary.votes, vote);
  for (const ConditionSet& added : other.conditions) {
    const auto existing = std::find_if(summary.conditions.begin(), summary.conditions.end(),
                                       [&](const ConditionSet& set) { return set.condition == added.condition; });
    if (existing == summary.conditions.end()) {
      summary.conditions.push_back(added);
    } else {
      existing->members.insert_all(added.members);
    }
  }
  if (!other.statistics) return;
  SubtreeStatistics& statistics = summary.statistics ? *summary.statistics : summary.statistics.emplace();
  append_all(statistics.rates, other.statistics->rates);
  append_all(statistics.spool_windows, other.statistics->spool_windows);
  statistics.min_packet_size = std::min(statistics.min_packet_size, other.statistics->min_packet_size);
  statistics.is_budget_limited |= other.statistics->is_budget_limited;
  statistics.baseless_member_count += other.statistics->baseless_member_count;
  statistics.repair_bytes_sent += other.statistics->repair_bytes_sent;
  statistics.relay_bytes_sent += other.statistics->relay_bytes_sent;
}

void compact_summary(Summary& summary, uint64_t offset_tolerance) {
  defer_registrations(summary);
  compact_claims(summary.claims, offset_tolerance);
  if (summary.statistics) compact_statistics(*summary.statistics);
  summary.faults.resize(std::min(summary.faults.size(), kMaxFaultCount));
  std::ranges::sort(summary.receipts);
  summary.receipts.resize(std::min(summary.receipts.size(), kMaxReceiptCount));
  keep_last_members(summary.member_accounts);
}

void merge_authenticated_entries(Summary& summary, size_t capacity) {
  if (std::ranges::any_of(summary.claims, has_mac<Claim>)) {
    merge_authenticated_list(summary.claims, capacity, [](const Claim& claim) {
      return std::tie(claim.durable_end, claim.published_digest, claim.run_id, claim.first_offset);
    });
  }
  if (std::ranges::any_of(summary.votes, has_mac<Vote>))
    merge_authenticated_list(summary.votes, capacity, std::mem_fn(&Vote::get_key));
}

std::vector<Summary> split_summary(Summary summary, size_t capacity) {
  SummarySplitter splitter(std::move(summary.statistics), capacity);
  const auto add_list = [&](auto list) {
    for (auto& element : summary.*list) splitter.add_element(list, std::move(element));
  };
  add_list(&Summary::registrations);
  add_list(&Summary::claims);
  add_list(&Summary::faults);
  add_list(&Summary::conditions);
  add_list(&Summary::votes);
  add_list(&Summary::receipts);
  add_list(&Summary::member_accounts);
  add_list(&Summary::site_accounts);
  return splitter.take_parts();
}

}  // namespace treecast
