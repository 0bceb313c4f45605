#include "protocol/stream/take_over_session.h"

#include <map>

#include "protocol/stream/fence_conflict.h"
#include "protocol/stream/retired_keys.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr Duration kSupplierTimeout = 5s;
/// An ejected member that still runs may be ahead of the others, so it gets the time for three retransmissions.
constexpr Duration kEjectedMemberTimeout = 1s;
/// Exceeds any frame.
constexpr uint64_t kFetchSize = 8 * kMiB;
constexpr size_t kRepeatedAnswerCount = 16;

bool holds_frames(const StreamSurvey::Respondent& member) { return member.extent && !member.extent->retained.empty(); }
bool lacks_extent(const StreamSurvey::Respondent& member) { return !member.extent; }

}  // namespace

TakeOverSession::TakeOverSession(Environment& environment, Inputs inputs, TimePoint now)
    : environment_(environment), inputs_(std::move(inputs)), survey_deadline_(now + inputs_.timeout) {
  start_survey(now);
}

void TakeOverSession::handle_message(const Message& message, TimePoint now) {
  if (!is_importing_) survey_->handle_message(message, now);
}

bool TakeOverSession::poll(PollTimer& timer) {
  if (!fence_) {
    if (!poll_survey(timer)) return false;
    if (can_resume()) return true;
    start_fence(timer.now);
  }
  if (!is_importing_) {
    if (!poll_survey(timer)) return false;
    start_import();
  }
  return poll_import(timer);
}

void TakeOverSession::start_survey(TimePoint now) {
  ejected_member_deadline_ = inputs_.ejections.empty() ? kInfiniteFuture : now + kEjectedMemberTimeout;
  ExtentQuery query{.stream_name = inputs_.stream_name};
  if (fence_) query.fence = Signed<Announcement>::create(*fence_, inputs_.signer);
  std::vector<PublicKey> keys = inputs_.earlier_keys;
  keys.insert(keys.begin(), inputs_.signer.get_public_key());
  survey_.emplace(environment_, std::move(keys), inputs_.roster, std::move(query), inputs_.neighbour_budget);
}

bool TakeOverSession::poll_survey(PollTimer& timer) {
  const std::optional<Announcement>& latest = survey_->get_announcement();
  check_other_senders();
  if (inputs_.assumed_roster && latest && latest->phase == TransferPhase::kActive && latest->roster.size > 0 &&
      latest->roster != *inputs_.assumed_roster) {
    throw Error(fmt::format(
        "stream {} has another roster than --roster, whose members may hold later bytes; repeat --take-over, if "
        "necessary with that roster, or use --force-roster if they are gone for good",
        inputs_.stream_name));
  }
  const bool has_asked_all = survey_->poll(timer);
  if (timer.is_due(ejected_member_deadline_) && lacks_only_ejected_members()) return true;
  if (!has_asked_all) return false;
  if (std::ranges::none_of(survey_->get_respondents(), lacks_extent)) return true;
  // The fence awaits every member, because one that is ahead and misses it ends up on another branch. No majority
  // rules that out, since a disk may have been restored from a backup.
  const bool is_conclusive = !fence_ && (has_found_stream() || (latest && latest->phase != TransferPhase::kActive));
  const bool has_timed_out = timer.is_due(survey_deadline_);
  if ((is_conclusive || has_timed_out) && has_majority(kMaxOffset)) return true;
  if (has_timed_out) {
    throw Error(fmt::format(
        "--take-over needs a majority of the {} members to answer and hold stream {}, but found "
        "none within --eject-after ({:g} s){}. If they are gone for good, remove them from the "
        "roster and use --force-roster",
        inputs_.roster.members.size(), inputs_.stream_name, to_seconds(inputs_.timeout), describe_uncounted_members()));
  }
  // A few of those that have answered show the fence of a concurrent take-over.
  size_t answered_count = 0;
  survey_->repeat_queries(
      [&](const auto& member) { return lacks_extent(member) || ++answered_count <= kRepeatedAnswerCount; }, timer);
  return false;
}

void TakeOverSession::check_other_senders() const {
  const std::optional<Announcement>& latest = survey_->get_announcement();
  const bool has_later_run =
      latest && (fence_ ? latest->generation > fence_->generation
                        : inputs_.lost_run && is_later_stream_announcement(*latest, *inputs_.lost_run));
  if (has_later_run)
    throw Error(fmt::format("a newer sender at {} has taken over", latest->sender_address.to_string()));
  for (const StreamSurvey::Respondent& member : survey_->get_respondents()) {
    if (!fence_ || !member.announcement) continue;
    if (is_fence_of_cancelled_stream(*fence_, *member.announcement))
      throw Error(fmt::format("{} holds the cancellation of stream {}", member.name, inputs_.stream_name));
    if (!is_second_fence_of_term(*fence_, *member.announcement)) continue;
    throw Error(fmt::format("{} follows a concurrent take-over from {}; repeat --take-over if that one has failed",
                            member.name, member.announcement->sender_address.to_string()));
  }
}

// Every byte that was confirmed after a member's ejection is on all remaining members. The list may lack a recent
// readmission, but any half of the roster that has confirmed a byte intersects the majority.
bool TakeOverSession::lacks_only_ejected_members() const {
  const std::vector<StreamSurvey::Respondent>& members = survey_->get_respondents();
  Offset max_end = 0;
  for (const StreamSurvey::Respondent& member : members) {
    if (member.extent) max_end = std::max(max_end, member.extent->retained.end);
  }
  RangeSet skipped_members;
  for (const LeaderEjections::Entry& entry : inputs_.ejections) {
    const std::optional<MemberIndex> index = inputs_.roster.find_member(entry.member_name);
    if (!index || members[*index].extent || entry.durable_offset > max_end) continue;
    // A member that has sent only its announcement is opening its spool.
    if (!members[*index].announcement || members[*index].has_failed) skipped_members.insert_value(*index);
  }
  return skipped_members.count_values() == static_cast<uint64_t>(std::ranges::count_if(members, lacks_extent)) &&
         has_found_stream() && has_majority(kMaxOffset);
}

std::string TakeOverSession::describe_uncounted_members() const {
  std::string text;
  const auto append_names = [&](std::string_view label, const auto& predicate) {
    if (const std::string names = survey_->format_names(predicate); !names.empty())
      text += fmt::format("; {}: {}", label, names);
  };
  const bool are_all_behind = lacks_released_bytes();
  append_names("still catching up",
               [&](const auto& member) { return member.extent && (member.extent->is_catching_up || are_all_behind); });
  append_names("unable to open the stream, for a storage error or a removed key",
               [](const auto& member) { return !member.extent && member.has_failed; });
  append_names("no answer", [](const auto& member) { return !member.extent && !member.has_failed; });
  return text;
}

// Without a frame, an empty stream looks like one whose members have all lost their disks.
bool TakeOverSession::has_found_stream() const {
  const std::optional<Announcement>& latest = survey_->get_announcement();
  return latest && latest->phase == TransferPhase::kActive &&
         (std::ranges::any_of(survey_->get_respondents(), holds_frames) || may_be_empty());
}

bool TakeOverSession::may_be_empty() const {
  const std::optional<Announcement>& latest = survey_->get_announcement();
  return inputs_.lost_run && latest && latest->release_offset == 0 && latest->transfer.log_begin == 0;
}

bool TakeOverSession::can_resume() const {
  if (!has_found_stream()) return false;
  const Announcement& latest = *survey_->get_announcement();
  std::map<std::pair<Offset, uint64_t>, LogExtent> distinct_extents;
  for (const StreamSurvey::Respondent& member : survey_->get_respondents()) {
    // A member that has yet to learn the offset of the latest take-over may hold an abandoned branch.
    if (holds_frames(member) && member.announcement && member.announcement->transfer == latest.transfer &&
        get_fence_generation(member.announcement->take_overs) == latest.get_branch_generation()) {
      distinct_extents.try_emplace({member.extent->retained.end, member.extent->last_run_id}, *member.extent);
    }
  }
  std::vector<LogExtent> extents;
  extents.reserve(distinct_extents.size());
  for (const auto& [key, extent] : distinct_extents) extents.push_back(extent);
  // A restored state looks current while a member that is ahead of it is absent, or has lost its disk. Only a fence
  // marks that member's bytes as abandoned. An import would, however, drop confirmed bytes that only the state has.
  const auto is_informed = [](const auto& member) { return holds_frames(member) && !member.extent->is_catching_up; };
  const Offset end = extents.empty() ? 0 : extents.back().retained.end;
  const bool needs_fence = !latest.is_fenced && !std::ranges::all_of(survey_->get_respondents(), is_informed) &&
                           inputs_.store.load_release_offset(latest.transfer) <= end;
  return !needs_fence && inputs_.store.can_resume(latest, extents);
}

void TakeOverSession::start_fence(TimePoint now) {
  const std::optional<Announcement> latest = survey_->get_announcement();
  const std::string names = survey_->format_names([&](const StreamSurvey::Respondent& member) {
    return member.announcement && !member.has_failed && survey_->is_later_announcement(*member.announcement);
  });
  if (!names.empty()) {
    throw UsageError(
        fmt::format("--take-over: the latest run of stream {} on {} is signed by a key that --key lacks; "
                    "add that key's line to the file",
                    inputs_.stream_name, names));
  }
  if (!has_found_stream()) {
    throw UsageError(
        fmt::format("--take-over: the members hold no unfinished stream {} that has data", inputs_.stream_name));
  }
  if (inputs_.requires_released_bytes && lacks_released_bytes()) {
    throw Error(fmt::format(
        "--take-over: no member holds all confirmed bytes of stream {}; members that have left the roster may. "
        "--force-roster continues without those bytes",
        inputs_.stream_name));
  }
  const uint64_t term_begin = get_term_begin(latest->generation) + kTermSize;
  if (term_begin > kMaxTakeOverCount * kTermSize) {
    throw UsageError(fmt::format("--take-over: a stream name can be taken over only {} times", kMaxTakeOverCount));
  }
  fence_ = latest;
  fence_->generation = term_begin + inputs_.wall_time_us % kTermSize;
  fence_->sender_address = inputs_.sender_address;
  fence_->is_fenced = true;
  if (survey_->get_announcement_key() != inputs_.signer.get_public_key()) {
    fence_->retired_keys.push_back({survey_->get_announcement_key(), kMaxOffset});
    limit_retired_keys(*fence_, kMaxOffset);
  }
  inputs_.store.begin_import(*fence_);
  max_release_offset_ = latest->release_offset;
  // A fenced member reopens its spool, and then knows only the release point of its last checkpoint.
  for (const StreamSurvey::Respondent& member : survey_->get_respondents()) {
    if (holds_frames(member) && member.announcement && member.announcement->transfer == latest->transfer)
      max_release_offset_ = std::max(max_release_offset_, member.extent->release_offset);
  }
  start_survey(now);
  survey_deadline_ = now + inputs_.timeout;
}

void TakeOverSession::start_import() {
  is_importing_ = true;
  if (std::ranges::any_of(survey_->get_respondents(), lacks_extent)) {
    environment_.write_log(LogLevel::kWarning, "taking over without the bytes that only absent members hold" +
                                                   describe_uncounted_members());
  }
  for (const StreamSurvey::Respondent& member : survey_->get_respondents()) {
    if (holds_frames(member)) holders_.push_back({member.name, member.address, *member.extent, member.round_trip_time});
  }
  // The longest log comes first, because a shorter one may end on a branch that no other member continues.
  std::ranges::stable_sort(holders_, {}, [](const Holder& holder) {
    return std::pair(kMaxOffset - holder.extent.retained.end, holder.round_trip_time);
  });
  if (!holders_.empty()) imported_.begin = imported_.end = select_import_begin();
}

bool TakeOverSession::poll_import(PollTimer& timer) {
  while (fetcher_ || start_fetch(timer.now) || (skip_damaged_frame() && start_fetch(timer.now))) {
    if (!fetcher_->poll(timer)) return false;
    finish_fetch();
  }
  if (switch_branch()) return poll_import(timer);
  for (const Holder& holder : holders_) {
    if (!holder.extent.retained.contains(imported_.end) || holder.damaged_offset == imported_.end) continue;
    const std::string failure = fmt::format("--take-over could not fetch the last frames from {}", holder.name);
    if (imported_.empty() || !is_unconfirmed(imported_.end)) throw Error(failure + "; repeat it");
    environment_.write_log(LogLevel::kWarning, failure + ", and continues without them");
  }
  if (imported_.empty() && !(holders_.empty() && max_release_offset_ == 0 && may_be_empty()))
    throw UsageError("--take-over: no member holds an intact frame; start a new stream");
  inputs_.store.commit_import(*fence_);
  return true;
}

// A sender that resumed from a restored state has forked the log without a take-over. Its members are the majority,
// or know the later release point.
bool TakeOverSession::switch_branch() {
  if (imported_.empty()) return false;
  std::map<std::pair<Offset, uint64_t>, bool> contradictions;
  const auto is_on_other_branch = [&](const Holder& holder) {
    const auto [entry, is_new] = contradictions.try_emplace({holder.extent.retained.end, holder.extent.last_run_id});
    if (is_new) entry->second = inputs_.store.contradicts_import(holder.extent);
    return entry->second;
  };
  Offset min_other_end = kMaxOffset;
  for (const Holder& holder : holders_) {
    if (is_on_other_branch(holder)) min_other_end = std::min(min_other_end, holder.extent.retained.end);
  }
  // A shorter log may end before the fork.
  const auto is_on_imported_branch = [&](const Holder& holder) {
    return !is_on_other_branch(holder) && holder.extent.retained.end >= min_other_end &&
           holder.extent.retained.end <= imported_.end;
  };
  const auto compute_rank = [&](const auto& is_on_branch) {
    std::pair<size_t, Offset> rank;
    for (const Holder& holder : holders_) {
      if (is_on_branch(holder)) rank = {rank.first + 1, std::max(rank.second, holder.extent.release_offset)};
    }
    return rank;
  };
  const auto imported_rank = compute_rank(is_on_imported_branch);
  const auto other_rank = compute_rank(is_on_other_branch);
  // Half of the roster suffices to confirm bytes, and the absent members may hold either branch.
  const auto absent_count = static_cast<size_t>(std::ranges::count_if(survey_->get_respondents(), lacks_extent));
  const size_t minority_count = std::min(imported_rank, other_rank).first;
  if (minority_count > 0 && absent_count > 0 && 2 * (minority_count + absent_count) >= inputs_.roster.members.size()) {
    throw Error(
        fmt::format("the members hold two branches of stream {}, and either may be confirmed{}; repeat --take-over "
                    "once those members answer",
                    inputs_.stream_name, describe_uncounted_members()));
  }
  if (imported_rank.first == 0 || other_rank <= imported_rank) return false;
  std::erase_if(holders_, is_on_imported_branch);
  for (Holder& holder : holders_) holder.damaged_offset = holder.intact_offset = std::nullopt;
  inputs_.store.begin_import(*fence_);
  imported_.begin = imported_.end = select_import_begin();
  return true;
}

void TakeOverSession::finish_fetch() {
  Holder& holder = holders_[supplier_index_];
  if (const uint64_t size = inputs_.store.append_frames(imported_.end, fetcher_->get_bytes())) {
    imported_.end += size;
    holder.timeout_count = 0;
  } else if (fetcher_->is_complete()) {
    holder.damaged_offset = imported_.end;
    holder.intact_offset = inputs_.store.find_intact_frame(imported_.end + 1, fetcher_->get_bytes().subspan(1));
    const Range rest{imported_.end + 1, holder.extent.retained.end};
    if (!holder.intact_offset && rest.contains(holder.extent.last_frame_offset))
      holder.intact_offset = holder.extent.last_frame_offset;
  } else {
    ++holder.timeout_count;
  }
  fetcher_.reset();
}

bool TakeOverSession::skip_damaged_frame() {
  if (!imported_.empty() && is_unconfirmed(imported_.end)) return false;
  Offset next_offset = kMaxOffset;
  for (const Holder& holder : holders_) {
    const Range retained = holder.extent.retained;
    if (holder.damaged_offset == imported_.end) {
      next_offset = std::min(next_offset, holder.intact_offset.value_or(kMaxOffset));
    } else if (retained.contains(imported_.end)) {
      return false;
    } else if (retained.begin > imported_.end) {
      next_offset = std::min(next_offset, retained.begin);
    }
  }
  if (next_offset == kMaxOffset) return false;
  environment_.write_log(LogLevel::kWarning,
                         fmt::format("no member has an intact copy of log offsets {} to {}; importing the later frames",
                                     imported_.end, next_offset));
  inputs_.store.begin_import(*fence_);
  imported_ = {next_offset, next_offset};
  return true;
}

bool TakeOverSession::start_fetch(TimePoint now) {
  const Offset begin = imported_.end;
  const Holder* supplier = nullptr;
  for (const Holder& holder : holders_) {
    if (!holder.extent.retained.contains(begin) || holder.damaged_offset == begin) continue;
    if (!supplier || holder.timeout_count < supplier->timeout_count) supplier = &holder;
  }
  if (!supplier || (supplier->timeout_count > 0 && now >= survey_deadline_)) return false;
  supplier_index_ = static_cast<size_t>(supplier - holders_.data());
  fetcher_.emplace(environment_,
                   ObjectFetcher::Inputs{.object = ObjectId::from_stream(fence_->transfer.id),
                                         .range = {begin, std::min(begin + kFetchSize, supplier->extent.retained.end)},
                                         .supplier = supplier->address,
                                         .channel = fence_->get_channel(),
                                         .max_packet_size = fence_->max_packet_size,
                                         .timeout = kSupplierTimeout},
                   now);
  return true;
}

// The median release point, so that the new sender keeps what the old one did. It must connect to the longest log.
Offset TakeOverSession::select_import_begin() const {
  RangeSet retained;
  std::vector<Offset> offsets;
  for (const Holder& holder : holders_) {
    retained.insert(holder.extent.retained);
    offsets.push_back(std::min(holder.extent.release_offset, holder.extent.last_frame_offset));
  }
  std::ranges::sort(offsets);
  const Range longest = retained.get_ranges().back();
  return longest.contains(offsets[offsets.size() / 2]) ? offsets[offsets.size() / 2] : longest.begin;
}

// The majorities of the present roster need not include a member that confirmed the bytes of an earlier one.
bool TakeOverSession::lacks_released_bytes() const {
  const std::optional<Announcement>& latest = survey_->get_announcement();
  return latest && std::ranges::none_of(survey_->get_respondents(), [&](const StreamSurvey::Respondent& member) {
           return member.extent && member.extent->retained.end >= latest->release_offset;
         });
}

// A member that is empty or catching up may have a new disk. It counts only if all have answered, or the stream has
// ended.
bool TakeOverSession::has_majority(Offset max_end) const {
  const std::vector<StreamSurvey::Respondent>& members = survey_->get_respondents();
  const std::optional<Announcement>& latest = survey_->get_announcement();
  const bool counts_new_disks =
      std::ranges::none_of(members, lacks_extent) || (latest && latest->phase != TransferPhase::kActive);
  const auto count = std::ranges::count_if(members, [&](const StreamSurvey::Respondent& member) {
    if (!member.extent || member.extent->retained.end > max_end) return false;
    const bool follows_stream = holds_frames(member) || (may_be_empty() && member.announcement &&
                                                         member.announcement->transfer == latest->transfer);
    return counts_new_disks || (follows_stream && !member.extent->is_catching_up);
  });
  return 2 * static_cast<size_t>(count) > members.size() && (counts_new_disks || !lacks_released_bytes());
}

}  // namespace treecast
