#include "storage/fs/file_operations.h"

#include <boost/crc.hpp>

#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// The last character is the disk format version.
constexpr std::array<uint8_t, 4> kRecordMagic{'T', 'C', 'R', '2'};
constexpr uint32_t kOwnerAccessMode = 0700;

uint32_t compute_crc(ByteView bytes) {
  boost::crc_32_type crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

struct RecordHeader {
  std::array<uint8_t, 4> magic{};
  uint32_t crc = 0;
  Range body;
};

std::optional<RecordHeader> read_record_header(File& file, uint64_t offset) {
  std::array<uint8_t, 18> bytes{};
  const ByteView input = ByteView(bytes).first(file.read(offset, bytes));
  RecordHeader header;
  uint32_t body_size = 0;
  Decoder decoder(input);
  decoder(header.magic, Fixed{header.crc}, body_size);
  if (!decoder.is_valid() || !std::equal(kRecordMagic.begin(), kRecordMagic.end() - 1, header.magic.begin()))
    return std::nullopt;
  header.body.begin = offset + input.size() - decoder.get_remaining().size();
  header.body.end = header.body.begin + body_size;
  return header;
}

Path get_parent_directory(const Path& path) { return path.has_parent_path() ? path.parent_path() : Path("."); }

}  // namespace

void create_directories(FileSystem& file_system, const Path& path) {
  const Path parent = get_parent_directory(path);
  if (const std::optional<FileStatus> status = file_system.get_status(path)) {
    // Callers fill a directory only after this function returned, so only an empty one can lack the sync.
    if (status->type != FileType::kDirectory || !file_system.list_directory(path).empty()) return;
  } else {
    if (parent != path) create_directories(file_system, parent);
    file_system.create_directory(path);
  }
  file_system.sync_directory(parent);
}

void set_directory_permissions(FileSystem& file_system, const Path& path, uint32_t permissions) {
  const std::optional<FileStatus> status = file_system.get_status(path);
  if (!status) throw_io_error("set the mode of", path, ENOENT);
  file_system.remove_acl(path);
  if ((status->mode & 0777) == permissions) return;
  try {
    file_system.set_mode(path, (status->mode & ~0777U) | permissions);
  } catch (const IoError& error) {
    if (error.error_number != EPERM) throw;
    file_system.set_mode(path, permissions);  // systemd's RestrictSUIDSGID refuses every mode with a set-ID bit.
  }
}

bool add_permissions(FileSystem& file_system, const Path& path, uint32_t mode) {
  const std::optional<FileStatus> status = file_system.get_status(path);
  if (!status || status->type == FileType::kSymlink || (status->mode & mode) == mode) return false;
  file_system.set_mode(path, status->mode | mode);
  return true;
}

bool has_other_owner_than_parent(FileSystem& file_system, const Path& path) {
  const std::optional<FileStatus> status = file_system.get_status(path);
  const std::optional<FileStatus> parent_status = file_system.get_status(get_parent_directory(path));
  return status && parent_status && status->owner_id != parent_status->owner_id;
}

void remove_recursively(FileSystem& file_system, const Path& path) {
  const std::optional<FileStatus> status = file_system.get_status(path);
  if (!status) return;
  if (status->type == FileType::kDirectory) {
    if ((status->mode & kOwnerAccessMode) != kOwnerAccessMode) file_system.set_mode(path, kOwnerAccessMode);
    for (const std::string& name : file_system.list_directory(path)) remove_recursively(file_system, path / name);
  }
  file_system.remove(path);
}

uint64_t sum_change_times(FileSystem& file_system, const Path& directory) {
  uint64_t sum = 0;
  for (const std::string& name : file_system.list_directory(directory)) {
    const FileStatus status = file_system.get_status(directory / name).value_or(FileStatus());
    sum += status.change_time_ns;
    if (status.type == FileType::kDirectory) sum += sum_change_times(file_system, directory / name);
  }
  return sum;
}

std::optional<Bytes> read_file(FileSystem& file_system, const Path& path) {
  if (!file_system.get_status(path)) return std::nullopt;
  const std::unique_ptr<File> file = file_system.open_file(path, OpenMode::kRead);
  Bytes contents(file->get_status().size);
  contents.resize(file->read(0, contents));
  return contents;
}

bool has_file_contents(FileSystem& file_system, const Path& path, const Bytes& contents) try {
  return read_file(file_system, path) == contents;
} catch (const IoError& error) {
  if (error.error_number != EIO && error.error_number != ENOENT) throw;
  return false;
}

void replace_file(FileSystem& file_system, const Path& path, ByteView contents, std::optional<uint32_t> mode,
                  const std::function<void(const Path&)>& prepare) {
  const Path directory = get_parent_directory(path);
  const Path temporary_path = directory / ("." + path.filename().string() + ".tmp");
  file_system.remove(temporary_path);
  const std::unique_ptr<File> file =
      file_system.open_file(temporary_path, mode ? OpenMode::kWritePrivate : OpenMode::kWrite);
  if (mode) file_system.set_mode(temporary_path, *mode);
  file->write(0, contents);
  file->sync();
  if (prepare) prepare(temporary_path);
  file_system.rename(temporary_path, path);
  file_system.sync_directory(directory);
}

UnknownFormatError::UnknownFormatError(const Path& path, std::string_view difference)
    : Error(fmt::format("cannot read {}: it has {}, so a later release of treecast wrote it; install that release",
                        path.string(), difference)) {}

Bytes wrap_record(ByteView body) {
  // Inverted, because zeros after the magic would otherwise be an intact record whose fields are all omitted.
  uint32_t crc = ~compute_crc(body);
  Bytes record;
  Encoder{record}(kRecordMagic, Fixed{crc}, body.size());
  record.insert(record.end(), body.begin(), body.end());
  return record;
}

std::optional<uint64_t> read_record_size(File& file, uint64_t offset) {
  const std::optional<RecordHeader> header = read_record_header(file, offset);
  return header ? std::optional(header->body.end - offset) : std::nullopt;
}

std::optional<Range> find_record_body(File& file) {
  const std::optional<RecordHeader> header = read_record_header(file, 0);
  if (!header || header->magic != kRecordMagic) return std::nullopt;
  boost::crc_32_type crc;
  Bytes buffer;
  for (Range rest = header->body; !rest.empty(); rest.begin += buffer.size()) {
    buffer.resize(std::min<uint64_t>(rest.size(), kMiB));
    if (file.read(rest.begin, buffer) < buffer.size()) return std::nullopt;
    crc.process_bytes(buffer.data(), buffer.size());
  }
  return crc.checksum() == ~header->crc ? std::optional(header->body) : std::nullopt;
}

std::optional<RecordBody> unwrap_record(ByteView bytes, const Path& path) {
  if (bytes.size() < kRecordMagic.size() || !std::equal(kRecordMagic.begin(), kRecordMagic.end() - 1, bytes.begin())) {
    return std::nullopt;
  }
  const uint8_t version = bytes[kRecordMagic.size() - 1];
  if (version < '1' || version > '9') return std::nullopt;
  uint32_t crc = 0;
  size_t body_size = 0;
  Decoder decoder(bytes.subspan(kRecordMagic.size()));
  decoder(Fixed{crc}, body_size);
  const bool is_complete = decoder.is_valid() && body_size <= decoder.get_remaining().size();
  const ByteView body = is_complete ? decoder.get_remaining().first(body_size) : ByteView();
  const bool is_version1 = version == '1';
  const bool has_valid_crc = is_complete && compute_crc(body) == (is_version1 ? crc : ~crc);
  if (version <= kRecordMagic.back())
    return has_valid_crc ? std::optional(RecordBody{body, is_version1}) : std::nullopt;
  // The CRC of a later format must also cover the magic. With a CRC of version 2, the version byte is damaged.
  if (has_valid_crc) return std::nullopt;
  throw UnknownFormatError(path, fmt::format("format version {}", version - '0'));
}

}  // namespace treecast
