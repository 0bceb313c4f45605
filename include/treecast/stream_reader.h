#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "treecast/error.h"

namespace treecast {

/// The receiver was ejected from the stream, and every byte that it holds was read.
class EjectedError : public Error {
 public:
  using Error::Error;
};

/// Reads a stream from a receiver's data directory, in any process. Readers are independent of each other.
class StreamReader {
 public:
  /// Throws UsageError if `name` is invalid.
  StreamReader(const std::filesystem::path& data_directory, const std::string& name, uint64_t offset = 0);
  ~StreamReader();

  /// Blocks until the stream has begun and has more verified bytes, and returns them. They are valid until the next
  /// call. An empty result is the stream's normal end. Throws EjectedError, or Error if the bytes were trimmed or the
  /// stream was cancelled or replaced; it never skips a byte.
  std::span<const uint8_t> read();
  /// The stream offset of the next byte.
  uint64_t get_offset() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace treecast
