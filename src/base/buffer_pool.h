#pragma once

// The process-wide pool behind allocate_buffer(). It recycles memory, so that a steady flow of data causes no page
// faults.

#include "base/payload.h"
#include "base/time.h"

namespace treecast {

/// A buffer of at least this size starts at a page boundary. Smaller ones come from the heap.
constexpr size_t kMinPooledBufferSize = 32 * kKiB;
/// A buffer of at least this size is in huge pages, if the kernel grants them.
constexpr size_t kHugePageSize = 2 * kMiB;

/// Returns the free buffers that were not needed for a while to the kernel, and all of them if nothing was allocated
/// lately. Cheap enough for every turn of an event loop. Returns the time at which to call again. Thread-safe.
TimePoint trim_buffer_pool(TimePoint now);

}  // namespace treecast
