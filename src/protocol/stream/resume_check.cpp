#include "protocol/stream/resume_check.h"

#include "protocol/stream/fork_detector.h"

namespace treecast {
namespace {

constexpr Duration kWarningDelay = 1s;

bool is_silent(const StreamSurvey::Respondent& member) { return !member.spool; }

bool follows_newer_sender(const StreamSurvey::Respondent& member, const Announcement& own) {
  const std::optional<Announcement>& held = member.announcement;
  return held && (member.spool->is_replaced ||
                  (held->transfer == own.transfer && held->get_branch_generation() > own.get_branch_generation()));
}

}  // namespace

ResumeCheck::ResumeCheck(const TransferContext& context, std::vector<PublicKey> trusted_keys, const LogSource& source,
                         const std::vector<MemberRecord>& members, NeighbourBudget budget, Duration timeout,
                         TimePoint now)
    : context_(context),
      source_(source),
      members_(members),
      timeout_(timeout),
      deadline_(now + timeout),
      warning_time_(now + kWarningDelay),
      survey_(
          context.environment, std::move(trusted_keys), context.topology->roster,
          {.stream_name = context.get_announcement().transfer.name, .transfer = context.get_announcement().transfer},
          std::move(budget)) {}

std::optional<ResumeCheck::Result> ResumeCheck::poll(PollTimer& timer) {
  const bool has_asked_all = survey_.poll(timer);
  survey_.repeat_queries(is_silent, timer);
  const std::optional<Announcement>& latest = survey_.get_announcement();
  if (latest && latest->transfer == context_.get_announcement().transfer && latest->phase == TransferPhase::kCancelled)
    return Result{"the stream was cancelled; the next run starts a new one", true};

  size_t answered_count = 0;
  size_t agreeing_count = 0;
  size_t objecting_count = 0;
  std::optional<std::string> first_objection;
  bool has_other_roster = false;
  bool is_superseded = false;
  bool awaits_member = !has_asked_all;
  for (MemberIndex index = 0; index < members_.size(); ++index) {
    const StreamSurvey::Respondent& member = survey_.get_respondents()[index];
    awaits_member |= is_silent(member) && !members_[index].is_ejected();
    if (is_silent(member)) continue;
    std::optional<std::string> objection = find_objection(member);
    ++answered_count;
    has_other_roster |= member.announcement && member.announcement->roster != context_.get_announcement().roster;
    is_superseded |= follows_newer_sender(member, context_.get_announcement());
    agreeing_count += !objection && member.spool->is_informed;
    objecting_count += objection.has_value();
    if (!first_objection) first_objection = std::move(objection);
  }
  const size_t member_count = context_.get_member_count();
  if (2 * agreeing_count > member_count || (2 * agreeing_count == member_count && !awaits_member && !first_objection))
    return Result{.has_other_roster = has_other_roster};
  // A member with a new disk cannot object. Before the first release, the members may not have seen the stream yet.
  const bool has_released = source_.get_status().release_offset > context_.get_announcement().transfer.log_begin;
  const bool has_half = 2 * (has_released ? agreeing_count : answered_count) >= member_count;
  if (answered_count == member_count || 2 * objecting_count >= member_count ||
      (timer.is_due(deadline_) && (first_objection || has_half))) {
    return Result{.failure = first_objection, .has_other_roster = has_other_roster, .is_superseded = is_superseded};
  }
  if (has_asked_all && timer.is_due(warning_time_)) {
    warning_time_ = kInfiniteFuture;
    const std::string outlook =
        has_half && !first_objection
            ? fmt::format("The stream resumes without them after --eject-after ({:g} s)", to_seconds(timeout_))
            : "If they are gone for good, remove them from the roster and use --force-roster";
    context_.write_log(LogLevel::kWarning, "waiting for a majority before the stream resumes; no answer: {}. {}",
                       survey_.format_names(is_silent), outlook);
  }
  return std::nullopt;
}

std::optional<std::string> ResumeCheck::find_objection(const StreamSurvey::Respondent& member) const {
  const Announcement& own = context_.get_announcement();
  const std::optional<Announcement>& held = member.announcement;
  if (follows_newer_sender(member, own)) {
    return fmt::format("a newer sender has taken over: {} follows {} from {}", member.name,
                       member.spool->is_replaced ? "a later stream" : "a take-over", held->sender_address.to_string());
  }
  const bool is_abandoned = !own.take_overs.empty() && !own.take_overs.back().owns_run(member.spool->last_run_id);
  if (is_abandoned ||
      source_.match_branch(member.spool->synced_end, member.spool->synced_run_id) != BranchMatch::kForked)
    return std::nullopt;
  return describe_fork(member.name);
}

}  // namespace treecast
