#include "sim/core/processor.h"

namespace treecast::sim {

Processor::Processor(Shard& shard, const ProcessorOptions& options, uint64_t seed)
    : shard_(shard),
      options_(options),
      random_(is_modelled() ? std::make_unique<Random>(seed) : nullptr),
      idle_times_(options.core_count) {
  set_pauses(options.pauses);
}

void Processor::set_pauses(HostPauses pauses) {
  options_.pauses = pauses;
  next_pause_time_ = is_modelled() && pauses.duration > 0ns
                         ? shard_.get_time() + scale_duration(pauses.interval, random_->draw_fraction())
                         : kInfiniteFuture;
}

void Processor::submit_job(Job job) {
  if (!is_modelled()) return job();
  if (jobs_.empty()) {
    const TimePoint idle_time = find_first_idle_time();
    if (idle_time <= shard_.get_time()) return job();
    shard_.schedule(idle_time, [this] { run_queued_jobs(); });
  }
  jobs_.push_back(std::move(job));
}

TimePoint Processor::charge(Duration cost) {
  if (!is_modelled() || cost == 0ns) return shard_.get_time();
  TimePoint& idle_time = find_first_idle_time();
  const Duration duration = scale_duration(cost, 1 / options_.speed);
  busy_time_ += duration;
  idle_time = std::max(idle_time, shard_.get_time()) + duration;
  return idle_time;
}

void Processor::submit_work(Duration cost, std::function<void(TimePoint)> handle_end) {
  submit_job([this, cost, handle_end = std::move(handle_end)]() mutable {
    if (!is_modelled() || cost <= get_slice_cost()) return handle_end(charge(cost));
    shard_.schedule(charge(get_slice_cost()),
                    [this, remaining_cost = cost - get_slice_cost(), handle_end = std::move(handle_end)]() mutable {
                      submit_work(remaining_cost, std::move(handle_end));
                    });
  });
}

TimePoint Processor::charge_link_traffic(uint64_t byte_count, uint64_t packet_count) {
  apply_pauses();
  const Duration previous_busy_time = busy_time_;
  link_ready_time_ = std::max(link_ready_time_, charge(options_.link_cost.compute_duration(byte_count, packet_count)));
  link_time_ += busy_time_ - previous_busy_time;
  return link_ready_time_;
}

Duration Processor::draw_scheduling_delay() {
  if (!is_modelled()) return 0ns;
  return scale_duration(options_.scheduling_delay, -std::log(1 - random_->draw_fraction()));
}

void Processor::apply_pauses() {
  while (next_pause_time_ <= shard_.get_time()) {
    const auto [duration, interval] = options_.pauses;
    for (TimePoint& idle_time : idle_times_) idle_time = std::max(idle_time, next_pause_time_) + duration;
    link_ready_time_ = std::max(link_ready_time_, next_pause_time_ + duration);
    next_pause_time_ += duration + scale_duration(interval - duration, 2 * random_->draw_fraction());
  }
}

TimePoint& Processor::find_first_idle_time() {
  apply_pauses();
  return *std::min_element(idle_times_.begin(), idle_times_.end());
}

void Processor::run_queued_jobs() {
  for (; !jobs_.empty(); jobs_.pop_front()) {
    const TimePoint idle_time = find_first_idle_time();
    if (idle_time > shard_.get_time()) return shard_.schedule(idle_time, [this] { run_queued_jobs(); });
    jobs_.front()();
  }
}

}  // namespace treecast::sim
