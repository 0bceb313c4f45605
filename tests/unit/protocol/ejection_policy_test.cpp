#include <gmock/gmock.h>

#include "null_transport.h"
#include "protocol/sender/ejection_policy.h"
#include "protocol/timing.h"
#include "topology/roster_csv.h"

namespace treecast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

auto match_fault(MemberIndex member, EjectionReason reason) { return testing::FieldsAre(member, reason, testing::_); }

struct EjectionPolicyTest : testing::Test {
  /// Evaluates for `duration`, in which the first `reporting_count` members report, and returns the last decisions.
  EjectionPolicy::Decisions run_for(Duration duration, size_t reporting_count) {
    EjectionPolicy::Decisions decisions;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += kHeartbeatInterval;
      for (MemberRecord& record : std::span(members).first(reporting_count)) record.last_seen_time = now;
      if (reporting_count > 0) policy.record_feedback();
      decisions = policy.evaluate(source, now);
    }
    return decisions;
  }
  void start_stream(const SourceStatus& status) {
    context.signed_announcement.value.transfer.kind = TransferKind::kStream;
    source = status;
    members[0].confirmed_end = members[1].confirmed_end = source.produced_end;
  }

  NullTransport transport;
  Environment environment{transport};
  TransferContext context{
      environment,
      {},
      kSenderIndex,
      build_topology(parse_roster_csv("name,address\na,127.0.0.1\nb,127.0.0.2\nc,127.0.0.3\n"), {})};
  SenderPolicy options{.eject_after = 10s};
  std::vector<MemberRecord> members{3};
  SourceStatus source;
  TimePoint now;
  EjectionPolicy policy{context, options, members, now};
};

TEST_F(EjectionPolicyTest, SilentMembersAreEjectedAfterTheTimeoutUnlessTheyPublished) {
  run_for(1s, 2);
  EXPECT_THAT(run_for(8s, 1).ejections, IsEmpty());
  EXPECT_THAT(run_for(3s, 1).ejections,
              ElementsAre(match_fault(1, EjectionReason::kUnreachable), match_fault(2, EjectionReason::kNeverSeen)));
  members[1].published_time = now;
  EXPECT_THAT(run_for(1s, 1).ejections, ElementsAre(match_fault(2, EjectionReason::kNeverSeen)));
}

TEST_F(EjectionPolicyTest, PreviouslyAbsentMemberIsEjectedOnceTheOthersAreDone) {
  options = {.max_ejected_count = 2, .absent_member_names = {"b", "c"}};
  members[0].published_time = members[1].published_time = now;
  EXPECT_THAT(run_for(4900ms, 2).ejections, IsEmpty());
  EXPECT_THAT(run_for(100ms, 2).ejections, ElementsAre(match_fault(2, EjectionReason::kNeverSeen)));

  members[1].published_time.reset();  // It has reported in this push, so it gets the full timeout.
  EXPECT_THAT(run_for(10s, 1).ejections, IsEmpty());
  members[1].published_time = now;
  options.max_ejected_count = 0;
  EXPECT_THAT(run_for(1s, 1).ejections, IsEmpty());
}

TEST_F(EjectionPolicyTest, DatasetDoesNotExpireWhileAPossibleHolderIsSilent) {
  members[1].published_time = members[2].published_time = now;
  run_for(4s, 2);
  policy.record_faults({{0, EjectionReason::kDataExpired}}, now);
  EXPECT_THAT(run_for(500ms, 2).ejections, IsEmpty());
  EXPECT_THAT(run_for(500ms, 3).ejections, IsEmpty());
  run_for(10s, 3);
  policy.record_faults({{0, EjectionReason::kDataExpired}}, now);
  EXPECT_THAT(run_for(1s, 3).ejections, ElementsAre(match_fault(0, EjectionReason::kDataExpired)));
}

TEST_F(EjectionPolicyTest, DatasetDoesNotExpireWhileAPossibleHolderReadsItsDisk) {
  const auto report_expiry_for = [&](Duration duration, const std::vector<MemberIndex>& expired_members) {
    EjectionPolicy::Decisions decisions;
    for (const TimePoint end_time = now + duration; now < end_time; decisions = run_for(1s, 3)) {
      for (const MemberIndex member : expired_members)
        policy.record_faults({{member, EjectionReason::kDataExpired}}, now);
    }
    return decisions.ejections.size();
  };
  members[1].published_time = now;
  EXPECT_EQ(report_expiry_for(60s, {0}), 0U);
  EXPECT_EQ(report_expiry_for(11s, {0, 2}), 2U);
}

TEST_F(EjectionPolicyTest, IsolationOrPauseOfTheSenderEjectsNobody) {
  run_for(1s, 3);
  EXPECT_THAT(run_for(60s, 0).ejections, IsEmpty());
  EXPECT_THAT(run_for(2s, 1).ejections, IsEmpty());
  now += 60s;
  EXPECT_THAT(run_for(2s, 1).ejections, IsEmpty());
}

TEST_F(EjectionPolicyTest, ShortFeedbackGapsDoNotPreventAnEjection) {
  for (int round = 0; round < 4; ++round) {
    run_for(3s, 2);
    run_for(600ms, 0);
  }
  EXPECT_THAT(run_for(1s, 2).ejections, ElementsAre(match_fault(2, EjectionReason::kNeverSeen)));
}

TEST_F(EjectionPolicyTest, ReportsRefuteAWrongNameButNotAStorageError) {
  policy.record_faults({{0, EjectionReason::kWrongName}, {1, EjectionReason::kStorageError}, {99}}, now);
  EXPECT_THAT(run_for(1s, 3).ejections, ElementsAre(match_fault(1, EjectionReason::kStorageError)));
}

TEST_F(EjectionPolicyTest, LaggingMemberIsEjectedOnlyWhenItFillsTheStreamBuffer) {
  start_stream({.produced_end = 1000, .buffer_usage = 0.4});
  EXPECT_THAT(run_for(20s, 3).ejections, IsEmpty());
  source.buffer_usage = 1;
  EXPECT_THAT(run_for(2s, 3).ejections, IsEmpty());
  EXPECT_THAT(run_for(5s, 3).ejections, ElementsAre(match_fault(2, EjectionReason::kBelowRateFloor)));
}

TEST_F(EjectionPolicyTest, MemberAwaitingReleaseIsEjectedOnlyIfItHoldsTheReleasePoint) {
  start_stream({.produced_end = 1000, .buffer_usage = 1});
  members[2].confirmed_end = 50;
  policy.record_conditions({{{{2, 3}}, Condition::kAwaitingRelease}});
  EXPECT_THAT(run_for(20s, 3).ejections, IsEmpty());
  source.release_offset = 50;
  EXPECT_THAT(run_for(8s, 3).ejections, ElementsAre(match_fault(2, EjectionReason::kBelowRateFloor)));
}

TEST_F(EjectionPolicyTest, SlowMemberIsReadmittedOnlyWithinHalfABufferOfTheMajority) {
  start_stream({.produced_end = 1000, .release_offset = 100, .buffer_usage = 1});
  members[2] = {.confirmed_end = 500, .notice = Notice{.reason = EjectionReason::kBelowRateFloor}};
  EXPECT_THAT(run_for(1s, 3).readmissions, IsEmpty());
  members[2].confirmed_end = 600;
  EXPECT_THAT(run_for(1s, 3).readmissions, ElementsAre(2));
}

TEST_F(EjectionPolicyTest, MemberIsReadmittedAtTheReleasePointUnlessAnOperatorEjectedIt) {
  start_stream({.produced_end = 1000, .release_offset = 900, .buffer_usage = 0.1});
  members[2] = {.confirmed_end = 899, .notice = Notice{.reason = EjectionReason::kUnreachable}};
  EXPECT_THAT(run_for(1s, 3).readmissions, IsEmpty());
  members[2].confirmed_end = 900;
  EXPECT_THAT(run_for(1s, 3).readmissions, ElementsAre(2));
  members[2].notice->reason = EjectionReason::kOperator;
  EXPECT_THAT(run_for(1s, 3).readmissions, IsEmpty());
}

}  // namespace
}  // namespace treecast
