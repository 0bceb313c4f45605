#include "protocol/receiver/parent_selector.h"

#include <gtest/gtest.h>

#include <random>
#include <utility>

namespace treecast {
namespace {

/// A child in two sites of two racks of six hosts. Every node answers with its entry in `states`.
class ParentSelectorTest : public testing::Test, private Transport {
 protected:
  static constexpr HeadState kAttached{.is_attached = true};

  ParentSelectorTest() { build_fleet(24); }

  void build_fleet(int member_count) {
    std::vector<RosterRow> rows;
    rows.reserve(member_count);
    for (int index = 0; index < member_count; ++index) {
      rows.push_back({fmt::format("n{}", index), Address::from_ipv4(0x7f000001 + index, 1),
                      std::to_string(2 * index / member_count), std::to_string(index / 6)});
    }
    context.topology = build_topology(build_roster(rows), {});
    for (MemberIndex member = 0; member < rows.size(); ++member) states[member] = kAttached;
    states[kSenderIndex] = kAttached;
    context.signed_announcement.value.sender_address = Address::from_ipv4(0x7f000001, 2);
  }

  /// Makes the child the first member of the remote site whose planned parent is at `distance`.
  void select_child(Distance distance) {
    for (context.self = 12; compute_distance(context, get_planned_parent()) != distance;) ++context.self;
    parent = get_planned_parent();
  }
  MemberIndex get_planned_parent() const { return context.topology->plan.get_parent(0, context.self); }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 35ms) {
      if (!binding_ || binding_->get_parent() != parent) binding_.emplace(context, parent, peers);
      binding_->send_request({}, now_);
      if (states.contains(parent)) {
        binding_->handle_heartbeat(create_reply(parent, binding_->get_child_token()), now_);
        selector.assess_parent(states[parent]);
      }
      for (; !probes_.empty() && probes_.begin()->first <= now_; probes_.erase(probes_.begin())) {
        const auto [node, token] = probes_.begin()->second;
        if (states.contains(node)) selector.handle_reply(create_reply(node, token), node, now_);
      }
      parent = selector.poll(*binding_, /*is_dormant=*/false, now_).value_or(parent);
    }
  }

  Environment environment{*this, std::mt19937_64(1),
                          [](LogLevel, const std::string&) {}};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  TransferContext context{environment, {{.run_size = 1}}};
  PeerMonitors peers;
  ParentSelector selector{context, peers};
  std::map<MemberIndex, HeadState> states;
  MemberIndex parent = 0;
  size_t probe_count = 0;
  size_t sender_probe_count = 0;
  Duration probe_reply_delay{};

 private:
  Heartbeat create_reply(MemberIndex node, Token token) {
    return {.child_token = token,
            .is_accepting = true,
            .timestamp = to_timestamp(now_),
            .echoed_timestamp = to_timestamp(now_),
            .head = states[node]};
  }
  void send_message(const Destination& destination, const Message& message) override {
    const auto* probe = std::get_if<Probe>(&message.body);
    if (probe == nullptr) return;
    const std::vector<Member>& members = context.topology->roster.members;
    const auto member = std::ranges::find(members, destination.address, &Member::address);
    probes_.insert({now_ + probe_reply_delay,
                    {member == members.end() ? kSenderIndex : member - members.begin(), probe->child_token}});
    ++probe_count;
    sender_probe_count += member == members.end() ? 1 : 0;
  }
  bool send_data(const Destination&, const DataHeader&, uint64_t, uint32_t, LogReader&) override { return true; }
  void join_group(const Channel&) override {}
  void leave_group(const Channel&) override {}

  TimePoint now_;
  std::optional<ParentBinding> binding_;
  std::multimap<TimePoint, std::pair<MemberIndex, Token>> probes_;  ///< By the time of the reply.
};

TEST_F(ParentSelectorTest, HealthyPlannedParentCausesNoProbe) {
  select_child(Distance::kRack);
  run_for(10s);
  EXPECT_EQ(parent, get_planned_parent());
  EXPECT_EQ(probe_count, 0);
}

TEST_F(ParentSelectorTest, LeavesASilentRackAndReturnsToIt) {
  select_child(Distance::kRack);
  std::erase_if(states, [&](const auto& entry) { return compute_distance(context, entry.first) <= Distance::kRack; });
  run_for(1s);
  EXPECT_GT(compute_distance(context, parent), Distance::kRack);
  states[get_planned_parent()] = kAttached;
  run_for(5s);
  EXPECT_EQ(parent, get_planned_parent());
}

TEST_F(ParentSelectorTest, FindsANodeWhoseRepliesTakeLongerThanTheProbeRounds) {
  select_child(Distance::kRemote);
  states.clear();
  run_for(10s);
  states[kSenderIndex] = kAttached;
  probe_reply_delay = 300ms;
  run_for(6s);
  EXPECT_EQ(parent, kSenderIndex);
}

TEST_F(ParentSelectorTest, LeavesADetachedParentOnlyAfterItsOwnSearch) {
  select_child(Distance::kRack);
  states[parent].is_attached = false;
  run_for(500ms);
  EXPECT_EQ(parent, get_planned_parent());
  run_for(500ms);
  EXPECT_NE(parent, get_planned_parent());
}

TEST_F(ParentSelectorTest, MemberWithDetachedPredecessorsDoesNotProbeTheSender) {
  build_fleet(600);
  context.self = 450;
  while (compute_distance(context, get_planned_parent()) != Distance::kRack) ++context.self;
  parent = get_planned_parent();
  for (auto& [node, state] : states) state.is_attached = false;
  run_for(160s);  // About 100 searches.
  EXPECT_GT(probe_count, 100);
  EXPECT_EQ(sender_probe_count, 0);
}

}  // namespace
}  // namespace treecast
