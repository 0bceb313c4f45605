#pragma once

#include "protocol/receiver/parent_binding.h"
#include "protocol/receiver/parent_candidates.h"

namespace treecast {

/// A member whose parent is in its site crosses the site's link only after a stall of this length.
constexpr Duration kSiteStallTimeout = 3600ms;

/// Decides when one binding ignores the predecessors in a site with --max-site-rate, because they answer but do not
/// deliver bytes that another site holds.
///
/// Each binding from another site takes a whole share of the cap. The members' deadlines therefore follow the stripe's
/// order, so that the first member that crosses the site's link supplies the others before their deadlines.
class SiteBypass {
 public:
  SiteBypass(const TransferContext& context, StripeIndex stripe) : context_(context), stripe_(stripe) {}

  /// Cancels the deadline once the member has the bytes that it waited for.
  void record_requirement(const ParentRequirement& requirement);
  /// Sets or restarts the deadline from the replies in `candidates`.
  void record_replies(std::span<ParentCandidate> candidates, const ParentBinding& binding,
                      const ParentRequirement& requirement, TimePoint now);
  void record_parent_change(MemberIndex parent, TimePoint now);

  /// kInfiniteFuture unless the member waits for bytes that another site holds.
  TimePoint get_deadline() const { return deadline_; }
  Offset get_required_end() const { return required_end_; }
  /// True if `candidate` is a predecessor in the site that the member does not wait for.
  bool is_bypassed(const ParentCandidate& candidate, const ParentBinding& binding, const ParentRequirement& requirement,
                   TimePoint now) const;

 private:
  Duration compute_delay() const;

  const TransferContext& context_;
  StripeIndex stripe_;
  TimePoint deadline_ = kInfiniteFuture;
  Offset required_end_ = 0;  ///< The stripe must reach it by deadline_.
  bool is_overdue_ = false;  ///< The deadline is for ParentRequirement::overdue_end, and not for a stall.
  TimePoint bypass_time_ = kInfinitePast;
  Offset bypassed_end_ =
      0;  ///< The predecessors had not reached it at bypass_time_. 0 while the parent is in the site.
};

}  // namespace treecast
