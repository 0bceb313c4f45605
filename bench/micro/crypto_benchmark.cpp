#include <benchmark/benchmark.h>

#include <random>

#include "base/check.h"
#include "crypto/aes_gcm.h"
#include "crypto/datagram.h"
#include "crypto/random.h"
#include "crypto/sha256.h"

namespace treecast {
namespace {

template <typename Cipher>
void measure_encryption(benchmark::State& state) {
  Cipher cipher(generate_random<AesKey>());
  const std::array<uint8_t, kDatagramHeaderSize> header{};
  std::array<uint8_t, kGcmTagSize> tag{};
  Bytes payload(state.range(0));
  const GcmPiece piece{payload, payload.data()};
  while (state.KeepRunning()) cipher.encrypt({ByteView(header).last<kGcmNonceSize>(), header, {&piece, 1}}, tag);
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK_TEMPLATE(measure_encryption, OpensslAesGcm)->Arg(64)->Arg(1400)->Arg(8900)->Arg(65'000);
BENCHMARK_TEMPLATE(measure_encryption, AesGcm)->Arg(64)->Arg(1400)->Arg(8900)->Arg(65'000);

void measure_seal_and_open(benchmark::State& state) {
  const auto key = generate_random<ClusterKey>();
  DatagramSealer sealer(key);
  DatagramOpener opener({key}, state.range(1));
  Bytes datagram(state.range(0));
  while (state.KeepRunning()) {
    sealer.seal(datagram);
    TREECAST_CHECK(opener.open(datagram).status == OpenStatus::kOk);
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(measure_seal_and_open)->ArgNames({"size", "cache_capacity"})->Args({1472, 1})->Args({1472, 0});

/// Hashes a buffer in chunks of 8 to 56 KiB.
void measure_chunk_hashing(benchmark::State& state) {
  Bytes buffer(state.range(0) * kKiB);
  fill_random(buffer);
  std::mt19937 random(1);
  std::vector<ByteView> chunks;
  for (ByteView remaining = buffer; !remaining.empty(); remaining = remaining.subspan(chunks.back().size())) {
    chunks.push_back(remaining.first(std::min<size_t>(remaining.size(), 8 * kKiB + random() % (48 * kKiB))));
  }
  while (state.KeepRunning()) {
    if (state.range(1) == 1) {
      benchmark::DoNotOptimize(compute_sha256_batch(chunks));
    } else {
      for (const ByteView chunk : chunks) benchmark::DoNotOptimize(compute_sha256(chunk));
    }
  }
  state.SetBytesProcessed(state.iterations() * static_cast<int64_t>(buffer.size()));
}
BENCHMARK(measure_chunk_hashing)->ArgNames({"kib", "batch"})->ArgsProduct({{256, 512, 1024, 4096}, {0, 1}});

void measure_signing(benchmark::State& state) {
  const Signer signer(generate_random<SigningSeed>());
  const Bytes message(kKiB);
  while (state.KeepRunning()) benchmark::DoNotOptimize(signer.sign("benchmark", message));
}
BENCHMARK(measure_signing);

void measure_verification(benchmark::State& state) {
  const Signer signer(generate_random<SigningSeed>());
  const Verifier verifier({signer.get_public_key()});
  const Bytes message(kKiB);
  const Signature signature = signer.sign("benchmark", message);
  while (state.KeepRunning()) TREECAST_CHECK(verifier.verify("benchmark", message, signature));
}
BENCHMARK(measure_verification);

}  // namespace
}  // namespace treecast
