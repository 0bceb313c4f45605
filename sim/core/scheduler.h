#pragma once

#include <functional>
#include <vector>

#include "base/time.h"
#include "sim/core/event_queue.h"

namespace treecast::sim {

using Callback = std::function<void()>;

/// Virtual time starts at TimePoint{}.
constexpr double to_seconds(TimePoint time) { return treecast::to_seconds(time.time_since_epoch()); }
using treecast::to_seconds;

constexpr Duration scale_duration(Duration duration, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(duration.count()) * factor));
}

/// The event queue of one thread. Events with equal times run in the order in which they were scheduled.
class alignas(64) Shard {
 public:
  TimePoint get_time() const { return now_; }
  /// Call from this shard's events, or while the scheduler is not running.
  void schedule(TimePoint time, Event event);
  /// Like schedule(), for any `target`. If that is another shard, `time` is at least one lookahead in the future.
  void schedule_on(Shard& target, TimePoint time, Event event);

 private:
  friend class Scheduler;

  using Mailbox = std::vector<std::pair<TimePoint, Event>>;

  void run_events_before(TimePoint end_time);
  TimePoint get_next_event_time() const;

  TimePoint now_{};
  uint64_t event_count_ = 0;
  EventQueue events_;
  /// Both are indexed by target shard. The targets drain the published mailboxes while this shard fills the others.
  std::vector<Mailbox> open_mailboxes_;
  TimePoint earliest_mail_time_ = kInfiniteFuture;
  alignas(64) std::vector<Mailbox> published_mailboxes_;
  size_t index_ = 0;
};

/// Virtual time. Shards run in parallel, in windows of one lookahead; equal shard counts give equal results.
class Scheduler {
 public:
  Scheduler(size_t shard_count, Duration lookahead);

  size_t get_shard_count() const { return shards_.size(); }
  Shard& get_shard(size_t index) { return shards_[index]; }
  /// With several shards, valid only between calls of run_until().
  TimePoint get_time() const { return shards_.front().get_time(); }
  uint64_t get_event_count() const;
  /// Runs all events before `end_time`, and sets the time to it. Events may throw only if there is one shard.
  void run_until(TimePoint end_time);

 private:
  void run_in_parallel(TimePoint end_time);
  /// Returns the time of the earliest pending event.
  TimePoint publish_mailboxes();
  void drain_mailboxes(Shard& target);

  std::vector<Shard> shards_;
  Duration lookahead_;
};

}  // namespace treecast::sim
