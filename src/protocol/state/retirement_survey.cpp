#include "protocol/state/retirement_survey.h"

namespace treecast {
namespace {

constexpr size_t kSampleSize = 15;
/// Also how long the rest of the sample may take after half of it.
constexpr Duration kRetransmissionInterval = 100ms;

}  // namespace

RetirementSurvey::RetirementSurvey(Environment& environment, const Roster& roster, const PublicKey& signing_key,
                                   uint8_t dscp)
    : environment_(environment) {
  const size_t member_count = roster.members.size();
  const size_t sample_size = std::min(kSampleSize, member_count);
  const size_t first_index = environment.generate_random() % member_count;
  for (size_t index = 0; index < sample_size; ++index) {
    const Member& member = roster.members[(first_index + index * member_count / sample_size) % member_count];
    if (member.has_address())
      queries_.push_back({member.address, {environment.generate_random(), signing_key, "", dscp}});
  }
}

void RetirementSurvey::handle_message(const Message& message, TimePoint now) {
  const auto* reply = std::get_if<RetirementReply>(&message.body);
  for (Query& query : queries_) {
    if (reply == nullptr || reply->token != query.message.token) continue;
    ++query.message.token;
    const std::optional<Signed<Decision>>& retirement = reply->retirement;
    if (retirement && retirement->value.slot_name > query.message.previous_slot_name) {
      ++entries_.try_emplace(retirement->signature, Entry{*retirement}).first->second.holder_count;
      query.message.previous_slot_name = retirement->value.slot_name;
      query.send_time = now;
    } else {
      query.send_time = kInfiniteFuture;
      if (2 * ++finished_count_ >= queries_.size()) deadline_ = std::min(deadline_, now + kRetransmissionInterval);
    }
  }
}

bool RetirementSurvey::poll(PollTimer& timer) {
  for (Query& query : queries_) {
    if (!timer.renew_if_due(query.send_time, kRetransmissionInterval)) continue;
    environment_.transport.send_message({.address = query.address, .channel = {.dscp = query.message.dscp}},
                                        {query.message, 0, kSenderIndex});
  }
  return finished_count_ == queries_.size() || timer.is_due(deadline_);
}

}  // namespace treecast
