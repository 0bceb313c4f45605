#include "protocol/state/scope_survey.h"

#include <utility>

#include "protocol/state/member_sample.h"

namespace treecast {

ScopeSurvey::ScopeSurvey(Environment& environment, const Roster& roster, ScopeQuery query)
    : environment_(environment),
      query_(std::move(query)),
      sample_(select_even_sample(roster)),
      poller_(sample_.size(), kUnlimitedRate, {}) {
  query_.token = environment.generate_random();
}

void ScopeSurvey::handle_message(const Message& message, TimePoint now) {
  const auto* reply = std::get_if<ScopeReply>(&message.body);
  if (reply == nullptr || reply->token - query_.token >= sample_.size()) return;
  const auto index = static_cast<MemberIndex>(reply->token - query_.token);
  if (!poller_.accept_reply(index, poller_.get_sequence_number(index), now)) return;
  if (reply->is_out_of_scope) refusing_names_.push_back(sample_[index]->name);
  has_acceptance_ |= !reply->is_out_of_scope;
}

bool ScopeSurvey::poll(PollTimer& timer) {
  if (has_acceptance_ || is_refused()) return true;
  while (const std::optional<MemberIndex> index = poller_.take_due_member(timer)) {
    ScopeQuery query = query_;
    query.token += *index;
    environment_.transport.send_message({.address = sample_[*index]->address, .channel = {.dscp = query_.dscp}},
                                        {std::move(query), 0, kSenderIndex});
  }
  return poller_.is_finished();
}

}  // namespace treecast
