#include "protocol/sender/rate_governor.h"

#include <utility>

namespace treecast {
namespace {

/// Longer than the failover of the root that carries the reports.
constexpr Duration kBreakerSilence = 2s;
constexpr size_t kMinRootCount = 3;
constexpr double kFollowedQuantile = 0.25;
/// The sender slows by up to kMaxRateReduction for this quantile of the members that reach kMinMinorityShare of its
/// rate.
constexpr double kMinorityQuantile = 0.1;
constexpr double kMinMinorityShare = 0.7;
constexpr double kMaxRateReduction = 0.1;

/// The inverse of RateEstimate::get_limit().
Rate get_passed_rate(const RateBucket& bucket) {
  return bucket.rate * (bucket.cause == RateLimitCause::kProbing ? 1 / (1 + ProbeHeadroom::kMaxShare) : 1);
}

}  // namespace

const RateBucket& select_followed_bucket(const std::vector<RateBucket>& rates, Rate usual_rate) {
  const Rate threshold = std::min(find_quantile(rates, 0.5).rate, usual_rate) * (1.0 / 3);
  const auto first =
      std::find_if(rates.begin(), rates.end(), [&](const auto& bucket) { return bucket.rate >= threshold; });
  return find_quantile(std::span(first, rates.end()), kFollowedQuantile);
}

void RateGovernor::follow_signals(const SubtreeStatistics& statistics, std::vector<RootLimit>& roots, TimePoint now) {
  const RateBucket& path = select_followed_bucket(statistics.path_limits);
  const RateBucket& capacity =
      select_followed_bucket(statistics.capacities, find_quantile(statistics.path_limits, 0.5).rate);
  Decision limit = describe_bucket(capacity, capacity.rate);
  const auto apply_signal = [&](const Decision& signal) {
    if (signal.cause != RateLimitCause::kProbing && signal.rate < limit.rate) limit = signal;
  };
  apply_signal(describe_bucket(path, path.rate));
  apply_signal({send_queue_.get_signal().rate, send_queue_.get_signal().cause});
  // Reports from a deep tree take a second, and longer through a congested root. The roots' own requests reveal a
  // bottleneck that most members share at once.
  if (roots.size() >= kMinRootCount) {
    std::ranges::stable_sort(roots, {}, &RootLimit::path_limit);
    const RootLimit& root = roots[roots.size() / 2];
    apply_signal({root.path_limit, std::max(path.cause, RateLimitCause::kQueueing), root.member});
  }

  // A source that has little to send lowers what members receive, which must not lower the rate.
  const Rate probed_rate = std::max(followed_.rate, get_passed_rate(path) * (1 + headroom_.get_share()));
  const bool is_limited = limit.rate <= probed_rate;
  headroom_.update(is_limited && limit.rate < capacity.rate, now - std::exchange(update_time_, now));
  if (is_limited) {
    followed_ = limit;
  } else if (headroom_.get_share() == ProbeHeadroom::kMaxShare) {
    followed_ = {};
  }
  followed_.rate = std::max(std::min(limit.rate, probed_rate), kLowestRate);
}

// A minority that is nearly as fast as the others would otherwise fall behind, and need a second copy of the data.
void RateGovernor::apply_minority_limit(const std::vector<RateBucket>& rates, Rate majority_rate) {
  const auto first = std::ranges::lower_bound(rates, majority_rate * kMinMinorityShare, {}, &RateBucket::rate);
  if (first == rates.end()) return;
  const RateBucket& bucket = find_quantile(std::span(first, rates.end()), kMinorityQuantile);
  const Rate rate =
      std::max({bucket.rate, majority_rate * (1 - kMaxRateReduction), context_.get_announcement().min_rate});
  if (bucket.cause != RateLimitCause::kProbing && rate < decision_.rate) decision_ = describe_bucket(bucket, rate);
}

RateGovernor::Decision RateGovernor::describe_bucket(const RateBucket& bucket, Rate rate) const {
  const bool is_member = bucket.slowest_member < context_.get_member_count();
  return {rate, bucket.cause, is_member ? std::optional(bucket.slowest_member) : std::nullopt};
}

void RateGovernor::update_pacing_rate(const SubtreeStatistics& statistics, std::vector<RootLimit> roots,
                                      Duration feedback_silence, TimePoint now) {
  const Announcement& announcement = context_.get_announcement();
  if (!statistics.path_limits.empty() && !statistics.capacities.empty()) follow_signals(statistics, roots, now);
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
  const bool has_remote_site = context_.topology->roster.site_names.size() > 1;
  const Rate cap = std::min(announcement.max_rate, has_remote_site ? announcement.max_site_rate : kUnlimitedRate);
  if (decision_.rate > cap * payload_share) decision_ = {cap * payload_share + Rate{1}, RateLimitCause::kMaxRate};
  const Rate majority_rate = decision_.rate;
  apply_minority_limit(statistics.path_limits, majority_rate);
  apply_minority_limit(statistics.capacities, majority_rate);
  if (lacks_feedback) decision_ = {std::min(decision_.rate * 0.1 + Rate{1}, kLowestRate), RateLimitCause::kNoFeedback};
}

}  // namespace treecast
