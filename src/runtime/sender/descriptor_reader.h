#pragma once

#include <atomic>
#include <optional>

#include "base/bytes.h"
#include "net/worker_thread.h"
#include "runtime/node/stop_event.h"

namespace treecast {

/// Reads a file, pipe or terminal on a thread of its own, for the event loop. It reads only while its buffer is empty,
/// so a consumer that stops also stops the producer.
class DescriptorReader {
 public:
  DescriptorReader(EventLoop& loop, int descriptor);
  ~DescriptorReader() { stop_event_.set(); }

  /// The bytes that were read and not yet consumed.
  ByteView get_pending_bytes() const { return pending_bytes_; }
  /// Drops a prefix of the pending bytes, and starts the next read if none remain. Throws Error if none remain and
  /// reading has failed.
  void consume(size_t size);
  /// True once every byte up to the end of the file is consumed.
  bool is_finished() const { return !is_reading_ && result_.is_end_of_file && pending_bytes_.empty(); }
  uint64_t get_consumed_size() const { return consumed_size_; }
  /// A lower bound on the bytes that were written to the pipe and are not consumed.
  uint64_t count_unconsumed_bytes() const;

 private:
  struct ReadResult {
    size_t size = 0;
    bool is_end_of_file = false;
    int error = 0;
  };

  /// Waits for the first byte, and then reads what is available. Runs on the worker thread.
  ReadResult fill_buffer();

  int descriptor_;
  Bytes buffer_;
  ReadResult result_;  ///< Belongs to the worker thread while is_reading_ is true.
  ByteView pending_bytes_;
  std::atomic<uint64_t> buffered_size_ = 0;  ///< Includes the bytes of a read in progress.
  uint64_t consumed_size_ = 0;
  bool is_reading_ = false;
  StopEvent stop_event_;
  WorkerThread worker_;
};

}  // namespace treecast
