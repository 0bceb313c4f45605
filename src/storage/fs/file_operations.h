#pragma once

// Operations composed from the FileSystem interface. All throw Error on an I/O failure.

#include "base/tagged_codec.h"
#include "storage/fs/file_system.h"
#include "storage/fs/io_error.h"
#include "treecast/error.h"

namespace treecast {

/// Creates `path` and its missing ancestors, and makes their entries durable, also after an interrupted call.
void create_directories(FileSystem& file_system, const Path& path);
/// Sets the permission bits of a directory, and removes its ACL. If possible, keeps its set-group-ID bit, through which
/// new entries inherit the group.
void set_directory_permissions(FileSystem& file_system, const Path& path, uint32_t permissions);
/// Adds the bits of `mode` to those of `path`, unless it is missing or a symbolic link. Returns true if that changed
/// them.
bool add_permissions(FileSystem& file_system, const Path& path, uint32_t mode);
/// False if `path` is missing.
bool has_other_owner_than_parent(FileSystem& file_system, const Path& path);
/// Removes `path` and everything below it, read-only directories included. Never follows a symbolic link.
void remove_recursively(FileSystem& file_system, const Path& path);
/// Returns the sum, modulo 2^64, of the change times of all entries below `directory`.
uint64_t sum_change_times(FileSystem& file_system, const Path& directory);

/// Returns nullopt if `path` does not exist.
std::optional<Bytes> read_file(FileSystem& file_system, const Path& path);
/// False also if `path` is missing, or if reading it fails with EIO.
bool has_file_contents(FileSystem& file_system, const Path& path, const Bytes& contents);
/// Replaces `path` atomically and durably, through the temporary file ".NAME.tmp" beside it. With `mode`, only
/// the users that it admits can ever open the file. `prepare` is called with the temporary file before the rename.
void replace_file(FileSystem& file_system, const Path& path, ByteView contents,
                  std::optional<uint32_t> mode = std::nullopt,
                  const std::function<void(const Path&)>& prepare = nullptr);

/// A stored record is in a format that only a later release can read. Never treat it as missing or damaged.
class UnknownFormatError : public Error {
 public:
  UnknownFormatError(const Path& path, std::string_view difference);
};

struct RecordBody {
  ByteView bytes;
  bool is_version1 = false;
};

/// Prefixes `body` with the disk format version, its size and a checksum.
Bytes wrap_record(ByteView body);
/// Returns the body of the record at the start of `bytes`, which were read from `path`, or nullopt if it is damaged.
/// Throws UnknownFormatError.
[[nodiscard]] std::optional<RecordBody> unwrap_record(ByteView bytes, const Path& path);

/// Returns the size that the record at `offset` claims, or nullopt if none starts there. Checks no CRC.
std::optional<uint64_t> read_record_size(File& file, uint64_t offset);
/// For a record too large to load: returns the range of its body, if it is intact and of the present version.
std::optional<Range> find_record_body(File& file);

/// Returns the stored form of a struct.
Bytes encode_record(const auto& value) { return wrap_record(encode_tagged(value)); }

/// Returns nullopt if `body` is malformed. A T that release 0.1.0 stored has decode_version1(), which is defined in
/// storage/migration. Throws UnknownFormatError.
template <typename T>
[[nodiscard]] std::optional<T> decode_record(const RecordBody& body, const Path& path) {
  T value{};
  bool is_valid = false;
  if (!body.is_version1) {
    const DecodeStatus status = decode_tagged(body.bytes, value);
    if (status == DecodeStatus::kUnsupported) throw UnknownFormatError(path, "an unknown enumerator");
    is_valid = status == DecodeStatus::kOk;
  } else if constexpr (requires { value.decode_version1(body.bytes); }) {
    is_valid = value.decode_version1(body.bytes);
  }
  return is_valid ? std::optional(std::move(value)) : std::nullopt;
}

/// Replaces `path` atomically and durably with the stored form of `value`.
void save_record(FileSystem& file_system, const Path& path, const auto& value) {
  replace_file(file_system, path, encode_record(value));
}

template <typename T>
struct LoadedRecord {
  std::optional<T> value;  ///< nullopt if the record is missing or damaged.
  bool is_damaged = false;
};

/// Reads a file written by save_record(). Throws UnknownFormatError.
template <typename T>
[[nodiscard]] LoadedRecord<T> read_record(FileSystem& file_system, const Path& path) {
  const std::optional<Bytes> contents = read_file(file_system, path);
  if (!contents) return {};
  const std::optional<RecordBody> body = unwrap_record(*contents, path);
  LoadedRecord<T> record{body ? decode_record<T>(*body, path) : std::nullopt};
  record.is_damaged = !record.value;
  return record;
}

/// Like read_record(), for a record that is rebuilt whether it is missing or damaged.
template <typename T>
[[nodiscard]] std::optional<T> load_record(FileSystem& file_system, const Path& path) {
  return read_record<T>(file_system, path).value;
}

/// Like read_record(), and a record whose read fails repeatedly with EIO counts as damaged, as bit rot does on Btrfs.
template <typename T>
[[nodiscard]] LoadedRecord<T> read_record_if_readable(FileSystem& file_system, const Path& path) {
  constexpr int kMaxReadCount = 3;
  for (int count = 0; count < kMaxReadCount; ++count) {
    try {
      return read_record<T>(file_system, path);
    } catch (const IoError& error) {
      if (error.error_number == ENOENT) return {};  // Another process has just removed the record.
      if (error.error_number != EIO) throw;
    }
  }
  return {.is_damaged = true};
}

template <typename T>
[[nodiscard]] std::optional<T> load_record_if_readable(FileSystem& file_system, const Path& path) {
  return read_record_if_readable<T>(file_system, path).value;
}

}  // namespace treecast
