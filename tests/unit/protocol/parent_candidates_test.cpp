#include "protocol/receiver/parent_candidates.h"

#include <gtest/gtest.h>

namespace treecast {
namespace {

ParentCandidate create_healthy_candidate() {
  return {.is_accepting = true, .state = {.available = {0, 100}, .window_end = 200, .is_attached = true}};
}

TEST(ParentCandidate, LaggingHeadSuitsOnlyOrphansAndOtherLaggingMembers) {
  ParentCandidate candidate = create_healthy_candidate();
  ParentRequirement requirement{.needed_offset = 50};
  EXPECT_TRUE(candidate.solves_problem(ParentProblem::kUnplanned, requirement));
  candidate.state.is_lagging = true;
  EXPECT_FALSE(candidate.solves_problem(ParentProblem::kUnplanned, requirement));
  EXPECT_TRUE(candidate.solves_problem(ParentProblem::kDead, requirement));
  requirement.tolerates_lagging_parent = true;
  EXPECT_TRUE(candidate.solves_problem(ParentProblem::kUnplanned, requirement));
}

TEST(ParentCandidate, PossibleDescendantMustHoldTheBytesOrReachTheSender) {
  ParentCandidate candidate = create_healthy_candidate();
  candidate.is_out_of_order = true;
  EXPECT_TRUE(candidate.solves_problem(ParentProblem::kDead, {.needed_offset = 150}));
  EXPECT_FALSE(candidate.solves_problem(ParentProblem::kOverloaded, {.needed_offset = 50}));
  candidate.state.is_attached = false;
  EXPECT_FALSE(candidate.solves_problem(ParentProblem::kDead, {.needed_offset = 150}));
  EXPECT_TRUE(candidate.solves_problem(ParentProblem::kDead, {.needed_offset = 50}));
}

}  // namespace
}  // namespace treecast
