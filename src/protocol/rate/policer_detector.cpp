#include "protocol/rate/policer_detector.h"

#include <cmath>

namespace treecast {
namespace {

constexpr Duration kDecayPeriod = 2s;
/// The counts alone would remember one burst, as after a pause, for seconds.
constexpr Duration kMaxSymptomAge = 500ms;
constexpr Duration kMinOwnQueueDelay = 50ms;
constexpr int kMinDelayRatio = 4;
constexpr double kMinGroupLoss = 0.03;
constexpr double kMaxUnicastLossRatio = 0.5;

}  // namespace

void PolicerDetector::update(const PathSignals& group, const PathSignals& unicast, TimePoint now) {
  const double decay = std::exp(-to_seconds(now - update_time_.value_or(now)) / to_seconds(kDecayPeriod));
  update_time_ = now;
  const auto add_counts = [&](LossCounts& counts, uint64_t sent_count, uint64_t lost_count) {
    counts = {counts.sent * decay + static_cast<double>(sent_count),
              counts.lost * decay + static_cast<double>(lost_count)};
  };
  const bool has_loss =
      static_cast<double>(group.lost_byte_count) > static_cast<double>(group.sent_byte_count) * kMinGroupLoss;
  const bool has_own_queue =
      group.queueing_delay > kMinOwnQueueDelay && group.queueing_delay > unicast.queueing_delay * kMinDelayRatio;
  if (has_loss || has_own_queue) symptom_time_ = now;
  add_counts(group_, group.sent_byte_count, group.has_queue() && !has_own_queue ? 0 : group.lost_byte_count);
  add_counts(unicast_, unicast.sent_byte_count, unicast.lost_byte_count);
}

bool PolicerDetector::is_group_policed() const {
  return update_time_ < symptom_time_ + kMaxSymptomAge && group_.lost > group_.sent * kMinGroupLoss &&
         unicast_.lost < unicast_.sent * kMaxUnicastLossRatio * (group_.lost / group_.sent);
}

}  // namespace treecast
