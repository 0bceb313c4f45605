#include "storage/replica/stored_log_loader.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

constexpr uint64_t kLoadSize = kMiB;
constexpr size_t kMaxJobCount = 16;

}  // namespace

StoredLogLoader::StoredLogLoader(PipelineContext& context, RangeSet stored, JobScope::Observer observer,
                                 std::function<void(Range)> load_handler, FrameVerifier::FailureHandler failure_handler)
    : context_(context),
      unloaded_(std::move(stored)),
      load_handler_(std::move(load_handler)),
      failure_handler_(std::move(failure_handler)),
      jobs_(std::move(observer)) {}

void StoredLogLoader::start_jobs(Offset end) {
  for (Range range; job_count_ < kMaxJobCount && !(range = unloaded_.find_first_overlap({0, end})).empty();) {
    if (!context_.window.may_fill(range.begin)) return;
    start_load(range.intersect({0, (range.begin / kLoadSize + 1) * kLoadSize}));
  }
}

void StoredLogLoader::start_load(Range range) {
  unloaded_.erase(range);
  ++job_count_;
  context_.window.start_fill(range);
  const Buffer buffer = allocate_buffer(range.size());
  jobs_.submit(
      context_.executors.pool,
      [sink = context_.sink, range, buffer] {
        try {
          return sink->read_uncached(range.begin, buffer.bytes);
        } catch (const Error& error) {
          if (is_resource_error(error)) throw;
          return RangeSet{range};
        }
      },
      [this, range, buffer](const RangeSet& unreadable) {
        --job_count_;
        context_.window.finish_fill(range.begin, buffer.share());
        for (const Range lost : unreadable.get_ranges()) context_.window.discard(lost);
        if (!unreadable.empty()) failure_handler_(ByteSource::kDisk);
        load_handler_(range);
      });
}

}  // namespace treecast
