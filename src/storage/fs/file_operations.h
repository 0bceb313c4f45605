#pragma once

// Operations composed from the FileSystem interface. All throw Error on an I/O failure.

#include "base/codec.h"
#include "storage/fs/file_system.h"

namespace treecast {

/// Creates `path` and its missing ancestors, and makes their entries durable, also after an interrupted call.
void create_directories(FileSystem& file_system, const Path& path);
/// Sets the permission bits of a directory. Keeps its set-group-ID bit, through which new entries inherit the group.
void set_directory_permissions(FileSystem& file_system, const Path& path, uint32_t permissions);
/// Removes `path` and everything below it, read-only directories included. Never follows a symbolic link.
void remove_recursively(FileSystem& file_system, const Path& path);
/// Locks an existing file or directory until the result is destroyed. Returns nullptr if another lock conflicts.
std::unique_ptr<File> try_lock_path(FileSystem& file_system, const Path& path, LockMode mode);
/// Returns nullopt if `path` does not exist.
std::optional<Bytes> read_file(FileSystem& file_system, const Path& path);
/// Replaces `path` atomically and durably, through the temporary file ".NAME.tmp" beside it. With `mode`, only
/// the users that it admits can ever open the file.
void replace_file(FileSystem& file_system, const Path& path, ByteView contents,
                  std::optional<uint32_t> mode = std::nullopt);

/// Prefixes `body` with the disk format version, its size and a checksum.
Bytes wrap_record(ByteView body);
/// Returns the body of the record at the start of `bytes`, or nullopt if it is damaged or of another format version.
[[nodiscard]] std::optional<ByteView> unwrap_record(ByteView bytes);

/// Replaces `path` atomically and durably with the checksummed encoding of `value`.
void save_record(FileSystem& file_system, const Path& path, const auto& value) {
  replace_file(file_system, path, wrap_record(encode(value)));
}

/// Reads a file written by save_record(). Returns nullopt if it is missing or damaged.
template <typename T>
[[nodiscard]] std::optional<T> load_record(FileSystem& file_system, const Path& path) {
  const std::optional<Bytes> contents = read_file(file_system, path);
  const std::optional<ByteView> body = contents ? unwrap_record(*contents) : std::nullopt;
  return body ? decode<T>(*body) : std::nullopt;
}

}  // namespace treecast
