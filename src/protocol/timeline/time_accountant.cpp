#include "protocol/timeline/time_accountant.h"

#include <utility>

namespace treecast {
namespace {

constexpr Duration kSampleInterval = 100ms;
/// A member that is no further behind keeps pace. Deep trees and delayed syncs account for as much.
constexpr Duration kMaxLag = 2s;
/// Storage cannot take a frame before its last byte has arrived.
constexpr uint64_t kMaxPartialFrameSize = 2 * kMiB;
/// A network thread that still sleeps has handled all that arrived, however late it was woken.
constexpr double kBusyNetworkLoad = 0.9;
/// Storage jobs wait for either the CPU or the disk.
constexpr double kBusyStorageLoad = 0.5;

}  // namespace

bool TimeAccountant::LagDetector::update(Offset leading_end, Offset following_end, TimePoint now) {
  const bool is_overdue = target_end_ > 0 && now - target_time_ > kMaxLag;
  if (following_end < std::min(target_end_, leading_end)) return is_lagging_ |= is_overdue;
  is_lagging_ = is_overdue && following_end < leading_end;
  target_end_ = following_end < leading_end ? leading_end : 0;
  target_time_ = now;
  return is_lagging_;
}

TimeAccountant::TimeAccountant(const TransferContext& context, const Replica& replica, TimePoint now)
    : context_(context), replica_(replica), start_time_(now), sample_time_(now), account_{context.self} {
  // The first measurements must not cover the idle time before the transfer.
  for (const CpuScope scope : {CpuScope::kNetworkThread, CpuScope::kAllThreads}) is_cpu_busy(scope, now);
}

bool TimeAccountant::is_sample_due(TimePoint now) const {
  if (!context_.is_active()) return false;
  return is_finished() != account_.finish_tick.has_value() || (!is_finished() && now >= sample_time_ + kSampleInterval);
}

void TimeAccountant::add_sample(const Sample& sample, bool is_ejected, TimePoint now) {
  // A member that has found damage starts again, and was not waiting until now.
  if (account_.finish_tick) sample_time_ = now;
  const auto interval = std::chrono::floor<std::chrono::milliseconds>(now - sample_time_);
  sample_time_ += interval;
  const TransferCounters& counters = context_.counters;
  SiteAccount increment{
      .site = context_.get_site(context_.self),
      .received_size = sample.received_size - std::exchange(counted_.received_size, sample.received_size),
      .ingress_size = counters.ingress_size - std::exchange(counted_.ingress_size, counters.ingress_size),
      .remote_group_size =
          counters.remote_group_size - std::exchange(counted_.remote_group_size, counters.remote_group_size)};
  is_ejected_ = is_ejected;
  if (is_ejected) {
    increment.received_size = 0;
  } else {
    increment.time.add_duration_ms(find_cause(sample, interval, now), interval.count());
  }
  writer_.add_increment(increment);
  account_.time.add_account(increment.time);
  account_.durable_end = is_finished() ? 0 : replica_.get_status().durable_end;
  account_.finish_tick = is_finished() ? std::optional(context_.sender.tick) : std::nullopt;
}

TimeCause TimeAccountant::find_cause(const Sample& sample, Duration interval, TimePoint now) {
  const ReplicaStatus& status = replica_.get_status();
  const SenderState& sender = context_.sender;
  const Offset received_end = replica_.get_received().get_contiguous_end(status.consumed_end);
  // Without a running job, the backlog is of frames that wait for the manifest to arrive.
  const bool has_backlog = status.backlog_size > 0 && status.storage_stall_time > 0s;
  const Offset storable_end =
      std::max(status.consumed_end + (has_backlog ? 1 : 0), Range{kMaxPartialFrameSize, received_end}.size());
  const bool is_storage_lagging = storage_lag_.update(storable_end, status.durable_end, now);
  const bool is_reception_lagging =
      reception_lag_.update(sender.sent_end, sample.wait_cause ? received_end : sender.sent_end, now);

  if (interval > kMaxLag || now - kContactTimeout > std::max(context_.tick_time, start_time_))
    return is_cpu_busy(CpuScope::kNetworkThread, now) ? TimeCause::kCpu : TimeCause::kAbsent;
  if (status.spool_state != SpoolState::kWritable) return TimeCause::kSpool;
  if (status.is_publishable && !context_.get_announcement().is_label_committed()) return TimeCause::kMajority;
  const bool is_awaiting_storage = !status.is_open || status.failure || status.is_awaiting_local_job ||
                                   status.is_publishable || is_finished() || (has_backlog && sample.is_backlogged) ||
                                   is_storage_lagging;
  if (!is_awaiting_storage) {
    if (sender.tick == 0) return TimeCause::kStartup;
    const bool keeps_pace = sender.limit && !is_reception_lagging;
    if (keeps_pace && sender.limit != TimeCause::kSender) return *sender.limit;
    // A sender that nothing else limits follows the fastest requests, which may have the same limit as this member's.
    const bool is_own_cause = !keeps_pace || sample.wait_cause == TimeCause::kSiteRate;
    if (const std::optional<TimeCause> cause = is_own_cause && sample.wait_cause ? sample.wait_cause : sender.limit)
      return is_cpu_busy(CpuScope::kNetworkThread, now) ? TimeCause::kCpu : *cause;
  }
  return is_cpu_busy(CpuScope::kAllThreads, now) ? TimeCause::kCpu : TimeCause::kDisk;
}

bool TimeAccountant::is_cpu_busy(CpuScope scope, TimePoint now) const {
  const auto& measure_cpu_load = context_.environment.measure_cpu_load;
  return measure_cpu_load &&
         measure_cpu_load(scope, now) >= (scope == CpuScope::kNetworkThread ? kBusyNetworkLoad : kBusyStorageLoad);
}

void TimeAccountant::handle_report(const Report& report, TimePoint now) {
  for (const SiteAccount& increment : reader_.read_increments(report, context_.topology->roster.site_names.size(), now))
    writer_.add_increment(increment);
}

void TimeAccountant::add_to_summary(Summary& summary, Token parent_token) {
  summary.site_accounts = writer_.write_accounts(parent_token);
  if (!is_ejected_) summary.member_accounts.push_back(account_);
}

}  // namespace treecast
