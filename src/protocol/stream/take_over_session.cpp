#include "protocol/stream/take_over_session.h"

#include "treecast/error.h"

namespace treecast {
namespace {

constexpr Duration kSupplierTimeout = 5s;
/// Exceeds any frame.
constexpr uint64_t kFetchSize = 8 * kMiB;

bool holds_frames(const StreamSurvey::Respondent& member) { return member.extent && !member.extent->retained.empty(); }

}  // namespace

TakeOverSession::TakeOverSession(Environment& environment, Inputs inputs, TimePoint now)
    : environment_(environment), inputs_(std::move(inputs)), survey_deadline_(now + inputs_.timeout) {
  start_survey();
}

void TakeOverSession::handle_message(const Message& message, TimePoint now) {
  if (!is_importing_) survey_->handle_message(message, now);
}

bool TakeOverSession::poll(PollTimer& timer) {
  if (!fence_) {
    if (!poll_survey(timer)) return false;
    if (!start_fence(timer.now)) return true;
  }
  if (!is_importing_) {
    if (!poll_survey(timer)) return false;
    is_importing_ = true;
    std::ranges::copy_if(survey_->get_respondents(), std::back_inserter(holders_), holds_frames);
    // The longest log comes first, because a shorter one may end on a branch that no other member continues.
    std::ranges::stable_sort(holders_, {}, [](const StreamSurvey::Respondent& holder) {
      return std::pair(kMaxOffset - holder.extent->retained.end, holder.round_trip_time);
    });
  }
  return poll_import(timer);
}

void TakeOverSession::start_survey() {
  ExtentQuery query{.stream_name = inputs_.stream_name};
  if (fence_) query.fence = Signed<Announcement>::create(*fence_, inputs_.signer);
  survey_.emplace(environment_, inputs_.signer, inputs_.roster, std::move(query), inputs_.neighbour_budget);
}

bool TakeOverSession::poll_survey(PollTimer& timer) {
  const std::optional<Announcement>& latest = survey_->get_announcement();
  if (fence_ && latest && latest->generation > fence_->generation) {
    throw Error(fmt::format("a newer sender at {} has taken over", latest->sender_address.to_string()));
  }
  const bool has_ended = survey_->poll(timer);
  // The fence awaits every member, because one that is ahead and misses it ends up on another branch.
  if ((has_ended || (!fence_ && has_found_stream())) && has_majority(kMaxOffset)) return true;
  if (!has_ended) return false;
  if (timer.now < survey_deadline_) {
    start_survey();
    timer.schedule(timer.now + kHeartbeatInterval);
    return false;
  }
  throw Error(
      fmt::format("--take-over needs a majority of the {} members to answer and hold stream {}, but found none "
                  "within --eject-after ({:g} s)",
                  inputs_.roster.members.size(), inputs_.stream_name, to_seconds(inputs_.timeout)));
}

// Without a frame, an empty stream looks like one whose members have all lost their disks.
bool TakeOverSession::has_found_stream() const {
  const std::optional<Announcement>& latest = survey_->get_announcement();
  return latest && latest->phase == TransferPhase::kActive &&
         std::ranges::any_of(survey_->get_respondents(), holds_frames);
}

bool TakeOverSession::start_fence(TimePoint now) {
  const std::optional<Announcement> latest = survey_->get_announcement();
  if (!has_found_stream()) {
    throw UsageError(
        fmt::format("--take-over: the members hold no unfinished stream {} that has data", inputs_.stream_name));
  }
  const uint64_t term_begin = get_term_begin(latest->generation) + kTermSize;
  if (term_begin > kMaxTakeOverCount * kTermSize) {
    throw UsageError(fmt::format("--take-over: a stream name can be taken over only {} times", kMaxTakeOverCount));
  }
  if (!inputs_.store.begin_import(*latest)) return false;
  fence_ = latest;
  fence_->generation = term_begin + inputs_.wall_time_us % kTermSize;
  fence_->sender_address = inputs_.sender_address;
  fence_->is_fenced = true;
  start_survey();
  survey_deadline_ = now + inputs_.timeout;
  return true;
}

bool TakeOverSession::poll_import(PollTimer& timer) {
  while (fetcher_ || start_fetch(timer.now)) {
    if (!fetcher_->poll(timer)) return false;
    if (const uint64_t size = inputs_.store.append_frames(fetcher_->get_begin(), fetcher_->get_bytes())) {
      imported_end_ = fetcher_->get_begin() + size;
    } else if (LogExtent& extent = *holders_[supplier_index_].extent;
               extent.is_damaged && fetcher_->get_begin() < extent.last_frame_offset &&
               extent.retained.contains(extent.last_frame_offset)) {
      extent.retained.begin = extent.last_frame_offset;
    } else {
      holders_.erase(holders_.begin() + static_cast<ptrdiff_t>(supplier_index_));
    }
    fetcher_.reset();
  }
  if (!has_majority(imported_end_.value_or(0))) {
    throw Error("--take-over could not fetch the last frames that a majority of the members holds; repeat it");
  }
  if (!imported_end_) throw UsageError("--take-over: no member holds an intact frame; start a new stream");
  inputs_.store.commit_import(*fence_);
  return true;
}

bool TakeOverSession::start_fetch(TimePoint now) {
  if (holders_.empty()) return false;
  const Offset begin = imported_end_ ? *imported_end_ : select_import_begin();
  const auto supplier =
      std::ranges::find_if(holders_, [&](const auto& holder) { return holder.extent->retained.contains(begin); });
  if (supplier == holders_.end()) return false;
  supplier_index_ = static_cast<size_t>(supplier - holders_.begin());
  fetcher_.emplace(environment_,
                   ObjectFetcher::Inputs{.object = ObjectId::from_stream(fence_->transfer.id),
                                         .range = {begin, std::min(begin + kFetchSize, supplier->extent->retained.end)},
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
  for (const StreamSurvey::Respondent& holder : holders_) {
    retained.insert(holder.extent->retained);
    offsets.push_back(std::min(holder.extent->release_offset, holder.extent->last_frame_offset));
  }
  std::ranges::sort(offsets);
  const Range longest = retained.get_ranges().back();
  return longest.contains(offsets[offsets.size() / 2]) ? offsets[offsets.size() / 2] : longest.begin;
}

// A member without frames may have a new disk. It counts only if no member is silent, or none has frames.
bool TakeOverSession::has_majority(Offset max_end) const {
  const std::vector<StreamSurvey::Respondent>& members = survey_->get_respondents();
  const bool counts_empty_logs =
      std::ranges::all_of(members, [](const auto& member) { return member.extent.has_value(); }) ||
      std::ranges::none_of(members, holds_frames);
  const auto count = std::ranges::count_if(members, [&](const StreamSurvey::Respondent& member) {
    return holds_frames(member) ? member.extent->retained.end <= max_end || member.extent->is_damaged
                                : member.extent && counts_empty_logs;
  });
  return 2 * static_cast<size_t>(count) > members.size();
}

}  // namespace treecast
