#include "storage/dataset/snapshot_reader.h"

#include <algorithm>

#include "storage/dataset/snapshot_file.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

constexpr size_t kBatchEntryCount = 32 * kKiB;

/// Removes the length-delimited field `field_number` from the start of `body`, and returns the range of its value.
Range take_field(const ByteSupplier& supplier, Range& body, uint32_t field_number) {
  FileDecoder decoder(supplier, body);
  if (decoder.decode_varint() !=
      (field_number << 3 | static_cast<uint32_t>(protozero::pbf_wire_type::length_delimited)))
    return {};
  const uint64_t size = decoder.decode_varint();
  const Range rest = decoder.get_remaining_range();
  body.begin = rest.begin + std::min(size, rest.size());
  return {rest.begin, body.begin};
}

}  // namespace

SnapshotReader::SnapshotReader(FileSystem& file_system, const Path& path) : is_partial_(path.has_extension()) {
  const std::optional<FileStatus> status = file_system.get_status(path);
  std::optional<Range> body = status ? open_body(file_system, path) : std::nullopt;
  if (!body) return;
  const Range manifest_range = take_field(supplier_, *body, 1);
  const Range times_range = take_field(supplier_, *body, 2);
  Bytes other_fields(body->size());
  supplier_(body->begin, other_fields);
  if (decode_tagged(other_fields, record_) != DecodeStatus::kOk) return;
  cursor_ = first_ = Cursor{ManifestReader(supplier_, manifest_range), FileDecoder(supplier_, times_range)};
  root_ = first_->manifest.get_root();
  record_.group_ids.resize(root_.groups.size(), status->group_id);
  for (size_t index = 0; index < root_.groups.size(); ++index) root_.groups[index].id = record_.group_ids[index];
}

std::optional<Range> SnapshotReader::open_body(FileSystem& file_system, const Path& path) {
  try {
    const std::shared_ptr<File> file = file_system.open_file(path, OpenMode::kRead);
    supplier_ = std::bind_front(&File::read, file);
    if (const std::optional<Range> body = find_record_body(*file)) return body;
  } catch (const IoError& error) {
    if (error.error_number != EIO && error.error_number != ENOENT) throw;
  }
  // This converts another version of the record, and repeats a failed read.
  const std::optional<SnapshotRecord> record = load_record_if_readable<SnapshotRecord>(file_system, path);
  if (!record) return std::nullopt;
  Bytes body = encode_tagged(*record);
  const Range range{0, body.size()};
  supplier_ = [bytes = std::move(body)](uint64_t offset, MutableByteView output) {
    std::ranges::copy(ByteView(bytes).subspan(offset, output.size()), output.begin());
    return output.size();
  };
  return range;
}

bool SnapshotReader::read_batch(Batch& batch) {
  std::vector<ManifestEntry> entries = std::move(batch.manifest->entries);
  cursor_->manifest.read_entries(kBatchEntryCount, entries);
  batch.change_times_ns.resize(entries.size());
  for (uint64_t& time_ns : batch.change_times_ns) time_ns = cursor_->times.decode_varint();
  *batch.manifest = root_;
  batch.manifest->entries = std::move(entries);
  return !batch.change_times_ns.empty() && is_intact();
}

std::vector<std::unique_ptr<SnapshotReader>> open_readable_snapshots(FileSystem& file_system, const Path& path) {
  std::vector<Path> paths = list_partial_snapshot_paths(file_system, path);
  std::erase(paths, get_public_snapshot_path(path));
  paths.insert(paths.begin(), {path, get_public_snapshot_path(path)});
  const auto is_missing = [&](uint32_t group_id) {
    return std::ranges::count(paths, get_group_snapshot_path(path, group_id)) == 0;
  };
  std::vector<std::unique_ptr<SnapshotReader>> readers;
  for (const Path& candidate : paths) {
    try {
      auto reader = std::make_unique<SnapshotReader>(file_system, candidate);
      if (!reader->is_intact() || std::ranges::any_of(reader->get_partial_group_ids(), is_missing)) return {};
      readers.push_back(std::move(reader));
      if (candidate == path) break;
    } catch (const IoError& error) {
      if (error.error_number != EACCES || (readers.empty() && candidate == paths.back())) throw;
    }
  }
  return readers;
}

}  // namespace treecast
