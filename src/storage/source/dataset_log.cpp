#include "storage/source/dataset_log.h"

#include <utility>

#include "base/check.h"
#include "storage/source/content_hashes.h"
#include "storage/source/source_access.h"
#include "storage/source/source_cache.h"
#include "storage/source/source_history.h"
#include "storage/source/source_scanner.h"

namespace treecast {
namespace {

/// About 20 ms of work.
constexpr size_t kRestoredBatchSize = 1024;
constexpr size_t kMaxLookupThreadCount = 8;

Bytes build_leading_frames(const FrameBuilder& builder, Offset log_begin, const Manifest& manifest) {
  LogPosition position{log_begin};
  Bytes frames(log_begin);
  const Bytes manifest_frames = builder.build_frames(FrameKind::kManifest, encode_manifest(manifest), position);
  frames.insert(frames.end(), manifest_frames.begin(), manifest_frames.end());
  return frames;
}

}  // namespace

DatasetLog::DatasetLog(const SenderStore& state, const TransferRequest& request, SourceTree tree)
    : file_system_(state.get_file_system()),
      state_directory_(state.get_directory()),
      record_(state.get_transfer().value()),
      parameters_(request.frame_parameters),
      tree_(std::move(tree)),
      builder_{record_.identity.id, request.signer, parameters_.max_payload_size},
      leading_frames_(build_leading_frames(builder_, record_.identity.log_begin, tree_.manifest)),
      content_(file_system_, tree_, get_header_path(state_directory_, record_.identity.id), builder_,
               get_content_begin()),
      next_header_{.log_offset = get_content_begin()},
      chunk_list_hasher_(tree_.manifest, parameters_.max_payload_size),
      layout_hash_(compute_layout_hash(tree_.manifest)) {
  TREECAST_CHECK(parameters_.average_chunk_size >= 4 &&
                 parameters_.average_chunk_size <= parameters_.max_payload_size / 4);
  for (Offset offset = record_.identity.log_begin; offset < leading_frames_.size();) {
    const FrameHeader header = decode_frame_header(ByteView(leading_frames_).subspan(offset)).value();
    checksum_ = extend_checksum(checksum_, header);
    offset = header.get_log_end();
  }
}

void DatasetLog::check_base_groups(const std::vector<TransferId>& base_ids) const {
  for (const TransferId id : base_ids) {
    if (const std::optional<LogSummary> base = load_log_summary(file_system_, state_directory_, id))
      check_groups_resolve(file_system_, tree_, decode_manifest(base->encoded_manifest).value_or(Manifest{}),
                           base->identity.version);
  }
}

void DatasetLog::index_bases(const std::vector<TransferId>& base_ids, KnownFiles* known_files) {
  for (const TransferId id : base_ids) {
    if (id == record_.identity.id) continue;
    index_stored_transfer(file_system_, state_directory_, id, parameters_.max_payload_size, base_locator_, known_files);
  }
}

std::vector<Digest> DatasetLog::load_file_digests() const {
  const std::optional<LogSummary> summary = load_log_summary(file_system_, state_directory_, record_.identity.id);
  return summary ? treecast::load_file_digests(file_system_, state_directory_, *summary) : std::vector<Digest>();
}

void DatasetLog::save_file_digests(std::vector<Digest> digests) const {
  treecast::save_file_digests(file_system_, state_directory_, record_.identity.id, std::move(digests));
}

FramedChunks DatasetLog::frame_block(ContentBlock& block) {
  block.align_chunks(chunked_size_);
  FramedChunks result{.content = {chunked_size_, chunked_size_}};
  uint64_t frame_size = chunked_size_ - next_header_.content_offset;
  hash_chunk_digests(block.get_chunks(), result);
  for (const Chunk& chunk : block.get_chunks()) {
    if (next_header_.chunks.size() == kMaxFrameChunkCount || frame_size + chunk.size > parameters_.max_payload_size) {
      result.frames.push_back(sign_next_frame());
      frame_size = 0;
    }
    next_header_.chunks.push_back(chunk);
    frame_size += chunk.size;
  }
  if (frame_size > 0 && chunked_size_ == tree_.manifest.get_content_size()) result.frames.push_back(sign_next_frame());
  return result;
}

FramedChunks DatasetLog::restore_frames(Offset end) {
  const std::vector<FrameHeader> headers = content_.load_stored_headers(end, kRestoredBatchSize);
  FramedChunks result{.content = {chunked_size_, chunked_size_}};
  // If the chunks that were read differ, frame_block() reports the changed file.
  const std::vector<Chunk>& read_chunks = next_header_.chunks;
  if (headers.empty() || std::ranges::mismatch(read_chunks, headers.front().chunks).in1 != read_chunks.end())
    return result;
  result.frames.resize(headers.size());
  file_system_.run_in_parallel(headers.size(), kMaxLookupThreadCount, [&](size_t index) {
    const FrameHeader& header = headers[index];
    result.frames[index] = {.log_end = header.get_log_end(),
                            .content = {header.content_offset, header.get_content_end()},
                            .base_ranges = find_reusable_ranges(base_locator_, header)};
  });
  for (size_t index = 0; index < headers.size(); ++index) {
    hash_chunk_digests(std::span(headers[index].chunks).subspan(read_chunks.size()), result);
    result.frames[index].repeated_ranges = content_.find_repeated_ranges(headers[index]);
    content_.append_stored_header(headers[index]);
    advance_frame(headers[index]);
  }
  return result;
}

void DatasetLog::hash_chunk_digests(std::span<const Chunk> chunks, FramedChunks& result) {
  std::ranges::copy(chunk_list_hasher_.add_chunks(chunks), std::back_inserter(result.chunk_lists));
  for (const Chunk& chunk : chunks) {
    data_hasher_.update(chunk.digest);
    chunked_size_ += chunk.size;
  }
  result.content.end = chunked_size_;
}

ContentFrame DatasetLog::sign_next_frame() {
  const FrameHeader header = std::move(next_header_);
  ContentFrame frame{.log_end = header.get_log_end(),
                     .content = {header.content_offset, header.get_content_end()},
                     .base_ranges = find_reusable_ranges(base_locator_, header),
                     .repeated_ranges = content_.find_repeated_ranges(header)};
  advance_frame(header);
  record_source_change([&] { frame.encoded_header = content_.append_header(header); });
  return frame;
}

void DatasetLog::advance_frame(const FrameHeader& header) {
  checksum_ = extend_checksum(checksum_, header);
  next_header_ = {.log_offset = header.get_log_end(), .content_offset = header.get_content_end()};
}

RangeSet DatasetLog::check_entries() const { return rescan_source(file_system_, tree_); }

bool DatasetLog::is_file_unwritten(size_t entry_index) const {
  const Path path = tree_.get_path(entry_index);
  return !tree_.untracked_content.contains_value(tree_.manifest.entries[entry_index].content_offset) &&
         tree_.write_tracker->expose_writes(path) &&
         SourceTree::ChangeStamp::from_status(file_system_.open_file(path, OpenMode::kRead)->get_status()) ==
             tree_.change_stamps[entry_index];
}

ContentPiece DatasetLog::reread_content(Range content) {
  ContentPiece piece;
  record_source_change([&] { piece = content_.read_content(content); });
  return piece;
}

void DatasetLog::record_source_change(const std::function<void()>& comparison) const {
  try {
    comparison();
  } catch (const SourceChangedError&) {
    const std::lock_guard lock(mark_mutex_);
    mark_source_changed(file_system_, state_directory_, record_.identity.id);
    throw;
  }
}

void DatasetLog::finish() {
  content_.sync();
  data_hash_ = finish_data_hash(data_hasher_);
  // An earlier run's trailer may have file digests, and members may hold it.
  const Trailer trailer = load_log_summary(file_system_, state_directory_, record_.identity.id)
                              .value_or(LogSummary{.trailer = {checksum_}})
                              .trailer;
  const SentLabel binding{record_.source.manifest_digest, checksum_, record_.source.has_current_access_rules,
                          get_content_hashes()};
  if (trailer.checksum != checksum_ || !bind_label(file_system_, state_directory_, record_.identity.version, binding)) {
    mark_source_changed(file_system_, state_directory_, record_.identity.id);
    throw SourceChangedError(tree_.root);
  }
  const LogPosition content_end = get_begin_position(next_header_);
  LogPosition position = content_end;
  trailer_frames_ = builder_.build_frames(FrameKind::kTrailer, encode(trailer), position);
  save_log_summary(file_system_, state_directory_,
                   {record_.identity,
                    record_.configuration_digest,
                    encode_manifest(tree_.manifest),
                    trailer,
                    {get_content_begin(), 0},
                    content_end,
                    position.log_offset,
                    builder_.signer.get_public_key()});
  trailer_offset_ = content_end.log_offset;
}

void DatasetLog::read(Offset offset, MutableByteView output) {
  const Offset trailer_offset = trailer_offset_;
  copy_overlap(0, leading_frames_, offset, output);
  const Range content = Range{offset, offset + output.size()}.intersect({get_content_begin(), trailer_offset});
  if (!content.empty()) content_.read(content.begin, output.subspan(content.begin - offset, content.size()));
  if (trailer_offset != kMaxOffset) copy_overlap(trailer_offset, trailer_frames_, offset, output);
}

}  // namespace treecast
