#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/executor.h"
#include "base/payload.h"

namespace treecast {

/// A bounded, asynchronous cache of log bytes that are on disk: the implementation of LogReader::prefetch() and
/// LogReader::share_payload(). Used on the event loop only. May be destroyed with loads pending.
class ReadCache {
 public:
  /// Fills `output` with the log bytes at `offset`, or throws Error. Runs on the executor, possibly after the cache is
  /// destroyed, so it must share ownership of what it uses. Calls overlap if the executor is a pool.
  using Loader = std::function<void(Offset offset, MutableByteView output)>;
  /// Called on the event loop after the loader threw; never after the cache is destroyed.
  using ErrorHandler = std::function<void(Range range, const std::string& message)>;

  /// Holds at most `capacity` bytes, allocated on demand, and evicts the least recently used.
  ReadCache(Executor& executor, uint64_t capacity, Loader loader, ErrorHandler error_handler);
  ReadCache(const ReadCache&) = delete;
  ReadCache& operator=(const ReadCache&) = delete;

  /// Returns true if `range` is cached. Otherwise starts to load exactly its missing bytes, unless too many loads are
  /// pending. A caller reads ahead by prefetching several ranges.
  bool prefetch(Range range);
  /// As prefetch(). But where many of the preceding bytes were requested too, and not only those of a stripe or two, it
  /// loads aligned blocks, or the part of each that `find_loadable` returns. A load for each run costs far more CPU
  /// time.
  bool prefetch_blocks(Range range, uint64_t block_size, const std::function<Range(Range)>& find_loadable);
  /// Copies bytes for which prefetch() has just returned true.
  void read(Offset offset, MutableByteView output) const;
  /// Like read(), by reference.
  Payload share_range(Range range) const;
  bool has_pending_loads() const { return pending_load_count_ > 0; }
  /// Frees all cached bytes and discards the results of pending loads.
  void clear();

 private:
  /// The part of an entry that the executor writes.
  struct Load {
    Buffer buffer;
    std::optional<std::string> error;
  };
  struct Entry {
    Range range;
    std::shared_ptr<Load> load;
    bool is_loaded = false;
  };
  using EntryList = std::list<std::shared_ptr<Entry>>;

  void start_load(Range range);
  void finish_load(Entry& entry);
  void erase_entry(Range range);

  Executor& executor_;
  uint64_t capacity_;
  std::shared_ptr<Loader> loader_;
  ErrorHandler error_handler_;
  EntryList entries_;                            ///< Disjoint; the least recently used first.
  std::map<Offset, EntryList::iterator> index_;  ///< By the end of the entry's range.
  RangeSet requested_;                           ///< The cached bytes that were passed to prefetch_blocks().
  uint64_t size_ = 0;
  size_t pending_load_count_ = 0;
};

}  // namespace treecast
