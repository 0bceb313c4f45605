#pragma once

#include "protocol/head/parent_role.h"
#include "protocol/identity/group_key_holder.h"
#include "protocol/identity/summary_authenticator.h"
#include "protocol/receiver/claimant.h"
#include "protocol/receiver/rate_floor_monitor.h"
#include "protocol/receiver/report_uplink.h"
#include "protocol/receiver/reporter.h"
#include "protocol/receiver/site_gateway.h"
#include "protocol/receiver/tick_monitor.h"
#include "protocol/receiver/transfer_snapshot.h"
#include "protocol/stream/late_joiner.h"
#include "protocol/stream/stream_follower.h"
#include "protocol/timeline/time_accountant.h"

namespace treecast {

class PullFetcher;
class SiteBudget;

/// One receiver's part in one generation of a transfer. Connects fetching, serving children and reporting.
class MemberSession {
 public:
  struct Inputs {
    const Signed<Announcement>& announcement;
    std::shared_ptr<const Topology> topology;
    MemberIndex self;
    Replica& replica;
    SiteBudget& budget;
    const Verifier& verifier;
    const std::optional<Notice>& notice;  ///< This receiver's latest; kept up to date by the owner.
    const Vote& vote;                     ///< Likewise. Has no members and no label.
    uint64_t roster_tag = 0;              ///< See TransferContext.
  };

  MemberSession(Environment& environment, const Inputs& inputs, TimePoint now);
  ~MemberSession();

  /// Takes a verified announcement of the same generation and a later revision.
  void update_announcement(const Signed<Announcement>& announcement);
  /// Takes any message of this transfer. A Notice must be verified, and for another member.
  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  void handle_data(const DataHeader& header, const Payload& payload, TimePoint now);
  void poll(PollTimer& timer, bool makes_offers);
  /// Call before destroying a session that the process outlives.
  void stop(TimePoint now);

  const TransferContext& get_context() const { return context_; }
  bool has_clients() const { return parent_role_.server.has_clients(); }
  const LateJoiner& get_late_joiner() const { return late_joiner_; }
  /// True while a chain of live parents leads to the sender. Only its tick shows that if a parent is out of order.
  bool is_attached(TimePoint now) const {
    return context_.is_active() && (has_report_path(now) || tick_monitor_.is_sender_running(now));
  }
  TransferSnapshot get_snapshot(TimePoint now) const;

 private:
  void handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now);
  void handle_admission(const Admission& admission);
  void handle_skip(const Skip& skip);
  /// Passes bytes that have arrived by unicast to the site's group.
  void forward_to_gateway(Range offsets);
  void close_report_uplink();
  void poll_gateways(PollTimer& timer);
  void poll_reports(PollTimer& timer);
  /// Returns UplinkState::is_idle.
  bool update_idleness(TimePoint now);
  Summary collect_child_summaries(const ParentBinding& binding, TimePoint now);
  Summary build_own_summary(TimePoint now) const;
  std::optional<HeadState> get_head_state(TimePoint now) const;
  bool is_spool_unread() const { return replica_.get_status().spool_state == SpoolState::kUnread; }
  bool is_awaiting_release() const { return replica_.get_status().spool_state == SpoolState::kUnreleased; }
  std::optional<Fault> find_fault(TimePoint now) const;
  bool has_report_path(TimePoint now) const { return report_uplink_ && report_uplink_->is_attached(now); }
  bool is_ejected() const { return notice_ && notice_->reason; }
  /// Bytes at or above this offset are not served yet, because the reuse map may still grow to cover them.
  Offset find_served_end(TimePoint now) const;
  bool is_dormant(TimePoint now) const { return now - contact_time_ > kDormancyTimeout; }

  TransferContext context_;
  Replica& replica_;
  const std::optional<Notice>& notice_;
  const std::optional<PublicKey> sender_key_;  ///< Set if this member has a host key.
  GroupKeyHolder group_key_{context_, sender_key_};
  std::optional<SummaryAuthenticator> authenticator_;
  bool merges_macs_ = true;  ///< See Admission::rejected_members.
  std::unique_ptr<PullFetcher> fetcher_;
  std::optional<ReportUplink> report_uplink_;  ///< After the verdict, present while a path leads to the sender.
  ParentRole parent_role_;
  std::map<StripeIndex, SiteGateway> gateways_;
  LateJoiner late_joiner_;
  StreamFollower stream_follower_;
  Claimant claimant_;
  Reporter reporter_;
  TimeAccountant accountant_;
  RateFloorMonitor rate_floor_;
  TickMonitor tick_monitor_;
  ConditionTimer spool_full_;
  ConditionTimer idleness_;
  Offset idle_end_ = 0;
  TimePoint contact_time_;  ///< The last sign of the sender, or after the verdict of a parent.
  /// Set at the verdict. True if only the tick then showed a path to the sender.
  std::optional<bool> has_unordered_path_;
  TimePoint gateway_check_time_ = kInfinitePast;
};

}  // namespace treecast
