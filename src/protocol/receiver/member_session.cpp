#include "protocol/receiver/member_session.h"

#include <set>
#include <utility>

#include "protocol/head/aggregation.h"
#include "protocol/identity/statements.h"
#include "protocol/pull/pull_fetcher.h"
#include "protocol/stream/archives.h"

namespace treecast {
namespace {

/// Removes what other nodes still repeat of `member`'s own reports, which may stem from an earlier incarnation.
void remove_member(Summary& summary, MemberIndex member) {
  const auto has_own_mac = [&](const auto& entry) { return entry.mac && entry.members.contains_value(member); };
  std::erase_if(summary.claims, has_own_mac);
  std::erase_if(summary.votes, has_own_mac);
  for (Claim& claim : summary.claims) claim.members.erase(Range::from_value(member));
  std::erase_if(summary.claims, [](const Claim& claim) { return claim.members.empty(); });
  const auto is_about_member = [&](const auto& entry) { return entry.member == member; };
  // The other members of a bundle have no other registration.
  std::erase_if(summary.registrations,
                [&](const Registration& entry) { return entry.member == member && entry.bundled_members.empty(); });
  std::erase_if(summary.faults, is_about_member);
  std::erase_if(summary.receipts, is_about_member);
  std::erase_if(summary.member_accounts, is_about_member);
}

}  // namespace

MemberSession::MemberSession(Environment& environment, const Inputs& inputs, TimePoint now)
    : context_{environment, inputs.announcement, inputs.self, inputs.topology, inputs.roster_tag},
      replica_(inputs.replica),
      notice_(inputs.notice),
      sender_key_(inputs.topology->roster.find_public_key(inputs.self)
                      ? find_signer(inputs.announcement, inputs.verifier)
                      : std::nullopt),
      fetcher_(
          std::make_unique<PullFetcher>(context_, replica_, inputs.budget,
                                        PullFetcher::Listener{std::bind_front(&MemberSession::forward_to_gateway, this),
                                                              std::bind_front(&MemberSession::handle_skip, this)},
                                        now)),
      parent_role_(context_, std::bind_front(&MemberSession::get_head_state, this),
                   std::bind_front(&PullFetcher::get_route, fetcher_.get())),
      late_joiner_(context_, replica_, inputs.verifier),
      stream_follower_(context_, replica_, now),
      claimant_(context_, inputs.vote),
      reporter_(context_),
      accountant_(context_, replica_, now),
      rate_floor_(context_.get_announcement().min_rate, context_.get_announcement().get_rate_window()),
      contact_time_(now) {
  replica_.set_archive(is_archive(context_, context_.self));
  if (sender_key_) authenticator_.emplace(context_, *sender_key_);
}

MemberSession::~MemberSession() = default;

void MemberSession::update_announcement(const Signed<Announcement>& announcement) {
  context_.signed_announcement = announcement;
  if (!context_.is_active()) context_.sender.rate = {};
  parent_role_.announcer.restart();
}

void MemberSession::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  const MemberIndex origin = message.origin;
  if (origin != kSenderIndex && origin >= context_.get_member_count()) {
    ++context_.environment.counters.invalid_messages;
    return;
  }
  group_key_.handle_message(message);
  fetcher_->handle_message(message, now);
  if (const auto* heartbeat = std::get_if<Heartbeat>(&message.body)) {
    handle_heartbeat(*heartbeat, origin, now);
  } else if (const auto* beacon = std::get_if<Beacon>(&message.body)) {
    fetcher_->handle_beacon(*beacon, origin, now);
  } else if (const auto* skip = std::get_if<Skip>(&message.body)) {
    handle_skip(*skip);
  } else if (const auto* probe = std::get_if<MtuProbe>(&message.body)) {
    if (report_uplink_) report_uplink_->handle_mtu_probe(*probe);
  } else if (const auto* admission = std::get_if<Admission>(&message.body)) {
    handle_admission(*admission);
  } else if (const auto* offer = std::get_if<Offer>(&message.body)) {
    if (report_uplink_) report_uplink_->handle_offer(*offer, origin);
  } else if (const auto* report = std::get_if<Report>(&message.body)) {
    if (!parent_role_.collector.handle_report(*report, now)) return;
    accountant_.handle_report(*report, now);
    if (report->is_urgent) reporter_.set_urgent();
  } else if (const auto* notice = std::get_if<Signed<Notice>>(&message.body)) {
    parent_role_.announcer.store_notice(*notice);
  } else {
    late_joiner_.handle_message(message, now);
    if (origin != kSenderIndex) parent_role_.handle_message(message, source_address, now);
  }
}

void MemberSession::handle_data(const DataHeader& header, const Payload& payload, TimePoint now) {
  if (const uint64_t run_size = context_.layout.get_run_end(header.offset) - header.offset; payload.size > run_size) {
    DataHeader rest = header;
    rest.offset += run_size;
    handle_data(header, payload.slice({0, run_size}), now);
    return handle_data(rest, payload.slice({run_size, payload.size}), now);
  }
  if (!context_.get_announcement().is_fenced) fetcher_->handle_data(header, payload, now);
}

void MemberSession::forward_to_gateway(Range offsets) {
  if (gateways_.empty() || offsets.begin < fetcher_->get_live_window().begin) return;
  const auto gateway = gateways_.find(context_.layout.get_stripe(offsets.begin));
  if (gateway != gateways_.end()) gateway->second.forward_data(offsets);
}

void MemberSession::poll(PollTimer& timer, bool makes_offers) {
  if (context_.get_announcement().is_fenced) return parent_role_.announcer.poll(timer);
  context_.makes_offers = makes_offers;
  stream_follower_.poll();
  late_joiner_.poll(timer);
  // After the verdict no sender advances the release point for a member that catches up.
  const bool is_concluded = context_.get_announcement().phase == TransferPhase::kConcluded;
  if (replica_.get_status().is_open && (is_concluded || context_.sender.tick > 0)) {
    replica_.release(is_concluded ? kMaxOffset : context_.sender.release_offset);
  }
  const bool is_background = !context_.is_active() || (is_ejected() && !context_.is_stream());
  fetcher_->set_awaited_ends(parent_role_.server.get_awaited_ends());
  fetcher_->poll(is_background, timer);
  if (accountant_.is_sample_due(timer.now))
    accountant_.add_sample(fetcher_->take_time_sample(timer.now), is_ejected(), timer.now);
  poll_gateways(timer);
  if (makes_offers) {
    parent_role_.poll({replica_, find_served_end(timer.now)}, timer);
  } else {
    parent_role_.serve_children({replica_}, timer);
  }
  poll_reports(timer);
}

// A member that held the log before this run, such as a canary, would send what the others can reuse.
Offset MemberSession::find_served_end(TimePoint now) const {
  const bool is_sender_reading = context_.is_active() && now - contact_time_ < kContactTimeout;
  if (context_.is_stream() || !is_sender_reading || fetcher_->get_fetched_byte_count() > 0) return kMaxOffset;
  const Offset map_end = context_.reuse_map.get_end();
  return std::min(context_.sender.sent_end, map_end < context_.sender.reuse_end ? map_end : kMaxOffset);
}

void MemberSession::stop(TimePoint now) {
  fetcher_->stop(now);
  close_report_uplink();
}

void MemberSession::close_report_uplink() {
  if (report_uplink_) report_uplink_->get_binding().unbind();
  report_uplink_.reset();
}

TransferSnapshot MemberSession::get_snapshot(TimePoint now) const {
  TransferSnapshot snapshot =
      build_transfer_snapshot(context_.get_announcement(), replica_.get_status(), notice_, now - contact_time_);
  snapshot.topology = context_.topology;
  snapshot.receive_rate = fetcher_->needs_data() ? fetcher_->get_goodput() : Rate{};
  snapshot.cause = is_awaiting_release() ? RateLimitCause::kSpoolWindow : fetcher_->get_estimate().cause;
  if (is_spool_unread()) snapshot.cause = RateLimitCause::kSpoolUnread;
  snapshot.is_lagging = fetcher_->is_lagging();
  snapshot.stream = context_.sender.stream;
  if (context_.statement_time != kInfinitePast) snapshot.statement_age = now - context_.statement_time;
  snapshot.lag = now - stream_follower_.get_complete_time();

  std::set<MemberIndex> parents;
  if (report_uplink_) parents.insert(report_uplink_->get_binding().get_parent());
  for (StripeIndex stripe = 0; stripe < context_.layout.get_stripe_count(); ++stripe) {
    const std::optional<MemberIndex> parent = fetcher_->get_parent(stripe);
    if (!parent) continue;
    parents.insert(*parent);
    if (fetcher_->needs_data() && !fetcher_->get_group().is_receiving(stripe)) ++snapshot.relayed_stripe_count;
  }
  std::set<MemberIndex> children;
  for (const ChildBinding& binding : parent_role_.head.get_bindings()) {
    if (binding.is_live(now)) children.insert(binding.get_member());
  }
  for (const MemberIndex member : parent_role_.server.list_clients()) children.insert(member);
  snapshot.parents.assign(parents.begin(), parents.end());
  snapshot.children.assign(children.begin(), children.end());
  return snapshot;
}

void MemberSession::handle_heartbeat(const Heartbeat& heartbeat, MemberIndex origin, TimePoint now) {
  SenderState& sender = context_.sender;
  const bool is_authentic = report_uplink_ && report_uplink_->handle_heartbeat(heartbeat, origin, now);
  if (is_authentic && heartbeat.is_bound()) fetcher_->handle_reply(heartbeat, origin, now);
  if (!is_authentic || heartbeat.sender.generation != sender.generation) return;
  if (!context_.is_active()) contact_time_ = now;
  if (heartbeat.sender.tick > sender.tick) {
    contact_time_ = context_.tick_time = now;
    tick_monitor_.record_increase(now);
    sender.tick = heartbeat.sender.tick;
    sender.rate = context_.is_active() ? std::min(heartbeat.sender.rate, kUnlimitedRate) : Rate{};
    sender.release_offset = heartbeat.sender.release_offset;
    sender.frame_begin = std::min(heartbeat.sender.frame_begin, kMaxOffset);
    sender.is_group_suspended = heartbeat.sender.is_group_suspended;
    sender.limit = heartbeat.sender.limit;
  }
  stream_follower_.handle_heartbeat(heartbeat, now);
  sender.epoch = std::max(sender.epoch, heartbeat.sender.epoch);
  sender.sent_end = std::clamp(heartbeat.sender.sent_end, sender.sent_end, kMaxOffset);
  context_.reuse_map.advance_announced_end(heartbeat.sender.reuse_end);
  sender.reuse_end = std::max(sender.reuse_end, heartbeat.sender.reuse_end);
}

void MemberSession::handle_admission(const Admission& admission) {
  if (!report_uplink_ || admission.child_token != report_uplink_->get_binding().get_child_token() ||
      admission.generation != context_.sender.generation) {
    return;
  }
  context_.sender.epoch = std::max(context_.sender.epoch, admission.epoch);
  if (claimant_.handle_admission(admission)) reporter_.set_urgent();
  parent_role_.collector.forward_admissions(admission.registrations);
  parent_role_.collector.acknowledge_receipts(admission.receipt_members);
  if (authenticator_ && admission.receipt_members.contains_value(context_.self)) authenticator_->withdraw_receipt();
  if (admission.rejected_members.empty()) return;
  // The first rejection concerns a sum of all children's MACs, so it shows no culprit.
  if (!std::exchange(merges_macs_, false)) return parent_role_.collector.forward_rejections(admission.rejected_members);
  reporter_.set_urgent();
}

void MemberSession::handle_skip(const Skip& skip) {
  // A group cannot negotiate. This member then fetches the skipped bytes like lost ones.
  if (!get_local_capabilities().contains(Capability::kReuseMap)) return;
  if (context_.is_stream() || !context_.reuse_map.apply_skip(skip)) return;
  for (const auto& [stripe, gateway] : gateways_) gateway.forward_skip(skip);
}

void MemberSession::poll_gateways(PollTimer& timer) {
  for (auto& [stripe, gateway] : gateways_) gateway.poll(replica_, fetcher_->get_group_packet_size(), timer);
  if (context_.get_announcement().group.kind == GroupKind::kNone || timer.now < gateway_check_time_) return;
  gateway_check_time_ = timer.now + 20ms;
  for (StripeIndex stripe = 0; stripe < context_.layout.get_stripe_count(); ++stripe) {
    const MemberIndex parent = fetcher_->get_parent(stripe).value_or(context_.self);
    const bool is_site_root = parent == kSenderIndex || context_.get_site(parent) != context_.get_site(context_.self);
    if (is_site_root && fetcher_->get_group().needs_gateway(stripe, timer.now) && !is_dormant(timer.now) &&
        !group_key_.is_missing()) {
      gateways_.try_emplace(stripe, context_, parent_role_, stripe);
    } else {
      gateways_.erase(stripe);
    }
  }
}

void MemberSession::poll_reports(PollTimer& timer) {
  const ReplicaStatus& status = replica_.get_status();
  if (claimant_.update(status)) reporter_.set_urgent();
  // The admission shows that the release point is that of a running sender.
  if (context_.is_stream() && status.is_open && claimant_.is_admitted() && context_.sender.tick > 0 &&
      status.durable_end >= context_.sender.release_offset) {
    replica_.finish_catch_up();
  }
  if (!context_.is_active()) {
    // A member does not search for another parent, because the sender may have exited.
    if (!has_unordered_path_)
      has_unordered_path_ = !has_report_path(timer.now) && tick_monitor_.is_sender_running(timer.now);
    const bool hears_sender = *has_unordered_path_ && timer.now < context_.tick_time + kContactTimeout;
    if (!report_uplink_) return;
    // The first tick descends one level with each heartbeat, so a short push can end before it shows the path that has
    // carried the admission.
    const ParentBinding& binding = report_uplink_->get_binding();
    const bool awaits_first_tick =
        context_.sender.tick == 0 && claimant_.is_admitted() && binding.get_state() == ParentBinding::State::kBound &&
        binding.get_silence(timer.now) < compute_silence_timeout(binding.get_round_trip_time());
    if (!has_report_path(timer.now) && !hears_sender && !awaits_first_tick) return close_report_uplink();
  }
  if (!report_uplink_) report_uplink_.emplace(context_);
  const bool is_idle = update_idleness(timer.now);
  report_uplink_->poll({.received_end = replica_.get_received().get_upper_bound(),
                        .is_group_policed = fetcher_->is_group_policed(),
                        .is_dormant = is_dormant(timer.now),
                        .is_idle = is_idle},
                       timer);
  reporter_.update_rate(fetcher_->get_estimate().rate);
  const ParentBinding& binding = report_uplink_->get_binding();
  group_key_.poll(binding.get_parent(), timer);
  if (binding.get_state() == ParentBinding::State::kBound)
    fetcher_->set_packet_size(binding.get_packet_size(), binding.is_packet_size_final());
  const Duration interval = is_dormant(timer.now) ? kDormantInterval
                            : is_idle             ? kMaxRenewalInterval
                                                  : kHeartbeatInterval;
  const bool is_report_due = reporter_.is_due(binding, interval, timer);
  // A full link drops the parent's replies, which suspends the reports but must not restart the floor's window.
  const bool is_measurement_due = fetcher_->is_slow() && binding.get_silence(timer.now) > kOverdueDelay;
  if (!is_report_due && !is_measurement_due) return;

  spool_full_.update(is_spool_unread(), timer.now);
  // durable_end starts from zero and rises as stored bytes are re-verified, which counts as progress.
  // So do linking and verifying skipped bytes, which can continue long after the last skip has arrived.
  const uint64_t local_byte_count = status.seeded_byte_count + status.reused_byte_count;
  const bool is_writable = status.spool_state == SpoolState::kWritable;
  rate_floor_.update(
      {.fetched_size = fetcher_->get_fetched_byte_count() + local_byte_count,
       .stored_size = status.durable_end + replica_.get_stored().count_values({status.consumed_end, kMaxOffset})},
      is_writable && fetcher_->is_slow(), timer.now);
  if (rate_floor_.is_at_risk()) fetcher_->try_other_sources(timer.now);
  if (!is_report_due) return;
  Summary summary = build_own_summary(timer.now);
  if (authenticator_) authenticator_->authenticate_summary(summary, status.first_offset, timer.now);
  merge_summary(summary, collect_child_summaries(binding, timer.now));
  if (merges_macs_) merge_authenticated_entries(summary, compute_list_capacity(kMinPacketSize));
  accountant_.add_to_summary(summary, binding.get_parent_token());
  reporter_.send(std::move(summary), binding, timer);
}

bool MemberSession::update_idleness(TimePoint now) {
  const SenderState& sender = context_.sender;
  const Offset end = std::max(sender.sent_end, replica_.get_received().get_upper_bound());
  const bool is_unchanged = std::exchange(idle_end_, end) == end;
  const bool is_settled = context_.is_stream() && is_unchanged && claimant_.is_admitted() &&
                          std::min(sender.release_offset, replica_.get_status().durable_end) >= end;
  // The sender takes a pause in its children's reports for an outage of its own.
  return idleness_.update(is_settled, now) > kDormancyTimeout && has_report_path(now) &&
         report_uplink_->get_binding().get_parent() != kSenderIndex;
}

Summary MemberSession::collect_child_summaries(const ParentBinding& binding, TimePoint now) {
  // A parent that is later in the stripe's order and detached may be a descendant, so summaries would circulate.
  const MemberIndex parent = binding.get_parent();
  const bool is_in_order =
      parent == kSenderIndex || context_.topology->plan.precedes(kReportStripe, parent, context_.self);
  Summary summary;
  if (is_in_order || binding.get_head_state().is_attached) parent_role_.collect_summaries(summary, now);
  remove_member(summary, context_.self);
  return summary;
}

Summary MemberSession::build_own_summary(TimePoint now) const {
  const TransferCounters& counters = context_.counters;
  const bool lacks_base = replica_.get_status().is_open && !replica_.get_status().has_base;
  Summary summary{SubtreeStatistics{.baseless_member_count = lacks_base ? 1U : 0U,
                                    .repair_bytes_sent = counters.repair_bytes_sent,
                                    .relay_bytes_sent = counters.relay_bytes_sent}};
  claimant_.add_to_summary(summary);
  claimant_.add_vote(summary);
  // An ejected stream member repeats its fault to prevent its readmission.
  if (std::optional<Fault> fault = find_fault(now); fault && (!is_ejected() || context_.is_stream())) {
    fault->detail = abbreviate_detail(fault->detail);
    summary.faults.push_back(std::move(*fault));
  }
  if (!fetcher_->needs_data()) return summary;

  const RateEstimate estimate = fetcher_->get_estimate();
  const ReplicaStatus& status = replica_.get_status();
  if (!is_ejected() && status.spool_window) summary.statistics->spool_windows.push_back({*status.spool_window, 1});
  if (!is_ejected() && status.spool_state == SpoolState::kWritable) {
    summary.statistics->is_budget_limited = fetcher_->is_budget_limited();
    if (!fetcher_->is_excluded_from_group())
      summary.statistics->rates.push_back({estimate.rate, 1, context_.self, estimate.cause});
  }
  summary.statistics->min_packet_size = fetcher_->get_group_packet_size();
  const auto add_condition = [&](Condition condition, bool is_true) {
    if (is_true) summary.conditions.push_back({{Range::from_value(context_.self)}, condition});
  };
  add_condition(Condition::kNoGroupData, fetcher_->get_group().is_silent(gateways_.size(), now));
  add_condition(Condition::kLagging, fetcher_->is_lagging());
  add_condition(Condition::kSmallPackets, fetcher_->has_small_path());
  add_condition(Condition::kSpoolUnread, is_spool_unread());
  add_condition(Condition::kAwaitingRelease, is_awaiting_release());
  return summary;
}

std::optional<HeadState> MemberSession::get_head_state(TimePoint now) const {
  const ReplicaStatus& status = replica_.get_status();
  if (status.failure) return std::nullopt;
  if (status.is_aborted(context_.get_announcement().phase)) {
    // The children's votes confirm the cancellation.
    if (!report_uplink_) return std::nullopt;
    return HeadState{.is_attached = has_report_path(now)};
  }
  return HeadState{.is_attached = context_.makes_offers && has_report_path(now),
                   .is_ejected = is_ejected() && fetcher_->needs_data()};
}

std::optional<Fault> MemberSession::find_fault(TimePoint now) const {
  const Announcement& announcement = context_.get_announcement();
  if (const std::optional<ReplicaFailure>& failure = replica_.get_status().failure) {
    return Fault{context_.self, failure->reason, failure->detail};
  }
  // Hung storage asks for no data, so the member never counts as slow.
  const Duration stall_time = std::min(replica_.get_status().storage_stall_time, rate_floor_.get_idle_time(now));
  if (!announcement.min_rate.is_zero() && !replica_.get_status().published_digest &&
      stall_time > compute_storage_stall_timeout(announcement.get_rate_window())) {
    return Fault{
        context_.self, EjectionReason::kBelowRateFloor,
        fmt::format("0.0 Mbit/s is below --min-rate {:.1f} Mbit/s (a storage job has been blocked for {:.0f} s)",
                    announcement.min_rate.to_mbit(), to_seconds(stall_time))};
  }
  if (!fetcher_->needs_data()) return std::nullopt;
  if (fetcher_->is_data_expired() && replica_.get_status().is_open && !replica_.get_status().is_loading) {
    return Fault{
        context_.self, EjectionReason::kDataExpired,
        fmt::format("no reachable node retains content offset {}", replica_.get_status().durable_content_size)};
  }
  if (spool_full_.get_duration(now) > announcement.get_rate_window()) {
    return Fault{context_.self, EjectionReason::kSpoolFull, "unread data fills --stream-spool"};
  }
  if (const std::optional<Rate>& rate = rate_floor_.get_violation()) {
    return Fault{context_.self, EjectionReason::kBelowRateFloor,
                 fmt::format("{:.1f} Mbit/s is below --min-rate {:.1f} Mbit/s (limit: {})", rate->to_mbit(),
                             announcement.min_rate.to_mbit(), to_string(fetcher_->get_estimate().cause))};
  }
  return std::nullopt;
}

}  // namespace treecast
