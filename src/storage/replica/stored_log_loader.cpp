#include "storage/replica/stored_log_loader.h"

namespace treecast {
namespace {

constexpr size_t kMaxJobCount = 6;
constexpr uint64_t kReadAheadSize = 12 * kMiB;
/// While a damaged range is being fetched, reading further finds the next ones, so that their fetches overlap.
constexpr uint64_t kDamagedReadAheadSize = 64 * kMiB;

/// The end of the bytes that are known to precede the content.
Offset find_metadata_end(FrameVerifier& verifier) {
  for (const PendingFrame& frame : verifier.get_frames()) {
    if (frame.header.kind == FrameKind::kManifest && frame.header.is_section_end) return frame.range.end;
  }
  return verifier.get_next_header_end();
}

}  // namespace

StoredLogLoader::StoredLogLoader(PipelineContext& context, JobScope::Observer observer,
                                 FrameVerifier::FailureHandler failure_handler)
    : context_(context), failure_handler_(std::move(failure_handler)), jobs_(std::move(observer)) {}

void StoredLogLoader::start_jobs(FrameVerifier& verifier, bool is_content_readable) {
  const RangeSet& unloaded = context_.window.get_unloaded();
  if (unloaded.empty()) return;
  const Offset begin = verifier.get_begin();
  const Offset end = is_content_readable ? find_read_ahead_end(begin) : find_metadata_end(verifier);
  for (Range range; job_count_ < kMaxJobCount && !(range = unloaded.find_first_overlap({begin, end})).empty();) {
    const Offset block_end = (range.begin / BlockBuffer::kBlockSize + 1) * BlockBuffer::kBlockSize;
    start_load(range.intersect({0, block_end}));
  }
}

Offset StoredLogLoader::find_read_ahead_end(Offset begin) const {
  if (!context_.window.get_verified().contains({0, begin})) {
    return std::min(begin + kReadAheadSize, context_.window.get_stored().get_contiguous_end(begin));
  }
  const bool is_fetching = !context_.window.get_received().contains({begin, begin + kReadAheadSize});
  return begin + (is_fetching ? kDamagedReadAheadSize : kReadAheadSize);
}

void StoredLogLoader::start_load(Range range) {
  context_.window.mark_loading(range);
  ++job_count_;
  jobs_.submit(
      context_.executors.pool,
      [sink = context_.sink, range, memory = context_.window.allocate_range(range)] {
        try {
          return sink->read_uncached(range.begin, memory.pieces.front());
        } catch (const Error&) {
          return RangeSet{range};
        }
      },
      [this, range](const RangeSet& unreadable) {
        --job_count_;
        context_.window.mark_resident(range);
        for (const Range lost : unreadable.get_ranges()) context_.window.discard(lost);
        if (!unreadable.empty()) failure_handler_(ByteSource::kDisk);
      });
}

}  // namespace treecast
