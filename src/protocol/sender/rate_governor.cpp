#include "protocol/sender/rate_governor.h"

namespace treecast {
namespace {

/// Longer than the failover of the root that carries the reports.
constexpr Duration kBreakerSilence = 2s;
constexpr double kFollowedQuantile = 0.25;

}  // namespace

const RateBucket& select_followed_bucket(const std::vector<RateBucket>& rates) {
  const Rate threshold = find_quantile(rates, 0.5).rate * (1.0 / 3);
  const auto first =
      std::find_if(rates.begin(), rates.end(), [&](const auto& bucket) { return bucket.rate >= threshold; });
  return find_quantile(std::span(first, rates.end()), kFollowedQuantile);
}

void RateGovernor::update(const SubtreeStatistics& statistics, Duration feedback_silence, TimePoint now) {
  const Announcement& announcement = context_.get_announcement();
  if (!statistics.rates.empty()) {
    const RateBucket& bucket = select_followed_bucket(statistics.rates);
    followed_ = {std::max(bucket.rate, kLowestRate), bucket.cause};
    if (bucket.slowest_member < context_.get_member_count()) followed_.limiting_member = bucket.slowest_member;
  }
  decision_ = followed_;

  // The circuit breaker of RFC 8084: the floor yields to lasting heavy loss, and without feedback the rate is cut.
  const bool is_floor_lossy = followed_.cause == RateLimitCause::kLoss && followed_.rate < announcement.min_rate * 0.7;
  const bool is_floor_suspended = floor_overload_.update(is_floor_lossy, now) > announcement.get_rate_window();
  const bool lacks_feedback = feedback_silence > kBreakerSilence;
  if (!is_breaker_open_ && (is_floor_suspended || lacks_feedback))
    ++context_.environment.counters.circuit_breaker_trips;
  is_breaker_open_ = is_floor_suspended || lacks_feedback;

  if (decision_.rate < announcement.min_rate && !is_floor_suspended) {
    decision_ = {announcement.min_rate, RateLimitCause::kMinRate, followed_.limiting_member};
  }
  // The caps count whole IP packets, and the pacer counts payload.
  const uint32_t packet_size = compute_group_packet_size(announcement, statistics.min_packet_size);
  const double payload_share =
      static_cast<double>(compute_payload_size(packet_size, announcement.sender_address.get_header_size())) /
      packet_size;
  const Rate cap = announcement.max_rate * payload_share;
  if (decision_.rate > cap) decision_ = {cap + Rate{1}, RateLimitCause::kMaxRate};
  // A site's budget slows only that site. While the group still serves other members, its rate is theirs.
  if (statistics.is_budget_limited && (announcement.group.kind == GroupKind::kNone || statistics.rates.empty()))
    decision_ = {decision_.rate, RateLimitCause::kMaxSiteRate};
  if (lacks_feedback) decision_ = {std::min(decision_.rate * 0.1 + Rate{1}, kLowestRate), RateLimitCause::kNoFeedback};
  decision_.max_rate = cap + Rate{1};
}

}  // namespace treecast
