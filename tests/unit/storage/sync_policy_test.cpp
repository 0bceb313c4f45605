#include "storage/fs/sync_policy.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

constexpr uint64_t kOwnSize = 10 * kMiB;
constexpr uint64_t kDirtySize = 200 * kMiB;

/// Returns how many files were synced separately before the policy chose syncfs().
int64_t sync_until_syncfs(SyncPolicy& policy) {
  int64_t file_count = 0;
  for (; !policy.prefers_syncfs(1000, kOwnSize, kDirtySize); file_count += 1000) policy.record_separate_syncs(1000, 1s);
  return file_count;
}

TEST(SyncPolicyTest, UsesSyncfsOnlyIfFewDirtyPagesAreOtherPrograms) {
  SyncPolicy policy;
  EXPECT_TRUE(policy.prefers_syncfs(200, kOwnSize, kOwnSize + kMiB));
  EXPECT_FALSE(policy.prefers_syncfs(200, kOwnSize, kDirtySize));
}

TEST(SyncPolicyTest, IgnoresDirtyPagesThatHaveNotDelayedSyncfs) {
  SyncPolicy policy;
  EXPECT_EQ(sync_until_syncfs(policy), 5000);
  policy.record_syncfs(1000, 100ms, kDirtySize);
  EXPECT_EQ(sync_until_syncfs(policy), 0);
  EXPECT_FALSE(policy.prefers_syncfs(1000, kOwnSize, 2 * kDirtySize));
  policy.record_syncfs(1000, 4s, kDirtySize);
  EXPECT_EQ(sync_until_syncfs(policy), 5000);
}

}  // namespace
}  // namespace treecast
