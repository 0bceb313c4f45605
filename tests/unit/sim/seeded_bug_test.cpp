// Each test rewrites reports as a defective implementation would send them, and expects the checker to object.

#include "scripted_tree.h"
#include "sim/fuzz/violation.h"

namespace treecast::sim {
namespace {

class SeededBug : public ScriptedTree, public testing::WithParamInterface<bool> {
 protected:
  void seed_bug(std::function<void(Claim&, const Transmission&)> rewrite) {
    if (!GetParam()) return;
    intercept_reports([rewrite = std::move(rewrite)](Report& report, const Transmission& transmission) {
      for (Claim& claim : report.summary.claims) rewrite(claim, transmission);
    });
  }
  /// The same script must pass without the bug.
  void expect_violation_with_bug(const std::string& check_name) {
    const auto finish_script = [&] {
      world.run_for(5s);
      heal_and_complete();
    };
    if (!GetParam()) return finish_script();
    try {
      finish_script();
      FAIL() << "the checker missed the bug";
    } catch (const Violation& violation) {
      EXPECT_THAT(violation.what(), testing::StartsWith(check_name));
    }
  }
};

TEST_P(SeededBug, ClaimingBeforeSync) {
  seed_bug([&](Claim& claim, const Transmission& transmission) {
    if (transmission.source == leaf) claim.durable_end = get_snapshot(leaf).replica.consumed_end;
  });
  expect_violation_with_bug("claim");
}

TEST_P(SeededBug, CountingInsteadOfNamingMembers) {
  run_until_partly_released();
  isolate_member(head);
  seed_bug([&](Claim& claim, const Transmission& transmission) {
    if (transmission.source == root && claim.published_digest && claim.members.contains_value(root))
      claim.members = {{0, claim.members.count_values()}};
  });
  expect_violation_with_bug("confirmation");
}

TEST_P(SeededBug, TrustingAnOldIncarnation) {
  run_until_partly_released();
  member_without_data = sibling;
  run_until_published(leaf);
  const ReplicaStatus status = get_snapshot(leaf).replica;
  const Claim old_claim{{{leaf, leaf + 1}}, status.durable_end, 0, status.published_digest};
  seed_bug([](Claim& claim, const Transmission&) { claim.epoch = kMaxOffset; });
  // Later filters run first: the root repeats the old claim, as if from its cache.
  intercept_reports([&](Report& report, const Transmission& transmission) {
    if (transmission.source == root) report.summary.claims.push_back(old_claim);
  });
  world.get_receiver(leaf).replace_disk({});
  world.get_receiver(leaf).start();
  expect_violation_with_bug("confirmation");
}

TEST_P(SeededBug, CommittingOnAMinority) {
  for (MemberIndex member = 0; member < 7; ++member) {
    if (member != root && member != head && member != leaf) world.get_receiver(member).kill();
  }
  intercept_reports([&](Report& report, const Transmission&) {
    if (!GetParam()) return;
    for (Vote& vote : report.summary.votes) vote.members.insert_value(sibling);
  });
  world.run_for(2s);
  expect_violation_with_bug("commit");
}

INSTANTIATE_TEST_SUITE_P(HasBug, SeededBug, testing::Bool());

}  // namespace
}  // namespace treecast::sim
