#include "storage/stream/ahead_frames.h"

namespace treecast {
namespace {

/// Bounds the descriptors, and makes the space of the erased bytes of one file a small share of the span.
constexpr uint64_t kMaxFileCount = 32;

}  // namespace

AheadFrames::AheadFrames(FileSystem& file_system, Path temporary_path, uint64_t max_span)
    : file_system_(file_system), temporary_path_(std::move(temporary_path)), file_size_(max_span / kMaxFileCount + 1) {}

void AheadFrames::write(Offset offset, std::span<const ByteView> pieces) {
  const std::lock_guard lock(mutex_);
  for (ByteView piece : pieces) {
    while (!piece.empty()) {
      std::unique_ptr<File>& file = files_[offset / file_size_];
      if (!file) {
        file = file_system_.open_file(temporary_path_, OpenMode::kWritePrivate);
        file_system_.remove(temporary_path_);
      }
      const size_t size = std::min<uint64_t>(piece.size(), file_size_ - offset % file_size_);
      file->write(offset % file_size_, piece.first(size));
      stored_.insert({offset, offset + size});
      offset += size;
      piece = piece.subspan(size);
    }
  }
}

RangeSet AheadFrames::read(Offset offset, MutableByteView output) const {
  const Range requested{offset, offset + output.size()};
  RangeSet missing{requested};
  const std::lock_guard lock(mutex_);
  for (Range part = stored_.find_first_overlap(requested); !part.empty();
       part = stored_.find_first_overlap({part.end, requested.end})) {
    const uint64_t index = part.begin / file_size_;
    part.end = std::min(part.end, (index + 1) * file_size_);
    const size_t size =
        files_.at(index)->read(part.begin % file_size_, output.subspan(part.begin - offset, part.size()));
    missing.erase({part.begin, part.begin + size});
  }
  return missing;
}

void AheadFrames::erase_below(Offset offset) {
  const std::lock_guard lock(mutex_);
  stored_.erase({0, offset});
  files_.erase(files_.begin(), stored_.empty() ? files_.end() : files_.lower_bound(offset / file_size_));
}

}  // namespace treecast
