#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/executor.h"
#include "base/range_set.h"

namespace treecast {

/// A bounded, asynchronous cache of log bytes that are on disk: the implementation of LogReader::prefetch() and
/// LogReader::read(). Used on the event loop only. May be destroyed with loads pending.
class ReadCache {
 public:
  /// Fills `output` with the log bytes at `offset`, or throws Error. Runs on the executor, possibly after the cache is
  /// destroyed, so it must share ownership of what it uses.
  using Loader = std::function<void(Offset offset, MutableByteView output)>;
  /// Called on the event loop after the loader threw; never after the cache is destroyed.
  using ErrorHandler = std::function<void(Range range, const std::string& message)>;

  /// Holds at most `capacity` bytes, allocated on demand, and evicts the least recently used.
  ReadCache(Executor& executor, uint64_t capacity, Loader loader, ErrorHandler error_handler);
  ~ReadCache();

  /// Returns true if `range` is cached. Otherwise starts to load exactly its missing bytes, unless too many loads are
  /// pending. A caller reads ahead by prefetching several ranges.
  bool prefetch(Range range);
  /// Copies bytes for which prefetch() has just returned true.
  void read(Offset offset, MutableByteView output) const;
  /// Frees all cached bytes and discards the results of pending loads.
  void clear();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace treecast
