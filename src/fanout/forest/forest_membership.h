#pragma once

#include <functional>
#include <map>

#include "fanout/daemon/counters.h"
#include "fanout/envelope.h"
#include "fanout/forest/peer_selector.h"

namespace treecast {

/// One daemon's parents and children in the forest. On each stripe it subscribes, at its first live parent, to the
/// groups that have members in its subtree. A group's traffic thus reaches only the machines that lead to a member.
/// It has no I/O and no clock.
class ForestMembership {
 public:
  using EnvelopeSender = std::function<void(MachineIndex machine, const Envelope& envelope)>;

  /// `plan` and `counters` must outlive this object.
  ForestMembership(const ForestPlan& plan, TimePoint now, FanoutCounters& counters, EnvelopeSender send);

  /// `groups` must be in ascending order.
  void set_local_groups(std::vector<TransferId> groups);
  void handle_subscription(TimePoint now, MachineIndex child, ForestSubscription subscription);
  void handle_heartbeat(TimePoint now, MachineIndex machine) { heartbeat_times_[machine] = now; }
  /// Sends the subscriptions that are due or have changed, and returns the next deadline.
  TimePoint poll(TimePoint now);

  /// The machine at which a local source's packets enter the stripe. The first call starts the probing of roots.
  MachineIndex select_root(TimePoint now, StripeIndex stripe, bool is_site_scoped);
  /// Replaces the contents of `children`.
  void find_children(StripeIndex stripe, TransferId group, bool is_site_scoped,
                     std::vector<MachineIndex>& children) const;

 private:
  struct Lease {
    ForestSubscription subscription;
    TimePoint expiry_time;
  };
  struct RootSelector {
    PeerSelector selector;
    TimePoint expiry_time;
  };

  void update_selections(TimePoint now);
  std::vector<TransferId> collect_groups(StripeIndex stripe) const;
  void send_subscriptions(bool includes_unchanged);

  const ForestPlan& plan_;
  FanoutCounters& counters_;
  EnvelopeSender send_;
  std::vector<TimePoint> heartbeat_times_;
  std::map<StripeIndex, PeerSelector> parents_;
  std::map<std::pair<StripeIndex, bool>, RootSelector> roots_;  ///< By stripe and is_site_scoped.
  std::vector<TransferId> local_groups_;
  std::map<MachineIndex, Lease> leases_;
  std::map<MachineIndex, ForestSubscription> sent_subscriptions_;
  bool have_groups_changed_ = false;
  TimePoint next_probe_time_ = kInfinitePast;
};

}  // namespace treecast
