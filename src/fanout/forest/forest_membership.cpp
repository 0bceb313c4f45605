#include "fanout/forest/forest_membership.h"

#include <set>

namespace treecast {
namespace {

/// A dead child at the entry of a site is fed until its lease ends, which should be when its replacement starts.
constexpr Duration kLeaseDuration = 1500ms;
constexpr Duration kRootProbeDuration = 60s;

std::span<const TransferId> get_groups(const ForestSubscription& subscription, StripeIndex stripe) {
  if (stripe >= subscription.groups_by_stripe.size()) return {};
  return subscription.groups_by_stripe[stripe];
}

}  // namespace

ForestMembership::ForestMembership(const ForestPlan& plan, TimePoint now, FanoutCounters& counters, EnvelopeSender send)
    : plan_(plan), counters_(counters), send_(std::move(send)), heartbeat_times_(plan.machines.size(), kInfinitePast) {
  heartbeat_times_[plan.local_machine] = kInfiniteFuture;
  for (StripeIndex stripe = 0; stripe < kForestStripeCount; ++stripe) {
    if (!plan.stripes[stripe].parents.empty()) parents_.try_emplace(stripe, plan.stripes[stripe].parents, now);
  }
}

void ForestMembership::set_local_groups(std::vector<TransferId> groups) {
  have_groups_changed_ |= groups != local_groups_;
  local_groups_ = std::move(groups);
}

void ForestMembership::handle_subscription(TimePoint now, MachineIndex child, ForestSubscription subscription) {
  if (subscription.plan_hash != plan_.hash) {
    ++counters_.invalid_datagrams;
    return;
  }
  Lease& lease = leases_[child];
  have_groups_changed_ |= subscription != lease.subscription;
  lease = {std::move(subscription), now + kLeaseDuration};
  if (lease.subscription.groups_by_stripe.empty()) leases_.erase(child);
  send_(child, ForestHeartbeat{});
}

TimePoint ForestMembership::poll(TimePoint now) {
  const bool is_probe_due = now >= next_probe_time_;
  if (is_probe_due) {
    next_probe_time_ = now + kForestProbeInterval;
    const auto has_expired = [&](const auto& entry) { return entry.second.expiry_time <= now; };
    std::erase_if(leases_, has_expired);
    std::erase_if(roots_, has_expired);
    update_selections(now);
  }
  if (is_probe_due || have_groups_changed_) send_subscriptions(is_probe_due);
  have_groups_changed_ = false;
  return next_probe_time_;
}

MachineIndex ForestMembership::select_root(TimePoint now, StripeIndex stripe, bool is_site_scoped) {
  const PeerSelector initial_selector(is_site_scoped ? plan_.stripes[stripe].site_roots : plan_.stripes[stripe].roots,
                                      now);
  RootSelector& root = roots_.try_emplace({stripe, is_site_scoped}, RootSelector{initial_selector}).first->second;
  root.expiry_time = now + kRootProbeDuration;
  return root.selector.get_selection();
}

void ForestMembership::find_children(StripeIndex stripe, TransferId group, bool is_site_scoped,
                                     std::vector<MachineIndex>& children) const {
  children.clear();
  for (const auto& [child, lease] : leases_) {
    if (is_site_scoped && plan_.machines[child].site != plan_.machines[plan_.local_machine].site) continue;
    const std::span<const TransferId> groups = get_groups(lease.subscription, stripe);
    if (std::find(groups.begin(), groups.end(), group) != groups.end()) children.push_back(child);
  }
}

void ForestMembership::update_selections(TimePoint now) {
  for (auto& [stripe, parent] : parents_) counters_.forest_reroutes += parent.update_selection(now, heartbeat_times_);
  for (auto& [key, root] : roots_) counters_.forest_reroutes += root.selector.update_selection(now, heartbeat_times_);
}

std::vector<TransferId> ForestMembership::collect_groups(StripeIndex stripe) const {
  std::set<TransferId> groups(local_groups_.begin(), local_groups_.end());
  for (const auto& [child, lease] : leases_) {
    for (const TransferId group : get_groups(lease.subscription, stripe)) {
      if (groups.size() < kMaxGroupCount) groups.insert(group);
    }
  }
  return {groups.begin(), groups.end()};
}

void ForestMembership::send_subscriptions(bool includes_unchanged) {
  std::map<MachineIndex, ForestSubscription> subscriptions;
  const auto add_probes = [&](const PeerSelector& selector) {
    for (const MachineIndex machine : selector.get_probe_targets()) subscriptions.try_emplace(machine);
  };
  for (const auto& [key, root] : roots_) add_probes(root.selector);
  for (const auto& [stripe, parent] : parents_) {
    add_probes(parent);
    auto& groups_by_stripe = subscriptions[parent.get_selection()].groups_by_stripe;
    groups_by_stripe.resize(stripe);
    groups_by_stripe.push_back(collect_groups(stripe));
  }
  // A probe to a former parent ends its lease at once.
  for (const auto& [machine, subscription] : sent_subscriptions_) {
    if (!subscription.groups_by_stripe.empty()) subscriptions.try_emplace(machine);
  }
  subscriptions.erase(plan_.local_machine);

  for (auto& [machine, subscription] : subscriptions) {
    subscription.plan_hash = plan_.hash;
    if (includes_unchanged || subscription != sent_subscriptions_[machine]) send_(machine, subscription);
  }
  sent_subscriptions_ = std::move(subscriptions);
}

}  // namespace treecast
