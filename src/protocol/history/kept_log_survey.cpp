#include "protocol/history/kept_log_survey.h"

namespace treecast {
namespace {

constexpr size_t kSampleSize = 15;
constexpr Duration kRetransmissionInterval = 100ms;
/// How long the rest of the sample may take after the first reply.
constexpr Duration kReplyTimeout = 250ms;
/// The same after a reply that only reports an error.
constexpr Duration kErrorReplyTimeout = 5s;

}  // namespace

KeptLogSurvey::KeptLogSurvey(KeptLogsRequest request, size_t member_count, uint64_t seed, RequestSender send_request)
    : request_(std::move(request)), send_request_(std::move(send_request)) {
  // The roster is sorted by site and rack, so equal distances spread the sample over them.
  for (size_t index = 0; index < kSampleSize; ++index) {
    add_member(static_cast<MemberIndex>((seed % member_count + index * member_count / kSampleSize) % member_count));
  }
}

void KeptLogSurvey::add_member(MemberIndex member) {
  if (replies_.empty()) request_times_.emplace(member, kInfinitePast);
}

void KeptLogSurvey::handle_reply(MemberIndex member, const KeptLogs& logs, TimePoint now) {
  const auto request = request_times_.extract(member);
  if (!request) return;
  if (logs.has_error) {
    deadline_ = std::min(deadline_, now + kErrorReplyTimeout);
    return;
  }
  replies_.push_back({{member, std::min(now - request.mapped(), kRetransmissionInterval)}, logs});
  deadline_ = std::min(deadline_, now + kReplyTimeout);
}

bool KeptLogSurvey::poll(PollTimer& timer) {
  const size_t sample_size = replies_.size() + request_times_.size();
  const bool has_majority = 2 * find_largest_group(&KeptLogs::published).size() > sample_size;
  if (request_times_.empty() || (has_majority && (!request_.label || has_holder()))) return true;
  for (auto& [member, request_time] : request_times_) {
    if (timer.now >= request_time + kRetransmissionInterval) {
      request_time = timer.now;
      send_request_(member, request_);
    }
    timer.schedule(request_time + kRetransmissionInterval);
  }
  return timer.is_due(deadline_);
}

bool KeptLogSurvey::is_final() const {
  const std::optional<KeptLog> median = find_median_log();
  if (request_times_.empty()) return true;
  if (request_.label) return median && has_holder();
  const std::vector<KeptLog> logs = list_published_logs();
  const size_t max_median_index = (logs.size() + request_times_.size()) / 2;
  return median && max_median_index < logs.size() && logs[max_median_index].content_size == median->content_size;
}

bool KeptLogSurvey::has_holder() const { return std::ranges::any_of(list_published_logs(), &KeptLog::frame_file_size); }

bool KeptLogSurvey::is_conclusive() const {
  const size_t empty_count = std::ranges::count_if(replies_, [](const Reply& reply) { return !reply.logs.published; });
  return is_final() || 2 * empty_count > replies_.size() + request_times_.size();
}

std::optional<CommonLog> KeptLogSurvey::find_common_log(std::optional<KeptLog> KeptLogs::*field) const {
  std::vector<Reply> group = find_largest_group(field);
  const size_t voter_count =
      std::ranges::count_if(replies_, [&](const Reply& reply) { return (reply.logs.*field).has_value(); });
  // Several transfers may have delivered one label.
  const size_t supporter_count = request_.label && field == &KeptLogs::published ? voter_count : group.size();
  if (2 * supporter_count <= voter_count || (supporter_count == 1 && replies_.size() > 2)) return std::nullopt;

  const auto get_size = [&](const Reply& reply) { return (reply.logs.*field)->frame_file_size; };
  std::ranges::sort(group, std::greater(), get_size);
  const size_t holder_count = std::ranges::find(group, 0U, get_size) - group.begin();
  CommonLog common{*(group[holder_count / 2].logs.*field)};
  for (const Reply& reply : std::span(group).first(holder_count)) {
    if (get_size(reply) >= common.log.frame_file_size) common.holders.push_back(reply.holder);
  }
  std::ranges::sort(common.holders, {}, &LogHolder::round_trip_time);
  return common;
}

std::optional<KeptLog> KeptLogSurvey::find_median_log() const {
  const std::vector<KeptLog> logs = list_published_logs();
  if (logs.empty() || (logs.size() == 1 && replies_.size() > 2)) return std::nullopt;
  return logs[logs.size() / 2];
}

std::vector<KeptLog> KeptLogSurvey::list_published_logs() const {
  std::vector<KeptLog> logs;
  for (const Reply& reply : replies_) {
    if (reply.logs.published) logs.push_back(*reply.logs.published);
  }
  std::ranges::sort(logs, {}, &KeptLog::content_size);
  return logs;
}

std::vector<KeptLogSurvey::Reply> KeptLogSurvey::find_largest_group(std::optional<KeptLog> KeptLogs::*field) const {
  std::map<std::pair<Bytes, uint64_t>, std::vector<Reply>> groups;
  std::vector<Reply> largest;
  for (const Reply& reply : replies_) {
    const std::optional<KeptLog>& log = reply.logs.*field;
    if (!log) continue;
    std::vector<Reply>& group = groups[{encode_tagged(log->identity), log->content_size}];
    group.push_back(reply);
    if (group.size() > largest.size()) largest = group;
  }
  return largest;
}

}  // namespace treecast
