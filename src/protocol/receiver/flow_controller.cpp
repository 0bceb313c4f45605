#include "protocol/receiver/flow_controller.h"

#include <bit>
#include <utility>

namespace treecast {
namespace {

constexpr Duration kSampleInterval = 40ms;
constexpr Duration kProbingSampleInterval = 20ms;
constexpr Duration kIdleSampleInterval = 200ms;
constexpr uint64_t kMinSamplePacketCount = 8;
constexpr uint64_t kPacketsPerRequest = 16;

/// The window covers a failover, within the memory limit.
constexpr Duration kWindowDuration = 2500ms;
constexpr uint64_t kMinWindowRunCount = 96;
constexpr uint64_t kMaxWindowSize = 140 * kMiB;
/// Skipped bytes need no RAM, but the frame headers between them do, and copying them takes time.
constexpr uint64_t kSkippedBytesPerWindowByte = 16;

constexpr Duration kRepairPeriod = 1s;
constexpr double kMaxReservedShare = 0.3;
constexpr double kSpareCapacityRatio = 1.5;
/// The sender ignores so low a rate from a minority, and lets a majority that is far behind catch up.
constexpr double kCatchUpReportShare = 0.15;

constexpr Duration kLagAllowance = 250ms;
constexpr double kSevereDeficitRatio = 0.4;
constexpr double kModerateDeficitRatio = 0.75;
constexpr Duration kModerateDeficitDelay = 1500ms;
constexpr Duration kGroupLeaveDelay = 1s;
constexpr Duration kRecoveryDelay = 1s;

uint32_t find_head_stripes(const TransferContext& context) {
  uint32_t stripes = 0;
  for (StripeIndex stripe = 0; stripe < context.layout.get_stripe_count(); ++stripe) {
    if (!context.topology->plan.get_children(stripe, context.self).empty()) stripes |= 1U << stripe;
  }
  return stripes;
}

}  // namespace

FlowController::FlowController(const TransferContext& context, const Replica& replica, RateControllerKind kind,
                               TimePoint now)
    : context_(context),
      replica_(replica),
      rate_controller_(kind == RateControllerKind::kLossDriven
                           ? create_loss_driven_controller()
                           : create_delivery_rate_controller(context.get_announcement().transfer.kind)),
      backlog_limiter_(context.is_stream()),
      sample_time_(now) {
  update_window();
  update_request_rates({}, {}, !context.is_active());
}

void FlowController::record_arrival(uint64_t byte_count, Offset end, bool is_from_group) {
  sample_byte_count_ += byte_count;
  if (is_from_group) sample_group_byte_count_ += byte_count;
  arrived_end_ = std::max(arrived_end_, end);
}

void FlowController::record_skip(uint64_t byte_count) {
  window_span_ = std::min(window_span_ + byte_count - byte_count / kSkippedBytesPerWindowByte,
                          window_size_ * kSkippedBytesPerWindowByte);
}

bool FlowController::is_sample_due(PollTimer& timer) {
  // A sample ends at an arrival, so that it spans a whole number of bursts.
  const bool has_arrival = std::exchange(polled_byte_count_, sample_byte_count_) != sample_byte_count_;
  const Duration interval = estimate_.cause == RateLimitCause::kProbing ? kProbingSampleInterval : kSampleInterval;
  const bool is_complete = has_arrival && timer.now - sample_time_ >= interval &&
                           sample_byte_count_ >= kMinSamplePacketCount * context_.get_announcement().max_packet_size;
  return is_complete || timer.now >= sample_time_ + kIdleSampleInterval;
}

void FlowController::take_sample(const PathSignals& signals, bool is_background, TimePoint now) {
  const Duration interval = now - std::exchange(sample_time_, now);
  const Rate goodput = Rate::from_bytes(std::exchange(sample_byte_count_, 0), interval);
  const Rate group_goodput = Rate::from_bytes(std::exchange(sample_group_byte_count_, 0), interval);
  polled_byte_count_ = 0;

  // During start-up the rate multiplies with every sample, so that longer averages would be far too low.
  goodput_ = update_average(goodput_, goodput, interval, is_starting_ ? 20ms : 200ms);
  sustained_goodput_ = update_average(sustained_goodput_, goodput_, interval,
                                      goodput_ > sustained_goodput_ ? (is_starting_ ? 20ms : 500ms) : 3s);
  is_from_group_ = group_goodput > goodput * 0.5;
  if (!goodput.is_zero())
    network_estimate_ = rate_controller_->update({interval, goodput, signals, is_from_group_, context_.sender.rate});

  update_window();
  const Lag lag = measure_lag();
  update_storage_rate(lag, interval);
  update_lagging(lag, now);
  update_estimate(lag, interval, now);
  is_starting_ &= estimate_.cause == RateLimitCause::kProbing;
  update_request_rates(lag, group_goodput, is_background);
  if (goodput.is_zero() || now - log_time_ < 250ms) return;
  log_time_ = now;
  context_.write_log(LogLevel::kDebug,
                     "goodput {:.0f}, sender {:.0f}, path limit {:.0f}, estimate {:.0f} Mbit/s ({}); queue {:.1f} ms, "
                     "loss {:.1f}%; {} kB missing, {} kB unstored, {} kB behind",
                     goodput_.to_mbit(), context_.sender.rate.to_mbit(), network_estimate_.rate.to_mbit(),
                     estimate_.rate.to_mbit(), to_string(estimate_.cause), to_seconds(signals.queueing_delay) * 1e3,
                     signals.loss * 100, lag.missing_size / 1000, lag.unstored_size / 1000, lag.distance / 1000);
}

uint64_t FlowController::count_skipped(Range offsets) const {
  return replica_.get_reusable().count_values(
      {std::max(offsets.begin, replica_.get_status().literal_end), offsets.end});
}

uint64_t FlowController::compute_weighted_size(Range offsets) const {
  const uint64_t skipped_size = count_skipped(offsets);
  return offsets.size() - skipped_size + skipped_size / kSkippedBytesPerWindowByte;
}

FlowController::Lag FlowController::measure_lag() const {
  const RangeSet& received = replica_.get_received();
  const Range outstanding{replica_.get_status().consumed_end, get_sent_end()};
  return {.missing_size = outstanding.size() - received.count_values(outstanding),
          .unstored_size = compute_weighted_size({outstanding.begin, received.get_contiguous_end(outstanding.begin)}),
          .distance = compute_weighted_size(outstanding)};
}

uint64_t FlowController::get_lag_allowance() const {
  const uint64_t min_allowance = kMinWindowRunCount / 3 * context_.layout.get_run_size();
  return std::clamp(context_.sender.rate.get_byte_count(kLagAllowance), min_allowance, window_size_ / 3);
}

void FlowController::update_window() {
  const Rate rate = is_lagging() ? goodput_ : std::max(goodput_, context_.sender.rate);
  const uint64_t size = std::max(std::min(rate.get_byte_count(kWindowDuration), kMaxWindowSize),
                                 kMinWindowRunCount * context_.layout.get_run_size());
  // Shrinks slowly, so that a stall does not make the receiver drop what it has requested.
  window_size_ = std::max(size, window_size_ - window_size_ / 64);
  const Offset consumed_end = replica_.get_status().consumed_end;
  const uint64_t skipped_size = count_skipped({consumed_end, consumed_end + window_size_ * kSkippedBytesPerWindowByte});
  window_span_ = window_size_ + skipped_size - skipped_size / kSkippedBytesPerWindowByte;
}

void FlowController::update_storage_rate(const Lag& lag, Duration interval) {
  const Offset consumed_end = replica_.get_status().consumed_end;
  const Range consumed{std::exchange(sample_consumed_end_, consumed_end), consumed_end};
  // Only intervals in which storage had a backlog throughout show its capacity.
  const bool is_busy =
      lag.unstored_size > get_lag_allowance() / 2 && replica_.get_status().spool_state != SpoolState::kUnreleased;
  const bool was_busy = std::exchange(is_storage_busy_, is_busy);
  storage_busy_time_ = was_busy && is_storage_busy_ ? storage_busy_time_ + interval : 0s;
  if (storage_busy_time_ == 0s) return;
  const Rate rate = Rate::from_bytes(consumed.size() - count_skipped(consumed), interval);
  storage_rate_ =
      update_average(storage_rate_, rate, interval, std::min<Duration>(storage_busy_time_ - interval, 400ms));
}

Rate FlowController::compute_missing_drain_rate(const Lag& lag) const {
  const uint64_t unordered_size = lag.get_unordered_size();
  const uint64_t window_pressure = unordered_size - std::min(unordered_size, window_size_ / 2);
  // Relayed stripes arrive out of step by whole runs, whereas every gap in the group's data is a loss.
  const uint64_t loss_allowance = std::max(goodput_.get_byte_count(kLagAllowance), 2 * context_.layout.get_run_size());
  const uint64_t missing_allowance = std::min(get_lag_allowance(), is_from_group_ ? loss_allowance : kMaxOffset);
  return std::min(compute_drain_rate(lag.missing_size, missing_allowance, goodput_),
                  compute_drain_rate(window_pressure, get_lag_allowance(), goodput_));
}

void FlowController::update_estimate(const Lag& lag, Duration interval, TimePoint now) {
  estimate_ = network_estimate_;
  const Rate storage_limit = storage_busy_time_ > 0s
                                 ? compute_drain_rate(lag.unstored_size, get_lag_allowance(), storage_rate_)
                                 : kUnlimitedRate;
  if (storage_limit < estimate_.rate) estimate_ = {storage_limit, RateLimitCause::kStorage};
  own_limit_ = estimate_.rate;
  if (is_from_group_ && !is_lagging()) {
    // The group's data and the repairs of its gaps must fit the path together.
    const Rate path_limit = network_estimate_.rate;
    const Rate repair_rate =
        std::min(Rate::from_bytes(lag.missing_size, kRepairPeriod), path_limit * kMaxReservedShare);
    estimate_.rate = std::min(estimate_.rate, path_limit - repair_rate);
  }

  const bool is_upstream = estimate_.cause == RateLimitCause::kProbing || own_limit_ > goodput_ * kSpareCapacityRatio;
  Rate backlog_limit = backlog_limiter_.update(
      {interval, compute_missing_drain_rate(lag), std::max(goodput_, sustained_goodput_), is_upstream}, now);
  if (is_catching_up_) backlog_limit = sustained_goodput_ * kCatchUpReportShare;
  backlog_limit = std::max(backlog_limit, kProgressRate);
  if (backlog_limit >= estimate_.rate) return;
  if (is_upstream) estimate_.cause = RateLimitCause::kUpstream;
  estimate_.rate = backlog_limit;
}

void FlowController::update_lagging(const Lag& lag, TimePoint now) {
  const Rate sender_rate = context_.sender.rate;
  const uint64_t backlog_size = lag.missing_size + lag.unstored_size;
  // Estimates are noisy on a busy network, so a moderate deficit counts only if it lasts.
  const Rate own_rate = backlog_size > get_lag_allowance() / 2 ? own_limit_ : kUnlimitedRate;
  const bool has_lasting_deficit =
      deficit_.update(own_rate < sender_rate * kModerateDeficitRatio, now) >= kModerateDeficitDelay;
  const Rate achieved_rate = estimate_.cause == RateLimitCause::kStorage ? storage_rate_ : goodput_;
  const bool is_overloaded =
      has_lasting_deficit || std::max(own_rate, achieved_rate) < sender_rate * kSevereDeficitRatio;
  const Duration overload_time = overload_.update(is_overloaded, now);
  is_in_step_ = backlog_size <= get_lag_allowance();
  const bool has_recovered = recovery_.update(is_in_step_ && own_limit_ >= sender_rate * 0.9, now) >= kRecoveryDelay;
  const bool was_lagging = is_lagging();
  is_overloaded_ = overload_time >= kGroupLeaveDelay || (is_overloaded_ && !has_recovered);
  is_catching_up_ = lag.distance > window_size_ + window_size_ / 8 || lag.missing_size > window_size_ * 3 / 4 ||
                    (is_catching_up_ && !is_in_step_);
  if (is_lagging() && !was_lagging) {
    ++context_.environment.counters.group_leaves;
    context_.write_log(LogLevel::kInfo, "{} bytes behind the sender; catching up through the tree (limit: {})",
                       lag.distance, to_string(estimate_.cause));
  }
}

void FlowController::update_request_rates(const Lag& lag, Rate group_goodput, bool is_background) {
  // A receiver may exceed the sender's cap by this factor; otherwise it could never catch up.
  constexpr double kCatchUpHeadroom = 1.25;
  const StripeLayout& layout = context_.layout;
  const Announcement& announcement = context_.get_announcement();
  const Rate total = std::min({network_estimate_.rate, announcement.max_rate * kCatchUpHeadroom,
                               is_background ? announcement.catch_up_rate : kUnlimitedRate});
  const uint64_t bytes_per_request = kPacketsPerRequest * kStandardPacketSize * layout.get_stripe_count();
  min_request_interval_ = std::min<Duration>(network_estimate_.rate.get_transmission_time(bytes_per_request), 250ms);
  if (!head_stripes_ && context_.topology) head_stripes_ = find_head_stripes(context_);
  // A few missing bytes fill the window as fast as many do, if they stay missing. On fast links, which have
  // large windows, urgent repairs showed no gain; see journal/rate-control.md.
  const bool has_old_gap =
      is_from_group_ && window_size_ < kMaxWindowSize / 2 && lag.get_unordered_size() > get_lag_allowance();
  request_rates_ = RequestRates(layout, replica_.get_received(),
                                {.total_rate = total,
                                 .live_rate = std::max(context_.sender.rate, group_goodput),
                                 .random_loss = network_estimate_.random_loss,
                                 .is_repair_urgent = backlog_limiter_.has_backlog() || has_old_gap,
                                 .requested_end = std::min(get_sent_end(), get_window_end()),
                                 .head_stripes = head_stripes_.value_or(0)});
}

}  // namespace treecast
