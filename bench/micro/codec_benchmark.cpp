#include <benchmark/benchmark.h>

#include "wire/message.h"

namespace treecast {
namespace {

/// Encodes and decodes a Request, with the tagged codec if the argument is 1 and with the positional one otherwise.
void measure_request_round_trip(benchmark::State& state) {
  constexpr Offset kOffset = 20'000'000'000;
  const Request request{.child_token = 1,
                        .parent_token = 2,
                        .revision = uint64_t{1} << 52,
                        .timestamp = 3,
                        .echoed_timestamp = 4,
                        .packet_size = 1500,
                        .received_end = kOffset};
  Bytes bytes;
  while (state.KeepRunning()) {
    bytes.clear();
    if (state.range(0) == 1) {
      append_tagged(request, bytes);
      benchmark::DoNotOptimize(decode_tagged<Request>(bytes));
    } else {
      Encoder{bytes}(request);
      benchmark::DoNotOptimize(decode<Request>(bytes));
    }
  }
  state.counters["bytes"] = static_cast<double>(bytes.size());
}
BENCHMARK(measure_request_round_trip)->Arg(0)->Arg(1);

}  // namespace
}  // namespace treecast
