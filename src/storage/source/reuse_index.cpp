#include "storage/source/reuse_index.h"

#include "storage/fs/io_error.h"
#include "storage/log/header_file.h"
#include "storage/source/chunk_list_hasher.h"
#include "storage/source/source_history.h"

namespace treecast {

void index_stored_transfer(FileSystem& file_system, const Path& directory, TransferId transfer_id,
                           uint64_t min_file_size, ChunkLocator& locator, KnownFiles* known_files) try {
  const Path path = get_header_path(directory, transfer_id);
  if (!file_system.get_status(path)) return;
  const auto summary = known_files ? load_log_summary(file_system, directory, transfer_id) : std::nullopt;
  const auto digests = summary ? load_file_digests(file_system, directory, *summary) : std::vector<Digest>();
  const Manifest manifest =
      digests.empty() ? Manifest{} : decode_manifest(summary->encoded_manifest).value_or(Manifest{});
  ChunkListHasher hasher(manifest, min_file_size);
  size_t entry_index = 0;
  size_t file_index = 0;  // The number of files before entry_index.

  const std::shared_ptr<File> file = file_system.open_file(path, OpenMode::kRead);
  const size_t log_index = locator.add_log(file);
  HeaderScanner scanner(*file);
  while (const std::optional<FrameHeader> header = scanner.read_next_header()) {
    locator.add_frame(log_index, scanner.get_header_offset(), *header);
    for (const EntryDigest& chunk_list : hasher.add_chunks(header->chunks)) {
      while (entry_index < chunk_list.entry_index)
        file_index += manifest.entries[entry_index++].type == EntryType::kFile;
      const ManifestEntry& entry = manifest.entries[entry_index];
      known_files->digests.emplace(chunk_list.digest, digests.at(file_index));
      known_files->stamps.emplace(entry.size, entry.modification_time_ns);
    }
  }
} catch (const IoError& error) {
  if (error.error_number != EIO) throw;  // Otherwise the remaining chunks are sent in full.
}

RangeSet find_reusable_ranges(const ChunkLocator& locator, const FrameHeader& header) {
  const std::vector<std::optional<ChunkLocation>> locations = locator.locate_chunks(header);
  RangeSet ranges;
  Offset offset = header.get_payload_offset();
  for (size_t index = 0; index < locations.size(); offset += header.chunks[index++].size) {
    if (locations[index]) ranges.insert({offset, offset + header.chunks[index].size});
  }
  return ranges;
}

}  // namespace treecast
