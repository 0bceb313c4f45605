#include "storage/fs/shared_extents.h"

#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include "base/codec.h"

namespace treecast {
namespace {

constexpr uint32_t kBatchExtentCount = 64;
/// With any other flag, the physical offset does not determine the bytes.
constexpr uint32_t kAllowedFlags = FIEMAP_EXTENT_SHARED | FIEMAP_EXTENT_LAST;

}  // namespace

Bytes encode_shared_extents(int descriptor, Range range) {
  std::vector<uint64_t> buffer((sizeof(fiemap) + kBatchExtentCount * sizeof(fiemap_extent)) / sizeof(uint64_t));
  auto& request = *reinterpret_cast<fiemap*>(buffer.data());
  Bytes description;
  for (Range rest = range; !rest.empty();) {
    request.fm_start = rest.begin;
    request.fm_length = rest.size();
    request.fm_flags = FIEMAP_FLAG_SYNC;  // A dirty page has no block of its own yet.
    request.fm_extent_count = kBatchExtentCount;
    if (ioctl(descriptor, FS_IOC_FIEMAP, &request) != 0) return {};
    for (const fiemap_extent& extent : std::span(&request.fm_extents[0], request.fm_mapped_extents)) {
      const Range part = rest.intersect({extent.fe_logical, extent.fe_logical + extent.fe_length});
      rest.begin = extent.fe_logical + extent.fe_length;
      if ((extent.fe_flags & FIEMAP_EXTENT_UNWRITTEN) != 0) continue;  // It reads as zeros, like a hole.
      if ((extent.fe_flags & FIEMAP_EXTENT_SHARED) == 0 || (extent.fe_flags & ~kAllowedFlags) != 0) return {};
      Encoder{description}(part.begin, part.end, uint64_t{extent.fe_physical + (part.begin - extent.fe_logical)});
    }
    if (request.fm_mapped_extents < kBatchExtentCount) break;
  }
  return description;
}

}  // namespace treecast
