// The rate at which a sender reads, chunks, hashes and signs a cached source of 4 GiB in $TMPDIR, without a network.

#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <random>
#include <thread>

#include "crypto/random.h"
#include "runtime/node/worker_pool.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "storage/source/dataset_transfer.h"

namespace treecast {
namespace {

constexpr uint64_t kSourceSize = 4096 * kMiB;

void generate_source(const Path& directory, uint64_t file_count) {
  create_directories(get_posix_file_system(), directory);
  std::vector<uint64_t> words(kMiB / sizeof(uint64_t));
  std::ranges::generate(words, std::mt19937_64());
  for (uint64_t index = 0; index < file_count; ++index) {
    const auto file = get_posix_file_system().open_file(directory / std::to_string(index), OpenMode::kWrite);
    for (uint64_t offset = 0; offset < kSourceSize / file_count; offset += kMiB) {
      for (uint64_t& word : words) word = word * 0x5851f42d4c957f2d + 1;
      file->write(offset, {reinterpret_cast<const uint8_t*>(words.data()), kMiB});
    }
  }
}

void produce_log(const Path& source_path, SenderStore& store, bool omits_file_digests, FrameParameters parameters) {
  EventLoop loop;
  WorkerPool workers(loop);
  const Signer signer(SigningSeed{});
  const auto transfer = open_dataset_transfer(
      store, {workers.get_executors(), signer, generate_random<TransferId>(), parameters},
      {.source_path = source_path, .default_version = "v", .omits_file_digests = omits_file_digests});
  DatasetSource& source = *transfer.source;
  source.start_production(store.get_transfer()->list_base_ids());
  const SourceStatus& status = source.get_status();
  while (!status.final_digest || source.is_hashing_files()) {
    if (status.error) throw Error(*status.error);
    source.set_cache_begin(status.produced_end);
    source.set_read_ahead_end(status.produced_end + uint64_t{64} * parameters.max_payload_size);
    loop.run_once(kInfiniteFuture);
  }
  store.record_outcome(TransferOutcome::kDelivered);
}

void measure_source(benchmark::State& state) {
  const Path directory =
      std::filesystem::temp_directory_path() / ("treecast-" + std::to_string(generate_random<uint64_t>()));
  const Path source_path = directory / "source";
  generate_source(source_path, state.range(0));
  std::this_thread::sleep_for(100ms);  // A file that changed just before the scan is read twice.
  SenderStore store(get_posix_file_system(), directory / "state", TransferKind::kDataset, "dataset");
  // With 256 times smaller frames and chunks, the log has as many headers as that of 1 TiB.
  const auto divisor = static_cast<uint32_t>(state.range(3));
  const FrameParameters parameters{kMaxFramePayloadSize / divisor, FrameParameters().average_chunk_size / divisor};
  if (state.range(1) == 1) produce_log(source_path, store, state.range(2) == 0, parameters);
  while (state.KeepRunning()) produce_log(source_path, store, state.range(2) == 0, parameters);
  state.counters["bits"] = {8.0 * kSourceSize, benchmark::Counter::kIsIterationInvariantRate};
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  state.counters["peak_kib"] = static_cast<double>(usage.ru_maxrss);
  remove_recursively(get_posix_file_system(), directory);
}
BENCHMARK(measure_source)
    ->ArgNames({"files", "unchanged", "digests", "divisor"})
    ->Args({1, 0, 0, 1})
    ->Args({1, 0, 1, 1})
    ->Args({16, 0, 1, 1})
    ->Args({1, 1, 1, 1})
    ->Args({1, 1, 1, 256})
    ->Iterations(1)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace treecast
