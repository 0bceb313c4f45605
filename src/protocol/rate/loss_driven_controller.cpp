#include "protocol/rate/rate_controller.h"

namespace treecast {
namespace {

/// After TRAM: congestion is a rise in loss from one window to the next. The first congestion halves the rate, and
/// later ones multiply it by 0.75; each window without congestion adds a fixed step.
class LossDrivenController final : public RateController {
 public:
  RateEstimate update(const RateSample& sample) override {
    if (sample.signals.sent_byte_count == 0) return estimate_;
    const double loss =
        static_cast<double>(sample.signals.lost_byte_count) / static_cast<double>(sample.signals.sent_byte_count);
    hold_time_ -= std::min(hold_time_, sample.interval);
    if (hold_time_ == 0s) {
      if (loss > previous_loss_ + kMinLossRise || loss > kMaxSteadyLoss) {
        const Rate rate = std::min(estimate_.rate, sample.goodput * (1 / (1 - loss)));
        estimate_ = {std::max(rate * (step_.is_zero() ? 0.5 : 0.75), kLowestRate), RateLimitCause::kLoss};
        step_ = std::max(step_, sample.goodput * 0.02);
        hold_time_ = kFeedbackDelay;
      } else if (estimate_.rate < sample.goodput * 2) {
        estimate_.rate = step_.is_zero() ? sample.goodput * 2 : estimate_.rate + step_;
      }
    }
    previous_loss_ = loss;
    return estimate_;
  }

 private:
  static constexpr double kMinLossRise = 0.005;
  static constexpr double kMaxSteadyLoss = 0.1;
  static constexpr Duration kFeedbackDelay = 200ms;

  RateEstimate estimate_;
  Rate step_;  ///< Zero before the first congestion, while the rate doubles.
  double previous_loss_ = 0;
  Duration hold_time_{};
};

}  // namespace

std::unique_ptr<RateController> create_loss_driven_controller() { return std::make_unique<LossDrivenController>(); }

}  // namespace treecast
