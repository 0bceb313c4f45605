#include "protocol/state/clock_survey.h"

#include <gtest/gtest.h>

#include "protocol/generation.h"

namespace treecast {
namespace {

constexpr uint64_t kWallTimeUs = 1'800'000'000'000'000;
constexpr Duration kQueryDelay = 30ms;

/// Records the queries by the port of their destination.
struct QueryRecorder final : Transport {
  void send_message(const Destination& destination, const Message& message) override {
    queries.emplace_back(destination.address.port, std::get<ClockQuery>(message.body));
  }
  bool send_data(const Destination&, const DataHeader&, uint64_t, uint32_t, LogReader&) override { return true; }
  void join_group(const Channel&) override {}
  void leave_group(const Channel&) override {}

  std::vector<std::pair<uint16_t, ClockQuery>> queries;
};

/// Returns by how much the survey lowers the start time. `offsets` has each member's lead over the sender's clock, or
/// nullopt if the member is down. The first round is lost. Of up to five members, one answers in each later round.
/// If `is_sender_a_member`, the first member is on the sender's host.
Duration compute_correction(const std::vector<std::optional<Duration>>& offsets, bool is_sender_a_member = false) {
  std::vector<RosterRow> rows;
  for (size_t index = 0; index < offsets.size(); ++index)
    rows.push_back({std::to_string(index), {.port = static_cast<uint16_t>(index + 1)}});
  QueryRecorder transport;
  Environment environment{transport, [] { return uint64_t{77}; }};
  const TimePoint start_time = TimePoint() + 1h;
  ClockSurvey survey(environment, build_roster(std::move(rows)), 0, start_time, kWallTimeUs,
                     [&](const Address& address) { return is_sender_a_member && address.port == 1; });
  for (TimePoint now = start_time + 5s;; now += 100ms) {
    PollTimer timer(now);
    if (survey.poll(timer)) break;
    for (const auto& [port, query] : std::exchange(transport.queries, {})) {
      const std::optional<Duration> offset = offsets[port - 1];
      if (!offset || now == start_time + 5s) continue;
      survey.handle_message({ClockReply{query.token, kWallTimeUs + (now + kQueryDelay + *offset - start_time) / 1us}},
                            now);
      if (offsets.size() <= 5) break;
    }
    survey.handle_message({ClockReply{76, 1}}, now);
  }
  return std::chrono::microseconds(kWallTimeUs - survey.compute_start_time_us());
}

TEST(ClockSurveyTest, LowersAFastClockToTheMedian) {
  EXPECT_EQ(compute_correction({-2min, -2min, std::nullopt}), 2min - kQueryDelay);
  EXPECT_EQ(compute_correction({-2min, -2min, -2min, -100h, 100h}), 2min - kQueryDelay);
  EXPECT_EQ(compute_correction({std::nullopt, std::nullopt, std::nullopt, -2min, -2min}), 2min - kQueryDelay);
  EXPECT_EQ(compute_correction(std::vector<std::optional<Duration>>(5000, -2min)), 2min - kQueryDelay);
}

TEST(ClockSurveyTest, KeepsAClockThatIsNotAheadOfTheMedian) {
  EXPECT_EQ(compute_correction({0s, 0s, 0s}), 0s);
  EXPECT_EQ(compute_correction({2min, 2min, 2min}), 0s);
  EXPECT_EQ(compute_correction({-100h, 0s, std::nullopt}), 0s);
  EXPECT_EQ(compute_correction({-100h, std::nullopt, std::nullopt}), 0s);
  EXPECT_EQ(compute_correction({std::nullopt, std::nullopt}), 0s);
}

TEST(ClockSurveyTest, CountsTheSendersClockOnceIfItsHostIsAMember) {
  EXPECT_EQ(compute_correction({0s, -2min, -2min}, true), 2min - kQueryDelay);
  EXPECT_EQ(compute_correction({0s, -2min, -2min, std::nullopt, std::nullopt}, true), 2min - kQueryDelay);
  EXPECT_EQ(compute_correction({0s, -2min, std::nullopt}, true), 0s);
  EXPECT_EQ(compute_correction({0s, -2min, -2min, std::nullopt, std::nullopt}), 0s);
}

TEST(ClockSurveyTest, WaitsForAnswersThatCanChangeTheMedian) {
  EXPECT_EQ(compute_correction({2min, -2min, -2min, -2min, -2min}), 2min - kQueryDelay);
  EXPECT_EQ(compute_correction({-100h, -100h, -2min, -2min, -2min}), 2min - kQueryDelay);
  EXPECT_EQ(compute_correction({-100h, -100h, -100h, 0s, 0s}), 0s);
}

TEST(ClockSurveyTest, LoweredStartTimeNeverGivesAHigherGenerationThanAnUnraisedWallTime) {
  constexpr uint64_t kStartTimeUs = kWallTimeUs - 120'000'000;
  EXPECT_EQ(select_generation_floor(kWallTimeUs, kStartTimeUs, kStartTimeUs - 1), kStartTimeUs);
  EXPECT_EQ(select_generation_floor(kWallTimeUs, kStartTimeUs, kStartTimeUs), kWallTimeUs);
  EXPECT_EQ(select_generation_floor(kWallTimeUs, kStartTimeUs, kWallTimeUs), kStartTimeUs);
  constexpr uint64_t kEarlyTimeUs = kStartTimeUs - 9 * kGenerationPeriod;
  EXPECT_EQ(select_generation_floor(kWallTimeUs, kEarlyTimeUs, kEarlyTimeUs + kGenerationPeriod), kEarlyTimeUs);
}

}  // namespace
}  // namespace treecast
