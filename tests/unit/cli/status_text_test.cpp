#include "cli/status_text.h"

#include <gmock/gmock.h>

namespace treecast {
namespace {

SendStatus create_send_status() {
  return {.kind = "dataset",
          .state = "sending",
          .bytes = 40'000'000'000,
          .sent_offset = 10'000'000'000,
          .confirmed_offset = 9'900'000'000,
          .limit = {"storage", "an\n42"},
          .member_count = 5,
          .joined_count = 4,
          .ejected_count = 1,
          .slowest = {"an7"},
          .counters = {{"data_bytes_sent", 6'000'000'000}, {"reused_bytes", 4'000'000'000}},
          .sent_rate_bps = 1'000'000'000,
          .remaining_s = 239.5};
}

TEST(StatusText, ProgressNamesRateEtaAndLimit) {
  EXPECT_EQ(format_progress(create_send_status()),
            "25% of 40GB, 1gbit, ETA 4:00, 4/5 joined, 1 ejected, 6GB sent, 4GB reused, "
            "limited by disk or hashing at an\\n42");
}

TEST(StatusText, ProgressNamesAMemberThatIsFarBehind) {
  SendStatus status = create_send_status();
  status.confirmed_offset = 3'000'000'000;
  EXPECT_THAT(format_progress(status), testing::EndsWith(", an7 is 7GB behind"));
}

TEST(StatusText, ProgressOfEmptyDatasetNamesTheAwaitedMember) {
  SendStatus status = create_send_status();
  status.bytes = status.sent_offset = 0;
  EXPECT_THAT(format_progress(status),
              testing::AllOf(testing::StartsWith("100%"), testing::EndsWith("waiting for an7")));
}

TEST(StatusText, ProblemsAbbreviateLongLists) {
  const SendReport report{.error = "deadline", .ejected = {{"b", "never_seen"}}, .unconfirmed = {5000, "a"}};
  EXPECT_EQ(format_problems(report),
            "ejected as never_seen: b\nunconfirmed: a, a, a, a, a, a, a, a, a, a and 4990 more\ntreecast: deadline\n");
}

}  // namespace
}  // namespace treecast
