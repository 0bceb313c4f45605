#include "storage/dataset/inherited_chunks.h"

#include "storage/dataset/frame_file.h"
#include "storage/log/header_file.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kBatchSequenceCount = 256;

class InheritedChunkReader {
 public:
  InheritedChunkReader(FileSystem& file_system, Path path, std::vector<InheritedFile> files)
      : file_system_(file_system), path_(std::move(path)), files_(std::move(files)) {
    std::ranges::sort(files_, {}, get_base_end);
  }

  /// Ends at a damaged header.
  std::vector<ChunkSequence> read_batch() try {
    const std::unique_ptr<File> file = file_system_.open_file(path_, OpenMode::kRead);
    std::vector<ChunkSequence> sequences;
    while (sequences.size() < kBatchSequenceCount) {
      const std::optional<FrameHeader> header = decode_frame_header(read_header_bytes(*file, position_));
      if (!header) break;
      position_ += FrameLocation(*header).get_file_range().size();
      if (header->kind == FrameKind::kContent) append_sequences(*header, sequences);
    }
    return sequences;
  } catch (const Error&) {
    return {};
  }

 private:
  static uint64_t get_base_end(const InheritedFile& file) { return file.base_content_range.end; }

  void append_sequences(const FrameHeader& header, std::vector<ChunkSequence>& sequences) const {
    std::optional<uint64_t> previous_end;
    Range base_range{0, header.content_offset};
    for (const Chunk& chunk : header.chunks) {
      base_range = {base_range.end, base_range.end + chunk.size};
      const auto file = std::ranges::lower_bound(files_, base_range.end, {}, get_base_end);
      if (file == files_.end() || file->base_content_range.begin > base_range.begin) continue;
      const uint64_t begin = file->content_offset + (base_range.begin - file->base_content_range.begin);
      if (begin != previous_end) sequences.push_back({{begin, begin}});
      previous_end = sequences.back().content_range.end += chunk.size;
      sequences.back().chunks.push_back({chunk.size});
    }
  }

  FileSystem& file_system_;
  Path path_;
  std::vector<InheritedFile> files_;
  uint64_t position_ = 0;
};

}  // namespace

ChunkPredictor create_chunk_predictor(FileSystem& file_system, Path frame_file_path, std::vector<InheritedFile> files) {
  if (files.empty()) return nullptr;
  return std::bind_front(
      &InheritedChunkReader::read_batch,
      std::make_shared<InheritedChunkReader>(file_system, std::move(frame_file_path), std::move(files)));
}

}  // namespace treecast
