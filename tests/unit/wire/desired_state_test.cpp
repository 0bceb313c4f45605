#include "wire/desired_state.h"

#include <gtest/gtest.h>

#include <random>

namespace treecast {
namespace {

const Signer& get_signer() {
  static const Signer kSigner(SigningSeed{1});
  return kSigner;
}

LabelEntry sign_label(const std::string& label, BindingState state, uint64_t generation, uint8_t checksum = 1) {
  const uint64_t hash = TransferIdentity{.name = "genome", .version = label}.compute_label_hash();
  return {Signed<LabelBinding>::create({hash, state, generation, {checksum}}, get_signer()), label};
}

DesiredState draw_entry(std::mt19937_64& random) {
  const uint64_t generation = random() % 300;
  const ObjectReference roster{{static_cast<uint8_t>(random() % 30)}, 1};
  switch (random() % 8) {
    case 0: {
      const auto kind = static_cast<DecisionKind>(random() % 3);
      return {.decisions = {Signed<Decision>::create({"", kind, generation / 4, roster}, get_signer())}};
    }
    case 1:
    case 2: {
      const TransferScope scope =
          generation < 80 && random() % 2 == 0 ? TransferScope::kFleet : TransferScope::kPartial;
      return {.announcements = {Signed<Announcement>::create(
                  {.generation = generation, .roster = roster, .scope = scope}, get_signer())}};
    }
    default:
      return {.labels = {sign_label(std::to_string(random() % 60), static_cast<BindingState>(random() % 3), generation,
                                    random() % 3)}};
  }
}

TEST(DesiredStateTest, MergeDependsOnNeitherOrderNorRepetition) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<DesiredState> parts(400);
    std::ranges::generate(parts, [&] { return draw_entry(random); });
    DesiredState expected;
    for (const DesiredState& part : parts) expected.merge(part);

    while (parts.size() > 1) {
      std::ranges::shuffle(parts, random);
      for (int count = 0; count < 2; ++count) parts[random() % (parts.size() - 1)].merge(parts.back());
      parts.pop_back();
    }

    EXPECT_EQ(encode_tagged(parts.front()), encode_tagged(expected)) << "seed " << seed;
  }
}

TEST(DesiredStateTest, OnlyRevocationsAccumulate) {
  DesiredState state{.labels = {sign_label("bad", BindingState::kRevoked, 1)}};
  for (uint64_t night = 2; night < 400; ++night) {
    const Announcement announcement{.generation = night, .scope = TransferScope::kFleet};
    state.merge({.announcements = {Signed<Announcement>::create(announcement, get_signer())},
                 .labels = {sign_label(std::to_string(night), BindingState::kCommitted, night)}});
  }
  EXPECT_TRUE(state.is_revoked("bad"));
  EXPECT_EQ(state.announcements.size(), 1);
  EXPECT_EQ(state.labels.size(), DesiredState::kMaxBindingCount + 1);
}

TEST(DesiredStateTest, EntryOfAnotherKeyLabelOrNameIsInvalid) {
  const Verifier verifier({get_signer().get_public_key()});
  DesiredState state{
      .name = "genome",
      .decisions = {Signed<Decision>::create({"dataset-other", DecisionKind::kRetirement}, get_signer()),
                    Signed<Decision>::create({"dataset-genome"}, Signer(SigningSeed{2}))},
      .labels = {sign_label("v1", BindingState::kRevoked, 1), sign_label("v2", BindingState::kRevoked, 1)}};
  state.labels.back().label = "v3";
  state.remove_invalid_entries(verifier);
  EXPECT_TRUE(state.decisions.empty());
  ASSERT_EQ(state.labels.size(), 1);
  EXPECT_EQ(state.labels.front().label, "v1");
}

}  // namespace
}  // namespace treecast
