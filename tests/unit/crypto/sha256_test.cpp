#include "crypto/sha256.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <future>
#include <numeric>

#include "crypto/ipsec_mb.h"
#include "crypto/random.h"

namespace treecast {
namespace {

std::string format_digest(const Digest& digest) { return fmt::format("{:02x}", fmt::join(digest, "")); }

bool does_batch_match_one_shot(const std::vector<size_t>& sizes) {
  std::vector<Bytes> buffers;
  std::vector<Digest> expected;
  for (const size_t size : sizes) {
    fill_random(buffers.emplace_back(size));
    expected.push_back(compute_sha256(buffers.back()));
  }
  return compute_sha256_batch(std::vector<ByteView>(buffers.begin(), buffers.end())) == expected;
}

TEST(Sha256, MatchesStandardVectors) {
  EXPECT_EQ(format_digest(compute_sha256({})), "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855");
  EXPECT_EQ(format_digest(compute_sha256(as_bytes("abc"))),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

RC_GTEST_PROP(Sha256, IncrementalMatchesOneShotAndResets, (const std::string& first, const std::string& second)) {
  Sha256 hash;
  hash.update(as_bytes(first));
  hash.update(as_bytes(second));
  RC_ASSERT(hash.finish() == compute_sha256(as_bytes(first + second)));
  hash.update(as_bytes(second));
  RC_ASSERT(hash.finish() == compute_sha256(as_bytes(second)));
}

RC_GTEST_PROP(Sha256Batch, MatchesOneShotForMixedSizes, ()) {
  const auto max_size = *rc::gen::element<size_t>(4, 300, 80'000);
  const auto size = rc::gen::resize(rc::kNominalSize, rc::gen::inRange<size_t>(0, max_size));
  RC_ASSERT(does_batch_match_one_shot(*rc::gen::container<std::vector<size_t>>(size)));
}

TEST(Sha256Batch, HandlesEveryPaddingLengthInEqualLanes) {
  for (size_t size = 0; size <= 192; ++size) EXPECT_TRUE(does_batch_match_one_shot(std::vector(19, size))) << size;
}

TEST(Sha256Batch, HandlesSizesAroundTheMultiBufferLimit) {
  std::vector<size_t> sizes(160);
  std::iota(sizes.begin(), sizes.end(), kMaxMultiBufferInputSize - 150);
  EXPECT_TRUE(does_batch_match_one_shot(sizes));
}

TEST(Sha256Batch, HandlesMoreInputsThanTheJobQueueInSeveralThreads) {
  std::vector<size_t> sizes(3000);
  std::iota(sizes.begin(), sizes.end(), 0);
  sizes.push_back(60'000);
  auto concurrent_result = std::async(std::launch::async, does_batch_match_one_shot, sizes);
  EXPECT_TRUE(does_batch_match_one_shot(sizes));
  EXPECT_TRUE(concurrent_result.get());
}

#ifdef __x86_64__
TEST(Sha256Batch, UsesTheShaInstructionsWithoutAvx512) {
  constexpr uint64_t kRequiredFeatures = IMB_FEATURE_SHANI | IMB_FEATURE_AVX2;
  if (!is_ipsec_mb_supported()) GTEST_SKIP() << "IPsec-MB does not support this processor";
  IpsecMbManager manager = create_ipsec_mb_manager();
  if ((manager->features & kRequiredFeatures) != kRequiredFeatures) GTEST_SKIP() << "requires SHA and AVX2";
  init_mb_mgr_avx2(manager.get());
  manager = select_hash_functions(std::move(manager));
  EXPECT_EQ(manager->used_arch, IMB_ARCH_SSE);

  std::swap(manager, get_hash_manager());
  for (const size_t first_size : {size_t{0}, kMaxMultiBufferInputSize - 150}) {
    std::vector<size_t> sizes(193);
    std::iota(sizes.begin(), sizes.end(), first_size);
    EXPECT_TRUE(does_batch_match_one_shot(sizes)) << first_size;
  }
  std::swap(manager, get_hash_manager());
}
#endif

}  // namespace
}  // namespace treecast
