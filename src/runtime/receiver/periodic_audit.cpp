#include "runtime/receiver/periodic_audit.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "crypto/sha256.h"
#include "runtime/log.h"
#include "storage/fs/posix_file_system.h"

namespace treecast {
namespace {

using WallClock = std::chrono::system_clock;

/// Most SSDs and cloud disks have no I/O scheduler, and so ignore priorities. Pauses of this many times each step's
/// duration leave them to the jobs for 75% of the time.
constexpr int kPauseFactor = 3;
/// From linux/ioprio.h, which is not valid C++.
constexpr int kIoPriorityOfThread = 1;
constexpr int kIdleIoPriority = 3 << 13;

uint64_t convert_to_unix_seconds(WallTime time) { return WallClock::to_time_t(time); }

/// Applies to the calling thread. If it is refused, the pauses remain.
void set_idle_priority() {
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_IDLE, &parameters);
  syscall(SYS_ioprio_set, kIoPriorityOfThread, 0, kIdleIoPriority);
}

}  // namespace

WallTime compute_next_audit_time(const std::string& name, Duration interval, WallTime time) {
  const Duration phase(load_little_endian<uint64_t>(compute_sha256(as_bytes(name)).data()) % interval.count());
  return time + interval - (time.time_since_epoch() + interval - phase) % interval;
}

struct PeriodicAudit::StepResult {
  std::optional<AuditPass::DamagedVersion> damaged;
  std::optional<std::string> error;
  Duration duration{};
};

PeriodicAudit::PeriodicAudit(EventLoop& loop, const ReceiverOptions& options, const AuditStatus& stored,
                             std::function<void(const std::string&)> handle_damage)
    : options_(options),
      handle_damage_(std::move(handle_damage)),
      finished_at_s_(stored.finished_at_s),
      damage_count_(stored.damage_count),
      worker_(loop, "audit") {}

TimePoint PeriodicAudit::poll(TimePoint now, bool is_rehashing) {
  if (state_ == State::kRestarting && !is_rehashing) finish_audit();
  if (state_ == State::kScheduled && options_.audit_interval > 0s) {
    const WallTime wall_time = WallClock::now();
    // The clock may have been set back.
    if (due_time_ - wall_time > options_.audit_interval)
      due_time_ = compute_next_audit_time(options_.name, options_.audit_interval, wall_time);
    if (wall_time < due_time_) return now + (due_time_ - wall_time);
    due_time_ = wall_time;
    pass_ = std::make_unique<AuditPass>(get_posix_file_system(), options_.data_directory);
    worker_.submit(set_idle_priority, nullptr);
    start_step();
  }
  if (state_ == State::kPausing && now >= pause_end_) start_step();
  return state_ == State::kPausing ? pause_end_ : kInfiniteFuture;
}

void PeriodicAudit::start_step() {
  state_ = State::kWorking;
  const auto result = std::make_shared<StepResult>();
  const auto run_step = [pass = pass_.get(), result] {
    const TimePoint start_time = TimePoint::clock::now();
    try {
      result->damaged = pass->run_step();
    } catch (const std::exception& error) {
      result->error = error.what();
    }
    result->duration = TimePoint::clock::now() - start_time;
  };
  worker_.submit(run_step, [this, result] { finish_step(*result); });
}

void PeriodicAudit::finish_step(const StepResult& result) {
  if (result.error) write_log(LogSeverity::kWarning, "the audit skips a version: " + *result.error);
  if (result.damaged) {
    const auto& [transfer, damage] = *result.damaged;
    ++damage_count_;
    write_log(LogSeverity::kWarning,
              fmt::format("the audit found damage in dataset {} version {}: {}{}", transfer.name, transfer.version,
                          damage.path.empty() ? "" : fmt::format("{:?} ", damage.path), damage.description));
    handle_damage_(transfer.name);
  }
  if (pass_->is_finished()) return finish_audit();
  state_ = State::kPausing;
  pause_end_ = TimePoint::clock::now() + kPauseFactor * result.duration;
}

void PeriodicAudit::finish_audit() {
  state_ = State::kScheduled;
  pass_.reset();
  const WallTime wall_time = WallClock::now();
  finished_at_s_ = convert_to_unix_seconds(wall_time);
  if (options_.audit_interval > 0s)
    due_time_ = compute_next_audit_time(options_.name, options_.audit_interval, wall_time);
}

AuditStatus PeriodicAudit::get_status() const {
  AuditStatus status{.state = "disabled", .finished_at_s = finished_at_s_, .damage_count = damage_count_};
  if (options_.audit_interval == 0s) return status;
  if (state_ == State::kScheduled) {
    status.state = "scheduled";
    status.due_at_s = convert_to_unix_seconds(due_time_);
  } else {
    status.state = WallClock::now() - due_time_ > options_.audit_interval ? "overdue" : "running";
  }
  return status;
}

}  // namespace treecast
