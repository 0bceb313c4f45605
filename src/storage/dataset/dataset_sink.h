#pragma once

#include <atomic>
#include <shared_mutex>

#include "storage/common/frame_sink.h"
#include "storage/dataset/content_writer.h"
#include "storage/dataset/frame_file.h"
#include "storage/dataset/label_register.h"
#include "storage/dataset/trash_collector.h"
#include "storage/dataset/version_cleaner.h"
#include "storage/dataset/version_publisher.h"

namespace treecast {

/// Stores a dataset's log as a frame file and a directory tree. The tree is in the staging directory until it is
/// published; a published tree is repaired in place, with the job gate closed.
class DatasetSink final : public FrameSink {
 public:
  /// Does no I/O. A standby has no `kept_version_count`, and leaves `current`, old versions and logs in place.
  DatasetSink(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer, Verifier verifier,
              std::optional<uint32_t> kept_version_count, bool uses_hard_links = true);

  StoredLog open() override;
  WriteResult write(const FrameHeader& header, std::span<const ByteView> pieces, Offset release_offset) override;
  void write_content(uint64_t content_offset, std::span<const ByteView> pieces, const RangeSet& changed) override;
  void write_header(const FrameHeader& header, std::span<const ByteView> pieces, const RangeSet& changed) override;
  void flush() override;
  void commit(const FrameHeader& header, ByteView section) override;
  std::shared_ptr<const SeededContent> get_seeded_content() const override { return write_state_.seeded_content; }
  uint64_t get_seeded_byte_count() const override { return seeded_byte_count_; }
  ChunkLocations locate_stored_chunks(const FrameHeader& header) override;
  void mark_damaged() override;
  void sync(Offset end, uint64_t content_size) override;
  void publish() override;
  RangeSet read(Offset offset, MutableByteView output) override {
    return read_log(offset, output, OpenMode::kReadOnce);
  }
  RangeSet read_uncached(Offset offset, MutableByteView output) override {
    return read_log(offset, output, OpenMode::kReadUncached);
  }
  RangeSet read_content(uint64_t content_offset, MutableByteView output) override;
  bool has_damage_mark() override;
  bool has_changed_files() override;
  std::optional<uint64_t> compute_change_fingerprint() override;
  std::optional<LabelState> apply_announcement(const Announcement& announcement) override;
  std::shared_ptr<const ChunkBase> load_base() override;
  void release_memory() override;
  bool collect_garbage() override { return trash_collector_.delete_batch(); }

 private:
  /// What the next sync must cover, apart from the frame file.
  struct DirtyState {
    RangeSet entry_indexes;
    std::vector<Path> directories;
    RangeSet new_frame_ranges;  ///< In the frame file. Omits the frames of rewrite_frame().
  };
  struct UnflushedFrame {
    FrameLocation location;
    Bytes metadata;
    RangeSet entry_indexes;  ///< Of the files that were written.
    bool is_rewritten = false;
  };
  /// Used by the first group of FrameSink's functions, and after the last of them by publish().
  struct WriteState {
    VersionRecord record;        ///< Describes the committed frames.
    RangeSet possibly_unsynced;  ///< Frames that were stored before a failed sync.
    size_t finished_entry_count = 0;
    std::optional<TreeSnapshot> snapshot;  ///< Set from the commit of the manifest until publish().
    std::shared_ptr<const SeededContent> seeded_content;
    std::unique_ptr<ContentWriter> content_writer;  ///< Set from the manifest until the trailer. Thread-safe.
    std::vector<UnflushedFrame> unflushed_frames;
    std::optional<uint64_t> repaired_mark_size;
    bool is_resumed = false;           ///< An earlier pass has allocated files in the staging directory.
    bool has_unwatched_write = false;  ///< See ContentWriter. Set with the trailer.
    uint64_t damage_count = 0;         ///< Catalog::get_damage_count() at open().
  };

  uint64_t get_content_size() const { return manifest_->get_content_size(); }
  RangeSet read_log(Offset offset, MutableByteView output, OpenMode content_mode);
  void create_directories();
  /// True for an installed copy without a damage mark, which has not been written since its last successful sync.
  bool is_known_durable() const {
    const std::lock_guard lock(damage_mutex_);
    return is_installed_ && !write_state_.repaired_mark_size;
  }
  void evict_inherited_pages();
  void load_frame_index();
  void write_frame_metadata();
  void write_frame_file(Range file_range, ByteView bytes);
  bool has_valid_signature(const FrameLocation& location) const;
  /// Throws Error before the manifest is committed.
  TreeSnapshot& get_snapshot();
  const ContentTree& get_tree() { return get_snapshot().get_tree(); }
  Path get_content_directory() const;
  void commit_manifest(ByteView section);
  /// Removes what does not belong in the tree, and seeds it. If that is denied in an installed tree, requests a
  /// rebuild.
  SeededContent prepare_tree(const ContentTree& tree);
  /// Replaces the staged hard links that other processes change with copies. Each link that a job adds to the
  /// previous version's file would otherwise restart the verification.
  void unshare_changed_files(const ContentTree& tree);
  /// Tries to free `possible_size` bytes, and throws Error unless `required_size` are free.
  void require_free_space(uint64_t required_size, uint64_t possible_size);
  /// Applies the attributes of the files and links that end at or below `content_end`.
  void finish_entries(uint64_t content_end);
  void commit_trailer(ByteView section);
  void mark_directories_dirty();
  Path get_sync_failure_mark_path() const;
  void rewrite_frame(const FrameHeader& header);
  /// Lets `wait` see a cancellation after another transfer has replaced this one.
  void save_cancellation(bool is_cancelled);
  void discard_unsynced_frames(RangeSet file_ranges);
  bool has_new_damage_report() const { return catalog_.get_damage_count(transfer_.name) != write_state_.damage_count; }
  /// Throws ReverificationRequest if the staged files must not be installed as they are.
  void check_installation();
  /// True if the label's gate is open on a copy with the staged contents and permissions.
  bool has_equal_installed_copy();

  FileSystem& file_system_;
  Path data_directory_;
  DatasetLayout layout_;
  TransferIdentity transfer_;
  Verifier verifier_;
  std::optional<uint32_t> kept_version_count_;
  bool uses_hard_links_;
  uint64_t generation_ = 0;  ///< This and the next two are from the latest announcement.
  bool is_partial_ = false;
  bool allows_revoked_ = false;
  ContentHashes content_hashes_;
  bool is_run_committed_ = false;
  Path frame_file_path_;
  bool has_discarded_staged_copy_ = false;
  std::vector<size_t> changed_link_indexes_;  ///< TreeSnapshot::list_changed_hard_links() of the previous pass.
  size_t unsharing_count_ = 0;                ///< The passes that had such links.
  Catalog catalog_{file_system_, data_directory_};
  LabelRegister label_register_;
  VersionPublisher publisher_;
  VersionCleaner cleaner_;
  TrashCollector trash_collector_{file_system_, layout_};
  std::unique_ptr<SyncGroup> sync_group_;  ///< Set from open() until publish().
  WriteState write_state_;
  mutable std::mutex damage_mutex_;  ///< Guards WriteState::repaired_mark_size against write_content().
  std::atomic<uint64_t> seeded_byte_count_ = 0;

  /// Held exclusively to change the members below, and shared by read() and load_base(). The other
  /// functions need no lock to read them, because the pipeline orders them with every change.
  std::shared_mutex location_mutex_;
  std::shared_ptr<File> frame_file_;  ///< Null after publish(), so that an idle dataset has no descriptor.
  std::optional<OwnChunkIndex> own_index_;
  Bytes encoded_manifest_;
  std::shared_ptr<const Manifest> manifest_;  ///< Null before it is committed and after publish().
  bool is_installed_ = false;
  bool is_read_only_ = false;  ///< A standby that serves the files of another transfer of its version.
  std::vector<BaseVersion> bases_;

  std::mutex state_mutex_;  ///< Guards the members below.
  FrameIndex frame_index_;
  std::shared_ptr<const Manifest> cached_manifest_;  ///< For read().
  DirtyState dirty_;
  bool has_sync_failed_ = false;
};

}  // namespace treecast
