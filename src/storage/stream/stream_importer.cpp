#include "storage/stream/stream_importer.h"

#include <fmt/format.h>

#include "protocol/stream/retired_keys.h"
#include "storage/fs/file_operations.h"
#include "storage/log/trailer.h"
#include "storage/source/notice_journal.h"
#include "storage/stream/final_input.h"
#include "storage/stream/segment_cursor.h"
#include "treecast/error.h"

namespace treecast {
namespace {

static_assert(compute_header_size(kMaxStreamChunkCount, /*is_chained=*/true) <= kMaxStreamHeaderSize);

/// True if `files` has another frame in place of the one of the run `run_id` that ends at `end`.
bool has_other_frame(const SpoolFiles& files, Offset end, uint64_t run_id) {
  const std::optional<FrameHeader> header = find_header_before(files, end);
  return header && run_id != 0 && (header->get_log_end() != end || header->run_id != run_id);
}

}  // namespace

bool StreamImporter::can_resume(const Announcement& latest, std::span<const LogExtent> extents) const {
  const std::optional<SpoolCheckpoint> stored = load_stored_checkpoint(latest.transfer);
  const auto is_missing = [&](const LogExtent& extent) {
    return extent.retained.end > stored->synced_end.log_offset ||
           has_other_frame(get_stored_files(latest.transfer.id), extent.retained.end, extent.last_run_id);
  };
  return stored && !stored->is_rebuilt && state_.load_generation() >= latest.generation &&
         get_fence_generation(stored->take_overs) >= latest.get_branch_generation() &&
         std::ranges::none_of(extents, is_missing);
}

Offset StreamImporter::load_release_offset(const TransferIdentity& transfer) const {
  return load_stored_checkpoint(transfer).value_or(SpoolCheckpoint{}).release_offset;
}

bool StreamImporter::contradicts_import(const LogExtent& extent) const {
  return has_other_frame(get_files(), extent.retained.end, extent.last_run_id);
}

SpoolFiles StreamImporter::get_stored_files(TransferId transfer_id) const {
  return {state_.get_file_system(), get_transfer_directory(state_.get_directory(), transfer_id), transfer_id};
}

std::optional<SpoolCheckpoint> StreamImporter::load_stored_checkpoint(const TransferIdentity& transfer) const {
  const std::optional<TransferRecord>& stored = state_.get_transfer();
  if (!stored || stored->outcome != TransferOutcome::kUnfinished || stored->identity.id != transfer.id)
    return std::nullopt;
  const SpoolFiles files = get_stored_files(transfer.id);
  SpoolCheckpoint checkpoint = files.load_checkpoint();
  // After a power loss, the stored end may be below the synced frames.
  if (const std::vector<LogPosition> segments = files.list_segments(); !segments.empty())
    checkpoint.synced_end.log_offset = files.find_segment_end(segments.back());
  return checkpoint;
}

void StreamImporter::begin_import(const Announcement& fence) {
  transfer_ = fence.transfer;
  verifier_ = verifier_.with_retired_keys(fence.retired_keys);
  stream_.check_base_of(transfer_);
  const std::optional<TransferRecord>& stored = state_.get_transfer();
  if (stored && stored->outcome == TransferOutcome::kUnfinished && stored->identity.id != transfer_.id) {
    throw UsageError(fmt::format("--take-over: {:?} holds another unfinished stream than the members; remove it first",
                                 state_.get_directory().string()));
  }
  spool_.reset();
  remove_recursively(state_.get_file_system(), get_files().get_directory());
  create_directories(state_.get_file_system(), get_files().get_directory());
}

std::optional<Offset> StreamImporter::find_intact_frame(Offset offset, ByteView bytes) const {
  const std::optional<FrameHeader> header = find_intact_header(bytes, transfer_.id, offset, verifier_);
  return header ? std::optional(header->log_offset) : std::nullopt;
}

uint64_t StreamImporter::append_frames(Offset offset, ByteView bytes) {
  ByteView rest = bytes;
  while (const auto header = verify_frame_header(rest, transfer_.id, offset + bytes.size() - rest.size(), verifier_)) {
    const uint64_t size = header->get_log_end() - header->log_offset;
    if (size > rest.size() || !header->previous_checksum || (spool_ && header->previous_checksum != checksum_)) break;
    const ByteView frame = rest.first(size);
    if (!verify_frame_payload(*header, frame.subspan(header->get_header_size()))) break;
    if (!spool_) open_spool(get_begin_position(*header), *header->previous_checksum);
    spool_->write(end_, {&frame, 1});
    end_ = get_end_position(*header);
    checksum_ = compute_chained_checksum(*header);
    rest = rest.subspan(size);
  }
  return bytes.size() - rest.size();
}

// Until the generation is stored, the members refuse a resume from this state, and another take-over imports again.
void StreamImporter::commit_import(const Announcement& fence) {
  if (!spool_) open_spool({}, Digest{});  // The stream has no data yet.
  spool_->sync(end_);
  SpoolCheckpoint checkpoint = spool_->get_checkpoint();
  checkpoint.signing_key = request_.signer.get_public_key();
  checkpoint.retired_keys = fence.retired_keys;
  checkpoint.dropped_key_end = fence.dropped_key_end;
  limit_retired_keys(checkpoint, end_.log_offset);
  checkpoint.take_overs = append_take_over(fence.take_overs, {fence.generation, end_.log_offset, end_.content_offset});
  get_files().save_checkpoint(checkpoint);
  create_journal(state_.get_file_system(), get_files().get_directory(), encode_roster(stream_roster_));
  keep_unsent_input(checkpoint.take_overs);

  FileSystem& file_system = state_.get_file_system();
  const Path directory = get_transfer_directory(state_.get_directory(), transfer_.id);
  create_directories(file_system, directory);
  file_system.exchange(get_files().get_directory(), directory);
  file_system.sync_directory(directory.parent_path());
  TransferRecord record = request_.build_record(state_);
  record.identity = transfer_;
  state_.begin_transfer(std::move(record));
  state_.advance_generation(fence.generation);
}

void StreamImporter::keep_unsent_input(std::span<const TakeOver> take_overs) {
  const std::optional<SpoolCheckpoint> stored = load_stored_checkpoint(transfer_);
  const auto abandons_input = [&](const TakeOver& take_over) {
    return take_over.generation > get_fence_generation(stored->take_overs) &&
           take_over.offset < stored->synced_end.log_offset;
  };
  if (!stored) return;
  const SpoolFiles stored_files = get_stored_files(transfer_.id);
  const std::optional<FrameHeader> last_header = find_header_before(stored_files, stored->synced_end.log_offset);
  const bool is_forked = last_header && has_other_frame(get_files(), last_header->get_log_end(), last_header->run_id);
  FileSystem& file_system = state_.get_file_system();
  if (!is_forked && std::ranges::none_of(take_overs, abandons_input)) {
    // If the imported log is longer, a resumed producer has repeated these bytes.
    const std::optional<Bytes> final_input = read_file(file_system, FinalInput::get_path(stored_files.get_directory()));
    if (final_input && stored->synced_end.log_offset == end_.log_offset)
      replace_file(file_system, FinalInput::get_path(get_files().get_directory()), *final_input);
    return;
  }
  unsent_directory_ = state_.get_directory() / fmt::format("unsent-{}", take_overs.back().generation);
  const Path spool_directory = get_spool_directory(*unsent_directory_, transfer_.name);
  create_directories(file_system, spool_directory.parent_path());
  file_system.rename(get_transfer_directory(state_.get_directory(), transfer_.id), spool_directory);
  file_system.sync_directory(spool_directory.parent_path());
}

SpoolFiles StreamImporter::get_files() const {
  return {state_.get_file_system(), get_transfer_directory(state_.get_directory(), transfer_.id) += ".import",
          transfer_.id};
}

void StreamImporter::open_spool(LogPosition begin, const Digest& checksum) {
  end_ = begin;
  get_files().save_checkpoint({begin, begin, begin.log_offset, checksum});
  spool_.emplace(get_files(), transfer_.log_begin, verifier_, stream_.buffer_size).recover();
}

}  // namespace treecast
