#include "storage/source/dataset_pipeline.h"

#include <utility>

#include "storage/source/chunker.h"

namespace treecast {
namespace {

/// The chunks at the start of a block are hashed twice, which costs 1% at this size.
constexpr uint64_t kFramesPerBlock = 4;
/// For blocks and for comparisons. Keeps all threads of the pool busy.
constexpr size_t kMaxPendingJobCount = 16;
/// Leaves most of the disk's and the pool's time to the bytes that the members lack.
constexpr size_t kMaxBackgroundComparisonCount = 2;
/// A child that lags by more than this makes the sender read its parts again: 2 s at 1 Gbit/s.
constexpr size_t kCachedFrameCount = 256;

/// With the overhang of its last chunk, a block fills whole huge pages.
uint64_t compute_block_size(const FrameParameters& parameters) {
  return kFramesPerBlock * parameters.max_payload_size - compute_max_chunk_size(parameters.average_chunk_size);
}

}  // namespace

DatasetPipeline::DatasetPipeline(const SenderStore& state, const TransferRequest& request, SourceTree tree,
                                 bool omits_file_digests)
    : executors_(request.executors),
      block_size_(compute_block_size(request.frame_parameters)),
      average_chunk_size_(request.frame_parameters.average_chunk_size),
      log_(std::make_shared<DatasetLog>(state, request, std::move(tree))),
      status_{.produced_end = log_->get_content_begin(), .content_hashes = {.layout = log_->get_layout_hash()}},
      cache_(
          executors_.pool, request.frame_parameters.max_payload_size, kCachedFrameCount,
          [log = log_](Offset offset, MutableByteView output) { log->read(offset, output); },
          [this](Range, const std::string& message) { handle_read_error(message); }),
      digest_state_(omits_file_digests ? DigestState::kFinal : DigestState::kLoading) {
  cache_.get_available().insert({0, status_.produced_end});
}

void DatasetPipeline::start_production(const std::vector<TransferId>& base_ids) {
  if (has_unnamed_groups()) log_->check_base_groups(base_ids);
  unread_content_ = {0, get_manifest().get_content_size()};
  stage_ = Stage::kProducing;
  start_indexing(base_ids);
  advance();
}

void DatasetPipeline::set_read_ahead_end(Offset offset) {
  read_ahead_end_ = offset;
  advance();
}

void DatasetPipeline::set_resume_offset(Offset offset) {
  resume_offset_ = std::max(resume_offset_, offset);
  advance();
}

std::optional<Digest> DatasetPipeline::find_file_digest(size_t file_index) const {
  if (!status_.final_digest) return std::nullopt;
  if (digester_) return digester_->find_digest(file_index);
  return file_index < stored_digests_.size() ? std::optional(stored_digests_[file_index]) : std::nullopt;
}

// Its job precedes all others on the hash executor, so the digester exists before the first frame.
void DatasetPipeline::start_indexing(const std::vector<TransferId>& base_ids) {
  struct Index {
    std::vector<Digest> stored_digests;
    KnownFiles known_files;
  };
  jobs_.submit(
      executors_.hash,
      [this, base_ids, needs_digests = digest_state_ == DigestState::kLoading] {
        Index index;
        if (needs_digests) index.stored_digests = log_->load_file_digests();
        log_->index_bases(base_ids, needs_digests && index.stored_digests.empty() ? &index.known_files : nullptr);
        return index;
      },
      [this](Index index) {
        stored_digests_ = std::move(index.stored_digests);
        if (!stored_digests_.empty()) digest_state_ = DigestState::kFinal;
        if (digest_state_ == DigestState::kFinal) return;
        digester_.emplace(*log_, std::move(index.known_files), block_size_, executors_.pool,
                          std::bind_front(&DatasetPipeline::handle_digester_result, this));
        digest_state_ = DigestState::kHashing;
        save_file_digests();  // A log without content may be complete already.
      });
}

void DatasetPipeline::advance() {
  if (status_.error) return;
  if (stage_ == Stage::kProducing) {
    if (unread_content_.empty() || resume_offset_ <= std::max(restored_offset_, status_.produced_end)) {
      start_reads();
    } else if (pending_block_count_ == 0) {
      start_restoring();
    }
  }
  if (stage_ != Stage::kProducing && stage_ != Stage::kComparing) return;
  start_comparisons();
  if (!unread_content_.empty() || pending_block_count_ > 0 || pending_comparison_count_ > 0) return;
  if (stage_ == Stage::kProducing) return start_rescan();
  stage_ = Stage::kFinishing;
  jobs_.submit(
      executors_.sync, [this] { log_->finish(); }, [this] { publish_trailer(); });
}

void DatasetPipeline::start_reads() {
  while (!unread_content_.empty() && pending_block_count_ < kMaxPendingJobCount &&
         status_.produced_end + pending_block_count_ * block_size_ < read_ahead_end_) {
    ++pending_block_count_;
    const Range content = unread_content_.intersect({0, unread_content_.begin + block_size_});
    unread_content_.begin = content.end;
    PendingBlock& pending = reading_blocks_.emplace_back();
    pending.block = std::make_shared<ContentBlock>(get_manifest(), content, average_chunk_size_);
    jobs_.submit(
        executors_.pool,
        [this, block = pending.block, hashes_files = digest_state_ != DigestState::kFinal] {
          block->read_chunks(log_->create_reader());
          return hashes_files ? hash_contained_files(get_manifest(), block->get_piece(), block->get_chunks())
                              : std::vector<EntryDigest>();
        },
        [this, &pending](std::vector<EntryDigest> contained_files) {
          pending.contained_files = std::move(contained_files);
          start_framing();
        });
  }
}

void DatasetPipeline::start_framing() {
  for (; !reading_blocks_.empty() && reading_blocks_.front().contained_files; reading_blocks_.pop_front()) {
    PendingBlock& pending = reading_blocks_.front();
    jobs_.submit(
        executors_.hash, [this, block = pending.block] { return log_->frame_block(*block); },
        [this, block = pending.block, contained_files = std::move(*pending.contained_files)](FramedChunks framed) {
          --pending_block_count_;
          add_framed_chunks(framed);
          publish_frames(block->get_piece(), framed);
          if (digester_) digester_->add_piece(block->get_piece(), contained_files);
          advance();
        });
  }
}

void DatasetPipeline::start_restoring() {
  stage_ = Stage::kRestoring;
  jobs_.submit(
      executors_.hash, [this, end = resume_offset_] { return log_->restore_frames(end); },
      [this, end = resume_offset_](const FramedChunks& framed) {
        stage_ = Stage::kProducing;
        if (framed.frames.empty()) {
          restored_offset_ = end;
        } else {
          add_framed_chunks(framed);
          framed_pieces_.clear();
          uncompared_content_.insert(framed.content);
          unread_content_.begin = framed.content.end;
          cache_.get_available().insert({status_.produced_end, framed.frames.back().log_end});
          status_.produced_end = framed.frames.back().log_end;
        }
        advance();
      });
}

void DatasetPipeline::add_framed_chunks(const FramedChunks& framed) {
  for (const ContentFrame& frame : framed.frames) {
    repeated_.insert_all(frame.repeated_ranges);
    reusable_.insert_all(frame.repeated_ranges);
    reusable_.insert_all(frame.base_ranges);
  }
  if (digester_) digester_->add_chunk_lists(framed);
}

void DatasetPipeline::publish_frames(const ContentPiece& piece, FramedChunks& framed) {
  framed_pieces_.push_back(piece);
  // A reference keeps the whole block in memory, so a few changed chunks are copied instead.
  const bool is_mostly_sent = get_reusable().count_values({status_.produced_end, kMaxOffset}) <= block_size_ / 4;
  for (ContentFrame& frame : framed.frames) {
    publish_bytes(std::move(frame.encoded_header));
    for (const ContentPiece& holder : std::exchange(framed_pieces_, {piece})) {
      const SharedBytes memory = holder.slice(frame.content);
      is_mostly_sent ? cache_.append(status_.produced_end, memory) : cache_unskipped_bytes(memory);
      status_.produced_end += memory.bytes.size();
    }
  }
}

// Skipped bytes take no memory, so the source can be read far ahead while the link carries the changed ones.
void DatasetPipeline::cache_unskipped_bytes(const SharedBytes& memory) {
  const Range range{status_.produced_end, status_.produced_end + memory.bytes.size()};
  cache_.get_available().insert(range);
  for (Range gap{0, range.begin}; !(gap = get_reusable().find_first_gap({gap.end, range.end})).empty();) {
    const ByteView part = memory.bytes.subspan(gap.begin - range.begin, gap.size());
    cache_.append(gap.begin, Bytes(part.begin(), part.end()));
  }
}

void DatasetPipeline::start_comparisons() {
  const size_t max_count = unread_content_.empty() ? kMaxPendingJobCount : kMaxBackgroundComparisonCount;
  // The digester has seen untracked content already.
  const bool feeds_digester = digester_ && stage_ == Stage::kProducing;
  for (; !uncompared_content_.empty() && pending_comparison_count_ < max_count; ++pending_comparison_count_) {
    Range batch = uncompared_content_.get_ranges().front();
    batch.end = std::min(batch.end, batch.begin + block_size_);
    uncompared_content_.erase(batch);
    jobs_.submit(
        executors_.pool,
        [this, batch, feeds_digester] {
          ContentPiece piece = log_->reread_content(batch);
          if (!feeds_digester) piece = {};
          return std::pair(piece, hash_contained_files(get_manifest(), piece));
        },
        [this](const std::pair<ContentPiece, std::vector<EntryDigest>>& result) {
          --pending_comparison_count_;
          if (digester_) digester_->add_piece(result.first, result.second);
          advance();
        });
  }
}

void DatasetPipeline::start_rescan() {
  stage_ = Stage::kRescanning;
  jobs_.submit(
      executors_.background, [this] { return log_->check_entries(); },
      [this](RangeSet content) {
        stage_ = Stage::kComparing;
        uncompared_content_ = std::move(content);
        advance();
      });
}

void DatasetPipeline::publish_trailer() {
  if (status_.error) return;
  publish_bytes(log_->get_trailer_frames());
  status_.content_hashes = log_->get_content_hashes();
  status_.final_digest = log_->get_checksum();
  save_file_digests();
}

// Once the log is complete, a source that changes or fails costs only the file's digest.
void DatasetPipeline::handle_digester_result(const std::optional<std::string>& error) {
  std::optional<std::string>& first_error = status_.final_digest ? digest_error_ : status_.error;
  if (!first_error) first_error = error;
  save_file_digests();
}

void DatasetPipeline::save_file_digests() {
  if (digest_state_ != DigestState::kHashing || !status_.final_digest || !digester_->is_idle()) return;
  digest_state_ = digest_error_ ? DigestState::kFinal : DigestState::kSaving;
  if (digest_error_) return;
  std::vector<Digest> digests(get_manifest().count_files());
  for (size_t index = 0; index < digests.size(); ++index) digests[index] = digester_->find_digest(index).value();
  jobs_.submit(
      executors_.background,
      [this, digests = std::move(digests)]() mutable -> std::optional<std::string> {
        try {
          log_->save_file_digests(std::move(digests));
          return std::nullopt;
        } catch (const Error& error) {
          return error.what();
        }
      },
      [this](std::optional<std::string> error) {
        digest_error_ = std::move(error);
        digest_state_ = DigestState::kFinal;
      });
}

// As in a rollback, a released log makes the members look elsewhere.
void DatasetPipeline::handle_read_error(const std::string& message) {
  status_.error = message;
  if (!status_.final_digest) return;
  status_.release_offset = status_.produced_end;
  cache_.get_available().clear();
}

void DatasetPipeline::publish_bytes(Bytes bytes) {
  const Offset offset = status_.produced_end;
  status_.produced_end += bytes.size();
  cache_.append(offset, std::move(bytes));
}

}  // namespace treecast
