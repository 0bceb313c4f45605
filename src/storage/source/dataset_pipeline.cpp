#include "storage/source/dataset_pipeline.h"

namespace treecast {
namespace {

/// Keeps the three stages busy although each hand-over waits for a turn of the event loop.
constexpr uint64_t kMaxPendingFrameCount = 12;
/// A few milliseconds of reading and hashing.
constexpr uint64_t kContentCheckSize = 4 * kMiB;

uint64_t compute_layout_hash(Manifest manifest) {
  for (ManifestEntry& entry : manifest.entries) entry.modification_time_ns = 0;
  return load_little_endian<uint64_t>(compute_sha256(encode_manifest(manifest)).data());
}

}  // namespace

DatasetPipeline::DatasetPipeline(const SenderStore& state, const TransferRequest& request, SourceTree tree)
    : executors_(request.executors),
      max_payload_size_(request.frame_parameters.max_payload_size),
      status_{.content_hashes = {.layout = compute_layout_hash(tree.manifest)}},
      log_(std::make_shared<DatasetLog>(state, request, std::move(tree))),
      cache_(
          executors_.read, max_payload_size_,
          [log = log_](Offset offset, MutableByteView output) { log->read(offset, output); },
          [this](Range, const std::string& message) { status_.error = message; }),
      is_content_read_(log_->get_manifest().get_content_size() == 0) {
  status_.produced_end = log_->get_content_begin();
  cache_.get_available().insert({0, status_.produced_end});
}

void DatasetPipeline::start_production(const std::vector<TransferId>& base_ids) {
  is_started_ = true;
  jobs_.submit(
      executors_.hash, [this, base_ids] { log_->index_bases(base_ids); }, [] {});
  start_reads();
  if (is_content_read_) start_final_check();
}

void DatasetPipeline::set_read_ahead_end(Offset offset) {
  read_ahead_end_ = offset;
  start_reads();
}

const std::vector<Digest>& DatasetPipeline::get_file_digests() const {
  static const std::vector<Digest> no_digests;
  return status_.final_digest ? log_->get_trailer().file_digests : no_digests;
}

void DatasetPipeline::start_reads() {
  while (is_started_ && !is_content_read_ && !status_.error && pending_frame_count_ < kMaxPendingFrameCount &&
         status_.produced_end + pending_frame_count_ * max_payload_size_ < read_ahead_end_) {
    ++pending_frame_count_;
    const auto frame = std::make_shared<ContentFrame>(ContentFrame{.payload = cache_.take_spare_buffer()});
    jobs_.submit(
        executors_.read, [this, frame] { log_->read_next_frame(*frame); }, [this, frame] { start_hashing(frame); });
  }
}

void DatasetPipeline::start_hashing(const FramePointer& frame) {
  if (frame->header.chunks.empty()) {
    is_content_read_ = true;
    return;
  }
  const auto start_signing = [this, frame] {
    jobs_.submit(
        executors_.hash, [this, frame] { log_->sign_frame(*frame); }, [this, frame] { publish_frame(*frame); });
  };
  jobs_.submit(
      executors_.write, [this, frame] { log_->hash_files(*frame); }, start_signing);
}

void DatasetPipeline::publish_frame(ContentFrame& frame) {
  --pending_frame_count_;
  for (const Chunk& chunk : frame.header.chunks) data_hasher_.update(chunk.digest);
  for (const Range range : frame.reusable.get_ranges()) reusable_.insert(range);
  publish_bytes(std::move(frame.encoded_header));
  publish_bytes(std::move(frame.payload));
  if (frame.header.get_content_end() == get_manifest().get_content_size()) start_final_check();
  start_reads();
}

void DatasetPipeline::start_final_check() {
  jobs_.submit(
      executors_.background, [this] { return log_->check_entries(); },
      [this](RangeSet content) { start_content_check(std::move(content)); });
}

void DatasetPipeline::start_content_check(RangeSet content) {
  if (content.empty()) {
    return jobs_.submit(
        executors_.sync, [this] { log_->finish(); }, [this] { publish_trailer(); });
  }
  Range batch = content.get_ranges().front();
  batch.end = std::min(batch.end, batch.begin + kContentCheckSize);
  content.erase(batch);
  jobs_.submit(
      executors_.read, [this, batch] { log_->check_content(batch); },
      [this, rest = std::move(content)]() mutable { start_content_check(std::move(rest)); });
}

void DatasetPipeline::publish_trailer() {
  if (status_.error) return;
  publish_bytes(log_->get_trailer_frames());
  status_.content_hashes.data = load_little_endian<uint64_t>(data_hasher_.finish().data());
  status_.final_digest = log_->get_trailer().checksum;
}

void DatasetPipeline::publish_bytes(Bytes bytes) {
  const Offset offset = status_.produced_end;
  status_.produced_end += bytes.size();
  cache_.append(offset, std::move(bytes));
}

}  // namespace treecast
