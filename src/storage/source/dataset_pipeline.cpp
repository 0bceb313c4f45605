#include "storage/source/dataset_pipeline.h"

#include <utility>

#include "storage/source/content_hashes.h"

namespace treecast {
namespace {

/// The chunks at the start of a block are hashed twice, which costs 1% at this size.
constexpr uint64_t kFramesPerBlock = 4;
/// For blocks and for content checks. Keeps all threads of the pool busy.
constexpr size_t kMaxPendingJobCount = 16;

}  // namespace

DatasetPipeline::DatasetPipeline(const SenderStore& state, const TransferRequest& request, SourceTree tree)
    : executors_(request.executors),
      block_size_(kFramesPerBlock * request.frame_parameters.max_payload_size),
      average_chunk_size_(request.frame_parameters.average_chunk_size),
      status_{.content_hashes = {.layout = compute_layout_hash(tree.manifest)}},
      log_(std::make_shared<DatasetLog>(state, request, std::move(tree))),
      cache_(
          executors_.read, request.frame_parameters.max_payload_size,
          [log = log_](Offset offset, MutableByteView output) { log->read(offset, output); },
          [this](Range, const std::string& message) { handle_read_error(message); }),
      digester_(*log_, block_size_, executors_.pool, status_.error, [this] { start_final_check(); }) {
  status_.produced_end = log_->get_content_begin();
  cache_.get_available().insert({0, status_.produced_end});
}

void DatasetPipeline::start_production(const std::vector<TransferId>& base_ids) {
  if (has_unnamed_groups()) log_->check_base_groups(base_ids);
  unread_content_ = {0, get_manifest().get_content_size()};
  start_reads();
  jobs_.submit(
      executors_.hash, [this, base_ids] { return log_->index_bases(base_ids); },
      [this](KnownFiles known_files) { digester_.set_known_files(std::move(known_files)); });
  start_final_check();
}

void DatasetPipeline::set_read_ahead_end(Offset offset) {
  read_ahead_end_ = offset;
  start_reads();
}

const std::vector<Digest>& DatasetPipeline::get_file_digests() const {
  static const std::vector<Digest> no_digests;
  return status_.final_digest ? log_->get_trailer().file_digests : no_digests;
}

DatasetPipeline::BlockPointer DatasetPipeline::create_block(Range content) {
  Bytes buffer;
  if (!spare_buffers_->empty()) {
    buffer = std::move(spare_buffers_->back());
    spare_buffers_->pop_back();
  }
  // Executors destroy a job's functions on the event loop, so the deleter runs there.
  return {new ContentBlock(get_manifest(), content, average_chunk_size_, std::move(buffer)),
          [spare_buffers = spare_buffers_](ContentBlock* block) {
            if (spare_buffers->size() < kMaxPendingJobCount) spare_buffers->push_back(block->release_buffer());
            delete block;
          }};
}

void DatasetPipeline::start_reads() {
  while (!unread_content_.empty() && !status_.error && pending_block_count_ < kMaxPendingJobCount &&
         status_.produced_end + pending_block_count_ * block_size_ < read_ahead_end_) {
    ++pending_block_count_;
    const Range content = unread_content_.intersect({0, unread_content_.begin + block_size_});
    unread_content_.begin = content.end;
    PendingBlock& pending = reading_blocks_.emplace_back(PendingBlock{create_block(content)});
    jobs_.submit(
        executors_.pool, [this, block = pending.block] { block->read_chunks(log_->create_reader()); },
        [this, &pending] {
          pending.is_read = true;
          start_framing();
        });
  }
}

void DatasetPipeline::start_framing() {
  for (; !reading_blocks_.empty() && reading_blocks_.front().is_read; reading_blocks_.pop_front()) {
    const BlockPointer& block = reading_blocks_.front().block;
    jobs_.submit(
        executors_.hash, [this, block] { return log_->frame_block(*block); },
        [this, block](FramedBlock framed) { publish_block(block, framed); });
  }
}

void DatasetPipeline::publish_block(const BlockPointer& block, FramedBlock& framed) {
  --pending_block_count_;
  for (const Chunk& chunk : block->get_chunks()) data_hasher_.update(chunk.digest);
  framed_blocks_.push_back(block);
  for (const ContentFrame& frame : framed.frames) {
    repeated_.insert_all(frame.repeated_ranges);
    reusable_.insert_all(frame.repeated_ranges);
    reusable_.insert_all(frame.base_ranges);
  }
  const bool has_skips = get_reusable().get_upper_bound() > status_.produced_end;
  for (ContentFrame& frame : framed.frames) {
    publish_bytes(std::move(frame.encoded_header));
    for (const BlockPointer& holder : std::exchange(framed_blocks_, {block})) {
      const ByteView bytes = holder->get_bytes(frame.content);
      if (has_skips) {
        cache_unskipped_bytes(bytes);
      } else {
        cache_.append(status_.produced_end, bytes, holder);
      }
      status_.produced_end += bytes.size();
    }
  }
  digester_.add_block(block, framed.chunk_lists);
  start_reads();
  start_final_check();
}

// Skipped bytes take no memory, so the source can be read far ahead while the link carries the changed ones.
void DatasetPipeline::cache_unskipped_bytes(ByteView bytes) {
  const Range range{status_.produced_end, status_.produced_end + bytes.size()};
  cache_.get_available().insert(range);
  for (Range gap{0, range.begin}; !(gap = get_reusable().find_first_gap({gap.end, range.end})).empty();) {
    const ByteView part = bytes.subspan(gap.begin - range.begin, gap.size());
    cache_.append(gap.begin, Bytes(part.begin(), part.end()));
  }
}

void DatasetPipeline::start_final_check() {
  if (!unread_content_.empty() || pending_block_count_ > 0 || !digester_.is_idle()) return;
  jobs_.submit(
      executors_.background, [this] { return log_->check_entries(); },
      [this](RangeSet content) {
        digester_.add_untracked_content(content);
        if (!digester_.is_idle()) return;  // Its last task starts the final check again.
        unchecked_content_ = std::move(content);
        start_content_checks();
      });
}

void DatasetPipeline::start_content_checks() {
  for (; !unchecked_content_.empty() && pending_check_count_ < kMaxPendingJobCount; ++pending_check_count_) {
    Range batch = unchecked_content_.get_ranges().front();
    batch.end = std::min(batch.end, batch.begin + block_size_);
    unchecked_content_.erase(batch);
    jobs_.submit(
        executors_.pool, [this, batch] { log_->reread_content(batch); },
        [this] {
          --pending_check_count_;
          start_content_checks();
        });
  }
  if (pending_check_count_ > 0) return;
  const ContentHashes hashes{status_.content_hashes.layout, finish_data_hash(data_hasher_)};
  jobs_.submit(
      executors_.sync,
      [this, hashes, digests = digester_.collect_digests()]() mutable { log_->finish(std::move(digests), hashes); },
      [this, hashes] { publish_trailer(hashes); });
}

void DatasetPipeline::publish_trailer(const ContentHashes& content_hashes) {
  if (status_.error) return;
  publish_bytes(log_->get_trailer_frames());
  status_.content_hashes = content_hashes;
  status_.final_digest = log_->get_trailer().checksum;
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
