#include "fanout/daemon/service.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/units.h"
#include "net/worker_thread.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr Duration kConfigCheckInterval = 50ms;
constexpr int kNiceValue = -15;

/// A network does not wait for a core behind hundreds of busy receivers. Without CAP_SYS_NICE this has no effect.
void raise_priority() {
  setpriority(PRIO_PROCESS, 0, kNiceValue);
  // With kernel.sched_autogroup_enabled, a thread's nice value counts only within its session; see sched(7).
  if (getsid(0) == getpid()) std::ofstream("/proc/self/autogroup") << kNiceValue;
}

/// Inode, size and change time; all 0 if the file does not exist.
using FileVersion = std::tuple<ino_t, off_t, time_t, long>;

FileVersion get_file_version(const std::filesystem::path& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  return {status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

/// Not synced: the receivers of an experiment share the disk.
void write_statistics_file(const std::filesystem::path& path, const std::string& text) {
  const std::string temporary_path = path.string() + ".tmp";
  const std::string description = fmt::format("cannot write the statistics file {}", path.string());
  std::ofstream file(temporary_path);
  file << text;
  file.close();
  check_system_call(file ? std::rename(temporary_path.c_str(), path.c_str()) : -1, description);
}

/// Blocks the signals, also in threads started later, and returns a descriptor that reports them.
int open_signal_descriptor() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK);
}

class FanoutService {
 public:
  FanoutService(const Roster& roster, const FanoutOptions& daemon_options, const FanoutServiceOptions& options)
      : options_(options), daemon_(loop_, roster, daemon_options) {
    loop_.watch_descriptor(signals_.get(), [this] { handle_signal(); });
    load_config();
  }

  void run() {
    write_statistics(collect_statistics());
    log_start();
    while (!is_stopping_) {
      const TimePoint now = std::chrono::steady_clock::now();
      const TimePoint deadline = std::min({poll_config(now), poll_statistics(now), daemon_.poll(now)});
      loop_.run_once_after(daemon_.compute_wake_time(now), deadline);
    }
    statistics_writer_.stop();
    write_statistics(collect_statistics());
  }

 private:
  void log_start() const {
    const UdpSocket& socket = daemon_.get_socket();
    options_.write_log(LogSeverity::kInfo,
                       fmt::format("fan-out daemon listening on {}", socket.get_local_address().to_string()));
    if (socket.get_receive_buffer_size() >= kMinReceiveBufferSize) return;
    options_.write_log(
        LogSeverity::kWarning,
        fmt::format("the receive buffer is only {}, so bursts will be lost; raise net.core.rmem_max to at least {}",
                    format_size(socket.get_receive_buffer_size()), kMinReceiveBufferSize));
  }

  void handle_signal() {
    signalfd_siginfo signal{};
    if (read(signals_.get(), &signal, sizeof signal) < 0) return;
    if (signal.ssi_signo == SIGHUP) {
      reload_config();
    } else {
      is_stopping_ = true;
    }
  }

  TimePoint poll_config(TimePoint now) {
    if (options_.link_config_file.empty()) return kInfiniteFuture;
    if (now < next_config_check_time_) return next_config_check_time_;
    if (get_file_version(options_.link_config_file) != config_version_) reload_config();
    return next_config_check_time_ = now + kConfigCheckInterval;
  }

  void load_config() {
    config_version_ = get_file_version(options_.link_config_file);
    try {
      daemon_.set_link_config(options_.link_config_file.empty() ? "" : options_.read_file(options_.link_config_file));
    } catch (const UsageError& error) {
      throw UsageError(fmt::format("link configuration {}: {}", options_.link_config_file.string(), error.what()));
    }
  }

  void reload_config() {
    try {
      load_config();
    } catch (const Error& error) {
      options_.write_log(LogSeverity::kWarning, fmt::format("{}; keeping the previous configuration", error.what()));
      daemon_.count_config_error();
    }
    next_statistics_time_ = kInfinitePast;
  }

  TimePoint poll_statistics(TimePoint now) {
    if (options_.statistics_file.empty() || is_writing_statistics_) return kInfiniteFuture;
    if (now < next_statistics_time_) return next_statistics_time_;
    is_writing_statistics_ = true;
    const auto write_snapshot = [this, statistics = collect_statistics()] {
      try {
        write_statistics(statistics);
      } catch (const Error& error) {
        options_.write_log(LogSeverity::kWarning, error.what());
      }
    };
    statistics_writer_.submit(write_snapshot, [this] { is_writing_statistics_ = false; });
    return next_statistics_time_ = now + options_.statistics_interval;
  }

  FanoutStatistics collect_statistics() const { return daemon_.collect_statistics(std::chrono::steady_clock::now()); }

  void write_statistics(const FanoutStatistics& statistics) const {
    if (options_.statistics_file.empty()) return;
    write_statistics_file(options_.statistics_file, format_statistics(statistics, daemon_.get_link_tree()));
  }

  const FanoutServiceOptions& options_;
  Descriptor signals_{open_signal_descriptor(), "signalfd"};
  EventLoop loop_;
  FanoutDaemon daemon_;
  WorkerThread statistics_writer_{loop_, "fanout-stats"};
  FileVersion config_version_;
  TimePoint next_config_check_time_ = kInfinitePast;
  TimePoint next_statistics_time_ = std::chrono::steady_clock::now() + options_.statistics_interval;
  bool is_writing_statistics_ = false;
  bool is_stopping_ = false;
};

}  // namespace

void run_fanout_service(const Roster& roster, const FanoutOptions& daemon_options,
                        const FanoutServiceOptions& options) {
  std::error_code ignored_error;
  const std::filesystem::file_status status = std::filesystem::symlink_status(options.statistics_file, ignored_error);
  if (exists(status) && !is_regular_file(status)) {
    throw UsageError(fmt::format("statistics file {} is not a regular file", options.statistics_file.string()));
  }
  raise_priority();
  FanoutService(roster, daemon_options, options).run();
}

}  // namespace treecast
