#include "protocol/follow/subscription.h"

#include <utility>

#include "protocol/backoff.h"

namespace treecast {
namespace {

/// After this time, another member may have a better path to a majority.
constexpr Duration kMinRefreshTimeout = 10s;
constexpr Duration kMaxRefreshTimeout = 2min;

}  // namespace

Subscription::Subscription(const ReceiverContext& context, const UpstreamOptions& options, DesiredState state,
                           std::vector<Address> members)
    : verifier_(context.verifier.with_name(state.name)),
      context_{{context.environment, context.name, verifier_, context.store}, context.replicas, context.is_follower},
      options_(options),
      record_(context_, std::move(state)),
      upstream_(std::in_place, context.environment, options, get_state().name, std::move(members)) {}

void Subscription::poll(PollTimer& timer) {
  poll_upstream(timer);
  if (transfer_ && std::exchange(is_published_, is_idle()) != is_published_) record_.request_save();
  // The record has no roster of this node, so it offers itself to nobody.
  if (record_.poll(/*offer_interval=*/{}, timer)) {
    reconcile_transfer(timer.now);
    if (const VersionGoal goal = build_goal(); std::exchange(goal_, goal) != goal) record_.request_save();
    if (record_.take_save_request()) record_.save_state(goal_);
  }
  if (!transfer_) return;
  transfer_->poll(/*name_count=*/1, timer);
  // A replica that the transfer has just reopened is not open yet.
  if (!transfer_->get_replica().get_status().is_open) {
    session_.reset();
  } else if (!session_) {
    session_.emplace(context_.environment, transfer_->get_announcement(), transfer_->get_replica(), *upstream_,
                     timer.now);
    timer.schedule(timer.now);
  }
  if (session_) session_->poll(timer);
  if (get_state().kind == TransferKind::kDataset) poll_publication(timer);
}

void Subscription::poll_upstream(PollTimer& timer) {
  const FollowRequest request{.kind = get_state().kind,
                              .name = get_state().name,
                              .need = session_ ? session_->get_need() : std::nullopt,
                              .state = record_.get_vote().state,
                              .refresh_token = refresh_ == Refresh::kRequested ? refresh_token_ : 0,
                              .query_time_us = static_cast<uint64_t>(timer.now.time_since_epoch() / 1us)};
  if (!upstream_->poll(request, std::bind_front(&StateFollower::merge_record, &record_), timer)) return;
  if (refresh_ == Refresh::kRequested && upstream_->get_status()->refresh_token == refresh_token_)
    refresh_ = Refresh::kFinished;
  if (session_) session_->handle_status(timer.now);
}

const Signed<Announcement>* Subscription::find_target() const {
  const DesiredState& state = get_state();
  const Announcement* const fleet = state.find_fleet_announcement();
  return fleet && !state.is_withdrawn(*fleet) ? &state.announcements.back() : nullptr;
}

void Subscription::reconcile_transfer(TimePoint now) {
  const Signed<Announcement>* const target = find_target();
  if (target && transfer_ && target->signature == transfer_->get_announcement().signature) return;
  session_.reset();
  refresh_ = Refresh::kNotStarted;
  refresh_count_ = 0;
  if (!target) return transfer_.reset();
  const Announcement& offered = target->value;
  const Announcement* const held = transfer_ ? &transfer_->get_announcement().value : nullptr;
  if (held && held->transfer == offered.transfer && held->log_key == offered.log_key)
    return transfer_->resume(*target, now);
  context_.environment.write_log(
      LogLevel::kInfo, fmt::format("{}: receiving version \"{}\"", offered.transfer.name, offered.transfer.version));
  transfer_.emplace(context_, vote_, StoredTransfer{*target}, /*is_standby=*/false, now);
}

VersionGoal Subscription::build_goal() const {
  const DesiredState& state = get_state();
  if (state.kind != TransferKind::kDataset) return {};
  const Signed<Decision>* const retirement = state.find_retirement();
  VersionGoal goal{.retirement_generation = retirement ? retirement->value.generation : 0};
  if (const Signed<Announcement>* target = find_target()) {
    const Announcement& fleet = target->value;
    goal.targets.push_back({fleet.transfer, fleet.generation, fleet.binding ? fleet.binding->value.checksum : Digest{},
                            fleet.allows_revoked});
    goal.running_labels.push_back(fleet.transfer.version);
  } else {
    goal.restores_previous_version = std::ranges::any_of(state.labels, &LabelEntry::is_revocation);
  }
  return goal;
}

void Subscription::poll_publication(PollTimer& timer) {
  const std::optional<StoredVersions>& stored = record_.get_stored_versions();
  const bool is_current =
      stored && stored->current && stored->current->transfer == transfer_->get_announcement().value.transfer;
  // A publication reads the revocations from the stored record.
  const bool is_confirmed =
      refresh_ == Refresh::kFinished && record_.get_vote().is_durable && stored && !stored->has_unread_state;
  transfer_->set_publication_blocked(!is_current && !is_confirmed, timer);
  if (is_current || refresh_ == Refresh::kFinished || !transfer_->get_replica().get_status().is_publishable) return;
  if (refresh_ == Refresh::kRequested) {
    if (!timer.is_due(refresh_deadline_)) return;
    upstream_->abandon_member("cannot read the records of a majority, which a publication needs", timer.now);
  }
  refresh_ = Refresh::kRequested;
  refresh_token_ = context_.environment.generate_random() | 1;
  refresh_deadline_ = timer.now + compute_backoff(kMinRefreshTimeout, kMaxRefreshTimeout, refresh_count_++);
  timer.schedule(timer.now);
}

void Subscription::stop_untrusted_transfer(TimePoint now) {
  session_.reset();
  record_.remove_untrusted_entries();
  reconcile_transfer(now);
  std::vector<Address> members = upstream_->get_members();
  upstream_.emplace(context_.environment, options_, get_state().name, std::move(members));
}

std::optional<ResidentLog> Subscription::find_log(TransferId id) {
  if (!transfer_ || transfer_->get_id() != id) return std::nullopt;
  return ResidentLog{transfer_->get_announcement(), transfer_->get_replica(),
                     session_ ? &session_->get_context() : nullptr};
}

std::optional<TransferSnapshot> Subscription::get_snapshot(TimePoint now) const {
  if (!transfer_) return std::nullopt;
  TransferSnapshot snapshot = transfer_->get_snapshot(now);
  if (session_) session_->complete_snapshot(snapshot, now);
  if (snapshot.state != TransferState::kReceiving && snapshot.state != TransferState::kLostContact) return snapshot;
  const bool misses_sender = snapshot.announcement.phase == TransferPhase::kActive &&
                             snapshot.state == TransferState::kLostContact &&
                             (!session_ || session_->get_context().tick_time < now - kContactTimeout);
  snapshot.state = upstream_->get_failure() || misses_sender ? TransferState::kLostContact : TransferState::kReceiving;
  snapshot.detail = upstream_->get_failure().value_or("");
  return snapshot;
}

}  // namespace treecast
