#include "protocol/stream/stream_survey.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "protocol/identity/statements.h"

namespace treecast {
namespace {

/// For a member that opens its copy.
constexpr Duration kQueryInterval = 100ms;
constexpr Duration kOpeningTimeout = 30s;
constexpr Duration kRepetitionInterval = 1s;
constexpr size_t kMaxListedNameCount = 8;

}  // namespace

bool is_later_stream_announcement(const Announcement& announcement, const Announcement& other) {
  if (announcement.transfer == other.transfer && announcement.get_branch_generation() != other.get_branch_generation())
    return announcement.get_branch_generation() > other.get_branch_generation();
  return announcement.get_revision() > other.get_revision();
}

StreamSurvey::StreamSurvey(Environment& environment, std::vector<PublicKey> trusted_keys, const Roster& roster,
                           ExtentQuery query, NeighbourBudget budget, size_t max_member_count)
    : environment_(environment),
      trusted_keys_(std::move(trusted_keys)),
      query_(std::move(query)),
      respondents_(std::min(max_member_count, roster.members.size())),
      poller_(respondents_.size(), kUnlimitedRate, std::move(budget)) {
  query_.token = environment.generate_random();
  for (size_t index = 0; index < respondents_.size(); ++index) {
    const auto member = static_cast<MemberIndex>(index * roster.members.size() / respondents_.size());
    respondents_[index] = {roster.members[member].name, roster.members[member].address, roster.find_public_key(member)};
  }
}

void StreamSurvey::handle_message(const Message& message, TimePoint now) {
  const auto* reply = std::get_if<ExtentReply>(&message.body);
  if (reply == nullptr || reply->token - query_.token >= respondents_.size()) return;
  const auto index = static_cast<MemberIndex>(reply->token - query_.token);
  if (!is_reply_authentic(environment_, respondents_[index].public_key, build_query(index), *reply)) return;
  const auto timing = poller_.accept_reply(index, poller_.get_sequence_number(index), now);
  if (!timing) return;
  const std::optional<Signed<Announcement>>& held = reply->announcement;
  Respondent& respondent = respondents_[index];
  if (held && held->value.transfer.kind == TransferKind::kStream && held->value.transfer.name == query_.stream_name) {
    respondent.announcement = held->value;
    for (const PublicKey& key : trusted_keys_) {
      if (!is_later_announcement(held->value) || !held->verify(Verifier({key}))) continue;
      latest_announcement_ = held->value;
      announcement_key_ = key;
    }
  }
  respondent.has_failed = reply->has_failed;
  if (query_.fence && (!held || held->value.generation != query_.fence->value.generation)) return;
  if (reply->extent) respondent.extent = reply->extent;
  if (reply->spool) respondent.spool = reply->spool;
  respondent.round_trip_time = timing->round_trip_time;
  if (!reply->extent && !reply->spool && !reply->has_failed && timing->since_first_reply < kOpeningTimeout) {
    poller_.schedule_request(index, now + kQueryInterval);
  }
}

ExtentQuery StreamSurvey::build_query(MemberIndex index) const {
  ExtentQuery query = query_;
  query.token += index;
  query.sender_key_id = select_sender_key_id(environment_, respondents_[index].public_key);
  return query;
}

bool StreamSurvey::poll(PollTimer& timer) {
  while (const std::optional<MemberIndex> index = poller_.take_due_member(timer)) {
    const TransferId transfer_id = query_.fence ? query_.fence->value.transfer.id : 0;
    environment_.transport.send_message({.address = respondents_[*index].address},
                                        {build_query(*index), transfer_id, kSenderIndex});
  }
  has_ended_ = has_ended_ || poller_.is_finished();
  return has_ended_;
}

void StreamSurvey::repeat_queries(const std::function<bool(const Respondent&)>& predicate, PollTimer& timer) {
  if (!has_ended_ || !timer.renew_if_due(repetition_time_, kRepetitionInterval)) return;
  for (MemberIndex index = 0; index < respondents_.size(); ++index) {
    if (predicate(respondents_[index])) poller_.repeat_query(index, timer.now);
  }
  timer.schedule(timer.now);
}

std::string StreamSurvey::format_names(const std::function<bool(const Respondent&)>& predicate) const {
  std::vector<std::string_view> names;
  size_t count = 0;
  for (const Respondent& respondent : respondents_) {
    if (predicate(respondent) && ++count <= kMaxListedNameCount) names.push_back(respondent.name);
  }
  return fmt::format("{}{}", fmt::join(names, ", "),
                     count > names.size() ? fmt::format(" and {} more", count - names.size()) : "");
}

bool StreamSurvey::is_later_announcement(const Announcement& announcement) const {
  return !latest_announcement_ || is_later_stream_announcement(announcement, *latest_announcement_);
}

}  // namespace treecast
