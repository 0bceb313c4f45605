#include "protocol/standby/leader_survey.h"

#include "protocol/identity/statements.h"
#include "protocol/standby/lease_table.h"

namespace treecast {
namespace {

/// From the first query to the last member. It allows three retransmissions.
constexpr Duration kReplyTimeout = 1s;
constexpr Duration kRenewalInterval = kLeaseDuration / 5;
/// A candidate whose source or disk hangs must not exclude the other standbys for ever.
constexpr Duration kMaxRenewalDuration = 10min;

}  // namespace

LeaderSurvey::LeaderSurvey(Environment& environment, const Roster& roster, LeaderQuery query, NeighbourBudget budget,
                           size_t max_member_count, size_t first_index)
    : environment_(environment),
      query_(std::move(query)),
      addresses_(std::min(max_member_count, roster.members.size())),
      poller_(addresses_.size(), kUnlimitedRate, std::move(budget)) {
  query_.token = environment.generate_random();
  const size_t roster_size = roster.members.size();
  for (size_t index = 0; index < addresses_.size(); ++index) {
    const auto member = static_cast<MemberIndex>((first_index + index * roster_size / addresses_.size()) % roster_size);
    addresses_[index] = roster.members[member].address;
    public_keys_.push_back(roster.find_public_key(member));
  }
}

LeaderQuery LeaderSurvey::build_query(MemberIndex index) const {
  LeaderQuery query = query_;
  query.token += index;
  query.sender_key_id = select_sender_key_id(environment_, public_keys_[index]);
  return query;
}

void LeaderSurvey::handle_message(const Message& message, TimePoint now) {
  const auto* reply = std::get_if<LeaderReply>(&message.body);
  if (reply == nullptr || reply->token - query_.token >= addresses_.size()) return;
  const auto index = static_cast<MemberIndex>(reply->token - query_.token);
  if (is_reply_authentic(environment_, public_keys_[index], build_query(index), *reply) &&
      poller_.accept_reply(index, 0, now))
    replies_.push_back(*reply);
}

bool LeaderSurvey::poll(PollTimer& timer) {
  while (const std::optional<MemberIndex> index = poller_.take_due_member(timer)) {
    if (addresses_[*index] != Address{}) {
      environment_.transport.send_message({.address = addresses_[*index], .channel = {.dscp = query_.dscp}},
                                          {build_query(*index)});
    }
    if (!query_.needs_reply) poller_.accept_reply(*index, 0, timer.now);
    if (*index + size_t{1} == addresses_.size()) deadline_ = std::min(deadline_, timer.now + kReplyTimeout);
  }
  return poller_.is_finished() || timer.is_due(deadline_);
}

LeaseRenewer::LeaseRenewer(Environment& environment, const Roster& roster, LeaderQuery query, NeighbourBudget budget,
                           TimePoint now)
    : environment_(environment),
      roster_(roster),
      query_(std::move(query)),
      budget_(std::move(budget)),
      end_time_(now + kMaxRenewalDuration) {
  query_.requests_lease = true;
  query_.needs_reply = false;
}

void LeaseRenewer::poll(PollTimer& timer) {
  if (!survey_ && timer.now < end_time_ && timer.renew_if_due(renewal_time_, kRenewalInterval))
    survey_.emplace(environment_, roster_, query_, budget_);
  if (!survey_ || !survey_->poll(timer)) return;
  survey_.reset();
  timer.schedule(renewal_time_);
}

}  // namespace treecast
