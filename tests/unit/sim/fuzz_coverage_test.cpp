#include <gtest/gtest.h>

#include "sim/fuzz/seed_runner.h"

namespace treecast::sim {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

/// Returns the kinds of fault beyond --basic-faults that no seed up to `max_seed` has. About 11 seeds have them all.
std::set<std::string> find_missing_faults(uint64_t max_seed) {
  std::set<std::string> prefixes{"hung storage",
                                 "no readers",
                                 "restart with an unreadable record",
                                 "sender restored",
                                 "wall clock",
                                 "key rotation",
                                 "earlier keys removed",
                                 "no packets from the sender",
                                 "no packets to the sender",
                                 "makes a record",
                                 "restores host",
                                 "sets the clock",
                                 "rotates the key",
                                 "removes the earlier keys"};
  const auto record_fault = [&](std::string_view description) {
    std::erase_if(prefixes, [&](const std::string& prefix) { return description.starts_with(prefix); });
  };
  for (uint64_t seed = 1; seed <= max_seed && !prefixes.empty(); ++seed)
    run_seed(seed, {.fault_observer = record_fault});
  return prefixes;
}

TEST(FuzzCoverage, SeedsHaveEveryKindOfFaultAndLiveCursorsOpenMoveAndMerge) {
  // The sanitizers run the same seeds in sim_fuzz.
  if (!kIsSanitized) {
    EXPECT_EQ(find_missing_faults(200), std::set<std::string>());
  }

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
