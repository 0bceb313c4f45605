#pragma once

#include <memory>

#include "protocol/rate/pacer.h"
#include "protocol/rate/path_monitor.h"
#include "wire/summary.h"

namespace treecast {

enum class RateControllerKind : uint8_t {
  kDeliveryRate,
  /// TRAM's additive increase and multiplicative decrease on loss. It yields more to competing TCP flows, but is off
  /// by default because random loss collapses its rate. Use it only for comparisons; see journal/rate-control.md.
  kLossDriven
};

/// A stream needs spare rate soon after a disturbance, to drain the input that has accumulated.
constexpr double kStreamGrowthPerSecond = 0.6;

struct RateSample {
  Duration interval{};
  Rate goodput;  ///< Payload that arrived over all paths, less duplicates.
  PathSignals signals;
  bool is_from_group = false;  ///< Most of the goodput came from the group.
  Rate sender_rate;
};

struct RateEstimate {
  Rate rate = kInitialRate;
  RateLimitCause cause = RateLimitCause::kProbing;
  double random_loss = 0;  ///< The fraction of packets that are lost at any rate, and must be sent on top of it.
};

/// Estimates the goodput that one receiver's network paths can carry. The estimate paces that receiver's repairs,
/// relay and catch-up, and the sender takes a quantile of all receivers' estimates.
class RateController {
 public:
  virtual ~RateController() = default;

  virtual RateEstimate update(const RateSample& sample) = 0;
};

std::unique_ptr<RateController> create_delivery_rate_controller(TransferKind kind);
std::unique_ptr<RateController> create_loss_driven_controller();

/// An exponentially weighted moving average with the time constant `period`.
template <typename T>
T update_average(T average, T value, Duration interval, Duration period) {
  const double weight = to_seconds(interval) / to_seconds(interval + period);
  return average * (1 - weight) + value * weight;
}

}  // namespace treecast
