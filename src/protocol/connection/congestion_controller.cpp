#include "protocol/connection/congestion_controller.h"

#include <cmath>
#include <cstdio>
#include <cstdlib>

namespace treecast {
namespace {

double get_knob(const char* name, double value) {
  const char* text = std::getenv(name);
  return text ? std::atof(text) : value;
}
#define KNOB(name, value) const double name = get_knob(#name, value)
KNOB(kWeight, 0.04);
KNOB(kBeta, 0.7);
KNOB(kLossBeta, 0.8);
KNOB(kAllowedMs, 5);
KNOB(kAllowedBytes, 65536);
KNOB(kAllowedShare, 0.0625);
KNOB(kMinGain, 1.0 / 256);
KNOB(kSearchGain, 0.5);
KNOB(kExcessPackets, 8);
KNOB(kExcessShare, 1.0 / 64);
KNOB(kLossMargin, 0.005);
KNOB(kBurstShare, 0.5);
KNOB(kPacingGain, 1.05);
KNOB(kTrace, 0);
KNOB(kController, 0);
KNOB(kBbrLoss, 0.02);
constexpr double kMaxLossRate = 0.15;
constexpr double kSegmentSize = 1448;

double sum_sizes(const std::vector<SentPackets>& list, TimePoint start_time, TimePoint end_time = kInfiniteFuture) {
  uint64_t size = 0;
  for (const SentPackets& packets : list) {
    if (packets.send_time > start_time && packets.send_time <= end_time) size += packets.stream_range.size();
  }
  return static_cast<double>(size);
}

class Hybrid final : public CongestionController {
 public:
  void handle_sent(const PathState& path, bool, TimePoint now) override {
    if (2 * path.in_flight_size >= get_window()) limited_time_ = now;
  }
  void handle_outcomes(const PacketOutcomes& outcomes, const PathState& path, TimePoint now) override {
    if (outcomes.delay) queue_.add_sample(*outcomes.delay, path.round_trip, now);
    const double round_trip = to_seconds(path.round_trip);
    const double allowed = std::min(kAllowedBytes / window_ * round_trip, kAllowedMs / 1000) +
                           kAllowedShare * to_seconds(queue_.get_base_round_trip());
    const double excess_share = (to_seconds(queue_.get_queue_delay()) - allowed) / round_trip;
    const double lost = sum_sizes(outcomes.lost, reduction_time_);
    const double acknowledged = sum_sizes(outcomes.acknowledged, reduction_time_);
    if (measured_size_ < 1000.0 * path.segment_size && measured_loss_ < 16.0 * path.segment_size) {
      measured_size_ += lost + acknowledged;
      measured_loss_ += lost;
      tolerance_ = kMaxLossRate;
    } else if (has_measurement_) {
      tolerance_ = std::min(2 * measured_loss_ / measured_size_ + kLossMargin, kMaxLossRate);
    }
    excess_loss_ = std::max(excess_loss_ + lost - tolerance_ * (lost + acknowledged), 0.0);
    const auto reduce = [&](double factor, const char* why) {
      if (kTrace)
        std::printf("%p %.4f %s W %.0f f %.2f rtt %.2f q %.2f tol %.3f\n", (void*)this,
                    std::fmod(to_seconds(now.time_since_epoch()), 1000), why, window_, factor, round_trip * 1e3,
                    to_seconds(queue_.get_queue_delay()) * 1e3, tolerance_);
      plateau_ = window_;
      window_ = std::max(window_ * factor, 10.0);
      reduction_time_ = now;
      excess_loss_ = 0;
      is_slow_start_ = false;
    };
    if (excess_loss_ > kExcessPackets * path.segment_size + kExcessShare * window_) {
      const bool was_slow_start = is_slow_start_;
      reduce(was_slow_start ? 0.5 : std::clamp(1 - excess_share, kBeta, kLossBeta), "loss");
      if (was_slow_start) plateau_ = window_ / kLossBeta;
      measured_size_ = measured_loss_ = 0;
      has_measurement_ = true;
    } else if (lost > 0 && excess_share > 0) {
      reduce(std::max(1 - excess_share, kBeta), "queue");
    }
    const double growth_size = sum_sizes(outcomes.acknowledged, reduction_time_, limited_time_);
    if (excess_share > 0) {
      if (is_slow_start_) epoch_time_ = now;
      is_slow_start_ = false;
      plateau_ = std::max(plateau_, window_);
      const double k = std::cbrt(window_ * (1 - kBeta) / kSegmentSize / kWeight / 0.4);
      const double t = to_seconds(now - std::max(reduction_time_, epoch_time_)) - k;
      window_ += kWeight * kSegmentSize * std::max(0.53, 1.2 * t * t * round_trip) * growth_size / window_;
    } else {
      const double gain =
          is_slow_start_ ? 1 : std::clamp(kSearchGain * std::abs(1 - plateau_ / window_), kMinGain, 0.5);
      window_ += gain * growth_size;
    }
  }
  uint64_t get_window() const override { return std::max(window_, 2 * kSegmentSize); }
  uint64_t get_burst_size(const PathState&) const override { return std::max(window_ * kBurstShare, 1500.0); }
  Rate get_pacing_rate(Duration round_trip) const override {
    return Rate::from_bytes(window_ * (is_slow_start_ ? 2 : kPacingGain), round_trip);
  }

 private:
  QueueEstimator queue_;
  double window_ = 64 * kKiB, plateau_ = 0, excess_loss_ = 0, measured_size_ = 0, measured_loss_ = 0;
  double tolerance_ = kMaxLossRate;
  bool is_slow_start_ = true, has_measurement_ = false;
  TimePoint limited_time_ = kInfinitePast, reduction_time_ = kInfinitePast, epoch_time_ = kInfinitePast;
};

KNOB(kScale, 800);
KNOB(kEmptyShare, 0.25);
KNOB(kPeakShare, 0.333);
KNOB(kFloorScale, 12);
KNOB(kFastGain, 0.5);
KNOB(kMemory, 2000);
KNOB(kLossFactor, 2);
KNOB(kPrior, 1);
KNOB(kMaxLoss, 0.1);
KNOB(kBurstScale, 1);
KNOB(kDrainGain, 0.5);
KNOB(kMinRoundMs, 100);
KNOB(kMinPackets, 2);
class Compound final : public CongestionController {
 public:
  void start(Duration round_trip, TimePoint now) override { queue_.start(round_trip, now); }
  void handle_sent(const PathState& path, bool, TimePoint now) override {
    if (2 * path.in_flight_size >= get_window()) limited_time_ = now;
  }
  void handle_outcomes(const PacketOutcomes& outcomes, const PathState& path, TimePoint now) override {
    if (outcomes.delay) queue_.add_sample(*outcomes.delay, path.round_trip, now);
    const double round_trip = to_seconds(path.round_trip);
    double allowed =
        std::sqrt(kScale * round_trip / window_) + kAllowedShare * to_seconds(queue_.get_base_round_trip());
    if (!is_slow_start_ && sum_sizes(outcomes.lost, kInfinitePast) > 0) loss_time_ = now;
    if (now - loss_time_ < 30s) allowed = std::min(allowed, kPeakShare * to_seconds(queue_.get_peak_delay()));
    allowed += std::sqrt(kFloorScale * round_trip / window_);
    allowed_ = allowed;
    const double excess_share = (to_seconds(queue_.get_queue_delay()) - allowed) / round_trip;
    const double lost = sum_sizes(outcomes.lost, reduction_time_);
    const double acknowledged = sum_sizes(outcomes.acknowledged, reduction_time_);
    if (to_seconds(queue_.get_queue_delay()) < kEmptyShare * allowed) {
      measured_size_ += lost + acknowledged;
      measured_loss_ += lost;
      const double decay = std::min(1.0, kMemory * path.segment_size / measured_size_);
      measured_size_ *= decay;
      measured_loss_ *= decay;
    }
    tolerance_ = std::min(
        kLossFactor * (measured_loss_ + kPrior * path.segment_size) / (measured_size_ + 1) + kLossMargin, kMaxLoss);
    if (sum_sizes(outcomes.lost, cubic_time_) > 0) {
      cubic_ = std::min(cubic_, window_) * kBeta;
      k_ = std::cbrt(cubic_ * (1 / kBeta - 1) / kSegmentSize / kWeight / 0.4);
      cubic_time_ = now;
    }
    if (cubic_time_ == kInfinitePast) cubic_time_ = now;
    const double t = to_seconds(now - cubic_time_) - k_;
    const double turns = std::min(sum_sizes(outcomes.acknowledged, reduction_time_, limited_time_) / window_, 1.0);
    cubic_ += turns * std::min(kWeight * kSegmentSize * std::max(0.53, 1.2 * t * t * round_trip), cubic_ / 2);

    excess_loss_ = std::max(excess_loss_ + lost - tolerance_ * (lost + acknowledged), 0.0);
    if (excess_loss_ > kExcessPackets * path.segment_size + kExcessShare * window_) {
      if (kTrace)
        std::printf("%p %.4f W %.0f cubic %.0f rtt %.2f q %.2f tol %.3f\n", (void*)this,
                    std::fmod(to_seconds(now.time_since_epoch()), 1000), window_, cubic_, round_trip * 1e3,
                    to_seconds(queue_.get_queue_delay()) * 1e3, tolerance_);
      plateau_ = is_slow_start_ ? window_ / 2 : window_;
      window_ = plateau_ * kLossBeta;
      reduction_time_ = now;
      excess_loss_ = 0;
      is_slow_start_ = false;
      has_measurement_ = true;
      loss_time_ = now;
    } else if (excess_share > 0) {
      is_slow_start_ = false;
      window_ *= 1 - kDrainGain * std::min(excess_share, 1.0) *
                         std::min(acknowledged / window_ * std::min(1.0, round_trip * 1000 / kMinRoundMs), 1.0);
      plateau_ = window_;
      has_measurement_ = false;
    } else if (is_slow_start_) {
      window_ += turns * window_;
    } else {
      const double gain = std::clamp(kSearchGain * std::abs(1 - plateau_ / window_), kMinGain, 0.5);
      const double rounds = sum_sizes(outcomes.acknowledged, reduction_time_, limited_time_) / window_ *
                            std::min(1.0, round_trip * 1000 / kMinRoundMs);
      window_ *= 1 + std::max(gain * std::min(rounds, 1.0),
                              has_measurement_ ? 0 : std::min(rounds, 1.0) * std::min(-kFastGain * excess_share, 0.5));
    }
    window_ = std::max({window_, cubic_, 10.0});
    min_window_ = kMinPackets * kSegmentSize;
  }
  uint64_t get_window() const override { return std::max(window_, min_window_); }
  uint64_t get_burst_size(const PathState& path) const override {
    return std::max(std::min(window_ * kBurstShare, kBurstScale * allowed_ * window_ / to_seconds(path.round_trip)),
                    1500.0);
  }
  Rate get_pacing_rate(Duration round_trip) const override {
    return Rate::from_bytes(window_ * (is_slow_start_ ? 2 : kPacingGain), round_trip);
  }

 private:
  QueueEstimator queue_;
  double window_ = 64 * kKiB, plateau_ = 0, excess_loss_ = 0, measured_size_ = 0, measured_loss_ = 0;
  double tolerance_ = kMaxLossRate, cubic_ = 3000, k_ = 0, min_window_ = 0, allowed_ = 0.005;
  TimePoint loss_time_ = kInfinitePast;
  bool is_slow_start_ = true, has_measurement_ = false;
  TimePoint limited_time_ = kInfinitePast, reduction_time_ = kInfinitePast, cubic_time_ = kInfinitePast;
};

/// RFC 9438, without HyStart.
class Cubic final : public CongestionController {
 public:
  void handle_sent(const PathState& path, bool, TimePoint now) override {
    if (2 * path.in_flight_size >= get_window()) limited_time_ = now;
  }
  void handle_outcomes(const PacketOutcomes& outcomes, const PathState& path, TimePoint now) override {
    if (sum_sizes(outcomes.lost, reduction_time_) > 0) {
      plateau_ = window_ < plateau_ ? window_ * 0.85 : window_;
      reno_ = window_ = std::max(window_ * 0.7, 2.0 * path.segment_size);
      k_ = std::cbrt((plateau_ - window_) / path.segment_size / 0.4);
      reduction_time_ = now;
    }
    const double size = sum_sizes(outcomes.acknowledged, reduction_time_, limited_time_);
    if (plateau_ == 0) {
      window_ += size;
      return;
    }
    const double t = to_seconds(now + path.round_trip - reduction_time_) - k_;
    const double target = plateau_ + 0.4 * path.segment_size * t * t * t;
    reno_ += (reno_ < plateau_ ? 0.53 : 1) * path.segment_size * size / window_;
    window_ = std::max(reno_, window_ + std::clamp(target - window_, 0.0, window_ / 2) * size / window_);
  }
  uint64_t get_window() const override { return window_; }
  uint64_t get_burst_size(const PathState&) const override { return std::max(window_ / 4, 1500.0); }
  Rate get_pacing_rate(Duration round_trip) const override {
    return Rate::from_bytes(window_ * (plateau_ == 0 ? 2 : 1.25), round_trip);
  }

 private:
  double window_ = 64 * kKiB, plateau_ = 0, reno_ = 0, k_ = 0;
  TimePoint limited_time_ = kInfinitePast, reduction_time_ = kInfinitePast;
};

/// After BBR v3: startup, drain, the four phases of bandwidth probing, both loss bounds and ProbeRTT.
class Bbr final : public CongestionController {
 public:
  void handle_sent(const PathState& path, bool is_drained, TimePoint now) override {
    if (was_idle_) first_send_time_ = delivered_time_ = now;
    was_idle_ = false;
    if (is_drained && path.in_flight_size < get_window()) app_limited_end_ = delivered_ + path.in_flight_size;
    sent_.push_back({now, first_send_time_, delivered_time_, delivered_, lost_, double(path.in_flight_size),
                     delivered_ < app_limited_end_});
  }
  void handle_outcomes(const PacketOutcomes& outcomes, const PathState& path, TimePoint now) override {
    const double acknowledged = sum_sizes(outcomes.acknowledged, kInfinitePast);
    const double lost = sum_sizes(outcomes.lost, kInfinitePast);
    delivered_ += acknowledged;
    lost_ += lost;
    has_round_loss_ |= lost > 0;
    was_idle_ = path.in_flight_size == 0;
    if (acknowledged == 0 || sent_.empty()) return;
    const TimePoint send_time = outcomes.acknowledged.back().send_time;
    while (sent_.size() > 1 && sent_[1].time <= send_time) sent_.pop_front();
    const Sent s = sent_.front();
    delivered_time_ = now;
    first_send_time_ = s.time;
    const double rtt = to_seconds(now - send_time);
    if (rtt <= min_rtt_ || (now - min_rtt_time_ > 10s)) {
      min_rtt_ = rtt;
      min_rtt_time_ = now;
    }
    const double interval =
        std::max({to_seconds(s.time - s.first_send_time), to_seconds(now - s.delivered_time), min_rtt_});
    const double rate = (delivered_ - s.delivered) / interval;
    if (!s.is_app_limited || rate > get_max_bw()) max_bw_[1] = std::max(max_bw_[1], rate);
    latest_bw_ = std::max(latest_bw_, rate);
    latest_inflight_ = std::max(latest_inflight_, delivered_ - s.delivered);
    const bool is_round_start = s.delivered >= round_end_;
    const bool is_probing = mode_ == kStartup || mode_ == kRefill || mode_ == kUp;
    const double bdp = get_bw() * min_rtt_;
    const double in_flight = path.in_flight_size;
    const bool is_too_high =
        lost_ - s.lost > kBbrLoss * s.in_flight && (mode_ != kStartup || lost_ - s.lost > 6 * kSegmentSize);
    const double expected = get_bw() * to_seconds(now - epoch_time_);
    if (epoch_size_ <= expected) {
      epoch_size_ = 0;
      epoch_time_ = now;
    }
    epoch_size_ += acknowledged;
    extra_[1] = std::max(extra_[1], std::min(epoch_size_ - get_bw() * to_seconds(now - epoch_time_), window_));
    if (is_round_start) {
      round_end_ = delivered_;
      if (++round_count_ % 5 == 0) extra_ = {extra_[1], 0};
      ++phase_rounds_;
      if (has_round_loss_ && !is_probing) {
        bw_lo_ = std::max(latest_bw_, 0.7 * get_bw());
        inflight_lo_ = std::max(latest_inflight_, 0.7 * std::min(inflight_lo_, window_));
      }
      has_round_loss_ = false;
      latest_bw_ = rate;
      latest_inflight_ = delivered_ - s.delivered;
      if (rate >= 1.25 * full_bw_) {
        full_bw_ = rate;
        full_count_ = 0;
      } else if (!s.is_app_limited)
        ++full_count_;
    }
    const auto enter = [&](Mode mode) {
      mode_ = mode;
      phase_rounds_ = 0;
      round_end_ = delivered_;
      if (mode == kDown) {
        cycle_time_ = now;
        if (max_bw_[1] > 0) max_bw_ = {max_bw_[1], 0};
      }
      if (mode == kRefill) bw_lo_ = inflight_lo_ = 1e18;
      if (mode == kUp) {
        full_bw_ = rate;
        full_count_ = 0;
      }
    };
    if (is_too_high && is_probing && !s.is_app_limited) {
      inflight_hi_ = mode_ == kStartup ? std::max(bdp, latest_inflight_) : std::max(s.in_flight, 0.7 * bdp);
      enter(mode_ == kStartup ? kDrain : kDown);
    } else if (!is_too_high) {
      inflight_hi_ = std::max(inflight_hi_, s.in_flight);
    }
    if (mode_ == kStartup && full_count_ >= 3) enter(kDrain);
    if (mode_ == kDrain && in_flight <= bdp + 3 * get_burst_size(path)) enter(kDown);
    if ((mode_ == kDown || mode_ == kCruise) &&
        (now - cycle_time_ > 2500ms || phase_rounds_ >= std::min(63.0, bdp / kSegmentSize)))
      enter(kRefill);
    else if (mode_ == kDown && in_flight <= std::min(bdp + 3 * get_burst_size(path), 0.85 * inflight_hi_))
      mode_ = kCruise;
    else if (mode_ == kRefill && phase_rounds_ >= 1)
      enter(kUp);
    else if (mode_ == kUp) {
      if (window_ >= inflight_hi_) {
        inflight_hi_ += std::exp2(std::min(phase_rounds_, 30)) * kSegmentSize * acknowledged / window_;
        full_count_ = 0;
      }
      if (full_count_ >= 3) enter(kDown);
    }
    if (probe_rtt_time_ == kInfinitePast) probe_rtt_time_ = now;
    if (mode_ != kProbeRtt && now - std::max(probe_rtt_time_, min_rtt_time_) > 5s) {
      probe_rtt_time_ = now;
      enter(kProbeRtt);
    }
    if (mode_ == kProbeRtt) {
      app_limited_end_ = delivered_ + in_flight;
      if (now - probe_rtt_time_ > 200ms && phase_rounds_ >= 1) {
        bw_lo_ = inflight_lo_ = 1e18;
        enter(kDown);
      }
    }
    const double target =
        std::max((mode_ == kUp ? 2.25 : 2) * bdp + std::max(extra_[0], extra_[1]), 3.0 * get_burst_size(path));
    window_ =
        mode_ == kStartup ? window_ + (window_ < target ? acknowledged : 0) : std::min(window_ + acknowledged, target);
    window_ = std::min(
        {window_, inflight_lo_, inflight_hi_ * (mode_ == kCruise ? 0.85 : 1), mode_ == kProbeRtt ? bdp / 2 : 1e18});
    window_ = std::max(window_, 4.0 * path.segment_size);
  }
  uint64_t get_window() const override { return window_; }
  uint64_t get_burst_size(const PathState& path) const override {
    return std::clamp(get_pacing_rate(path.round_trip).get_byte_count(1ms), uint64_t{3000}, 64 * kKiB);
  }
  Rate get_pacing_rate(Duration round_trip) const override {
    constexpr std::array kGains{2.77, 0.35, 0.9, 1.0, 1.0, 1.25, 1.0};
    const double bw = mode_ == kStartup ? std::max(get_bw(), 65536 / std::max(to_seconds(round_trip), 1e-3)) : get_bw();
    return {static_cast<uint64_t>(8 * 0.99 * kGains[mode_] * std::max(bw, 1000.0))};
  }

 private:
  enum Mode { kStartup, kDrain, kDown, kCruise, kRefill, kUp, kProbeRtt };
  struct Sent {
    TimePoint time, first_send_time, delivered_time;
    double delivered, lost, in_flight;
    bool is_app_limited;
  };
  double get_max_bw() const { return std::max(max_bw_[0], max_bw_[1]); }
  double get_bw() const { return std::min(get_max_bw(), bw_lo_); }
  Mode mode_ = kStartup;
  std::deque<Sent> sent_;
  std::array<double, 2> max_bw_{}, extra_{};
  double window_ = 64 * kKiB, delivered_ = 0, lost_ = 0, app_limited_end_ = 0, round_end_ = 0, min_rtt_ = 1e9,
         latest_bw_ = 0, latest_inflight_ = 0, bw_lo_ = 1e18, inflight_lo_ = 1e18, inflight_hi_ = 1e18, full_bw_ = 0,
         epoch_size_ = 0;
  int round_count_ = 0, phase_rounds_ = 0, full_count_ = 0;
  bool was_idle_ = true, has_round_loss_ = false;
  TimePoint first_send_time_, delivered_time_, min_rtt_time_, cycle_time_, epoch_time_, probe_rtt_time_ = kInfinitePast;
};

}  // namespace

std::unique_ptr<CongestionController> create_controller() {
  if (kController == 1) return std::make_unique<Cubic>();
  if (kController == 2) return std::make_unique<Bbr>();
  if (kController == 3) return std::make_unique<Hybrid>();
  return std::make_unique<Compound>();
}

}  // namespace treecast
