#include <gtest/gtest.h>

#include <random>
#include <utility>

#include "../topology/fleet.h"
#include "protocol/doctor/doctor_responder.h"
#include "protocol/doctor/doctor_session.h"

namespace treecast {
namespace {

struct RecordingTransport final : Transport {
  void send_message(const Destination& destination, const Message& message) override {
    messages.emplace_back(destination.address, message);
  }
  bool send_data(const Destination&, const DataHeader&, uint64_t, uint32_t, LogReader&) override { return false; }
  void join_group(const Channel&) override { ++membership_count; }
  void leave_group(const Channel&) override { --membership_count; }

  std::vector<std::pair<Address, Message>> messages;
  int membership_count = 0;
};

TEST(MtuSearch, FindsEveryMtuWithAnyHintDespiteLoss) {
  for (uint32_t mtu = kMinPacketSize; mtu <= 1500; ++mtu) {
    for (const uint32_t hint : {0U, kMinPacketSize, 1000U, mtu - 1, mtu, mtu + 1}) {
      MtuSearch search(1500);
      uint32_t received_size = 0;
      for (int probe_index = 1; !search.is_finished(); ++probe_index) {
        if (probe_index % 4 == 0 && search.get_probe_size() <= mtu) received_size = search.get_probe_size();
        search.record_outcome(received_size, hint);
      }
      ASSERT_EQ(search.get_result(), mtu) << "hint " << hint;
    }
  }
}

TEST(DoctorSession, Queries5000MembersInSecondsWithoutBursts) {
  const auto topology =
      build_topology(build_roster(generate_rows({.racks_per_site = {125}, .hosts_per_rack = {40}})), {});
  const Roster& roster = topology->roster;
  const auto is_down = [](MemberIndex member) { return member % 100 == 0; };
  RecordingTransport transport;
  DoctorSession session(
      transport, {.run = {1, roster.members[0].address}, .topology = *topology, .signer = Signer(SigningSeed{1})});
  std::map<Address, uint32_t> probe_sizes;
  std::map<int64_t, int> reply_counts;  // For each 10 ms.
  TimePoint now;
  while (const std::optional<TimePoint> deadline = session.poll(now)) {
    const auto messages = std::exchange(transport.messages, {});
    for (const auto& [address, message] : messages) {
      const auto* request = std::get_if<Signed<DoctorRequest>>(&message.body);
      if (request == nullptr)
        probe_sizes[address] = encode_tagged(message).size() + kDatagramOverhead + address.get_header_size();
      if (request == nullptr || is_down(request->value.recipient)) continue;
      ASSERT_LE(++reply_counts[now.time_since_epoch() / 10ms], 135);
      const DoctorReply reply{.sequence_number = request->value.sequence_number,
                              .unicast_packet_size = probe_sizes[address],
                              .disk = DiskMeasurement{},
                              .reached_peers = {{0, request->value.peers.size()}}};
      session.handle_message({reply, 1, request->value.recipient}, now);
    }
    if (messages.empty()) now = *deadline;
  }
  EXPECT_LT(now.time_since_epoch(), 7s);
  for (MemberIndex member = 0; member < roster.members.size(); ++member) {
    const MemberObservation& observation = session.get_observation(member);
    ASSERT_EQ(observation.is_unreachable, is_down(member));
    ASSERT_TRUE(is_down(member) || observation.mtu_search.get_result() == kStandardPacketSize);
  }
}

class DoctorResponderTest : public testing::Test {
 protected:
  std::optional<DoctorReply> send_request(TransferId run_id, uint64_t challenge, const SigningSeed& seed = {1}) {
    const DoctorRequest request{.run = {.id = run_id, .group = {GroupKind::kFanout}}, .challenge = challenge};
    transport_.messages.clear();
    responder_.poll(now_);
    responder_.handle_message({Signed<DoctorRequest>::create(request, Signer(seed)), run_id}, {}, now_);
    if (transport_.messages.empty()) return std::nullopt;
    return std::get<DoctorReply>(transport_.messages.back().second.body);
  }

  TimePoint now_;
  bool may_join_group_ = true;
  std::vector<DoctorResponder::DiskCallback> measurements_;
  RecordingTransport transport_;
  Environment environment_{transport_, std::mt19937_64()};
  DoctorResponder responder_{environment_,
                             {.verifier = Verifier({Signer(SigningSeed{1}).get_public_key()}),
                              .may_join_group = [this](TimePoint) { return may_join_group_; },
                              .measure_disk = [this](TimePoint, auto callback) { measurements_.push_back(callback); }}};
};

TEST_F(DoctorResponderTest, IgnoresARequestOfAnotherSigner) {
  EXPECT_FALSE(send_request(1, 0, {2}));
  EXPECT_EQ(transport_.membership_count, 0);
  EXPECT_EQ(environment_.counters.invalid_messages, 1);
}

TEST_F(DoctorResponderTest, ReplayStartsNoDiskMeasurement) {
  const uint64_t challenge = send_request(1, 0)->challenge;
  EXPECT_FALSE(send_request(1, challenge)->disk);
  measurements_.at(0)({.free_size = 7});
  EXPECT_EQ(send_request(1, challenge)->disk.value().free_size, 7);
  now_ += 1h;
  send_request(1, 0);
  send_request(1, challenge);
  EXPECT_EQ(measurements_.size(), 1);
  send_request(2, send_request(2, 0)->challenge);
  EXPECT_EQ(measurements_.size(), 2);
}

TEST_F(DoctorResponderTest, BoundsItsMembershipsAndEndsThem) {
  for (TransferId run_id = 0; run_id < 20; ++run_id) send_request(run_id, 0);
  EXPECT_EQ(transport_.membership_count, 8);
  EXPECT_EQ(responder_.poll(responder_.poll(now_)), kInfiniteFuture);
  EXPECT_EQ(transport_.membership_count, 0);
}

TEST_F(DoctorResponderTest, StaysOutOfTheGroupWhileCatchingUp) {
  may_join_group_ = false;
  EXPECT_FALSE(send_request(1, 0)->group_packet_size);
  EXPECT_EQ(transport_.membership_count, 0);
}

}  // namespace
}  // namespace treecast
