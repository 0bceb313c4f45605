#include "storage/source/content_log.h"

#include <fmt/format.h>

#include <atomic>

#include "storage/fs/bad_blocks.h"
#include "storage/log/header_file.h"
#include "storage/source/reuse_index.h"
#include "storage/source/source_cache.h"

namespace treecast {
namespace {

constexpr size_t kMaxThreadCount = 8;

}  // namespace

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
  append_stored_header(header);
  return bytes;
}

std::vector<FrameHeader> ContentLog::load_stored_headers(Offset end, size_t max_count) const {
  LogPosition position = find_frame(kMaxOffset).second;
  HeaderScanner scanner(*header_file_, get_header_file_offset(position));
  std::vector<FrameHeader> headers;
  std::vector<Bytes> encodings;
  while (headers.size() < max_count) {
    std::optional<FrameHeader> header = scanner.read_next_header();
    if (!header || get_begin_position(*header) != position || header->get_log_end() > end) break;
    position = get_end_position(*header);
    encodings.emplace_back(scanner.get_header_bytes().begin(), scanner.get_header_bytes().end());
    headers.push_back(std::move(*header));
  }
  // Signatures are deterministic, and signing takes less time than verifying.
  std::vector<uint8_t> is_intact(headers.size());
  file_system_.run_in_parallel(headers.size(), kMaxThreadCount, [&](size_t index) {
    is_intact[index] = sign_frame_header(headers[index], builder_.transfer_id, builder_.signer) == encodings[index];
  });
  headers.resize(std::ranges::find(is_intact, 0) - is_intact.begin());
  return headers;
}

void ContentLog::append_stored_header(const FrameHeader& header) {
  locator_.add_frame(0, get_header_file_offset(get_begin_position(header)), header);
  const std::lock_guard lock(boundaries_mutex_);
  boundaries_.push_back(get_end_position(header));
}

void ContentLog::read(Offset offset, MutableByteView output) {
  ContentReader reader(file_system_, tree_);
  FrameHeader header;
  for (Offset next_offset = offset; next_offset < offset + output.size(); next_offset = header.get_log_end()) {
    const Bytes header_bytes = read_header(find_frame(next_offset), header);
    copy_overlap(header.log_offset, header_bytes, offset, output);
    read_payload(reader, header, offset, output);
  }
}

ContentPiece ContentLog::read_content(Range content) {
  const Buffer buffer = allocate_buffer(content.size());
  ContentReader reader(file_system_, tree_);
  FrameHeader header;
  for (Range rest = content; !rest.empty(); rest.begin = header.get_content_end()) {
    read_header(find_content_frame(rest.begin), header);
    const Range part = rest.intersect({0, header.get_content_end()});
    read_payload(reader, header, header.get_payload_offset() + (part.begin - header.content_offset),
                 buffer.bytes.subspan(part.begin - content.begin, part.size()));
  }
  return {content, buffer.share()};
}

Bytes ContentLog::read_header(std::pair<LogPosition, LogPosition> boundaries, FrameHeader& header) const {
  Bytes bytes = read_header_bytes(*header_file_, get_header_file_offset(boundaries.first));
  std::optional<FrameHeader> decoded = decode_frame_header(bytes);
  if (!decoded || std::pair(get_begin_position(*decoded), get_end_position(*decoded)) != boundaries) {
    throw Error(fmt::format("{:?} is damaged at log offset {}", header_path_.string(), boundaries.first.log_offset));
  }
  header = std::move(*decoded);
  return bytes;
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
  if (covered.empty()) return;
  const uint64_t content_offset = header.content_offset + (covered.begin - header.get_payload_offset());
  // Only whole chunks can be verified, so a range that cuts one is read through a copy.
  const bool is_in_place = covered.begin >= offset && covered.end <= offset + output.size();
  const Buffer copy = is_in_place ? Buffer() : allocate_buffer(covered.size());
  const MutableByteView bytes = is_in_place ? output.subspan(covered.begin - offset, covered.size()) : copy.bytes;
  reader.read(content_offset, bytes);
  std::vector<Chunk> actual = expected;
  hash_chunks(bytes, actual);
  check_chunks(content_offset, actual, expected);
  if (!is_in_place) copy_overlap(covered.begin, bytes, offset, output);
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

std::pair<LogPosition, LogPosition> ContentLog::find_content_frame(uint64_t content_offset) const {
  const std::lock_guard lock(boundaries_mutex_);
  const auto next = std::ranges::upper_bound(boundaries_, content_offset, {}, &LogPosition::content_offset);
  return {*std::prev(next), *next};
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
  constexpr size_t kBatchSize = 256;
  HeaderScanner scanner(*file);
  std::atomic<bool> is_equal = true;
  for (std::vector<FrameHeader> headers(kBatchSize); is_equal && headers.size() == kBatchSize;) {
    headers.clear();
    for (std::optional<FrameHeader> header; headers.size() < kBatchSize && (header = scanner.read_next_header());) {
      if (header->get_content_end() > tree.manifest.get_content_size()) return false;
      headers.push_back(std::move(*header));
    }
    file_system.run_in_parallel(headers.size(), kMaxThreadCount, [&](size_t index) {
      const Buffer buffer = allocate_buffer(headers[index].get_content_end() - headers[index].content_offset);
      ContentReader(file_system, tree).read(headers[index].content_offset, buffer.bytes);
      if (!verify_frame_payload(headers[index], buffer.bytes)) is_equal = false;
    });
  }
  return is_equal;
}

}  // namespace treecast
