#include "storage/source/dataset_log.h"

#include "base/check.h"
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
      reuse_index_(file_system_, {}),
      content_(file_system_, tree_, get_header_path(state_directory_, record_.identity.id), builder_,
               get_content_begin()),
      reader_(file_system_, tree_),
      read_position_{get_content_begin(), 0},
      file_hasher_(tree_.manifest) {
  TREECAST_CHECK(parameters_.average_chunk_size >= 4 &&
                 parameters_.average_chunk_size <= parameters_.max_payload_size / 4);
  for (Offset offset = record_.identity.log_begin; offset < leading_frames_.size();) {
    const FrameHeader header = decode_frame_header(ByteView(leading_frames_).subspan(offset)).value();
    trailer_.checksum = extend_checksum(trailer_.checksum, header);
    offset = header.get_log_end();
  }
}

void DatasetLog::index_bases(const std::vector<TransferId>& base_ids) {
  std::vector<Path> paths;
  for (const TransferId id : base_ids) {
    if (id != record_.identity.id) paths.push_back(get_header_path(state_directory_, id));
  }
  reuse_index_ = ReuseIndex(file_system_, paths);
}

void DatasetLog::read_next_frame(ContentFrame& frame) {
  if (read_position_.content_offset == tree_.manifest.get_content_size()) return;
  frame.payload.resize(parameters_.max_payload_size);
  frame.header = {
      .log_offset = read_position_.log_offset,
      .content_offset = read_position_.content_offset,
      .chunks = reader_.read_chunks(read_position_.content_offset, parameters_.average_chunk_size, frame.payload)};
  frame.payload.resize(frame.header.get_payload_size());
  read_position_ = get_end_position(frame.header);
}

void DatasetLog::sign_frame(ContentFrame& frame) {
  hash_chunks(frame.payload, frame.header.chunks);
  record_source_change([&] { frame.encoded_header = content_.append_header(frame.header); });
  trailer_.checksum = extend_checksum(trailer_.checksum, frame.header);
  frame.reusable = reuse_index_.find_reusable(frame.header);
}

RangeSet DatasetLog::check_entries() const { return rescan_source(file_system_, tree_); }

void DatasetLog::check_content(Range content) {
  record_source_change([&] { content_.check_content(content); });
}

void DatasetLog::record_source_change(const std::function<void()>& comparison) const {
  try {
    comparison();
  } catch (const SourceChangedError&) {
    mark_source_changed(file_system_, state_directory_, record_.identity.id);
    throw;
  }
}

void DatasetLog::finish() {
  content_.sync();
  const SentLabel binding{record_.source.manifest_digest, trailer_.checksum};
  if (!bind_label(file_system_, state_directory_, record_.identity.version, binding)) {
    mark_source_changed(file_system_, state_directory_, record_.identity.id);
    throw SourceChangedError(tree_.root);
  }
  trailer_.file_digests = file_hasher_.take_digests();
  LogPosition position = read_position_;
  trailer_frames_ = builder_.build_frames(FrameKind::kTrailer, encode(trailer_), position);
  save_log_summary(file_system_, state_directory_,
                   {record_.identity,
                    record_.configuration_digest,
                    encode_manifest(tree_.manifest),
                    trailer_,
                    {get_content_begin(), 0},
                    read_position_,
                    position.log_offset,
                    builder_.signer.get_public_key()});
  trailer_offset_ = read_position_.log_offset;
}

void DatasetLog::read(Offset offset, MutableByteView output) {
  const Offset trailer_offset = trailer_offset_;
  copy_overlap(0, leading_frames_, offset, output);
  const Range content = Range{offset, offset + output.size()}.intersect({get_content_begin(), trailer_offset});
  if (!content.empty()) content_.read(content.begin, output.subspan(content.begin - offset, content.size()));
  if (trailer_offset != kMaxOffset) copy_overlap(trailer_offset, trailer_frames_, offset, output);
}

}  // namespace treecast
