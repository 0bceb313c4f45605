// The time and the CPU time in which a receiver verifies, writes and publishes a dataset in $TMPDIR, without a network.
// A copy into a pooled buffer stands in for the decryption.

#include <benchmark/benchmark.h>

#include <fmt/core.h>

#include <ctime>
#include <random>

#include "crypto/random.h"
#include "runtime/node/worker_pool.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "storage/log/frame_builder.h"
#include "storage/log/manifest.h"
#include "storage/log/trailer.h"
#include "storage/replica/disk_replica_store.h"
#include "storage/source/chunker.h"

namespace treecast {
namespace {

constexpr uint64_t kPayloadSize = 256 * kKiB;
constexpr uint64_t kWindowSize = Replica::kDefaultBufferCapacity * 3 / 4;

const Signer& get_signer() {
  static const Signer signer(SigningSeed{});
  return signer;
}

/// A signed log in RAM.
class Log {
 public:
  Log(uint64_t file_count, uint64_t file_size) : content_(file_count * file_size) {
    std::mt19937_64 random;
    for (size_t offset = 0; offset + sizeof(uint64_t) <= content_.size(); offset += sizeof(uint64_t))
      store_little_endian(random(), &content_[offset]);
    Manifest manifest;
    for (uint64_t index = 0; index < file_count; ++index) {
      const std::string directory = fmt::format("{:04}", index / 1000);
      const uint64_t offset = index * file_size;
      if (index % 1000 == 0) {
        manifest.entries.push_back({.path = directory, .type = EntryType::kDirectory, .mode = 0755});
        manifest.entries.back().content_offset = offset;
      }
      manifest.entries.push_back({.path = fmt::format("{}/{:07}", directory, index), .mode = 0644, .size = file_size});
      manifest.entries.back().content_offset = offset;
    }
    append_section(FrameKind::kManifest, encode_manifest(manifest));
    append_content(file_size);
    append_section(FrameKind::kTrailer, encode(Trailer{checksum_, std::vector<Digest>(file_count)}));
  }

  uint64_t get_size() const { return bytes_.size(); }
  Payload copy_payload(Range range) const {
    const Buffer buffer = allocate_buffer(range.size());
    std::copy_n(&bytes_[range.begin], range.size(), buffer.bytes.begin());
    return {range.size(), {buffer.share()}};
  }
  Signed<Announcement> sign_announcement() const {
    const LabelBinding binding{.state = BindingState::kCommitted, .generation = 1, .checksum = checksum_};
    return Signed<Announcement>::create({.transfer = {.id = 1, .name = "dataset", .version = "v"},
                                         .generation = 1,
                                         .binding = Signed<LabelBinding>::create(binding, get_signer())},
                                        get_signer());
  }

 private:
  void append_section(FrameKind kind, const Bytes& payload) {
    const Offset begin = position_.log_offset;
    const Bytes frames = FrameBuilder{1, get_signer()}.build_frames(kind, payload, position_);
    bytes_.insert(bytes_.end(), frames.begin(), frames.end());
    for (Offset offset = begin; offset < bytes_.size();) {
      const FrameHeader header = decode_frame_header(ByteView(bytes_).subspan(offset)).value();
      checksum_ = extend_checksum(checksum_, header);
      offset = header.get_log_end();
    }
  }

  void append_content(uint64_t file_size) {
    bytes_.reserve(bytes_.size() + content_.size() / 10 * 11);
    while (position_.content_offset < content_.size()) {
      FrameHeader header{.log_offset = position_.log_offset, .content_offset = position_.content_offset};
      uint64_t end = header.content_offset;
      while (end < content_.size() && header.chunks.size() < kMaxFrameChunkCount) {
        const ByteView rest = ByteView(content_).subspan(end, file_size - end % file_size);
        size_t size = find_chunk_size(rest, FrameParameters().average_chunk_size);
        if (size == 0) size = rest.size();
        if (end + size - header.content_offset > kMaxFramePayloadSize) break;
        header.chunks.push_back({static_cast<uint32_t>(size)});
        end += size;
      }
      const ByteView payload = ByteView(content_).subspan(header.content_offset, end - header.content_offset);
      hash_chunks(payload, header.chunks);
      const Bytes encoded_header = sign_frame_header(header, 1, get_signer());
      for (const ByteView part : {ByteView(encoded_header), payload})
        bytes_.insert(bytes_.end(), part.begin(), part.end());
      checksum_ = extend_checksum(checksum_, header);
      position_ = get_end_position(header);
    }
    content_ = Bytes();
  }

  Bytes content_;
  Bytes bytes_;
  LogPosition position_;
  Digest checksum_{};
};

double read_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

/// Delivers a payload every `interval`, as far as the window allows. Returns the CPU time of the copies, in seconds.
double receive_log(const Log& log, const Path& directory, Duration interval) {
  EventLoop loop;
  WorkerPool workers(loop);
  DiskReplicaStore store(get_posix_file_system(), workers.get_executors(), Verifier({get_signer().get_public_key()}),
                         {.data_directory = directory});
  const std::unique_ptr<Replica> replica = store.open_replica(log.sign_announcement());
  const ReplicaStatus& status = replica->get_status();
  double copy_seconds = 0;
  TimePoint due_time = TimePoint::clock::now();
  for (Range next{0, 0}; !status.published_digest;) {
    if (status.failure) throw Error(status.failure->detail);
    const TimePoint now = TimePoint::clock::now();
    const bool has_credit = status.is_open && next.end < std::min(log.get_size(), status.consumed_end + kWindowSize);
    if (has_credit && now >= due_time) {
      next = {next.end, std::min(next.end + kPayloadSize, log.get_size())};
      copy_seconds -= read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
      const Payload payload = log.copy_payload(next);
      copy_seconds += read_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
      if (replica->adopt_payload(next.begin, payload) != next.size()) throw Error("the replica dropped a payload");
      due_time += interval;
    }
    replica->set_cache_begin(status.consumed_end);  // As at a leaf.
    loop.run_once(std::min(store.poll(now), has_credit ? due_time : kInfiniteFuture));
  }
  workers.stop();
  return copy_seconds;
}

void measure_replica(benchmark::State& state) {
  const Log log(state.range(0), state.range(1) * 1000);
  const auto size = static_cast<double>(log.get_size());
  const double bit_rate = 1e6 * static_cast<double>(state.range(2));
  const Path directory =
      std::filesystem::temp_directory_path() / ("treecast-" + std::to_string(generate_random<uint64_t>()));
  double cpu_seconds = -read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  while (state.KeepRunning())
    cpu_seconds -= receive_log(log, directory, bit_rate > 0 ? from_seconds(8 * kPayloadSize / bit_rate) : Duration{});
  cpu_seconds += read_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  state.counters["bits"] = {8 * size, benchmark::Counter::kIsIterationInvariantRate};
  state.counters["cpu_s_per_gb"] = cpu_seconds / size * 1e9;
  remove_recursively(get_posix_file_system(), directory);
}
BENCHMARK(measure_replica)
    ->ArgNames({"files", "file_kb", "max_mbit_s"})
    ->Args({1, 2'000'000, 0})
    ->Args({1, 400'000, 1000})
    ->Args({2000, 500, 0})
    ->Args({50'000, 4, 0})
    ->Iterations(1)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace treecast
