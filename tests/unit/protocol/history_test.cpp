#include <gtest/gtest.h>

#include "protocol/history/kept_log_survey.h"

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

}  // namespace
}  // namespace treecast
