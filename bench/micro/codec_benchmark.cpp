#include <benchmark/benchmark.h>

#include "wire/message.h"

namespace treecast {
namespace {

/// Encodes and decodes a Request, with the tagged codec if the argument is 1 and with the positional one otherwise.
void measure_request_round_trip(benchmark::State& state) {
  constexpr Offset kOffset = 20'000'000'000;
  const Request request{.stripe = 3,
                        .child_token = 1,
                        .parent_token = 2,
                        .revision = uint64_t{1} << 52,
                        .timestamp = 3,
                        .echoed_timestamp = 4,
                        .rate = Rate::from_mbit(900),
                        .needed_offset = kOffset,
                        .flow_limit = kOffset,
                        .received_end = kOffset,
                        .scope = {0, kMaxOffset},
                        .missing = {{kOffset, kOffset + 1430}, {kOffset + 90'000, kOffset + 91'430}}};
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
