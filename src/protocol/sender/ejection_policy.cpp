#include "protocol/sender/ejection_policy.h"

#include <utility>

#include "protocol/sender/absence.h"
#include "topology/site_boundary.h"

namespace treecast {
namespace {

/// A longer gap between evaluations means that the sender was paused.
constexpr Duration kMaxEvaluationGap = 3 * kHeartbeatInterval;
/// Without feedback the timers run backwards, because the tree then needs time to form again. Resetting them would let
/// occasional lost reports prevent every ejection.
constexpr int kOutageRewindFactor = 3;
constexpr Duration kFaultLifetime = 2s;
/// How long the other members get to find a dataset at a member that was silent, or still read its disk.
constexpr Duration kHolderSearchTimeout = 10s;
/// How long a member may block a full stream buffer. Both exceed a failover, so that orphans are not ejected.
constexpr Duration kBlockingSilence = 4s;
/// Longer, because replacing a parent that answers but delivers nothing takes 3 s, and may be needed twice.
constexpr Duration kBlockingLag = 7s;
/// The part of that time that the member's reports must cover. Behind a saturated link they pause for seconds.
constexpr Duration kMinReportedLag = 4s;
/// A member with repeated outages violates the floor only if it trails a neighbour by this time at the floor's rate.
constexpr Duration kMinOutageLag = 3s;
constexpr double kNearlyFullUsage = 0.9;
/// A member lags if it is behind the majority by more than this share of the buffer.
constexpr double kMaxLagShare = 0.5;

double compute_buffer_share(const SourceStatus& source, Range offsets) {
  const uint64_t unreleased_size = std::max<uint64_t>(Range{source.release_offset, source.produced_end}.size(), 1);
  return source.buffer_usage * static_cast<double>(offsets.size()) / static_cast<double>(unreleased_size);
}

/// Changes `source` to what it would be with a buffer of at most `max_size` bytes.
void limit_buffer(SourceStatus& source, uint64_t max_size) {
  source.produced_end = std::min(source.produced_end, source.release_offset + max_size);
  const auto unreleased_size = static_cast<double>(Range{source.release_offset, source.produced_end}.size());
  source.buffer_usage = std::max(source.buffer_usage, unreleased_size / static_cast<double>(max_size));
}

}  // namespace

void EjectionPolicy::record_faults(const std::vector<Fault>& faults, TimePoint now) {
  for (const Fault& fault : faults) {
    if (fault.member < members_.size()) faults_[fault.member] = {fault, now};
  }
}

void EjectionPolicy::record_conditions(const std::vector<ConditionSet>& conditions) {
  members_awaiting_release_ = members_with_unread_spool_ = {};
  for (const ConditionSet& set : conditions) {
    if (set.condition == Condition::kSpoolUnread) members_with_unread_spool_ = set.members;
    if (set.condition == Condition::kAwaitingRelease) members_awaiting_release_ = set.members;
  }
}

EjectionPolicy::Decisions EjectionPolicy::evaluate(SourceStatus source, TimePoint now) {
  const TimePoint previous_time = std::exchange(evaluation_time_, now);
  const Duration elapsed = std::min(now - previous_time, kMaxEvaluationGap);
  feedback_silence_ += elapsed;
  if (feedback_silence_ > 5 * kHeartbeatInterval) {
    for (MemberTimers& timers : timers_) {
      timers.silence -= std::min(timers.silence, kOutageRewindFactor * elapsed);
      timers.lag -= std::min(timers.lag, kOutageRewindFactor * elapsed);
    }
    return {};
  }

  // Too many members without an address fail a push, but only after --eject-after, like other absent members.
  const std::map<MemberIndex, std::string>& address_errors = context_.topology->roster.address_errors;
  const bool ejects_unresolved = address_errors.size() <= policy_.max_ejected_count;
  Decisions decisions;
  std::vector<std::pair<MemberIndex, Rate>> suspects;
  for (const auto& [member, fault] : faults_) faulted_members_.insert_value(member);
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    Duration& silence = timers_[member].silence;
    silence = members_[member].last_seen_time >= previous_time ? 0s : silence + elapsed;
    const bool may_become_holder =
        silence >= kFaultLifetime || (!members_[member].published_time && !faulted_members_.contains_value(member));
    if (!context_.is_stream() && !members_[member].is_ejected() && may_become_holder && silence < policy_.eject_after) {
      earliest_expiry_time_ = now + kHolderSearchTimeout;
    }
    const bool is_absent = silence >= policy_.eject_after || (ejects_unresolved && address_errors.contains(member));
    if (is_absent && is_awaited(member) && !faults_.contains(member)) {
      decisions.ejections.push_back(describe_absence(member));
    }
    if (silence >= kMinOutageTime) timers_[member].outage_time = now;
    if (const std::optional<Rate> rate = sample_outages(member, elapsed)) suspects.emplace_back(member, *rate);
  }
  if (!suspects.empty()) evaluate_outages(suspects, decisions);
  evaluate_faults(decisions, now);
  if (decisions.ejections.empty()) evaluate_absent_members(decisions);
  if (context_.is_stream()) {
    limit_buffer(source, spool_window_);
    const Offset majority_end = find_majority_end(source.release_offset);
    evaluate_stream_buffer(source, majority_end, elapsed, decisions);
    evaluate_readmissions(source, majority_end, decisions);
  }
  return decisions;
}

void EjectionPolicy::evaluate_faults(Decisions& decisions, TimePoint now) {
  std::erase_if(faults_, [&](const auto& entry) { return now - entry.second.time > kFaultLifetime; });
  for (const auto& [member, reported] : faults_) {
    const MemberRecord& record = members_[member];
    const EjectionReason reason = reported.fault.reason;
    // Another node observed the refusal, which may be a replay; the member's own reports refute it.
    const bool is_refusal = reason == EjectionReason::kWrongName || reason == EjectionReason::kOutOfScope;
    if (is_refusal && timers_[member].silence < kFaultLifetime) continue;
    if (reason == EjectionReason::kDataExpired && now < earliest_expiry_time_) continue;
    // A slow member's data expires sooner or later, and its slowness remains the reason to report.
    const bool has_expired = reason == EjectionReason::kDataExpired && record.is_ejected() &&
                             record.notice->reason != reason && record.notice->reason != EjectionReason::kOperator &&
                             record.notice->reason != EjectionReason::kBelowRateFloor;
    const bool has_returned_with_conflict = reason == EjectionReason::kVersionConflict && context_.is_stream() &&
                                            record.is_ejected() && is_absence(*record.notice->reason);
    if (!record.is_ejected() || has_expired || has_returned_with_conflict)
      decisions.ejections.push_back(reported.fault);
  }
}

std::optional<Rate> EjectionPolicy::sample_outages(MemberIndex member, Duration elapsed) {
  const Announcement& announcement = context_.get_announcement();
  const MemberRecord& record = members_[member];
  OutageMonitor& outages = timers_[member].outages;
  if (announcement.min_rate.is_zero() || !record.last_seen_time || !is_awaited(member)) {
    outages = {};
    return std::nullopt;
  }
  return outages.add_sample({elapsed, timers_[member].silence, record.confirmed_end, record.restart_count},
                            announcement.min_rate, announcement.get_rate_window());
}

// All members behind one link become suspects together, so they share one pass over the roster.
void EjectionPolicy::evaluate_outages(std::span<const std::pair<MemberIndex, Rate>> suspects,
                                      Decisions& decisions) const {
  const Roster& roster = context_.topology->roster;
  const Announcement& announcement = context_.get_announcement();
  const Duration window = announcement.get_rate_window();
  std::vector<ScopeProgress> racks(roster.rack_names.size());
  std::vector<ScopeProgress> sites(roster.site_names.size());
  ScopeProgress fleet;
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    const MemberRecord& record = members_[member];
    const MemberTimers& timers = timers_[member];
    const bool has_outage = timers.outages.has_recent_outage();
    // A published or ejected member has no OutageMonitor, but its reports still show the outages of a shared link.
    const bool was_silent = !is_awaited(member) && timers.outage_time > evaluation_time_ - window;
    for (ScopeProgress* scope : {&racks[roster.members[member].rack], &sites[roster.members[member].site], &fleet}) {
      scope->member_count += is_awaited(member) || (!record.is_ejected() && timers.silence < window) ? 1 : 0;
      scope->outage_count += has_outage ? 1 : 0;
      if (!has_outage && !was_silent)
        scope->leading_end = std::max(scope->leading_end, record.published_time ? kMaxOffset : record.confirmed_end);
    }
  }
  for (const auto& [member, rate] : suspects) {
    const Member& entry = roster.members[member];
    if (!has_own_outages(member, racks[entry.rack], sites[entry.site], fleet)) continue;
    decisions.ejections.push_back({member, EjectionReason::kBelowRateFloor,
                                   fmt::format("{:.1f} Mbit/s is below --min-rate {:.1f} Mbit/s (repeated outages)",
                                               rate.to_mbit(), announcement.min_rate.to_mbit())});
  }
}

// Another member that is ahead rules out a lack of data. It also rules out a shared link if it is behind all of them.
bool EjectionPolicy::has_own_outages(MemberIndex member, const ScopeProgress& rack, const ScopeProgress& site,
                                     const ScopeProgress& fleet) const {
  const OutageMonitor& outages = timers_[member].outages;
  const Offset lead_end =
      outages.get_confirmed_end() + context_.get_announcement().min_rate.get_byte_count(kMinOutageLag);
  if (outages.is_crashing()) return fleet.leading_end > lead_end;
  // Each count includes `member`.
  for (const ScopeProgress* scope : {&rack, &site}) {
    if (scope->leading_end > lead_end || scope->member_count > 1) return scope->leading_end > lead_end;
  }
  return fleet.leading_end > lead_end && fleet.outage_count == 1;
}

void EjectionPolicy::evaluate_absent_members(Decisions& decisions) const {
  std::vector<MemberIndex> absent_members;
  size_t ejected_count = 0;
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    ejected_count += members_[member].is_ejected();
    if (!is_awaited(member)) continue;
    if (members_[member].was_seen() || timers_[member].silence < kAbsentMemberTimeout ||
        !policy_.absent_member_names.contains(context_.get_name(member))) {
      return;
    }
    absent_members.push_back(member);
  }
  // Members whose ejection would fail the push get the full timeout.
  if (ejected_count + absent_members.size() > policy_.max_ejected_count) return;
  for (const MemberIndex member : absent_members) decisions.ejections.push_back(describe_absence(member));
}

Offset EjectionPolicy::find_majority_end(Offset release_offset) const {
  std::vector<Offset> offsets;
  for (const MemberRecord& record : members_) {
    if (!record.is_ejected()) offsets.push_back(record.confirmed_end);
  }
  // Members that fetch released data, such as new ones, need a time that the buffer does not bound.
  const auto is_catching_up = [&](Offset offset) { return offset < release_offset; };
  const size_t ejected_count = members_.size() - offsets.size();
  const auto catching_up_count = static_cast<size_t>(std::ranges::count_if(offsets, is_catching_up));
  if (ejected_count + catching_up_count <= policy_.max_ejected_count) std::erase_if(offsets, is_catching_up);
  if (offsets.empty()) return 0;
  // The members below this rank are the minority that the sender's rate does not follow.
  const auto majority = offsets.begin() + static_cast<ptrdiff_t>((offsets.size() + 2) / 4);
  std::nth_element(offsets.begin(), majority, offsets.end());
  return *majority;
}

void EjectionPolicy::evaluate_stream_buffer(const SourceStatus& source, Offset majority_end, Duration elapsed,
                                            Decisions& decisions) {
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    const Offset confirmed_end = std::max(members_[member].confirmed_end, source.release_offset);
    MemberTimers& timers = timers_[member];
    const bool is_member = !members_[member].is_ejected() && source.produced_end > source.release_offset;
    // A member whose small spool is full cannot advance while another one holds the release point.
    const bool is_blocked = confirmed_end > source.release_offset && members_awaiting_release_.contains_value(member);
    if (!is_blocked) timers.lag += elapsed;
    const bool fills_buffer = compute_buffer_share(source, {confirmed_end, source.produced_end}) >= kNearlyFullUsage;
    // Members confirm whole frames, so in a buffer of few frames the majority may never get half of it ahead.
    const bool is_stuck = std::exchange(timers.confirmed_end, confirmed_end) == confirmed_end && fills_buffer &&
                          confirmed_end < majority_end &&
                          majority_end + 2 * source.max_frame_size >= source.produced_end;
    const bool is_lagging = is_stuck || compute_buffer_share(source, {confirmed_end, majority_end}) > kMaxLagShare;
    if (!is_member || !is_lagging) timers.lag = 0s;
    if (!is_member || !fills_buffer) continue;
    // A member that fetches released data may stay above --min-rate while all others receive nothing.
    const bool is_catching_up = members_[member].confirmed_end < source.release_offset;
    const bool may_eject_for_lag = policy_.ejects_lagging_members || (is_catching_up && !policy_.awaits_silent_members);
    if (timers.silence >= kBlockingSilence && !policy_.awaits_silent_members) {
      decisions.ejections.push_back(describe_absence(member));
    } else if (may_eject_for_lag && timers.lag >= kBlockingLag && timers.lag - timers.silence >= kMinReportedLag) {
      decisions.ejections.push_back(
          {member, has_unread_spool(member) ? EjectionReason::kSpoolFull : EjectionReason::kBelowRateFloor,
           "fell a whole --buffer behind the other members"});
    }
  }
}

void EjectionPolicy::evaluate_readmissions(const SourceStatus& source, Offset majority_end,
                                           Decisions& decisions) const {
  for (MemberIndex member = 0; member < members_.size(); ++member) {
    const MemberRecord& record = members_[member];
    // Other slow members may hold the release point, so reaching it does not show that a slow member has recovered.
    if (!record.is_ejected() || (record.notice->reason == EjectionReason::kBelowRateFloor &&
                                 compute_buffer_share(source, {record.confirmed_end, majority_end}) > kMaxLagShare)) {
      continue;
    }
    if (record.notice->reason != EjectionReason::kOperator && record.last_seen_time &&
        evaluation_time_ - *record.last_seen_time <= kMaxEvaluationGap && !faults_.contains(member) &&
        !has_unread_spool(member) && record.confirmed_end >= source.release_offset &&
        (record.confirmed_end > record.notice->durable_offset || source.buffer_usage < kNearlyFullUsage / 2)) {
      decisions.readmissions.push_back(member);
    }
  }
}

Fault EjectionPolicy::describe_absence(MemberIndex member) const {
  const std::map<MemberIndex, std::string>& address_errors = context_.topology->roster.address_errors;
  if (address_errors.contains(member)) return {member, EjectionReason::kNeverSeen, address_errors.at(member)};
  const Address& address = context_.get_address(member);
  const Duration silence = timers_[member].silence;
  const std::optional<std::string> outage =
      describe_gateway_outage(context_.topology->roster, context_.get_site(kSenderIndex), member,
                              [&](MemberIndex gateway) { return timers_[gateway].silence >= silence / 2; });
  return build_absence_fault(
      policy_, member, members_[member], address,
      outage.value_or(fmt::format("no report from {} for {:.1f} s", address.to_string(), to_seconds(silence))));
}

}  // namespace treecast
