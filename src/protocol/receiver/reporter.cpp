#include "protocol/receiver/reporter.h"

#include "protocol/head/aggregation.h"

namespace treecast {
namespace {

/// Limits each child, the sender's included, to 100 report datagrams per second.
constexpr Duration kDatagramInterval = 10ms;
/// A larger roster joins for seconds, during which every report is urgent. The sender's children then leave
/// kLargeRosterReportInterval between reports.
constexpr uint32_t kLargeRosterMemberCount = 10'000;
constexpr Duration kLargeRosterReportInterval = 30ms;
/// The start and the verdict wait for the last member, so one lost report would delay them by a period at each level.
constexpr uint32_t kRepetitionCount = 2;
/// A member that can send but not receive must fall silent. Its reports would prevent its ejection, and their stale
/// epoch would void the claims that they are merged with.
constexpr Duration kMaxUnansweredReportTime = 1s;

bool has_registration_or_publication(const Summary& summary) {
  return !summary.registrations.empty() ||
         std::ranges::any_of(summary.claims, [](const Claim& claim) { return claim.published_digest.has_value(); });
}

}  // namespace

void Reporter::update_rate(Rate rate) {
  rate_ = rate;
  const Rate sender_rate = context_.sender.rate;
  const bool is_decrease = rate < reported_rate_ * 0.95;
  const bool is_increase = rate > reported_rate_ * 1.2 && reported_rate_ < context_.get_announcement().max_rate;
  is_urgent_ |= (is_decrease && (rate < sender_rate || rate < reported_rate_ * 0.7)) || is_increase;
}

bool Reporter::is_due(const ParentBinding& binding, Duration interval, PollTimer& timer) const {
  const bool is_answered =
      binding.get_silence(timer.now) < kMaxUnansweredReportTime + 2 * binding.get_round_trip_time();
  if (binding.get_state() != ParentBinding::State::kBound || !is_answered) return false;
  if (has_urgent_change(binding) || repetition_count_ > 0) return timer.is_due(earliest_time_);
  return timer.is_due(std::max(earliest_time_, report_time_ + interval));
}

void Reporter::send(Summary summary, const ParentBinding& binding, PollTimer& timer) {
  const bool is_urgent = has_urgent_change(binding) || repetition_count_ > 0;
  if (has_urgent_change(binding) && has_registration_or_publication(summary)) {
    repetition_count_ = kRepetitionCount;
  } else if (repetition_count_ > 0) {
    --repetition_count_;
  }
  compact_summary(summary, context_.sender.rate.get_byte_count(kClaimTolerance));
  std::vector<Summary> parts = split_summary(std::move(summary), compute_list_capacity(binding.get_packet_size()));
  const auto part_count = static_cast<uint32_t>(parts.size());
  parent_token_ = binding.get_parent_token();
  ++sequence_number_;
  for (uint32_t index = 0; index < part_count; ++index) {
    binding.send(Report{parent_token_, context_.sender.generation, sequence_number_, index, part_count, is_urgent,
                        std::move(parts[index])});
  }
  context_.environment.counters.reports_sent += part_count;
  is_urgent_ = false;
  reported_rate_ = rate_;
  report_time_ = timer.now;
  earliest_time_ = timer.now + std::min(std::max(kDatagramInterval, binding.get_round_trip_time() / 4) * part_count,
                                        4 * kHeartbeatInterval);
  if (binding.get_parent() == kSenderIndex && context_.get_member_count() > kLargeRosterMemberCount)
    earliest_time_ = std::max(earliest_time_, timer.now + kLargeRosterReportInterval);
  timer.schedule(repetition_count_ > 0 ? earliest_time_ : timer.now + kHeartbeatInterval);
}

}  // namespace treecast
