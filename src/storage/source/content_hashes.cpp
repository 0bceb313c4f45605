#include "storage/source/content_hashes.h"

#include "storage/log/header_file.h"
#include "storage/source/source_history.h"

namespace treecast {

uint64_t compute_layout_hash(const Manifest& manifest) {
  return load_little_endian<uint64_t>(compute_sha256(encode_manifest_without_times(manifest)).data());
}

uint64_t finish_data_hash(Sha256& hasher) { return load_little_endian<uint64_t>(hasher.finish().data()); }

ContentHashes recover_content_hashes(const SenderStore& state, const Digest& checksum) {
  FileSystem& file_system = state.get_file_system();
  const TransferRecord record = state.get_transfer().value_or(TransferRecord{});
  std::vector<TransferId> ids = record.delivered_ids;
  if (record.abandoned_id) ids.push_back(*record.abandoned_id);
  for (const TransferId id : ids) {
    const std::optional<LogSummary> summary = load_log_summary(file_system, state.get_directory(), id);
    const Path path = get_header_path(state.get_directory(), id);
    if (!summary || summary->trailer.checksum != checksum || !file_system.get_status(path)) continue;
    const std::optional<Manifest> manifest = decode_manifest(summary->encoded_manifest);
    const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kRead);
    Sha256 hasher;
    HeaderScanner scanner(*file);
    uint64_t content_size = 0;
    while (const std::optional<FrameHeader> header = scanner.read_next_header()) {
      for (const Chunk& chunk : header->chunks) hasher.update(chunk.digest);
      content_size += header->get_payload_size();
    }
    if (manifest && manifest->get_content_size() == content_size)
      return {compute_layout_hash(*manifest), finish_data_hash(hasher)};
  }
  return {};
}

}  // namespace treecast
