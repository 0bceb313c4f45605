#pragma once

#include "base/time.h"
#include "protocol/empty_log.h"
#include "storage/common/job_scope.h"
#include "storage/dataset/trash_collector.h"
#include "storage/dataset/version_cleaner.h"
#include "storage/records/transfer_records.h"

namespace treecast {

/// The Replica of a transfer with a Directive. It counts as published, with an all-zero checksum, once the directive
/// has durably taken effect. A retirement then still waits for the jobs that hold a version.
class DirectiveReplica final : public EmptyLog<Replica> {
 public:
  DirectiveReplica(FileSystem& file_system, const Path& data_directory, const Executors& executors,
                   TransferRecords records, const Signed<Announcement>& announcement);

  /// Expires when this object is destroyed.
  std::weak_ptr<DirectiveReplica> get_weak_pointer() const { return self_; }
  /// Returns the next deadline.
  TimePoint poll(TimePoint now);

  const ReplicaStatus& get_status() const override { return status_; }
  const RangeSet& get_received() const override { return get_available(); }
  const RangeSet& get_stored() const override { return get_available(); }
  uint64_t write(Range, ByteView) override { return 0; }
  void skip(Range) override {}
  void save_announcement(const Signed<Announcement>& announcement) override;
  void save_notice(const Signed<Notice>&) override {}

 private:
  void start_removal();
  void empty_trash();
  void handle_job_error(const std::exception_ptr& error);

  FileSystem& file_system_;
  const Path data_directory_;
  const Executors executors_;
  const TransferRecords records_;
  const std::shared_ptr<VersionCleaner> cleaner_;
  const std::shared_ptr<TrashCollector> trash_collector_;
  Signed<Announcement> announcement_;
  ReplicaStatus status_{.is_open = true, .stored_end = 0};
  bool is_removal_due_ = false;
  TimePoint removal_time_ = kInfinitePast;
  JobScope jobs_{std::bind_front(&DirectiveReplica::handle_job_error, this)};
  std::shared_ptr<DirectiveReplica> self_{this, [](DirectiveReplica*) {}};  ///< Does not own this object.
};

}  // namespace treecast
