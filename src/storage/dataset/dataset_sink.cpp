#include "storage/dataset/dataset_sink.h"

#include <malloc.h>

#include <numeric>

#include <utility>

#include "storage/dataset/boot_id.h"
#include "storage/dataset/disk_space.h"
#include "storage/dataset/entry_access.h"
#include "storage/dataset/hard_link_breaker.h"
#include "storage/dataset/snapshot_file.h"
#include "storage/dataset/state_file.h"
#include "storage/dataset/tree_seeder.h"
#include "storage/dataset/version_checker.h"
#include "storage/dataset/version_locks.h"
#include "storage/dataset/version_rebuilder.h"
#include "storage/fs/bad_blocks.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/pieces.h"
#include "storage/log/trailer.h"

namespace treecast {

DatasetSink::DatasetSink(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer,
                         Verifier verifier, std::optional<uint32_t> kept_version_count, bool uses_hard_links)
    : file_system_(file_system),
      data_directory_(data_directory),
      layout_(data_directory, transfer.name),
      transfer_(transfer),
      verifier_(std::move(verifier)),
      kept_version_count_(kept_version_count),
      uses_hard_links_(uses_hard_links),
      frame_file_path_(DatasetLayout::get_frame_file_path(layout_.get_log_directory(transfer.id))),
      label_register_(file_system, data_directory, transfer.name, transfer.version),
      publisher_(file_system, data_directory, transfer, /*is_standby=*/!kept_version_count),
      cleaner_(file_system, data_directory, transfer) {}

StoredLog DatasetSink::open() {
  const std::scoped_lock lock(location_mutex_, state_mutex_);
  is_installed_ = publisher_.is_installed();
  if (write_state_.snapshot && !is_installed_) changed_link_indexes_ = write_state_.snapshot->list_changed_hard_links();
  encoded_manifest_.clear();
  manifest_ = cached_manifest_ = nullptr;
  // The type is named, because GCC 12 destroys a nested braced aggregate twice if a later initializer throws.
  write_state_ = {.record = VersionRecord{.transfer = transfer_},
                  .repaired_mark_size = publisher_.get_damage_mark_size(),
                  .damage_count = catalog_.get_damage_count(transfer_.name)};
  dirty_.entry_indexes.clear();
  create_directories();
  if (!sync_group_) {
    evict_inherited_pages();
    sync_group_ = file_system_.create_sync_group(layout_.get_log_directory(transfer_.id));
  }
  frame_file_ = file_system_.open_file(frame_file_path_, OpenMode::kWritePrivate);
  // Re-verification reads the headers through this descriptor.
  frame_file_->evict_cache(kMaxOffset);
  load_frame_index();
  if (kept_version_count_) cleaner_.retire_logs(1, is_partial_);
  own_index_.emplace(frame_file_);
  bases_ = cleaner_.list_bases();
  if (publisher_.is_rebuild_requested()) {
    bases_.insert(bases_.begin(), {layout_.get_log_directory(transfer_.id), publisher_.get_version_directory()});
  }

  StoredLog log{
      .trimmed = {0, transfer_.log_begin}, .has_base = !bases_.empty(), .is_current = publisher_.is_current()};
  for (const FrameLocation& frame : frame_index_.find_frames()) log.stored.insert(frame.log_range);
  log.stored.erase(log.trimmed);
  if (file_system_.get_status(get_sync_failure_mark_path())) write_state_.possibly_unsynced = log.stored;
  const std::optional<VersionRecord> record = publisher_.load_version_record();
  is_read_only_ = is_installed_ && !kept_version_count_ && record && record->transfer.id != transfer_.id;
  if (record && !log.stored.contains({transfer_.log_begin, record->log_size})) mark_damaged();
  return log;
}

void DatasetSink::create_directories() {
  std::vector<Path> chain{data_directory_, DatasetLayout::get_datasets_directory(data_directory_), layout_.get_root(),
                          layout_.get_logs_directory(), layout_.get_log_directory(transfer_.id)};
  for (const Path& directory : chain) file_system_.create_directory(directory);
  file_system_.create_directory(layout_.get_versions_directory());
  file_system_.create_directory(layout_.get_labels_directory());
  if (!is_installed_) {
    if (!file_system_.get_status(layout_.get_damage_counter_path())) {
      file_system_.open_file(layout_.get_damage_counter_path(), OpenMode::kWrite);
    }
    file_system_.create_directory(publisher_.get_staging_directory());
    // Entries get the source's modes only when they are complete.
    set_directory_permissions(file_system_, publisher_.get_staging_directory(), 0700);
  }
  dirty_.directories = std::move(chain);
}

// The write-back of an earlier process's pages may have failed while no descriptor was open to report it. Such pages
// stay in the page cache, where they would pass re-verification.
void DatasetSink::evict_inherited_pages() {
  if (is_known_durable() || !file_system_.get_status(frame_file_path_)) return;
  file_system_.evict_cached_files(layout_.get_log_directory(transfer_.id));
  if (is_installed_) file_system_.evict_cached_files(get_content_directory());
}

void DatasetSink::load_frame_index() {
  frame_index_ = {};
  scan_frame_file(*frame_file_,
                  [&](const FrameHeader& header, ByteView) { frame_index_.insert(FrameLocation(header)); });
  // The end of the last frame must be a true frame boundary.
  while (frame_index_.find_last() && !has_valid_signature(*frame_index_.find_last())) {
    frame_index_.remove_last();
  }
}

bool DatasetSink::has_valid_signature(const FrameLocation& location) const {
  Bytes bytes(location.get_file_range().size());
  frame_file_->read(location.get_file_range().begin, bytes);
  return verify_frame_header(bytes, transfer_.id, location.log_range.begin, verifier_).has_value();
}

TreeSnapshot& DatasetSink::get_snapshot() {
  if (!manifest_) throw Error(fmt::format("the log of dataset {} has no manifest before its content", transfer_.name));
  return write_state_.snapshot.value();
}

Path DatasetSink::get_content_directory() const {
  return is_installed_ ? publisher_.get_version_directory() : publisher_.get_staging_directory();
}

FrameSink::WriteResult DatasetSink::write(const FrameHeader& header, std::span<const ByteView> pieces, Offset) {
  write_header(header, pieces, {{header.content_offset, header.get_content_end()}});
  return {};
}

void DatasetSink::write_content(uint64_t content_offset, std::span<const ByteView> pieces, const RangeSet& changed) {
  if (!write_state_.content_writer)
    throw Error(fmt::format("the log of dataset {} has content outside its manifest and trailer", transfer_.name));
  mark_damaged();
  write_state_.content_writer->write(content_offset, pieces, changed);
}

void DatasetSink::write_header(const FrameHeader& header, std::span<const ByteView> pieces, const RangeSet& changed) {
  mark_damaged();
  UnflushedFrame frame{FrameLocation(header)};
  for (const auto [begin, end] : changed.get_ranges())
    frame.entry_indexes.insert({manifest_->find_entry_index(begin), manifest_->find_entry_index(end - 1) + 1});
  append_pieces(slice_pieces(pieces, {0, frame.location.get_metadata_range().size()}), frame.metadata);
  write_state_.unflushed_frames.push_back(std::move(frame));
}

// Content comes first, so that the sync which takes a frame's entry of new_frame_ranges also covers its content.
void DatasetSink::flush() {
  for (const UnflushedFrame& frame : write_state_.unflushed_frames) {
    const uint64_t begin = frame.location.content_offset;
    if (write_state_.content_writer)
      write_state_.content_writer->flush({begin, begin + frame.location.get_content_range().size()});
  }
  if (write_state_.unflushed_frames.empty()) return;
  sync_group_->track_write(frame_file_path_, [this] { write_frame_metadata(); });
}

void DatasetSink::write_frame_metadata() {
  const std::lock_guard lock(state_mutex_);
  for (const UnflushedFrame& frame : std::exchange(write_state_.unflushed_frames, {})) {
    if (has_sync_failed_) throw Error(fmt::format("cannot write {} after a failed sync", frame_file_path_.string()));
    if (!frame.is_rewritten) dirty_.new_frame_ranges.insert(frame.location.get_file_range());
    write_frame_file(frame.location.get_file_range(), frame.metadata);
    frame_index_.insert(frame.location);
    // Frames beyond a gap are synced long before their commit.
    dirty_.entry_indexes.insert_all(frame.entry_indexes);
  }
}

void DatasetSink::write_frame_file(Range file_range, ByteView bytes) try {
  frame_file_->write(file_range.begin, bytes);
} catch (const IoError& error) {
  if (!is_caused_by_bad_block(error, file_system_, frame_file_path_, file_range)) throw;
  const Path copy_path = Path(frame_file_path_).replace_filename(".frames.tmp");
  file_system_.remove(copy_path);
  copy_contents(*file_system_.open_file(frame_file_path_, OpenMode::kReadUncached),
                *file_system_.open_file(copy_path, OpenMode::kWritePrivate), frame_file_->get_status().size,
                /*verified_size=*/0);
  file_system_.rename(copy_path, frame_file_path_);
  throw StoredDataChangedError(frame_file_path_);
}

Path DatasetSink::get_sync_failure_mark_path() const { return layout_.get_log_directory(transfer_.id) / "sync-failed"; }

void DatasetSink::rewrite_frame(const FrameHeader& header) {
  Bytes frame(header.get_log_end() - header.log_offset);
  const bool is_intact = read(header.log_offset, frame).empty() &&
                         verify_frame_header(frame, transfer_.id, header.log_offset, verifier_) &&
                         verify_frame_payload(header, ByteView(frame).subspan(header.get_header_size()));
  if (!is_intact) throw Error(fmt::format("the frame at log offset {} changed after a failed sync", header.log_offset));
  // No transfer writes to a hard-linked file, so none of its pages can be unsynced.
  RangeSet unlinked;
  for (Range rest{header.content_offset, header.get_content_end()}; !rest.empty();) {
    const Range gap = write_state_.seeded_content->hard_linked.find_first_gap(rest);
    unlinked.insert(gap);
    rest.begin = gap.empty() ? rest.end : gap.end;
  }
  if (!unlinked.empty())
    write_content(header.content_offset, std::array{ByteView(frame).subspan(header.get_header_size())}, unlinked);
  write_header(header, std::array{ByteView(frame)}, unlinked);
  write_state_.unflushed_frames.back().is_rewritten = true;
  flush();
}

void DatasetSink::commit(const FrameHeader& header, ByteView section) {
  if (!is_known_durable() && write_state_.possibly_unsynced.contains_value(header.log_offset)) rewrite_frame(header);
  VersionRecord& record = write_state_.record;
  record.checksum = extend_checksum(record.checksum, header);
  record.log_size = header.get_log_end();
  record.content_size = header.get_content_end();
  if (header.kind == FrameKind::kManifest && header.is_section_end) commit_manifest(section);
  if (write_state_.content_writer) write_state_.content_writer->set_committed_end(record.content_size);
  if (header.kind == FrameKind::kContent) finish_entries(record.content_size);
  if (header.kind == FrameKind::kTrailer && header.is_section_end) commit_trailer(section);
}

void DatasetSink::commit_manifest(ByteView section) {
  write_state_.record.manifest_checksum = write_state_.record.checksum;
  std::optional<Manifest> manifest = decode_manifest(section);
  if (!manifest) {
    throw Error(
        fmt::format("the manifest of dataset {} is malformed, or has a path that leaves the dataset", transfer_.name));
  }
  const ContentTree tree =
      create_published_tree(file_system_, layout_, transfer_.id, get_content_directory(), std::move(*manifest));
  {
    const std::scoped_lock lock(location_mutex_, state_mutex_);
    encoded_manifest_.assign(section.begin(), section.end());
    manifest_ = cached_manifest_ = tree.share_manifest();
  }
  write_state_.snapshot.emplace(tree);
  write_state_.content_writer = std::make_unique<ContentWriter>(get_snapshot(), *sync_group_);
  const auto content = std::make_shared<SeededContent>(prepare_tree(tree));
  write_state_.seeded_content = content;
  // How much of a changed file stays shared is not known yet.
  require_free_space(get_content_size() - content->all.count_values(),
                     get_content_size() - content->unchanged.count_values());
  tree.create_entries();
  // Stored and seeded content is verified only after this commit.
  if (!content->all.empty()) get_snapshot().record_all_entries();
  mark_directories_dirty();
}

SeededContent DatasetSink::prepare_tree(const ContentTree& tree) try {
  const bool is_rebuild = !is_installed_ && publisher_.is_rebuild_requested();
  if (!is_installed_ && !is_rebuild && file_system_.list_directory(tree.get_root()).empty()) {
    return seed_empty_tree(get_snapshot(), bases_, uses_hard_links_, seeded_byte_count_);
  }
  if (!is_read_only_) tree.prepare_repair(/*is_damaged=*/write_state_.repaired_mark_size.has_value());
  if (const std::vector<TreeDifference> differences = tree.find_differences(); !differences.empty()) {
    mark_damaged();
    tree.remove_differences(differences);
    seed_tree(tree, bases_, uses_hard_links_, seeded_byte_count_);
  }
  if (is_rebuild) {
    // The neighbours may be rebuilding too, and then serve only their staged files.
    const uint64_t missing_size = get_content_size() - find_seeded_ranges(tree).all.count_values();
    require_free_space(missing_size, missing_size);
    copy_missing_files(tree, publisher_.get_version_directory(), seeded_byte_count_);
  }
  write_state_.is_resumed = !is_installed_;
  if (!is_installed_) unshare_changed_files(tree);
  if (is_installed_ && !is_read_only_) replace_pinned_files(tree);
  if (!is_known_durable() && !is_read_only_) tree.rewrite_file_sizes();
  return find_seeded_ranges(tree);
} catch (const IoError& error) {
  // Another user's directory can be neither emptied nor moved out of the tree.
  if (!is_permission_error(error.error_number) || !is_installed_ || is_read_only_) throw;
  if (file_system_.get_status(publisher_.get_staging_directory()) && !cleaner_.retire_staging_directory())
    move_held_copy(file_system_, layout_, transfer_.version, transfer_.id);
  mark_damaged();
  publisher_.request_rebuild();
  throw StoredDataChangedError(tree.get_root());
}

void DatasetSink::unshare_changed_files(const ContentTree& tree) {
  constexpr size_t kMaxPartialUnsharingCount = 2;
  std::vector<size_t> indexes = std::exchange(changed_link_indexes_, {});
  if (indexes.empty()) return;
  // If jobs link other files each time, the last pass before the replica fails shares none.
  if (++unsharing_count_ > kMaxPartialUnsharingCount &&
      !is_disk_nearly_full(file_system_, layout_.get_root(), get_content_size(), /*inode_count=*/0)) {
    indexes.resize(manifest_->entries.size());
    std::iota(indexes.begin(), indexes.end(), 0);
  }
  for (const size_t index : indexes) {
    const ManifestEntry& entry = manifest_->entries[index];
    if (entry.size == 0 || tree.get_status(index).value_or(FileStatus()).link_count == 1) continue;
    replace_with_unverified_copy(tree, entry);
    seeded_byte_count_ += entry.size;
  }
}

void DatasetSink::require_free_space(uint64_t required_size, uint64_t possible_size) {
  // Counting the stored entries reads every directory.
  if (!is_disk_nearly_full(file_system_, layout_.get_root(), possible_size, manifest_->entries.size())) return;
  const uint64_t inode_count = Range{get_tree().count_stored_entries(), manifest_->entries.size()}.size();
  const auto is_nearly_full = [&] {
    return is_disk_nearly_full(file_system_, layout_.get_root(), possible_size, inode_count);
  };
  if (!is_nearly_full()) return;
  if (kept_version_count_) cleaner_.retire_logs(0);
  while (is_nearly_full() && trash_collector_.delete_batch()) continue;
  require_disk_space(file_system_, layout_.get_root(), required_size, inode_count);
}

void DatasetSink::finish_entries(uint64_t content_end) {
  TreeSnapshot& snapshot = get_snapshot();
  const std::vector<ManifestEntry>& entries = manifest_->entries;
  size_t& index = write_state_.finished_entry_count;
  RangeSet dirty_indexes;
  for (; index < entries.size() && entries[index].get_content_end() <= content_end; ++index) {
    // Zeros that were verified in an allocated file were never written, and only a write makes holes.
    if (write_state_.is_resumed && entries[index].size >= kMinAllocatedFileSize)
      snapshot.release_unwritten_blocks(index);
    // The sync of its directory stores a new hard link that needs no other change.
    const bool is_final_link = snapshot.is_finished(index) &&
                               write_state_.seeded_content->hard_linked.contains_value(entries[index].content_offset);
    if (!is_final_link) dirty_indexes.insert_value(index);
    if (entries[index].type != EntryType::kDirectory) snapshot.finish_entry(index);
  }
  if (index < entries.size() && entries[index].content_offset < content_end) dirty_indexes.insert_value(index);
  const std::lock_guard lock(state_mutex_);
  dirty_.entry_indexes.insert_all(dirty_indexes);
}

void DatasetSink::commit_trailer(ByteView section) {
  const ContentTree tree = get_tree();
  VersionRecord& record = write_state_.record;
  const std::optional<Trailer> trailer = decode<Trailer>(section);
  if (!trailer || trailer->checksum != record.checksum || record.content_size != manifest_->get_content_size()) {
    throw Error(fmt::format("the checksum or size of dataset {}, version {}, differs from the sender's", transfer_.name,
                            transfer_.version));
  }
  record.file_count = manifest_->count_files();
  write_state_.has_unwatched_write = write_state_.content_writer && write_state_.content_writer->has_unwatched_write();
  write_state_.content_writer.reset();
  finish_entries(record.content_size);
  for (size_t index = 0; index < manifest_->entries.size(); ++index) {
    if (manifest_->entries[index].type == EntryType::kDirectory) get_snapshot().finish_entry(index);
  }
  tree.apply_root_access(/*is_movable=*/!is_installed_);
  try {
    save_verification_boot_id(file_system_, layout_, transfer_.id);
  } catch (const IoError& error) {
    // An intact version is still served from a full disk, and `wait` hashes it itself.
    if (!is_known_durable() || (error.error_number != ENOSPC && error.error_number != EDQUOT)) throw;
  }
  mark_directories_dirty();
}

void DatasetSink::mark_directories_dirty() {
  const std::lock_guard lock(state_mutex_);
  for (size_t index = 0; index < manifest_->entries.size(); ++index) {
    if (manifest_->entries[index].type == EntryType::kDirectory) dirty_.entry_indexes.insert_value(index);
  }
  dirty_.directories.push_back(get_content_directory());
}

void DatasetSink::mark_damaged() {
  if (is_read_only_) {
    // The damage may be in this log alone. With a staging directory, the next open() starts a separate copy.
    file_system_.create_directory(publisher_.get_staging_directory());
    throw StoredDataChangedError(frame_file_path_);
  }
  const std::lock_guard lock(damage_mutex_);
  if (is_installed_ && !write_state_.repaired_mark_size) write_state_.repaired_mark_size = publisher_.mark_damaged();
}

void DatasetSink::sync(Offset, uint64_t) {
  std::unique_lock lock(state_mutex_);
  const DirtyState dirty = std::exchange(dirty_, {});
  lock.unlock();

  std::vector<Path> paths;
  if (!dirty.entry_indexes.empty()) paths = get_tree().list_sync_paths(dirty.entry_indexes);
  paths.push_back(frame_file_path_);
  paths.insert(paths.end(), dirty.directories.begin(), dirty.directories.end());
  try {
    sync_group_->sync(paths);
  } catch (const Error&) {
    discard_unsynced_frames(dirty.new_frame_ranges);
    throw;
  }
}

// After a failed sync, the page cache can hold pages that are marked clean but are not on the disk. They would pass
// re-verification, so the frames concerned are removed, to be fetched and written again. Frames that an earlier sink
// left may be unsynced too, but may also have been claimed. The mark has them rewritten in place instead.
void DatasetSink::discard_unsynced_frames(RangeSet file_ranges) {
  const std::lock_guard lock(state_mutex_);
  has_sync_failed_ = true;
  file_ranges.insert_all(dirty_.new_frame_ranges);
  std::vector<Range> ranges = file_ranges.get_ranges();
  std::ranges::reverse(ranges);
  for (const Range range : ranges) {
    const uint64_t size = frame_file_->get_status().size;
    if (range.end >= size) {
      frame_file_->resize(std::min(range.begin, size));
    } else {
      frame_file_->write(range.begin, Bytes(range.size()));
    }
  }
  file_system_.open_file(get_sync_failure_mark_path(), OpenMode::kWrite);
}

void DatasetSink::save_cancellation(bool is_cancelled) try {
  const Path path = layout_.get_cancellation_mark_path(transfer_.version);
  if (file_system_.get_status(path).has_value() == is_cancelled) return;
  if (!is_cancelled) return file_system_.remove(path);
  treecast::create_directories(file_system_, path.parent_path());
  file_system_.open_file(path, OpenMode::kWrite);
} catch (const IoError&) {
  if (!is_cancelled) throw;  // On a full disk, only the status shows the cancellation.
}

std::optional<LabelState> DatasetSink::apply_announcement(const Announcement& announcement) {
  generation_ = announcement.generation;
  allows_revoked_ = announcement.allows_revoked;
  is_run_committed_ = announcement.is_label_committed();
  if (announcement.binding) content_hashes_ = announcement.binding->value.content_hashes;
  is_partial_ = announcement.scope == TransferScope::kPartial;
  save_cancellation(announcement.phase == TransferPhase::kCancelled);
  return label_register_.apply_binding(announcement.binding);
}

void DatasetSink::publish() {
  write_state_.record.generation = generation_;
  write_state_.record.allows_revoked = allows_revoked_;
  write_state_.record.content_hashes = content_hashes_;
  // A sender that reaches only a minority may not know the revocation.
  DesiredState state;
  try {
    state = load_intact_state_file(file_system_, data_directory_, transfer_.get_slot_name());
  } catch (const Error&) {
    if (!publisher_.is_current()) throw;  // The current version has passed this check before.
  }
  for (const LabelEntry& entry : state.labels) {
    if (!revokes_contents(entry, write_state_.record)) continue;
    // Only the commit says whether the contents are allowed, and a member confirms its current version before that.
    if (!is_run_committed_ && is_installed_ && publisher_.is_current()) break;
    throw VersionConflictError(
        fmt::format("version {} has the contents of version {}, which was revoked", transfer_.version, entry.label));
  }
  label_register_.check_publication(write_state_.record.checksum);
  // The rewritten frames are synced. With the mark, another pass would write them again.
  file_system_.remove(get_sync_failure_mark_path());
  if (write_state_.has_unwatched_write) throw ReverificationRequest();
  if (!is_installed_) check_installation();
  get_snapshot().require_unchanged_tree();
  get_snapshot().save(layout_.get_snapshot_path(transfer_.id));
  set_metadata_readers(file_system_, frame_file_path_, *manifest_,
                       find_metadata_readers(*manifest_, MetadataScope::kNamesAndDigests));
  bool was_exchanged = false;
  if (!is_installed_) {
    publisher_.prepare_installation(write_state_.record);
    const std::lock_guard lock(location_mutex_);
    publisher_.install_directory();
    is_installed_ = true;
    ContentTree(file_system_, get_content_directory(), manifest_).apply_root_access(/*is_movable=*/false);
    file_system_.sync_paths(std::array{get_content_directory()});
    write_state_.repaired_mark_size = publisher_.get_damage_mark_size();
    // Whoever reports damage from now on finds this version in the catalog. Its gate is still closed.
    was_exchanged = file_system_.get_status(publisher_.get_staging_directory()).has_value();
    if (!was_exchanged && has_new_damage_report()) throw ReverificationRequest();
  }
  if (!is_read_only_) publisher_.activate_version(write_state_.record, write_state_.repaired_mark_size);
  // After an exchange, the catalog has this transfer only since the activation.
  if (was_exchanged && has_new_damage_report()) {
    catalog_.mark_damaged(transfer_.name, transfer_.version, /*raises_count=*/false);
    throw ReverificationRequest();
  }
  if (kept_version_count_) {
    cleaner_.retire_versions(*kept_version_count_, is_partial_);
    cleaner_.retire_logs(0, is_partial_);
  }
  const std::lock_guard lock(location_mutex_);
  manifest_.reset();
  write_state_.snapshot.reset();
  write_state_.seeded_content.reset();
  own_index_.reset();
  frame_file_.reset();
  sync_group_.reset();
}

void DatasetSink::check_installation() {
  // The staged files may share the storage in which the damage was found.
  if (has_new_damage_report()) throw ReverificationRequest();
  // An exchange would close the gate for a moment. Without a staging directory, open() selects the installed copy.
  if (!has_discarded_staged_copy_ && has_equal_installed_copy() && cleaner_.retire_staging_directory()) {
    has_discarded_staged_copy_ = true;
    throw ReverificationRequest();
  }
}

bool DatasetSink::has_equal_installed_copy() {
  const auto version = catalog_.find_usable_version(transfer_.name, transfer_.version, write_state_.record.checksum);
  if (!version || TreeSnapshot::find_changed_path(file_system_, data_directory_, *version)) return false;
  const auto snapshot = load_snapshot(file_system_, layout_.get_snapshot_path(version->record.transfer.id));
  return snapshot && snapshot->manifest == *manifest_;
}

bool DatasetSink::has_damage_mark() {
  const std::optional<PublishedVersion> version = catalog_.find_version(transfer_.name, transfer_.version);
  // Catalog::mark_damaged() deletes the snapshot if it cannot store the mark.
  return !version || version->is_damaged ||
         !file_system_.get_status(layout_.get_snapshot_path(version->record.transfer.id)) ||
         (kept_version_count_ && !file_system_.get_status(layout_.get_current_link()));
}

bool DatasetSink::has_changed_files() {
  const auto label = kept_version_count_ ? std::nullopt : std::optional(transfer_.version);
  const auto version = catalog_.find_usable_version(transfer_.name, label);
  return !version || (kept_version_count_ ? version->record.transfer != transfer_ : !publisher_.is_installed()) ||
         needs_new_snapshot(file_system_, data_directory_, *version) ||
         !VersionChecker(file_system_, data_directory_, *version).check_structure().empty();
}

std::optional<uint64_t> DatasetSink::compute_change_fingerprint() try {
  std::shared_lock lock(location_mutex_);
  const Path directory = get_content_directory();
  lock.unlock();
  return sum_change_times(file_system_, directory);
} catch (const Error&) {
  return 0;  // Unreadable files count as changed.
}

void DatasetSink::release_memory() {
  std::unique_lock lock(state_mutex_);
  cached_manifest_.reset();
  lock.unlock();
  malloc_trim(0);
}

RangeSet DatasetSink::read_log(Offset offset, MutableByteView output, OpenMode content_mode) {
  const Range range{offset, offset + output.size()};
  const std::shared_lock location_lock(location_mutex_);
  std::unique_lock state_lock(state_mutex_);
  const std::vector<FrameLocation> frames = frame_index_.find_frames(range);
  if (!cached_manifest_ && !encoded_manifest_.empty()) {
    cached_manifest_ = std::make_shared<Manifest>(decode_manifest(encoded_manifest_).value());
  }
  const std::shared_ptr<const Manifest> manifest = cached_manifest_;
  state_lock.unlock();

  const std::shared_ptr<File> frame_file =
      frame_file_ ? frame_file_ : file_system_.open_file(frame_file_path_, OpenMode::kRead);
  RangeSet unreadable{range};
  const auto get_output = [&](Range part) { return output.subspan(part.begin - offset, part.size()); };
  for (const FrameLocation& frame : frames) {
    if (const Range part = range.intersect(frame.get_metadata_range()); !part.empty()) {
      unreadable.erase(
          {part.begin, part.begin + frame_file->read(part.begin - frame.content_offset, get_output(part))});
    }
    if (const Range part = range.intersect(frame.get_content_range()); !part.empty() && manifest) {
      const RangeSet failed =
          ContentTree(file_system_, get_content_directory(), manifest)
              .read(frame.content_offset + (part.begin - frame.content_begin), get_output(part), content_mode);
      unreadable.erase(part);
      for (const Range gap : failed.get_ranges()) unreadable.insert({part.begin + gap.begin, part.begin + gap.end});
    }
  }
  return unreadable;
}

RangeSet DatasetSink::read_content(uint64_t content_offset, MutableByteView output) {
  const std::shared_lock lock(location_mutex_);
  if (!manifest_) return {{0, output.size()}};
  return ContentTree(file_system_, get_content_directory(), manifest_)
      .read(content_offset, output, OpenMode::kReadUncached);
}

ChunkLocations DatasetSink::locate_stored_chunks(const FrameHeader& header) {
  const std::shared_lock lock(location_mutex_);
  return own_index_ ? own_index_->locate_chunks(header) : ChunkLocations(header.chunks.size());
}

std::shared_ptr<const ChunkBase> DatasetSink::load_base() {
  std::shared_lock lock(location_mutex_);
  const std::vector<BaseVersion> bases = bases_;
  lock.unlock();
  return std::make_shared<ChunkIndex>(file_system_, bases);
}

}  // namespace treecast
