#include "storage/source/content_log.h"

#include <fmt/format.h>

#include "storage/fs/bad_blocks.h"
#include "storage/log/header_file.h"
#include "storage/source/reuse_index.h"
#include "storage/source/source_cache.h"

namespace treecast {

ContentLog::ContentLog(FileSystem& file_system, const SourceTree& tree, const Path& header_path,
                       const FrameBuilder& builder, Offset begin)
    : file_system_(file_system),
      tree_(tree),
      builder_(builder),
      begin_(begin),
      header_path_(header_path),
      header_file_(file_system.open_file(header_path, OpenMode::kWrite)),
      boundaries_{{begin, 0}} {
  // Headers whose write-back failed stay in the page cache, where append_header() would take them for stored.
  if (header_file_->get_status().size > 0) file_system.evict_cached_files(header_path);
  if (replace_if_unreadable(file_system, header_path))
    header_file_ = file_system.open_file(header_path, OpenMode::kWrite);
  locator_.add_log(header_file_);
}

RangeSet ContentLog::find_repeated_ranges(const FrameHeader& header) const {
  return find_reusable_ranges(locator_, header);
}

Bytes ContentLog::append_header(const FrameHeader& header) {
  Bytes bytes = sign_frame_header(header, builder_.transfer_id, builder_.signer);
  const uint64_t file_offset = get_header_file_offset(get_begin_position(header));
  const Bytes stored_bytes = read_header_bytes(*header_file_, file_offset);
  if (stored_bytes != bytes && !stored_bytes.empty()) {
    // The signature distinguishes a changed source from a torn write.
    const Verifier verifier({builder_.signer.get_public_key()});
    const auto stored = verify_frame_header(stored_bytes, builder_.transfer_id, header.log_offset, verifier);
    if (stored) check_chunks(header.content_offset, header.chunks, stored->chunks);
  }
  if (stored_bytes != bytes) header_file_->write(file_offset, bytes);
  locator_.add_frame(0, file_offset, header);
  const std::lock_guard lock(boundaries_mutex_);
  boundaries_.push_back(get_end_position(header));
  return bytes;
}

void ContentLog::read(Offset offset, MutableByteView output) {
  ContentReader reader(file_system_, tree_);
  for (Offset next_offset = offset; next_offset < offset + output.size();) {
    const auto [frame_begin, frame_end] = find_frame(next_offset);
    const Bytes header_bytes = read_header_bytes(*header_file_, get_header_file_offset(frame_begin));
    const std::optional<FrameHeader> header = decode_frame_header(header_bytes);
    if (!header || get_end_position(*header) != frame_end) {
      throw Error(fmt::format("{:?} is damaged at log offset {}", header_path_.string(), frame_begin.log_offset));
    }
    copy_overlap(header->log_offset, header_bytes, offset, output);
    read_payload(reader, *header, offset, output);
    next_offset = frame_end.log_offset;
  }
}

void ContentLog::read_content(uint64_t content_offset, MutableByteView output) {
  while (!output.empty()) {
    const Offset offset = find_log_offset(content_offset);
    const size_t size = std::min<uint64_t>(output.size(), find_frame(offset).second.log_offset - offset);
    read(offset, output.first(size));
    content_offset += size;
    output = output.subspan(size);
  }
}

void ContentLog::read_payload(ContentReader& reader, const FrameHeader& header, Offset offset, MutableByteView output) {
  std::vector<Chunk> expected;
  Range covered{header.get_payload_offset(), header.get_payload_offset()};
  for (const Chunk& chunk : header.chunks) {
    if (covered.end >= offset + output.size()) break;
    covered.end += chunk.size;
    if (covered.end <= offset) {
      covered.begin = covered.end;
    } else {
      expected.push_back(chunk);
    }
  }
  const uint64_t content_offset = header.content_offset + (covered.begin - header.get_payload_offset());
  Bytes content(covered.size());
  reader.read(content_offset, content);
  std::vector<Chunk> actual = expected;
  hash_chunks(content, actual);
  check_chunks(content_offset, actual, expected);
  copy_overlap(covered.begin, content, offset, output);
}

void ContentLog::check_chunks(uint64_t content_offset, const std::vector<Chunk>& actual,
                              const std::vector<Chunk>& expected) const {
  if (actual == expected) return;
  const size_t last_index = std::min(actual.size(), expected.size()) - 1;
  for (size_t index = 0; index < last_index && actual[index] == expected[index]; ++index) {
    content_offset += actual[index].size;
  }
  throw SourceChangedError(tree_.get_path(tree_.manifest.find_entry_index(content_offset)));
}

uint64_t ContentLog::get_content_offset(Offset log_offset) const {
  if (log_offset <= begin_) return 0;
  const auto [frame_begin, frame_end] = find_frame(log_offset);
  return interpolate_content_offset(frame_begin, frame_end, log_offset);
}

Offset ContentLog::find_log_offset(uint64_t content_offset) const {
  const std::lock_guard lock(boundaries_mutex_);
  const LogPosition frame_end =
      *std::ranges::upper_bound(boundaries_, content_offset, {}, &LogPosition::content_offset);
  return frame_end.log_offset - (frame_end.content_offset - content_offset);
}

std::pair<LogPosition, LogPosition> ContentLog::find_frame(Offset log_offset) const {
  const std::lock_guard lock(boundaries_mutex_);
  const auto next = std::partition_point(boundaries_.begin(), boundaries_.end(),
                                         [&](LogPosition boundary) { return boundary.log_offset <= log_offset; });
  return {*std::prev(next), next == boundaries_.end() ? boundaries_.back() : *next};
}

bool matches_stored_headers(FileSystem& file_system, const SourceTree& tree, const Path& header_path) {
  if (!file_system.get_status(header_path)) return true;
  replace_if_unreadable(file_system, header_path);
  const std::unique_ptr<File> file = file_system.open_file(header_path, OpenMode::kRead);
  ContentReader reader(file_system, tree);
  Bytes content;
  uint64_t file_offset = 0;
  while (const std::optional<FrameHeader> header = decode_frame_header(read_header_bytes(*file, file_offset))) {
    if (header->get_content_end() > tree.manifest.get_content_size()) return false;
    content.resize(header->get_content_end() - header->content_offset);
    reader.read(header->content_offset, content);
    std::vector<Chunk> chunks = header->chunks;
    hash_chunks(content, chunks);
    if (chunks != header->chunks) return false;
    file_offset += header->get_header_size();
  }
  return true;
}

}  // namespace treecast
