#include "protocol/stream/stream_survey.h"

namespace treecast {
namespace {

/// For a member that opens its copy.
constexpr Duration kQueryInterval = 100ms;
constexpr Duration kOpeningTimeout = 30s;

}  // namespace

StreamSurvey::StreamSurvey(Environment& environment, const Signer& signer, const Roster& roster, ExtentQuery query,
                           NeighbourBudget budget, size_t max_member_count)
    : environment_(environment),
      verifier_({signer.get_public_key()}),
      query_(std::move(query)),
      respondents_(std::min(max_member_count, roster.members.size())),
      poller_(respondents_.size(), kUnlimitedRate, std::move(budget)) {
  query_.token = environment.generate_random();
  for (size_t index = 0; index < respondents_.size(); ++index) {
    respondents_[index].address = roster.members[index * roster.members.size() / respondents_.size()].address;
  }
}

void StreamSurvey::handle_message(const Message& message, TimePoint now) {
  const auto* reply = std::get_if<ExtentReply>(&message.body);
  if (reply == nullptr || reply->token - query_.token >= respondents_.size()) return;
  const auto index = static_cast<MemberIndex>(reply->token - query_.token);
  const auto timing = poller_.accept_reply(index, poller_.get_sequence_number(index), now);
  if (!timing) return;
  const std::optional<Signed<Announcement>>& held = reply->announcement;
  if (held && held->value.transfer.kind == TransferKind::kStream && held->value.transfer.name == query_.stream_name &&
      (!latest_announcement_ || held->value.get_revision() > latest_announcement_->get_revision()) &&
      held->verify(verifier_)) {
    latest_announcement_ = held->value;
  }
  if (query_.fence && (!held || held->value.generation != query_.fence->value.generation)) return;
  respondents_[index].extent = reply->extent;
  respondents_[index].round_trip_time = timing->round_trip_time;
  if (!reply->extent && timing->since_first_reply < kOpeningTimeout) {
    poller_.schedule_request(index, now + kQueryInterval);
  }
}

bool StreamSurvey::poll(PollTimer& timer) {
  while (const std::optional<MemberIndex> index = poller_.take_due_member(timer)) {
    ExtentQuery query = query_;
    query.token += *index;
    const TransferId transfer_id = query_.fence ? query_.fence->value.transfer.id : 0;
    environment_.transport.send_message({.address = respondents_[*index].address},
                                        {std::move(query), transfer_id, kSenderIndex});
  }
  return poller_.is_finished();
}

}  // namespace treecast
