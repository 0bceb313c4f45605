#include "storage/dataset/content_writer.h"

#include <algorithm>
#include <utility>

#include "base/buffer_pool.h"
#include "storage/common/frame_sink.h"
#include "storage/dataset/hard_link_breaker.h"
#include "storage/fs/bad_blocks.h"
#include "storage/fs/holes.h"

namespace treecast {
namespace {

constexpr uint64_t kPageSize = 4 * kKiB;
/// Rewriting this many unchanged bytes costs less than another request, and than the extents that it would add.
constexpr uint64_t kMaxWriteGapSize = 64 * kKiB;

constexpr uint64_t round_down_to_page(uint64_t offset) { return offset - offset % kPageSize; }
constexpr uint64_t round_up_to_page(uint64_t offset) { return offset + -offset % kPageSize; }

/// A device takes few segments per request, so small pages would split a large write into many requests.
Buffer allocate_aligned_buffer(uint64_t write_size) {
  if (write_size < kMinAllocatedFileSize) return allocate_buffer(std::max(write_size, kMinPooledBufferSize));
  return allocate_buffer(write_size <= kHugePageSize ? kHugePageSize : 2 * kHugePageSize);
}

/// Returns the contents that the entry's file has once `pieces` are written at `file_offset`. Missing bytes are zeros.
Bytes predict_contents(const ContentTree& tree, size_t entry_index, uint64_t file_offset, const Pieces& pieces) {
  const ManifestEntry& entry = tree.get_manifest().entries[entry_index];
  Bytes contents(entry.size);
  if (count_bytes(pieces) < entry.size) tree.read(entry.content_offset, contents, OpenMode::kRead);
  copy_pieces(pieces, std::span(contents).subspan(file_offset));
  return contents;
}

/// Bytes beyond the end of `file` count as zeros. Returns false after a read error.
bool has_contents(File& file, const Bytes& expected_contents) try {
  Bytes contents(expected_contents.size());
  file.read(0, contents);
  return contents == expected_contents;
} catch (const IoError&) {
  return false;
}

}  // namespace

void ContentWriter::write(uint64_t content_offset, std::span<const ByteView> content, const RangeSet& changed) try {
  const Range content_range{content_offset, content_offset + count_bytes(content)};
  for (const FileExtent& extent : snapshot_.get_tree().find_extents(content_range)) {
    const ManifestEntry& entry = get_entry(extent.entry_index);
    const Range bounds{extent.file_offset, extent.file_offset + extent.content_range.size()};
    const auto get_pieces = [&](Range file_range) {
      const uint64_t begin = entry.content_offset + file_range.begin - content_offset;
      return slice_pieces(content, {begin, begin + file_range.size()});
    };
    RangeSet file_ranges;
    for (Range rest = extent.content_range, range; !(range = changed.find_first_overlap(rest)).empty();
         rest.begin = range.end) {
      Range pages{round_down_to_page(range.begin - entry.content_offset),
                  round_up_to_page(range.end - entry.content_offset)};
      if (!file_ranges.empty() && pages.begin <= file_ranges.get_upper_bound() + kMaxWriteGapSize)
        pages.begin = file_ranges.get_upper_bound();
      file_ranges.insert(bounds.intersect(pages));
    }
    if (entry.size >= kMinAllocatedFileSize) {
      for (const Range range : file_ranges.get_ranges()) write_pages(extent.entry_index, range, get_pieces(range));
    } else if (!file_ranges.empty()) {
      use_file(extent.entry_index, [&](OpenFile& file) { write_small_file(file, bounds.begin, get_pieces(bounds)); });
    }
  }
} catch (const Error&) {
  record_error(std::current_exception());
  throw;
}

void ContentWriter::flush(Range content_range) try {
  for (const PageFragments::Fragment& fragment : fragments_.extract_fragments(content_range)) {
    const size_t index = snapshot_.get_tree().get_manifest().find_entry_index(fragment.offset);
    const uint64_t offset = fragment.offset - get_entry(index).content_offset;
    write_large_file(index, {offset, offset + fragment.bytes.size()}, [&](File& file, Range part) {
      const ByteView bytes = ByteView(fragment.bytes).subspan(part.begin - offset, part.size());
      if (!is_zero_block(bytes) || !file.try_punch_hole(part)) file.write(part.begin, bytes);
    });
  }
  rethrow_first_error();  // The write that took a fragment may have failed.
} catch (const Error&) {
  record_error(std::current_exception());
  throw;
}

void ContentWriter::use_file(size_t entry_index, const FileAction& action) {
  std::unique_lock lock(mutex_);
  OpenFile& file = files_.try_emplace(entry_index, entry_index).first->second;
  ++file.user_count;
  lock.unlock();
  const auto release = [this](OpenFile* used) { release_file(*used); };
  const std::unique_ptr<OpenFile, decltype(release)> guard(&file, release);
  if (const std::lock_guard file_lock(file.mutex); !file.file) {
    rethrow_first_error();
    {
      const std::lock_guard copy_lock(copy_mutex_);
      snapshot_.unshare_entry(entry_index, Range{get_entry(entry_index).content_offset, committed_end_}.size());
    }
    snapshot_.require_unchanged_entry(entry_index);
    file.file = snapshot_.get_tree().open_for_writing(entry_index);
  }
  action(file);
}

// A large file is closed under the lock, because a later write would take the closing for that of another writer.
void ContentWriter::release_file(OpenFile& file) {
  std::unique_ptr<File> small_file;
  const std::lock_guard lock(mutex_);
  if (--file.user_count > 0) return;
  size_t closed_index = file.entry_index;
  if (get_entry(closed_index).size < kMinAllocatedFileSize) {
    small_file = std::move(file.file);
  } else if (std::swap(closed_index, kept_entry_index_); closed_index == kept_entry_index_) {
    return;
  }
  const auto closed = files_.find(closed_index);
  if (closed != files_.end() && closed->second.user_count == 0) files_.erase(closed);
}

void ContentWriter::write_small_file(OpenFile& file, uint64_t file_offset, const Pieces& pieces) {
  std::unique_lock lock(file.mutex);
  const ContentTree& tree = snapshot_.get_tree();
  const Range range{file_offset, file_offset + count_bytes(pieces)};
  // The two reads enclose the interval in which a change does not show in the change time.
  const Bytes expected_contents = predict_contents(tree, file.entry_index, file_offset, pieces);
  rethrow_first_error();
  snapshot_.require_unchanged_entry(file.entry_index);
  try {
    sync_group_.track_write(tree.get_path(file.entry_index),
                            [&] { file.file->write_uncached(file_offset, pieces, {}); });
  } catch (const Error&) {
    handle_write_error(file, lock, range, std::current_exception());
  }
  if (range.size() == expected_contents.size()) {
    snapshot_.finish_open_file(file.entry_index, *file.file);
  } else {
    snapshot_.record_entry(file.entry_index, file.file->get_status());
  }
  if (!has_contents(*file.file, expected_contents)) has_unwatched_write_ = true;
}

void ContentWriter::write_pages(size_t entry_index, Range file_range, const Pieces& pieces) {
  const uint64_t file_begin = get_entry(entry_index).content_offset;
  const uint64_t file_size = get_entry(entry_index).size;
  const auto get_pieces = [&](Range range) {
    return slice_pieces(pieces, {range.begin - file_range.begin, range.end - file_range.begin});
  };
  const auto release = [this](const PageFragments::Fragment* fragment) { fragments_.release(*fragment); };
  std::vector<std::unique_ptr<const PageFragments::Fragment, decltype(release)>> taken;
  Range written{kMaxOffset, 0};
  Pieces written_pieces;
  const auto append = [&](Range range, const Pieces& part) {
    written = {std::min(written.begin, range.begin), range.end};
    written_pieces.insert(written_pieces.end(), part.begin(), part.end());
  };
  const auto exchange_fragment = [&](Range range) {
    const Range page{round_down_to_page(range.begin), std::min(round_up_to_page(range.end), file_size)};
    Range complement = range.begin == page.begin ? Range{range.end, page.end} : Range{page.begin, range.begin};
    if (range.size() + complement.size() < page.size()) complement = {};
    const PageFragments::Fragment* const fragment = fragments_.exchange(
        file_begin + range.begin, get_pieces(range), {file_begin + complement.begin, file_begin + complement.end});
    if (!fragment) return;
    taken.emplace_back(fragment, release);
    if (complement.begin == page.begin) append(complement, {fragment->bytes});
    append(range, get_pieces(range));
    if (complement.end == page.end) append(complement, {fragment->bytes});
  };
  const uint64_t head_end = std::min(round_up_to_page(file_range.begin), file_range.end);
  const uint64_t tail_begin =
      std::max(head_end, file_range.end == file_size ? file_size : round_down_to_page(file_range.end));
  if (file_range.begin < head_end) exchange_fragment({file_range.begin, head_end});
  if (head_end < tail_begin) append({head_end, tail_begin}, get_pieces({head_end, tail_begin}));
  if (tail_begin < file_range.end) exchange_fragment({tail_begin, file_range.end});
  if (written.empty()) return;
  try {
    const Buffer buffer = allocate_aligned_buffer(written.size());
    write_large_file(entry_index, written, [&](File& file, Range part) {
      file.write_uncached(part.begin,
                          slice_pieces(written_pieces, {part.begin - written.begin, part.end - written.begin}),
                          buffer.bytes);
    });
  } catch (const std::exception&) {
    record_error(std::current_exception());  // Before the release of the fragments.
    throw;
  }
}

// The change time does not show a change during the write itself, which takes long for a large file.
void ContentWriter::write_large_file(size_t entry_index, Range file_range,
                                     const std::function<void(File&, Range)>& write) {
  const ContentTree& tree = snapshot_.get_tree();
  const Path path = tree.get_path(entry_index);
  const uint64_t file_size = get_entry(entry_index).size;
  const auto write_parts = [&](File& file) {
    if (file_range.begin < file_size - 1) write(file, file_range.intersect({0, file_size - 1}));
    // Writing the last byte would restore the size of a file that was truncated during a write.
    if (file_range.end == file_size && file.get_status().size == file_size) write(file, {file_size - 1, file_size});
  };
  const auto write_and_record = [&](OpenFile& file) {
    std::unique_lock lock(file.mutex);
    rethrow_first_error();
    if (file.write_count == 0) snapshot_.require_unchanged_entry(entry_index);
    ++file.write_count;
    lock.unlock();
    std::exception_ptr error;
    try {
      sync_group_.track_write(path, [&] { write_parts(*file.file); });
    } catch (const std::exception&) {
      error = std::current_exception();
    }
    lock.lock();
    if (--file.write_count == 0) file.idle_condition.notify_all();
    if (error) handle_write_error(file, lock, file_range, error);
    const FileStatus status = file.file->get_status();
    if (status.size != file_size) throw StoredDataChangedError(path);
    if (file.write_count == 0) snapshot_.record_entry(entry_index, status);
  };
  use_file(entry_index, [&](OpenFile& file) {
    const std::optional<bool> has_other_writer =
        tree.get_file_system().detect_other_writer(path, [&] { write_and_record(file); });
    if (!has_other_writer) has_unwatched_write_ = true;
    if (has_other_writer == true) throw StoredDataChangedError(path);
  });
}

void ContentWriter::handle_write_error(OpenFile& file, std::unique_lock<std::mutex>& lock, Range file_range,
                                       const std::exception_ptr& error) {
  const ContentTree& tree = snapshot_.get_tree();
  const Path path = tree.get_path(file.entry_index);
  try {
    std::rethrow_exception(error);
  } catch (const IoError& io_error) {
    if (!is_caused_by_bad_block(io_error, tree.get_file_system(), path, file_range)) {
      record_error(error);  // Otherwise the next write would report the change time that this one left.
      throw;
    }
  }
  record_error(std::make_exception_ptr(StoredDataChangedError(path)));
  file.idle_condition.wait(lock, [&] { return file.write_count == 0; });
  const std::lock_guard copy_lock(copy_mutex_);
  replace_with_copy(tree, get_entry(file.entry_index), /*verified_size=*/0);
  throw StoredDataChangedError(path);
}

void ContentWriter::record_error(const std::exception_ptr& error) {
  const std::lock_guard lock(mutex_);
  if (!first_error_) first_error_ = error;
}

void ContentWriter::rethrow_first_error() {
  const std::lock_guard lock(mutex_);
  if (first_error_) std::rethrow_exception(first_error_);
}

}  // namespace treecast
