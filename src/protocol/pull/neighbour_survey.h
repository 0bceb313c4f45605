#pragma once

#include <array>
#include <map>

#include "protocol/pull/missing_bytes.h"
#include "protocol/pull/peer.h"

namespace treecast {

/// Tells a member's own bottleneck from one that it shares, by asking random members of its rack whether they hold
/// the bytes that it lacks. If none of the rack answers, the site takes its place. Members of the same host share
/// its link and CPUs, so they are not asked.
class NeighbourSurvey {
 public:
  enum class Finding : uint8_t {
    kNoNeighbour,
    kLevel,  ///< The neighbours lack the same bytes.
    kOffered,
  };

  NeighbourSurvey(const TransferContext& context, const MissingBytes& missing);

  /// Sends a round of queries, if one is due, for the missing bytes from `begin` on.
  void send_queries(Offset begin, TimePoint now);
  /// Returns false if `holdings` answers no query of this survey.
  bool handle_holdings(const Holdings& holdings, MemberIndex origin, TimePoint now);
  Finding evaluate_answers(Offset begin, TimePoint now) const;

 private:
  /// A sample of the stripes, whose answer fits into one small datagram.
  static constexpr uint32_t kMaxSurveyedStripeCount = 8;

  struct HeldRange {
    Range offsets;
    TimePoint reply_time = kInfinitePast;
  };
  /// The members of a rack or site, without those of the next smaller scope.
  struct Scope {
    Range members;
    Range excluded_members;
    TimePoint reply_time = kInfinitePast;
    std::array<HeldRange, kMaxSurveyedStripeCount> held;  ///< By stripe: the answer that reaches farthest.
  };

  Range find_members(Distance distance) const;
  uint32_t count_surveyed_stripes() const;

  const TransferContext& context_;
  const MissingBytes& missing_;
  const Token token_;
  std::array<Scope, 2> scopes_;  ///< The rack and the site.
  /// A member whose storage has failed retries it, and meanwhile answers as if it were level.
  std::map<MemberIndex, TimePoint> failure_times_;
  TimePoint query_time_ = kInfinitePast;
};

}  // namespace treecast
