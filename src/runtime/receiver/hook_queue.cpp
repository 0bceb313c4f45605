#include "runtime/receiver/hook_queue.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <csignal>
#include <utility>

#include "base/process.h"
#include "net/descriptor.h"
#include "runtime/json_codec.h"
#include "runtime/log.h"
#include "runtime/receiver/hook_process.h"
#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/version_gate.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"

namespace treecast {
namespace {

constexpr Duration kReapInterval = 50ms;
constexpr Duration kLockRetryInterval = 500ms;
constexpr Duration kRerunDelay = 10s;
constexpr char kInterruptedDetail[] = "was interrupted";

void log_failure(const FailedHook& hook) {
  write_log(LogSeverity::kWarning,
            fmt::format("{} {}: the --on-complete hook {}", hook.dataset, hook.version, hook.detail));
}

}  // namespace

HookQueue::HookQueue(const ReceiverOptions& options, const Catalog& catalog, std::string dataset)
    : options_(options),
      catalog_(catalog),
      dataset_(std::move(dataset)),
      failure_path_(DatasetLayout(options.data_directory, dataset_).get_root() / "hook.json"),
      lock_path_(DatasetLayout(options.data_directory, dataset_).get_hook_lock_path()) {
  try {
    if (const auto text = read_file(get_posix_file_system(), failure_path_)) {
      failure_ = parse_failed_hook(as_text(*text));
    }
  } catch (const Error& error) {
    failure_ = {.dataset = dataset_,
                .detail = fmt::format("has an unknown outcome: {}: {}", failure_path_.string(), error.what())};
  }
}

TimePoint HookQueue::poll(TimePoint now) {
  try {
    if (process_id_) reap_hook(now);
    return process_id_ ? now + kReapInterval : start_next_hook(now);
  } catch (const Error& error) {
    if (!failure_) failure_ = {.dataset = dataset_};
    const std::string detail = fmt::format("cannot run: {}", error.what());
    if (std::exchange(failure_->detail, detail) != detail) log_failure(*failure_);
    return now + kRerunDelay;
  }
}

void HookQueue::reap_hook(TimePoint now) {
  int wait_status = 0;
  const pid_t result = waitpid(*process_id_, &wait_status, WNOHANG);
  if (result == 0) return;
  process_id_.reset();
  hold_.reset();
  rerun_time_ = now + kRerunDelay;
  const std::string version = failure_->version;
  // The kernel discards the status if the application ignores SIGCHLD.
  if (result < 0) return save_failure(version, "ended with an unknown exit code", false);

  // A shell reports the signal that killed its command in its own exit code.
  const int exit_code = get_shell_exit_code(wait_status);
  const int signal_number = exit_code - 128;
  const bool was_killed = signal_number > 0 && signal_number < NSIG;
  // A daemon that a completed hook leaves behind must not block the next hook.
  if (!was_killed) get_posix_file_system().remove(lock_path_);
  if (exit_code == 0) {
    write_log(LogSeverity::kInfo, fmt::format("{} {}: the --on-complete hook exited with code 0", dataset_, version));
    return clear_failure();
  }
  save_failure(version,
               was_killed ? fmt::format("was killed by signal {}", signal_number)
                          : fmt::format("exited with code {}", exit_code),
               was_killed);
  log_failure(*failure_);
}

TimePoint HookQueue::start_next_hook(TimePoint now) {
  std::vector<PublishedVersion> versions = catalog_.list_versions(dataset_);
  // A publication writes the record first, and may be cancelled before it switches `current`.
  const auto current = std::ranges::find_if(versions, &PublishedVersion::is_current);
  if (current != versions.end()) versions.erase(current + 1, versions.end());
  if (versions.empty() && failure_) clear_failure();  // The dataset was retired.
  // Only the versions after the latest one whose hook has started may run theirs.
  auto next =
      std::find_if_not(versions.rbegin(), versions.rend(), std::mem_fn(&PublishedVersion::is_hook_pending)).base();
  if (next == versions.end() && !versions.empty() && failure_ && failure_->will_rerun) {
    if (now < rerun_time_) return rerun_time_;
    --next;
  }
  const bool has_pending_hook = next != versions.end();
  for (; next != versions.end(); ++next) {
    std::optional<VersionHold> hold = catalog_.hold_version(dataset_, next->record.transfer.version);
    if (!hold) continue;
    const GateCheck gate = check_gate(get_posix_file_system(), options_.data_directory, hold->version);
    has_found_change_ |= gate.changed_path.has_value();
    // The receiver's re-hash is going to open or close this gate, so later hooks keep their turn.
    if (gate.needs_rehash && !gate.changed_path) return now + kRerunDelay;
    if (!gate.is_open()) continue;
    if (try_start_hook({versions.begin(), next + 1})) {
      hold_ = std::move(hold);
      return now + kReapInterval;
    }
    if (failure_ && failure_->will_rerun) {
      failure_->detail =
          fmt::format("{}, and its remaining processes still lock {}", kInterruptedDetail, lock_path_.string());
      hold_ = catalog_.hold_version(dataset_, failure_->version);
    }
    return now + kLockRetryInterval;
  }
  hold_.reset();
  return has_pending_hook ? now + kRerunDelay : kInfiniteFuture;
}

bool HookQueue::try_start_hook(std::span<const PublishedVersion> versions) {
  // The empty file is the hook's stdin, so the lock lasts as long as any of its foreground processes.
  const Descriptor lock(open(lock_path_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600), "open " + lock_path_.string());
  const int result = flock(lock.get(), LOCK_EX | LOCK_NB);
  if (result < 0 && errno == EWOULDBLOCK) return false;
  check_system_call(result, "lock " + lock_path_.string());

  const std::string& label = versions.back().record.transfer.version;
  replace_file(get_posix_file_system(), DatasetLayout(options_.data_directory, dataset_).get_hook_version_path(),
               as_bytes(label));
  previous_failure_ = failure_;
  // The processes of an interrupted hook have released the lock.
  if (failure_ && failure_->detail.starts_with(kInterruptedDetail)) previous_failure_->detail = kInterruptedDetail;
  save_failure(label, kInterruptedDetail, true);
  for (const PublishedVersion& version : versions) {
    if (version.is_hook_pending) catalog_.clear_pending_hook(dataset_, version.record.transfer.version);
  }
  process_id_ = spawn_shell_command(options_.completion_command,
                                    {{"TREECAST_DATASET", dataset_},
                                     {"TREECAST_VERSION", label},
                                     {"TREECAST_PATH", versions.back().directory},
                                     {"TREECAST_RECEIVER", options_.name},
                                     {"TREECAST_DATA_DIR", options_.data_directory}},
                                    lock.get());
  return true;
}

void HookQueue::save_failure(const std::string& version, const std::string& detail, bool will_rerun) {
  failure_ = {dataset_, version, detail, will_rerun};
  replace_file(get_posix_file_system(), failure_path_, as_bytes(format_json(*failure_)));
}

void HookQueue::clear_failure() {
  failure_.reset();
  get_posix_file_system().remove(failure_path_);
}

}  // namespace treecast
