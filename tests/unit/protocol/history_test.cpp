#include <gtest/gtest.h>

#include <random>

#include "protocol/history/frame_file_fetcher.h"

namespace treecast {
namespace {

KeptLogs build_reply(TransferId id, uint64_t frame_file_size = 100) {
  return {KeptLog{{.id = id}, 0, frame_file_size}};
}

std::optional<CommonLog> run_survey(const std::vector<KeptLogs>& replies) {
  KeptLogSurvey survey({}, replies.size(), 7, [](MemberIndex, const MessageBody&) {});
  PollTimer timer({});
  EXPECT_FALSE(survey.poll(timer));
  for (MemberIndex member = 0; member < replies.size(); ++member) survey.handle_reply(member, replies[member], {});
  EXPECT_TRUE(survey.poll(timer));
  return survey.find_common_log(&KeptLogs::published);
}

TEST(KeptLogSurveyTest, OneMemberDoesNotDecideForAFleet) {
  EXPECT_FALSE(run_survey({build_reply(1), {}, {}}));
  EXPECT_FALSE(run_survey({build_reply(1), build_reply(2)}));
  EXPECT_TRUE(run_survey({build_reply(1), {}}));
  EXPECT_EQ(run_survey({build_reply(1), build_reply(2), build_reply(2), {}, {}}).value().log.identity.id, 2u);
  EXPECT_EQ(run_survey({build_reply(1, kMaxOffset), build_reply(1)}).value().log.frame_file_size, 100u);
}

TEST(KeptLogSurveyTest, HoldersHaveAtLeastTheMedianSize) {
  const CommonLog common =
      run_survey({build_reply(1, 0), build_reply(1, 0), build_reply(1, 10), build_reply(1, 30), build_reply(1, 20)})
          .value();
  EXPECT_EQ(common.log.frame_file_size, 20u);
  EXPECT_EQ(common.holders.size(), 2u);
  EXPECT_TRUE(run_survey({build_reply(1, 0)}).value().holders.empty());
}

/// Member 1 answers over a lossy path, and the others are silent. Returns the ranges that were written.
RangeSet fetch_file(const std::vector<LogHolder>& holders, uint64_t size) {
  std::mt19937_64 random;
  std::vector<FrameFilePart> parts;
  RangeSet written;
  const auto send_request = [&](MemberIndex member, const MessageBody& body) {
    const auto& request = std::get<FrameFileRequest>(body);
    for (Range range : request.ranges.get_ranges()) {
      for (; member == 1 && !range.empty(); range.begin += request.part_size) {
        if (random() % 10 > 0) parts.push_back({0, range.begin, Bytes(std::min(range.size(), request.part_size), 1)});
      }
    }
  };
  const auto write_batch = [&](uint64_t offset, const Bytes& bytes) {
    EXPECT_EQ(bytes, Bytes(written.insert({offset, offset + bytes.size()}), 1));
  };
  FrameFileFetcher fetcher(
      {.source = {{.frame_file_size = size}, holders}, .send_request = send_request, .write_batch = write_batch}, {});
  for (TimePoint now;; now += 5ms) {
    PollTimer timer(now);
    if (fetcher.poll(timer)) return written;
    for (const FrameFilePart& part : std::exchange(parts, {})) {
      fetcher.handle_part(part);
      fetcher.handle_part(part);
    }
  }
}

TEST(FrameFileFetcherTest, SurvivesLossDuplicatesAndASilentHolder) {
  EXPECT_EQ(fetch_file({{0}, {1}}, 1'000'001), (RangeSet{{0, 1'000'001}}));
}

TEST(FrameFileFetcherTest, EndsIfEveryHolderIsSilent) { EXPECT_TRUE(fetch_file({{0}, {2}}, 1000).empty()); }

}  // namespace
}  // namespace treecast
