#pragma once

#include <filesystem>

#include "wire/announcement.h"

namespace treecast {

class FileSystem;

enum class SpoolReadState : uint8_t {
  kData,      ///< `data` holds the next bytes.
  kNoData,    ///< The stream is open and has no further bytes yet.
  kNotBegun,  ///< The receiver has no stream of this name yet.
  kEnded,     ///< The stream ended normally and every byte was read. Final.
  kTrimmed,   ///< The bytes at the reader's offset were deleted. Final.
  kEjected,   ///< Every stored byte was read and the receiver is ejected. Final only for kDataExpired.
  kReplaced,  ///< A new transfer of this name began, or the sender cancelled this one, before its end. Final.
};

struct SpoolReadResult {
  SpoolReadState state = SpoolReadState::kNoData;
  ByteView data;                                  ///< Valid until the next read().
  std::optional<EjectionReason> ejection_reason;  ///< Set with kEjected.
};

/// Reads a stream from a receiver's data directory, in any process. Readers are independent of each other.
class SpoolReader {
 public:
  SpoolReader(FileSystem& file_system, const std::filesystem::path& data_directory, const std::string& name,
              uint64_t content_offset);

  /// Returns the next verified bytes, at most one frame's, and never waits for more. Bytes count as read, which lets
  /// the receiver trim them, at the call after the one that returned them. Throws Error on an I/O error or damage.
  SpoolReadResult read();
  /// The content offset of the next byte.
  uint64_t get_offset() const;
  /// The result of read() changes only when a file in this directory is created, modified or renamed. The directory
  /// does not exist before the stream begins.
  const std::filesystem::path& get_watch_directory() const;
};

}  // namespace treecast
