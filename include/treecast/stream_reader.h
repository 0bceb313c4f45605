#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "treecast/error.h"

namespace treecast {

/// The receiver was ejected from the stream, and every byte that it holds was read.
class EjectedError : public Error {
 public:
  using Error::Error;
};

/// Where a reader starts.
enum class StreamStart {
  kOffset,    ///< At the offset that the constructor takes.
  kEarliest,  ///< At the oldest stored byte. Data before a gap counts only while it is unread.
  kLatest,    ///< After the bytes that the receiver holds at the first read(). Those count as read.
};

struct StreamReaderOptions {
  /// A StoredStream::transfer_id. If empty, the stream that is current when reading starts; read() then throws
  /// UsageError for a nonzero offset if another stream has had this name, or with `base` this name and base.
  /// read() throws Error if a take-over that the ID does not name may have replaced the bytes below the offset.
  std::string transfer_id;
  /// Lets the receiver delete the bytes below the reader's first offset, as if they had been read. For a consumer that
  /// resumes: a receiver that lost its disk fetches those bytes again, and would keep them as unread.
  bool marks_skipped_as_read = false;
  StreamStart start = StreamStart::kOffset;
  /// "DATASET@LABEL". If set, reads the latest stream that was started with this base, and waits until there is one.
  std::string base;
  /// For a caller that buffers what read() returns. read() calls it before it lets the receiver delete those bytes. It
  /// blocks until they are consumed, or returns false, which leaves them unread. If `is_last`, no more bytes follow.
  std::function<bool(bool is_last)> wait_until_consumed;
};

/// One stream in a receiver's spool. A replaced stream is kept until it was read and its space is needed.
struct StoredStream {
  std::string transfer_id;
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  bool is_current = false;
};

/// Lists the current and the replaced streams of this name. Throws UsageError if `name` is invalid.
std::vector<StoredStream> list_stored_streams(const std::filesystem::path& data_directory, const std::string& name);

/// Reads a stream from a receiver's data directory, in any process. Once read() has found the stream, the receiver
/// keeps this reader's unread bytes until it is destroyed, even if they fill the spool.
/// Any call throws UsageError if this user may not read the stream; see ReceiverOptions::has_public_streams.
class StreamReader {
 public:
  /// Throws UsageError if `name` is invalid or options.transfer_id is not stored.
  StreamReader(const std::filesystem::path& data_directory, const std::string& name, uint64_t offset = 0,
               const StreamReaderOptions& options = {});
  ~StreamReader();

  /// Blocks until the stream has begun and has more verified bytes, and returns them. They are valid until the next
  /// call. An empty result is the stream's normal end. Throws EjectedError, or Error if the receiver lacks the bytes or
  /// the stream was cancelled or replaced; it never skips a byte.
  std::span<const uint8_t> read();
  /// The stream offset of the next byte.
  uint64_t get_offset() const;
  /// Names the stream that the offsets refer to. Empty until read() has found it. A take-over changes it.
  std::string get_transfer_id() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace treecast
