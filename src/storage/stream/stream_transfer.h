#pragma once

#include "base/time.h"
#include "storage/source/sender_transfer.h"

namespace treecast {

/// A stream's log. The runtime feeds it on the event loop; bytes are durable before produced_end passes them.
class StreamSource : public SenderSource {
 public:
  /// Takes a prefix of `input` and returns its size. After a short count, offer the rest in a later loop turn:
  /// executor completions and release() make room. Bytes that an earlier run spooled are counted and discarded;
  /// the source fails if they differ from those that the spool retains.
  virtual size_t append(ByteView input) = 0;
  /// Marks the end of the input, after append() has taken all of it.
  virtual void finish() = 0;
  /// Starts a group commit if one is due, and returns the next deadline. Call in every loop turn, after append().
  virtual TimePoint poll(TimePoint now) = 0;
  /// The content offset below which the stream is durable: the highest --input-offset that a resume accepts.
  virtual uint64_t get_spooled_offset() const = 0;
  /// True if all that append() has taken is durable.
  virtual bool is_input_spooled() const = 0;
  /// True once the appended bytes that repeat the spool have proved equal to it.
  virtual bool is_input_compared() const = 0;
  /// Lets append() take `size` more unreleased bytes.
  virtual void extend_buffer(uint64_t size) = 0;
};

struct StreamRequest {
  uint64_t buffer_size = 2'000'000'000;   ///< --buffer: the limit on unreleased log bytes.
  std::optional<uint64_t> input_offset;   ///< --input-offset.
  bool starts_at_spooled_offset = false;  ///< Makes input_offset optional for a resume.
  std::string base;
  NameReuse name_reuse = NameReuse::kNone;  ///< What the members know, for a new stream.
  EarlierStream earlier_stream;             ///< What the members know, for a new stream or a take-over.

  /// Throws UsageError if this request names another base than the unfinished stream `transfer`.
  void check_base_of(const TransferIdentity& transfer) const;
};

/// Resumes the stored stream or durably records a new one; docs/state-format.md has the rules. Blocks; call it on the
/// event loop's thread. Throws UsageError if a resume lacks input_offset or changes the base, and if
/// input_offset leaves a gap.
SenderTransfer<StreamSource> open_stream_transfer(SenderStore& state, const TransferRequest& request,
                                                  const StreamRequest& stream);

/// Returns a stream's spooled offset for `status`, without taking the lock. Blocks.
uint64_t read_spooled_offset(FileSystem& file_system, const SenderStateSummary& stream);

}  // namespace treecast
