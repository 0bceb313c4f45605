#pragma once

#include <chrono>
#include <memory>

#include "net/worker_thread.h"
#include "storage/dataset/audit_pass.h"
#include "treecast/receiver.h"
#include "treecast/status.h"

namespace treecast {

using WallTime = std::chrono::system_clock::time_point;

/// Returns the first audit time of the member `name` after `time`. A member's times are `interval` apart and depend on
/// nothing else, so restarts neither postpone nor align them.
WallTime compute_next_audit_time(const std::string& name, Duration interval, WallTime time);

/// Runs an AuditPass every `audit_interval`, on a thread of idle priority. See journal/audits.md.
class PeriodicAudit {
 public:
  /// Calls `handle_damage` with the dataset's name after it has marked a version. `stored` is the previous process's.
  PeriodicAudit(EventLoop& loop, const ReceiverOptions& options, const AuditStatus& stored,
                std::function<void(const std::string& name)> handle_damage);

  /// `is_rehashing` tells whether the receiver's own re-hash is running. The one after its start counts as an audit.
  TimePoint poll(TimePoint now, bool is_rehashing);
  AuditStatus get_status() const;

 private:
  enum class State : uint8_t { kRestarting, kScheduled, kWorking, kPausing };
  struct StepResult;

  void start_step();
  void finish_step(const StepResult& result);
  void finish_audit();

  const ReceiverOptions& options_;
  std::function<void(const std::string& name)> handle_damage_;
  State state_ = State::kRestarting;
  std::optional<uint64_t> finished_at_s_;
  uint64_t damage_count_;
  WallTime due_time_ = std::chrono::system_clock::now();  ///< Of the running audit, or else of the next.
  TimePoint pause_end_;
  std::unique_ptr<AuditPass> pass_;
  WorkerThread worker_;
};

}  // namespace treecast
