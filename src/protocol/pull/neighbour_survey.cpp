#include "protocol/pull/neighbour_survey.h"

#include <algorithm>
#include <functional>

namespace treecast {
namespace {

/// Spans ten rounds, so that a lossy link still passes an answer.
constexpr Duration kAnswerLifetime = 10 * kOverdueDelay;

}  // namespace

NeighbourSurvey::NeighbourSurvey(const TransferContext& context, const MissingBytes& missing)
    : context_(context),
      missing_(missing),
      token_(context.generate_token()),
      scopes_{Scope{find_members(Distance::kRack), find_members(Distance::kHost)},
              Scope{find_members(Distance::kSite), find_members(Distance::kRack)}} {}

// The roster is sorted by location, so each scope is one range of it.
Range NeighbourSurvey::find_members(Distance distance) const {
  const std::vector<Member>& members = context_.topology->roster.members;
  const auto is_outside = [&](const Member& member) {
    return compute_distance(context_, static_cast<MemberIndex>(&member - members.data())) > distance;
  };
  const auto self = members.begin() + context_.self;
  return {static_cast<uint64_t>(std::partition_point(members.begin(), self, is_outside) - members.begin()),
          static_cast<uint64_t>(std::partition_point(self, members.end(), std::not_fn(is_outside)) - members.begin())};
}

uint32_t NeighbourSurvey::count_surveyed_stripes() const {
  return std::min(context_.layout.get_stripe_count(), kMaxSurveyedStripeCount);
}

void NeighbourSurvey::send_queries(Offset begin, TimePoint now) {
  if (now < query_time_ + kOverdueDelay) return;
  query_time_ = now;
  HoldingsQuery query{.token = token_,
                      .timestamp = to_timestamp(now),
                      .revision = context_.get_announcement().get_revision(),
                      .roster_tag = context_.roster_tag,
                      .reuse_end = context_.reuse_map.get_end()};
  for (StripeIndex stripe = 0; stripe < count_surveyed_stripes(); ++stripe)
    query.needs.push_back({.offset = missing_.find_first(stripe, begin).begin});
  for (const Scope& scope : scopes_) {
    const uint64_t member_count = scope.members.size() - scope.excluded_members.size();
    if (member_count == 0) continue;
    const uint64_t member = scope.members.begin + context_.environment.generate_random() % member_count;
    const uint64_t skipped_count = member < scope.excluded_members.begin ? 0 : scope.excluded_members.size();
    context_.send(static_cast<MemberIndex>(member + skipped_count), query);
  }
}

bool NeighbourSurvey::handle_holdings(const Holdings& holdings, MemberIndex origin, TimePoint now) {
  if (holdings.token != token_) return false;
  const Duration rate_window = context_.get_announcement().get_rate_window();
  std::erase_if(failure_times_, [&](const auto& entry) { return now - entry.second > rate_window; });
  Scope& scope = scopes_[scopes_[0].members.contains(origin) ? 0 : 1];
  for (const StripeHoldings& entry : holdings.stripes) {
    const StripeIndex stripe = context_.layout.get_stripe(entry.need.offset);
    if (entry.route.prospect == Prospect::kNone) failure_times_[origin] = now;
    if (failure_times_.contains(origin) || stripe >= count_surveyed_stripes()) continue;
    scope.reply_time = now;
    HeldRange& held = scope.held.at(stripe);
    if (entry.held_end >= held.offsets.end || now >= held.reply_time + kAnswerLifetime)
      held = {{entry.need.offset, entry.held_end}, now};
  }
  return true;
}

NeighbourSurvey::Finding NeighbourSurvey::evaluate_answers(Offset begin, TimePoint now) const {
  for (const Scope& scope : scopes_) {
    if (now >= scope.reply_time + kAnswerLifetime) continue;
    uint32_t offered_count = 0;
    for (StripeIndex stripe = 0; stripe < count_surveyed_stripes(); ++stripe)
      offered_count += scope.held.at(stripe).offsets.contains(missing_.find_first(stripe, begin).begin) ? 1 : 0;
    // One late stripe is the fault of its supplier.
    return 2 * offered_count > count_surveyed_stripes() ? Finding::kOffered : Finding::kLevel;
  }
  return Finding::kNoNeighbour;
}

}  // namespace treecast
