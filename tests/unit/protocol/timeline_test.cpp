#include <gmock/gmock.h>

#include "protocol/timeline/timeline_recorder.h"

namespace treecast {
namespace {

using testing::ElementsAre;
using testing::Field;

SiteAccount create_increment(uint32_t site, uint64_t disk_ms) {
  SiteAccount increment{.site = site, .received_size = 1000 * disk_ms};
  increment.time.add_duration_ms(TimeCause::kDisk, disk_ms);
  return increment;
}

Report create_report(AccountWriter& writer, Token parent_token) {
  return {.parent_token = parent_token, .summary = {.site_accounts = writer.write_accounts(parent_token)}};
}

uint64_t read_disk_ms(AccountReader& reader, const Report& report) {
  uint64_t disk_ms = 0;
  for (const SiteAccount& increment : reader.read_increments(report, kMaxSiteCount, {}))
    disk_ms += increment.time.get_duration_ms(TimeCause::kDisk);
  return disk_ms;
}

TEST(AccountRelay, LostAndRepeatedReportsChangeNoSum) {
  AccountWriter writer;
  AccountReader reader;
  writer.add_increment(create_increment(1, 100));
  const Report late_report = create_report(writer, 7);
  writer.add_increment(create_increment(1, 20));
  const Report report = create_report(writer, 7);
  EXPECT_EQ(read_disk_ms(reader, report), 120U);
  for (const Report& repeated : {late_report, report}) EXPECT_EQ(read_disk_ms(reader, repeated), 0U);
}

TEST(AccountRelay, NewParentGetsOnlyWhatWasNotSent) {
  AccountWriter writer;
  AccountReader reader;
  writer.add_increment(create_increment(1, 100));
  EXPECT_EQ(read_disk_ms(reader, create_report(writer, 7)), 100U);
  writer.add_increment(create_increment(1, 20));
  EXPECT_EQ(read_disk_ms(reader, create_report(writer, 9)), 20U);
}

TEST(AccountRelay, ManySitesTakeTurnsInSmallReports) {
  AccountWriter writer;
  AccountReader reader;
  for (uint32_t site = 0; site < kMaxSiteCount; ++site) writer.add_increment(create_increment(site, 1));
  uint64_t disk_ms = 0;
  for (int report_count = 0; report_count < 6; ++report_count) {
    const Report report = create_report(writer, 7);
    EXPECT_EQ(report.summary.site_accounts.size(), 6U);
    disk_ms += read_disk_ms(reader, report);
  }
  EXPECT_EQ(disk_ms, kMaxSiteCount);
}

TEST(AccountRelay, IgnoresUnknownSitesAndKeepsTheTimeOfUnknownCauses) {
  const SiteAccount account{.time = {std::vector<uint64_t>(kTimeCauseCount + 2, 10)}};
  const std::vector<SiteAccount> increments =
      AccountReader().read_increments({.summary = {.site_accounts = {account, {.site = 1}}}}, 1, {});
  ASSERT_EQ(increments.size(), 1U);
  EXPECT_EQ(increments[0].time.durations_ms.size(), kTimeCauseCount);
  EXPECT_EQ(increments[0].time.get_duration_ms(TimeCause::kUnknown), 30U);
}

TEST(LastMembers, UnfinishedMembersPrecedeThoseThatFinishedLast) {
  std::vector<MemberAccount> accounts{{0, 0, 5}, {1, 0, 9}, {2, 800},  {3, 0, 7},
                                      {4, 300},  {5, 0, 6}, {6, 0, 1}, {6, 10}};
  keep_last_members(accounts);
  const auto is_member = [](MemberIndex member) { return Field(&MemberAccount::member, member); };
  EXPECT_THAT(accounts, ElementsAre(is_member(4), is_member(2), is_member(1), is_member(3), is_member(5)));
}

TEST(TimelineRecorder, StreamOfAYearKeepsItsSumsInFewIntervals) {
  TimelineRecorder recorder({});
  recorder.start_session(build_topology(build_roster({{"a", *Address::parse_ip("127.0.0.1", 1), "north"}}), {}), {});
  AccountWriter writer;
  constexpr uint64_t kReportCount = 365 * 24 * 60;
  for (int64_t minute = 0; minute < int64_t{kReportCount}; ++minute) {
    writer.add_increment(create_increment(0, 60'000));
    recorder.record_report(create_report(writer, 7), 0, TimePoint(minute * 1min));
  }
  const std::vector<SiteAccount>& intervals = recorder.get_record().sites.at("north");
  EXPECT_LE(intervals.size(), TimelineRecord::kMaxIntervalCount);
  EXPECT_GE(intervals.size(), TimelineRecord::kMaxIntervalCount / 2);
  SiteAccount sum;
  for (const SiteAccount& interval : intervals) sum.add_account(interval);
  EXPECT_EQ(sum.time.get_duration_ms(TimeCause::kDisk), kReportCount * 60'000);
  EXPECT_EQ(sum.received_size, kReportCount * 60'000'000);
}

}  // namespace
}  // namespace treecast
