#pragma once

#include "storage/common/read_cache.h"
#include "storage/records/transfer_records.h"
#include "storage/replica/replica_pipeline.h"

namespace treecast {

/// The Replica of datasets and streams. It serves reads, and runs a ReplicaPipeline until the log is published:
///
///   opening --> receiving --> published        any state --I/O error or version conflict--> failed
///      ^------------+-------------+  on a damage mark or a changed file, or if verified bytes cannot be read
class DiskReplica final : public Replica {
 public:
  /// A standby has no `records`, because it is not its name's current transfer.
  DiskReplica(PipelineContext context, const Signed<Announcement>& announcement, std::optional<TransferRecords> records,
              Verifier announcement_verifier);

  /// Expires when this object is destroyed.
  std::weak_ptr<DiskReplica> get_weak_pointer() const { return self_; }
  /// See DiskReplicaStore.
  TimePoint poll(TimePoint now);
  void set_storage_stall_time(Duration stall_time) { context_.status.storage_stall_time = stall_time; }
  void check_damage_mark();
  void check_files();
  /// Reads ReplicaStatus::label, if this is a replica of `dataset`. Works on a full disk.
  void load_label(const std::string& dataset);
  /// True if this replica re-verifies and publishes `transfer`.
  bool is_publishing(const TransferIdentity& transfer) const;
  /// True if a stopped replica has read what is stored, and cannot publish it.
  bool is_stalled() const;
  const TransferIdentity& get_transfer() const { return context_.transfer; }
  /// True while a reader follows a stream, and while bytes come from the local disk, at a rate that depends on how soon
  /// the event loop starts the next jobs.
  bool is_latency_sensitive() const {
    return pipeline_ &&
           (context_.sink->has_live_reader() || context_.status.is_loading || !context_.window.get_skipped().empty());
  }
  bool is_open_stream() const { return pipeline_ && context_.transfer.kind == TransferKind::kStream; }
  /// True if this replica's staged files may be deleted for `other`. Call restart_verification() after that.
  bool yields_space_to(const Announcement& other) const;
  void restart_verification();

  const RangeSet& get_available() const override { return context_.window.get_available(); }
  bool prefetch(Range range) override;
  void read(Offset offset, MutableByteView output) override;
  Payload share_payload(Range range) override;
  void set_cache_begin(Offset offset) override { context_.window.set_cache_begin(offset); }
  void release(Offset offset) override { release_offset_ = offset; }

  const ReplicaStatus& get_status() const override { return context_.status; }
  const RangeSet& get_received() const override { return context_.window.get_received(); }
  const RangeSet& get_stored() const override { return context_.window.get_stored(); }
  void set_buffer_capacity(uint64_t size) override { context_.window.set_capacity(size); }
  uint64_t write(Range range, ByteView payload) override {
    return adopt_payload(range.begin, {range.size(), {{nullptr, payload}}});
  }
  uint64_t adopt_payload(Offset offset, const Payload& payload) override {
    return pipeline_ ? pipeline_->adopt_payload(offset, payload) : 0;
  }
  void skip(Range range) override;
  LogExtent get_extent(uint64_t entry_margin) const override { return context_.sink->get_extent(entry_margin); }
  std::optional<uint64_t> skip_to_frame(Offset offset, ByteView header) override;
  std::optional<Offset> find_intact_frame(Offset offset, ByteView bytes) const override;
  void finish_catch_up() override;
  void set_archive(bool is_archive) override { context_.sink->set_archive(is_archive); }
  void record_release(uint64_t content_offset, bool is_end) override;
  Range get_gap() const override { return context_.sink->get_gap(); }
  void set_live_cursor(std::optional<Offset> frame_begin) override;
  void save_announcement(const Signed<Announcement>& announcement) override;
  void set_publication_blocked(bool is_blocked) override { is_publication_blocked_ = is_blocked; }
  void set_stopped(bool is_stopped) override;
  void save_notice(const Signed<Notice>& notice) override;
  void save_neighbour_notices(const std::vector<Signed<Notice>>& notices) override;

 private:
  void read_label(Announcement announcement);
  void apply_announcement(const Announcement& announcement);
  /// Reads an unreadable vote again at label_retry_time_, because the error may be transient.
  void poll_label_retry(TimePoint now);
  /// Requires pipeline_.
  bool may_publish() const;
  /// Calls `completion` once the pending jobs that write have finished, those of earlier replicas included.
  void await_writes(std::function<void()> completion);
  void open_sink();
  void start_pipeline(const StoredLog& log);
  /// True if no pipeline is going to read stored bytes, and so find reported damage by itself.
  bool is_verification_finished() const;
  void start_file_check();
  void handle_read_error(Range range);
  void handle_job_error(const std::exception_ptr& error);
  void start_fingerprint();
  void collect_garbage();
  void free_idle_memory(TimePoint now);

  PipelineContext context_;
  Signed<Announcement> announcement_;
  std::optional<TransferRecords> records_;
  bool has_caught_up_ = false;
  std::pair<uint64_t, bool> recorded_release_;  ///< The highest arguments of record_release().
  Verifier announcement_verifier_;
  ReadCache read_cache_;
  std::unique_ptr<ReplicaPipeline> pipeline_;  ///< Null unless receiving.
  uint64_t verification_generation_ = 0;       ///< The highest Announcement::verification_generation so far.
  uint64_t open_count_ = 0;                    ///< The calls of open_sink().
  size_t pending_file_check_count_ = 0;
  size_t change_restart_count_ = 0;  ///< Restarts for StoredDataChangedError since the last publication.
  Offset release_offset_ = 0;
  bool is_publication_blocked_ = false;
  bool is_stopped_ = false;
  bool is_damage_check_deferred_ = false;
  bool is_read_cache_used_ = false;  ///< Since the last free_idle_memory().
  bool may_hold_memory_ = false;
  TimePoint memory_check_time_ = kInfinitePast;
  bool has_new_read_error_ = false;  ///< Since the last poll().
  TimePoint read_retry_time_ = kInfiniteFuture;
  bool is_label_unreadable_ = false;  ///< The last apply_announcement() has ended without a vote.
  TimePoint label_retry_time_ = kInfiniteFuture;
  uint32_t label_retry_count_ = 0;
  JobScope jobs_;
  std::shared_ptr<DiskReplica> self_;  ///< Does not own this object.
};

}  // namespace treecast
