#include "sim/core/scheduler.h"

#include <thread>

#include "base/check.h"
#include "sim/core/spin_barrier.h"

namespace treecast::sim {

void Shard::schedule(TimePoint time, Event event) {
  TREECAST_CHECK(time >= now_);
  ++event_count_;
  events_.push_event(time, std::move(event));
}

void Shard::schedule_on(Shard& target, TimePoint time, Event event) {
  if (&target == this) return schedule(time, std::move(event));
  open_mailboxes_[target.index_].emplace_back(time, std::move(event));
  earliest_mail_time_ = std::min(earliest_mail_time_, time);
}

void Shard::run_events_before(TimePoint end_time) {
  for (TimePoint time; (time = events_.get_next_time()) < end_time;) {
    now_ = time;
    events_.pop_event()();
  }
  now_ = end_time;
}

TimePoint Shard::get_next_event_time() const { return std::min(earliest_mail_time_, events_.get_next_time()); }

Scheduler::Scheduler(size_t shard_count, Duration lookahead) : shards_(shard_count), lookahead_(lookahead) {
  TREECAST_CHECK(shard_count == 1 || lookahead > 0ns);
  for (size_t index = 0; index < shard_count; ++index) {
    shards_[index].index_ = index;
    shards_[index].open_mailboxes_.resize(shard_count);
    shards_[index].published_mailboxes_.resize(shard_count);
  }
}

uint64_t Scheduler::get_event_count() const {
  uint64_t event_count = 0;
  for (const Shard& shard : shards_) event_count += shard.event_count_;
  return event_count;
}

void Scheduler::run_until(TimePoint end_time) {
  TREECAST_CHECK(end_time >= get_time());
  if (shards_.size() == 1) return shards_.front().run_events_before(end_time);
  run_in_parallel(end_time);
}

void Scheduler::run_in_parallel(TimePoint end_time) {
  TimePoint window_end;
  SpinBarrier window_barrier(shards_.size());
  std::vector<std::jthread> threads;
  for (Shard& shard : shards_) {
    threads.emplace_back([&] {
      while (shard.now_ < end_time) {
        window_barrier.arrive_and_wait([&] { window_end = std::min(publish_mailboxes() + lookahead_, end_time); });
        drain_mailboxes(shard);
        shard.run_events_before(window_end);
      }
    });
  }
}

TimePoint Scheduler::publish_mailboxes() {
  TimePoint next_event_time = kInfiniteFuture;
  for (Shard& shard : shards_) {
    next_event_time = std::min(next_event_time, shard.get_next_event_time());
    shard.open_mailboxes_.swap(shard.published_mailboxes_);
    shard.earliest_mail_time_ = kInfiniteFuture;
  }
  return next_event_time;
}

void Scheduler::drain_mailboxes(Shard& target) {
  for (Shard& source : shards_) {
    Shard::Mailbox& mailbox = source.published_mailboxes_[target.index_];
    for (auto& [time, event] : mailbox) target.schedule(time, std::move(event));
    mailbox.clear();
  }
}

}  // namespace treecast::sim
