#include "protocol/connection/cubic_window.h"

#include <cmath>

namespace treecast {
namespace {

constexpr double kTcpSegmentSize = 1448;
constexpr double kInitialSegmentCount = 10;
constexpr double kCubicCoefficient = 0.4;
constexpr double kRenoIncrease = 0.53;
/// Below the RFC's 0.7, because an overflow hits only some of the siblings.
constexpr double kDecreaseFactor = 0.6;

}  // namespace

// The exponent is 1 if all siblings lose packets together, and 2 if they do so independently.
CubicWindow::CubicWindow(uint32_t sibling_count)
    : segment_size_(kTcpSegmentSize / std::pow(sibling_count, 1.75)), size_(kInitialSegmentCount * segment_size_) {}

void CubicWindow::handle_losses(const std::vector<SentPackets>& lost, TimePoint now) {
  if (sum_sizes(lost, reduction_time_) == 0) return;
  plateau_time_ = now + from_seconds(std::cbrt(size_ * (1 - kDecreaseFactor) / segment_size_ / kCubicCoefficient));
  size_ = std::max(size_ * kDecreaseFactor, 1.0);
  reduction_time_ = now;
}

void CubicWindow::grow(double round_count, Duration round_trip, TimePoint now) {
  if (!plateau_time_) plateau_time_ = now;
  const double seconds = to_seconds(now - *plateau_time_);
  const double cubic_increase = 3 * kCubicCoefficient * seconds * seconds * to_seconds(round_trip);
  size_ += round_count * std::min(segment_size_ * std::max(kRenoIncrease, cubic_increase), size_ / 2);
}

}  // namespace treecast
