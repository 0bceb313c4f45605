#include "protocol/history/label_search.h"

namespace treecast {
namespace {

constexpr size_t kSampleSize = 15;
constexpr Duration kRetransmissionInterval = 100ms;
/// How long the others may take after the latest reply, if the label is free or bound.
constexpr Duration kReplyTimeout = 250ms;
constexpr Duration kHolderTimeout = 2s;

}  // namespace

LabelSearch::LabelSearch(KeptLogsRequest request, const Roster& roster, const Roster& selection, uint64_t seed,
                         RequestSender send_request)
    : request_(std::move(request)), roster_(roster), send_request_(std::move(send_request)) {
  for (const Roster* sampled : {&roster, &selection}) {
    const size_t member_count = sampled->members.size();
    for (size_t index = 0; index < kSampleSize; ++index)
      add_member(sampled->members[(seed % member_count + index * member_count / kSampleSize) % member_count].name);
  }
}

void LabelSearch::add_member(const std::string& name) {
  const std::optional<MemberIndex> member = roster_.find_member(name);
  if (member && !replies_.contains(*member)) silent_members_.insert(*member);
}

void LabelSearch::handle_reply(MemberIndex member, const KeptLogs& logs, TimePoint now) {
  if (silent_members_.erase(member) == 0) return;
  replies_[member] = logs;
  is_label_bound_ |= logs.is_label_bound;
  for (const std::string& name : logs.selected_names) add_member(name);
  deadline_ = now + (is_label_bound_ ? kHolderTimeout : kReplyTimeout);
}

bool LabelSearch::poll(PollTimer& timer) {
  const bool has_majority = replies_.size() > silent_members_.size();
  const std::optional<Result> result = find_result();
  if (silent_members_.empty() || (has_majority && (!is_label_bound_ || (result && result->is_published)))) return true;
  if (timer.renew_if_due(request_time_, kRetransmissionInterval)) {
    for (const MemberIndex member : silent_members_) send_request_(member, request_);
  }
  return timer.is_due(deadline_);
}

std::optional<LabelSearch::Result> LabelSearch::find_result(bool includes_unbound) const {
  for (const auto field : {&KeptLogs::published, &KeptLogs::unfinished}) {
    CommonLog best;
    for (const auto& [member, logs] : replies_) {
      const std::optional<KeptLog>& log = logs.*field;
      if (!log || log->identity.name != request_.dataset || log->identity.version != request_.label) continue;
      if (field == &KeptLogs::unfinished && !logs.is_label_bound && !includes_unbound) continue;
      if (log->frame_file_size > best.log.frame_file_size) best = {*log};
      if (log->identity == best.log.identity && log->frame_file_size == best.log.frame_file_size)
        best.holders.push_back({member});
    }
    if (!best.holders.empty()) return Result{std::move(best), field == &KeptLogs::published};
  }
  return std::nullopt;
}

}  // namespace treecast
