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

  // run_seed() returns only the counts of worlds with a group, because no other member opens a live cursor.
  constexpr int64_t kMinWorldCount = 6;
  std::map<TransferKind, std::vector<CursorCounts>> worlds;
  const auto count_nonzero = [&](TransferKind kind, auto field) {
    return std::ssize(worlds[kind]) - std::ranges::count(worlds[kind], 0U, field);
  };
  const auto is_covered = [&](TransferKind kind) {
    return count_nonzero(kind, &CursorCounts::open_count) >= kMinWorldCount &&
           count_nonzero(kind, &CursorCounts::merge_count) >= kMinWorldCount &&
           count_nonzero(kind, &CursorCounts::move_count) > 0;
  };
  for (uint64_t seed = 2; seed <= 400 && !(is_covered(TransferKind::kDataset) && is_covered(TransferKind::kStream));
       seed += 4) {
    for (const auto& [kind, counts] : run_seed(seed, {.uses_basic_faults = true})) worlds[kind].push_back(counts);
  }
  for (const TransferKind kind : {TransferKind::kDataset, TransferKind::kStream}) {
    SCOPED_TRACE(kind == TransferKind::kStream ? "stream" : "dataset");
    EXPECT_TRUE(is_covered(kind));
    EXPECT_GT(count_nonzero(kind, &CursorCounts::open_count), std::ssize(worlds[kind]) / 3);
    EXPECT_GT(count_nonzero(kind, &CursorCounts::merge_count), std::ssize(worlds[kind]) / 3);
  }
}

}  // namespace
}  // namespace treecast::sim
