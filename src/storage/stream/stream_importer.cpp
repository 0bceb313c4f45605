#include "storage/stream/stream_importer.h"

#include <fmt/format.h>

#include "storage/fs/file_operations.h"
#include "storage/log/trailer.h"
#include "treecast/error.h"

namespace treecast {

static_assert(compute_header_size(kMaxStreamChunkCount, /*is_chained=*/true) <= kMaxStreamHeaderSize);

bool StreamImporter::begin_import(const Announcement& latest) {
  transfer_ = latest.transfer;
  verifier_ = verifier_.with_retired_keys(latest.retired_keys);
  stream_.check_base_of(transfer_);
  if (const auto& stored = state_.get_transfer(); stored && stored->outcome == TransferOutcome::kUnfinished) {
    if (stored->identity.id != transfer_.id) {
      throw UsageError(
          fmt::format("--take-over: {:?} holds another unfinished stream than the members; remove it first",
                      state_.get_directory().string()));
    }
    if (state_.load_generation() >= latest.generation) return false;
  }
  remove_recursively(state_.get_file_system(), get_files().get_directory());
  create_directories(state_.get_file_system(), get_files().get_directory());
  return true;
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
  spool_->sync(end_);
  SpoolCheckpoint checkpoint = spool_->get_checkpoint();
  checkpoint.retired_keys = fence.retired_keys;
  checkpoint.take_overs = append_take_over(fence.take_overs, {fence.generation, end_.log_offset, end_.content_offset});
  get_files().save_checkpoint(checkpoint);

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
