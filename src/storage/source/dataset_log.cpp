#include "storage/source/dataset_log.h"

#include <utility>

#include "base/check.h"
#include "storage/source/source_access.h"
#include "storage/source/source_cache.h"
#include "storage/source/source_history.h"
#include "storage/source/source_scanner.h"

namespace treecast {
namespace {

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
      chunk_list_hasher_(tree_.manifest, parameters_.max_payload_size) {
  TREECAST_CHECK(parameters_.average_chunk_size >= 4 &&
                 parameters_.average_chunk_size <= parameters_.max_payload_size / 4);
  for (Offset offset = record_.identity.log_begin; offset < leading_frames_.size();) {
    const FrameHeader header = decode_frame_header(ByteView(leading_frames_).subspan(offset)).value();
    trailer_.checksum = extend_checksum(trailer_.checksum, header);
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

KnownFiles DatasetLog::index_bases(const std::vector<TransferId>& base_ids) {
  KnownFiles known_files;
  for (const TransferId id : base_ids) {
    if (id == record_.identity.id) continue;
    index_stored_transfer(file_system_, state_directory_, id, parameters_.max_payload_size, base_locator_, known_files);
  }
  return known_files;
}

FramedBlock DatasetLog::frame_block(ContentBlock& block) {
  block.align_chunks(chunked_size_);
  FramedBlock result{.chunk_lists = chunk_list_hasher_.add_chunks(block.get_chunks())};
  for (const Chunk& chunk : block.get_chunks()) {
    const bool is_frame_full = next_header_.chunks.size() == kMaxFrameChunkCount ||
                               chunked_size_ + chunk.size > next_header_.content_offset + parameters_.max_payload_size;
    if (is_frame_full) result.frames.push_back(sign_next_frame());
    next_header_.chunks.push_back(chunk);
    chunked_size_ += chunk.size;
    if (chunked_size_ == tree_.manifest.get_content_size()) result.frames.push_back(sign_next_frame());
  }
  return result;
}

ContentFrame DatasetLog::sign_next_frame() {
  const FrameHeader header =
      std::exchange(next_header_, {.log_offset = next_header_.get_log_end(), .content_offset = chunked_size_});
  ContentFrame frame{.content = {header.content_offset, chunked_size_},
                     .base_ranges = find_reusable_ranges(base_locator_, header),
                     .repeated_ranges = content_.find_repeated_ranges(header)};
  record_source_change([&] { frame.encoded_header = content_.append_header(header); });
  trailer_.checksum = extend_checksum(trailer_.checksum, header);
  return frame;
}

RangeSet DatasetLog::check_entries() const { return rescan_source(file_system_, tree_); }

Bytes DatasetLog::reread_content(Range content) {
  Bytes bytes(content.size());
  record_source_change([&] { content_.read_content(content.begin, bytes); });
  return bytes;
}

void DatasetLog::record_source_change(const std::function<void()>& comparison) const {
  try {
    comparison();
  } catch (const SourceChangedError&) {
    mark_source_changed(file_system_, state_directory_, record_.identity.id);
    throw;
  }
}

void DatasetLog::finish(std::vector<Digest> file_digests, const ContentHashes& content_hashes) {
  content_.sync();
  const SentLabel binding{record_.source.manifest_digest, trailer_.checksum, record_.source.has_current_access_rules,
                          content_hashes};
  if (!bind_label(file_system_, state_directory_, record_.identity.version, binding)) {
    mark_source_changed(file_system_, state_directory_, record_.identity.id);
    throw SourceChangedError(tree_.root);
  }
  trailer_.file_digests = std::move(file_digests);
  const LogPosition content_end = get_begin_position(next_header_);
  LogPosition position = content_end;
  trailer_frames_ = builder_.build_frames(FrameKind::kTrailer, encode(trailer_), position);
  save_log_summary(file_system_, state_directory_,
                   {record_.identity,
                    record_.configuration_digest,
                    encode_manifest(tree_.manifest),
                    trailer_,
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
