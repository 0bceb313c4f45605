#include "storage/log/manifest.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "storage/log/manifest_reader.h"

namespace treecast {
namespace {

constexpr uint8_t kFormatVersion = 2;

/// An entry as it is stored: relative to the previous entry.
struct EncodedEntry {
  uint16_t shared_prefix_size = 0;
  std::string path_suffix;
  EntryType type = EntryType::kFile;
  uint16_t mode = 0;
  uint64_t time_difference = 0;  ///< Zigzag-encoded, modulo 2^64.
  uint64_t size = 0;
  std::string link_target;

  void visit_fields(auto& visit) {
    visit(shared_prefix_size, path_suffix, type, mode, time_difference);
    if (type == EntryType::kFile) visit(size);
    if (type == EntryType::kSymlink) visit(link_target);
  }
};

/// Above the encoding of an entry, and of the manifest's header.
constexpr size_t kMaxEncodedEntrySize = 2 * kMaxEntryPathSize + 64;

struct GroupTable {
  std::vector<std::string> names;
  std::vector<uint16_t> numbers;  ///< For the root and then each entry: the group's index plus 1, or 0 for none.

  void visit_fields(auto& visit) { visit(names, numbers); }
};

GroupTable build_group_table(const Manifest& manifest) {
  GroupTable table{.numbers = {static_cast<uint16_t>(manifest.root_group_index + 1)}};
  for (const ManifestGroup& group : manifest.groups) table.names.push_back(group.name);
  for (const ManifestEntry& entry : manifest.entries) table.numbers.push_back(entry.group_index + 1);
  return table;
}

/// Returns false if `table` is malformed.
bool apply_group_table(const GroupTable& table, Manifest& manifest) {
  if (table.names.empty() || table.numbers.size() != manifest.entries.size() + 1 ||
      std::ranges::max(table.numbers) > table.names.size()) {
    return false;
  }
  for (const std::string& name : table.names) manifest.groups.push_back({name});
  auto number = table.numbers.begin();
  manifest.root_group_index = *number - 1;
  for (ManifestEntry& entry : manifest.entries) entry.group_index = *++number - 1;
  return true;
}

size_t count_shared_prefix(std::string_view left, std::string_view right) {
  return std::mismatch(left.begin(), left.end(), right.begin(), right.end()).first - left.begin();
}

EncodedEntry compress_entry(const ManifestEntry& entry, const ManifestEntry& previous) {
  const size_t shared_size = count_shared_prefix(entry.path, previous.path);
  const uint64_t difference =
      static_cast<uint64_t>(entry.modification_time_ns) - static_cast<uint64_t>(previous.modification_time_ns);
  return {.shared_prefix_size = static_cast<uint16_t>(shared_size),
          .path_suffix = entry.path.substr(shared_size),
          .type = entry.type,
          .mode = entry.mode,
          .time_difference = (difference << 1) ^ -(difference >> 63),
          .size = entry.size,
          .link_target = entry.link_target};
}

ManifestEntry expand_entry(const EncodedEntry& encoded, const ManifestEntry& previous) {
  const uint64_t difference = (encoded.time_difference >> 1) ^ -(encoded.time_difference & 1);
  return {
      .path = previous.path.substr(0, encoded.shared_prefix_size) + encoded.path_suffix,
      .type = encoded.type,
      .mode = encoded.mode,
      .modification_time_ns = static_cast<int64_t>(static_cast<uint64_t>(previous.modification_time_ns) + difference),
      .size = encoded.size,
      .content_offset = previous.get_content_end(),
      .link_target = encoded.link_target};
}

/// Depth-first order, which is bytewise order with '/' below every other byte.
bool is_path_before(std::string_view left, std::string_view right) {
  const size_t index = count_shared_prefix(left, right);
  if (index == right.size()) return false;
  if (index == left.size() || left[index] == '/') return true;
  return right[index] != '/' && static_cast<uint8_t>(left[index]) < static_cast<uint8_t>(right[index]);
}

bool is_valid_path_text(std::string_view text) {
  return !text.empty() && text.size() <= kMaxEntryPathSize && text.find('\0') == std::string_view::npos;
}

/// True if `entry` may be appended to `manifest`.
bool is_valid_next_entry(const Manifest& manifest, const ManifestEntry& entry) {
  if (entry.mode > 0777 || entry.size > kMaxContentSize - entry.content_offset) return false;
  if (entry.type == EntryType::kSymlink && !is_valid_path_text(entry.link_target)) return false;
  if (!is_valid_path_text(entry.path)) return false;
  const size_t name_offset = entry.path.rfind('/') + 1;
  const std::string_view name = std::string_view(entry.path).substr(name_offset);
  if (name.empty() || name == "." || name == ".." || name.size() > kMaxEntryNameSize) return false;
  if (manifest.entries.empty()) return name_offset == 0;

  // In depth-first order, the parent is the previous entry or one of that entry's ancestors.
  const ManifestEntry& previous = manifest.entries.back();
  const std::string ancestors = previous.type == EntryType::kDirectory ? previous.path + '/' : previous.path;
  return count_shared_prefix(ancestors, entry.path) >= name_offset && is_path_before(previous.path, entry.path);
}

Bytes encode_entries(const Manifest& manifest, bool has_times) {
  Bytes bytes;
  Encoder encoder(bytes);
  encoder(kFormatVersion, manifest.root_mode, manifest.entries.size());
  const ManifestEntry root;
  const ManifestEntry* previous = &root;
  for (const ManifestEntry& entry : manifest.entries) {
    EncodedEntry encoded = compress_entry(entry, *previous);
    if (!has_times) encoded.time_difference = 0;
    encoder(encoded);
    previous = &entry;
  }
  // Without groups, the bytes and thus the dataset's checksum are those of release 0.1.0.
  if (!manifest.groups.empty()) encoder(build_group_table(manifest));
  return bytes;
}

}  // namespace

size_t Manifest::count_files() const {
  return std::count_if(entries.begin(), entries.end(),
                       [](const ManifestEntry& entry) { return entry.type == EntryType::kFile; });
}

size_t Manifest::find_entry_index(uint64_t content_offset) const {
  TREECAST_CHECK(content_offset < get_content_size());
  const auto is_before = [&](const ManifestEntry& entry) { return entry.get_content_end() <= content_offset; };
  return std::partition_point(entries.begin(), entries.end(), is_before) - entries.begin();
}

const ManifestEntry* Manifest::find_entry(std::string_view path) const {
  const auto is_before = [&](const ManifestEntry& entry) { return is_path_before(entry.path, path); };
  const auto entry = std::partition_point(entries.begin(), entries.end(), is_before);
  return entry != entries.end() && entry->path == path ? &*entry : nullptr;
}

Bytes encode_manifest(const Manifest& manifest) { return encode_entries(manifest, /*has_times=*/true); }

Bytes encode_manifest_without_times(const Manifest& manifest) { return encode_entries(manifest, /*has_times=*/false); }

std::optional<Manifest> decode_manifest(ByteView bytes) {
  Decoder decoder(bytes);
  uint8_t version = 0;
  size_t entry_count = 0;
  Manifest manifest;
  decoder(version, manifest.root_mode, entry_count);
  if (version != kFormatVersion || manifest.root_mode > 0777) return std::nullopt;
  if (entry_count > std::min(kMaxManifestEntryCount, bytes.size())) return std::nullopt;

  manifest.entries.reserve(entry_count);
  const ManifestEntry root;
  uint64_t text_size = 0;
  while (manifest.entries.size() < entry_count) {
    const ManifestEntry& previous = manifest.entries.empty() ? root : manifest.entries.back();
    EncodedEntry encoded;
    decoder(encoded);
    if (!decoder.is_valid() || encoded.shared_prefix_size > previous.path.size()) return std::nullopt;
    ManifestEntry entry = expand_entry(encoded, previous);
    text_size += entry.path.size() + entry.link_target.size();
    if (text_size > kMaxManifestSize || !is_valid_next_entry(manifest, entry)) return std::nullopt;
    manifest.entries.push_back(std::move(entry));
  }
  if (!decoder.get_remaining().empty()) {
    GroupTable table;
    decoder(table);
    if (!apply_group_table(table, manifest)) return std::nullopt;
  }
  if (!decoder.is_valid() || !decoder.get_remaining().empty()) return std::nullopt;
  if (!manifest.list_escaping_links().empty()) return std::nullopt;
  return manifest;
}

ManifestReader::ManifestReader(const ByteSupplier& supplier, Range range)
    : entry_decoder_(supplier, range), group_decoder_(entry_decoder_) {
  uint8_t version = 0;
  entry_decoder_.decode_values(kMaxEncodedEntrySize, version, root_.root_mode, remaining_count_);
  is_valid_ = version == kFormatVersion && remaining_count_ <= kMaxManifestEntryCount;
  group_decoder_ = entry_decoder_;
  EncodedEntry encoded;
  for (size_t index = 0; is_valid() && index < remaining_count_; ++index)
    group_decoder_.decode_values(kMaxEncodedEntrySize, encoded);
  if (!is_valid() || group_decoder_.get_remaining_range().empty()) return;
  for (uint64_t count = group_decoder_.decode_varint(); count > 0 && is_valid(); --count)
    group_decoder_.decode_values(kMaxEncodedEntrySize, root_.groups.emplace_back().name);
  is_valid_ = group_decoder_.decode_varint() == remaining_count_ + 1;
  root_.root_group_index = read_group_index();
}

void ManifestReader::read_entries(size_t max_count, std::vector<ManifestEntry>& entries) {
  entries.resize(std::min(max_count, remaining_count_));
  remaining_count_ -= entries.size();
  const ManifestEntry* previous = &previous_;
  for (ManifestEntry& entry : entries) {
    EncodedEntry encoded;
    entry_decoder_.decode_values(kMaxEncodedEntrySize, encoded);
    entry = expand_entry(encoded, *previous);
    entry.group_index = read_group_index();
    previous = &entry;
  }
  previous_ = *previous;
}

GroupIndex ManifestReader::read_group_index() {
  const uint64_t number = root_.groups.empty() ? 0 : group_decoder_.decode_varint();
  is_valid_ &= number <= root_.groups.size();
  return static_cast<GroupIndex>(number - 1);
}

}  // namespace treecast
