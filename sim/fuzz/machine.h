#pragma once

#include "sim/core/node.h"
#include "support/memory_file_system.h"
#include "treecast/error.h"

namespace treecast::sim {

inline const Path kDataDirectory = "/data";

/// The disk and the power switch of a receiver or a sender. Call its functions between steps of the World.
class Machine {
 public:
  Machine(Node& node, Duration job_latency);
  Machine(const Machine&) = delete;
  ~Machine() { node_->kill(); }

  /// Kills the process, which stays down until start(). Unsynced writes stay in the page cache.
  void kill();
  /// Like kill(), and loses a random part of the unsynced writes.
  void cut_power();
  /// Cuts the power inside a storage job, before the file system's next write or sync after `operation_count` others.
  /// The machine restarts at once. start() cancels a pending cut.
  void cut_power_after(uint64_t operation_count);
  /// From the next step on, the process is started whenever it is down.
  void start();
  /// Fails each `operation` on a path that contains `path_infix` with this probability, until another call or start().
  void set_error_probability(FileOperation operation, double probability, std::string path_infix = "");
  /// These two functions also cut the power.
  void replace_disk(const MemoryFileSystem& image);
  /// Corrupts, truncates or removes one file of the data directory.
  void damage_random_file();
  /// Restarts the process, and fails every read of one random record below `directory` until end_read_errors().
  void make_record_unreadable(const Path& directory);
  /// The same for the file `path`.
  void make_file_unreadable(const Path& path);
  void end_read_errors() { unreadable_path_.clear(); }
  /// True once a read of a spool segment has failed, which the receiver may treat as damage.
  bool has_failed_segment_read() const { return has_failed_segment_read_; }
  /// True after three consecutive failed reads of a link journal, which the receiver then replaces as if damaged.
  bool has_failed_link_journal_read() const { return has_failed_link_journal_read_; }
  bool has_unreadable_record() const { return !unreadable_path_.empty(); }
  const Path& get_unreadable_path() const { return unreadable_path_; }
  /// Kills the process; the next one has the address of `node`.
  void move_to_node(Node& node);

  /// Completes a pending power cut. Returns true if a process should be started.
  bool prepare_step();
  /// Returns false if a storage error or a power cut interrupted the start.
  template <typename T>
  bool start_process(auto&... arguments) {
    try {
      node_->start<T>(arguments...);
    } catch (const Error& error) {
      node_->write_log(LogLevel::kWarning, error.what());
    }
    if (interrupted_image_ || !node_->is_started()) node_->kill();
    return node_->is_started();
  }
  /// False if applications on the machine would be down or meet disk errors.
  bool can_run_applications() const { return can_run_readers() && !has_unreadable_record(); }
  /// The same for a stream's readers, which are checked also while a record is unreadable.
  bool can_run_readers() const {
    return node_->is_started() && !node_->is_paused() && !has_disk_errors_ && storage_hang_count == 0;
  }
  /// In microseconds. A sender takes its generation from it.
  uint64_t get_wall_time() const { return (node_->get_virtual_time().time_since_epoch() + wall_clock_offset) / 1us; }
  Node& get_node() const { return *node_; }
  /// Changes whenever unsynced or synced data may have been lost.
  uint64_t get_power_cut_count() const { return power_cut_count_; }
  /// Changes whenever synced data may have been lost.
  uint64_t get_data_loss_count() const { return data_loss_count_; }

  /// Changes whenever the visible state of the disk may have changed.
  uint64_t get_change_count() const { return write_count_ + power_cut_count_; }

  MemoryFileSystem file_system;
  Duration max_job_latency;
  Duration wall_clock_offset{};       ///< Not negative.
  uint32_t storage_hang_count = 0;    ///< While it is nonzero, no storage job starts.
  uint32_t reader_absence_count = 0;  ///< While it is nonzero, no reader of a stream runs.
  /// The end of the latest fault that can make the machine slow or unreachable. Set by whoever injects network faults.
  TimePoint unhealthy_until = kInfinitePast;
  /// It was ejected for frames that a restored sender lacks, and its reader has not met the resulting gap yet.
  bool was_on_lost_branch = false;

 private:
  /// The file system's fault injector.
  bool handle_operation(FileOperation operation, const Path& path);

  Node* node_;
  bool is_enabled_ = true;
  bool has_disk_errors_ = false;
  MemoryFileSystem::FaultInjector fault_injector_;
  bool has_failed_segment_read_ = false;
  uint32_t link_journal_error_count_ = 0;
  bool has_failed_link_journal_read_ = false;
  Path unreadable_path_;
  uint64_t write_count_ = 0;
  std::optional<MemoryFileSystem> interrupted_image_;
  uint64_t power_cut_count_ = 0;
  uint64_t data_loss_count_ = 0;
};

}  // namespace treecast::sim
