#include <gtest/gtest.h>

#include "sim/fuzz/seed_runner.h"

namespace treecast::sim {
namespace {

TEST(FuzzCoverage, LiveCursorsOpenMoveAndMergeInLongTransfers) {
  std::map<TransferKind, std::vector<CursorCounts>> worlds;
  for (uint64_t seed = 2; seed <= 100; seed += 4) {
    for (const auto& [kind, counts] : run_seed(seed, {.uses_basic_faults = true})) worlds[kind].push_back(counts);
  }
  for (const TransferKind kind : {TransferKind::kDataset, TransferKind::kStream}) {
    SCOPED_TRACE(kind == TransferKind::kStream ? "stream" : "dataset");
    const size_t world_count = worlds[kind].size();
    const auto count_nonzero = [&](auto field) { return world_count - std::ranges::count(worlds[kind], 0U, field); };
    EXPECT_GT(count_nonzero(&CursorCounts::open_count), world_count / 3);
    EXPECT_GT(count_nonzero(&CursorCounts::merge_count), world_count / 3);
    EXPECT_GT(count_nonzero(&CursorCounts::move_count), 0U);
  }
}

}  // namespace
}  // namespace treecast::sim
