#include "protocol/receiver/transfer_slot.h"

namespace treecast {
namespace {

constexpr Duration kMinOfferInterval = 2s;
/// The names of a receiver share one rate of offers.
constexpr Duration kSharedOfferInterval = 200ms;

/// Earlier releases stored no generation with a version, so their announcements cannot be ordered against one.
uint64_t get_comparable_generation(const Announcement& announcement) {
  return announcement.scope == TransferScope::kUnspecified ? 0 : announcement.generation;
}

}  // namespace

void refuse_offer(const ReceiverContext& context, const Offer& offer, const std::optional<Signed<Announcement>>& held,
                  const Address& source_address, bool is_revoked) {
  const Announcement& offered = offer.announcement.value;
  context.environment.transport.send_message(
      {.address = source_address, .channel = offered.get_channel()},
      {Refusal{offered.generation, held, context.name.get_text(), is_revoked}, offered.transfer.id, offer.recipient});
}

void TransferSlot::stop_transfers(const auto& predicate, TimePoint now) {
  transfers_.remove_if([&](HeldTransfer& transfer) {
    if (!predicate(transfer)) return false;
    transfer.stop_session(now);
    if (&transfer == main_) main_ = nullptr;
    return true;
  });
}

void TransferSlot::resume_stored_transfer(const StoredTransfer& stored, TimePoint now) {
  latest_ = stored.announcement;
  main_contact_ = {now};
  follower_.add_announcement(*latest_);
  if (stored.predecessor && stored.predecessor->verify(context_.verifier))
    follower_.add_announcement(*stored.predecessor);
  if (follower_.get_state().is_withdrawn(latest_->value)) return;
  main_ = &transfers_.emplace_front(context_, vote_, stored, /*is_standby=*/false, now);
}

bool TransferSlot::accept_offer(const Offer& offer, MemberIndex origin, const Address& source_address, TimePoint now) {
  const Announcement& offered = offer.announcement.value;
  const DesiredState& state = follower_.get_state();
  if (offered.generation < state.get_min_generation() || state.is_withdrawn(offered)) {
    follower_.send_offer(source_address);
    if (origin == kSenderIndex)
      refuse_offer(context_, offer, latest_, source_address, state.is_revoked(offered.transfer.version));
    return false;
  }
  const HeldTransfer* transfer = find_transfer(offered.transfer.id);
  const bool is_running = transfer != nullptr && transfer->get_announcement().value.generation == offered.generation;
  if (is_running && (transfer->is_absent_from_roster() ||
                     (transfer->get_context() && transfer->get_context()->self != offer.recipient))) {
    refuse_offer(context_, offer, std::nullopt, source_address);
    return false;
  }
  if (latest_ && !main_ && offer.announcement.signature == latest_->signature &&
      offered.phase == TransferPhase::kActive && offer.sender_tick > main_contact_.tick) {
    adopt_announcement(*latest_, now);  // Its sender is back.
    main_contact_.tick = offer.sender_tick;
    reconciled_inputs_.reset();
    return true;
  }
  if (latest_ && offered.transfer == latest_->value.transfer &&
      offered.get_branch_generation() < latest_->value.get_branch_generation()) {
    if (origin == kSenderIndex) refuse_offer(context_, offer, latest_, source_address);
    return false;
  }
  if (latest_ && offered.get_revision() <= latest_->value.get_revision()) {
    const bool is_fenced =
        offered.generation < latest_->value.generation || offered.transfer != latest_->value.transfer;
    if (!is_fenced || origin != kSenderIndex) return is_running;
    refuse_offer(context_, offer, latest_, source_address);
    return false;
  }
  const bool is_supplier = offered.suppliers.contains_value(offer.recipient);
  if (is_supplier && supplied_ && offered.get_revision() <= supplied_->value.get_revision()) {
    if (offer.announcement.signature == supplied_->signature) supplied_contact_.record_tick(offer.sender_tick, now);
    return is_running;
  }
  if (!offered.is_valid() || !offer.announcement.verify(context_.verifier)) {
    ++context_.environment.counters.invalid_messages;
    return false;
  }
  if (is_supplier) {
    supplied_ = offer.announcement;
    supplied_contact_ = {now, offer.sender_tick};
    follower_.add_announcement(offer.announcement);
  } else {
    adopt_announcement(offer.announcement, now);
  }
  reconciled_inputs_.reset();
  return !is_supplier;
}

bool TransferSlot::is_stored(TransferId id) const {
  const std::optional<StoredVersions>& stored = follower_.get_stored_versions();
  return stored && std::ranges::count(stored->transfer_ids, id) > 0;
}

void TransferSlot::request_standby(TransferId id) {
  if (!is_stored(id)) return;
  requested_id_ = id;
  reconciled_inputs_.reset();
}

void TransferSlot::poll(size_t name_count, PollTimer& timer) {
  const bool has_sender = main_ && main_contact_.poll(latest_->value, main_, timer);
  is_supplying_ =
      supplied_ && supplied_contact_.poll(supplied_->value, find_transfer(supplied_->value.transfer.id), timer);
  const ReplicaStatus* status = main_ ? &main_->get_replica().get_status() : nullptr;
  const size_t published_count = std::ranges::count_if(transfers_, [](const HeldTransfer& transfer) {
    return transfer.get_replica().get_status().published_digest.has_value();
  });
  const std::array<size_t, 5> inputs{has_sender, is_supplying_, published_count, status && status->predecessor,
                                     status && status->is_aborted(latest_->value.phase)};
  const Duration offer_interval = std::max(kMinOfferInterval, static_cast<int64_t>(name_count) * kSharedOfferInterval);
  if (follower_.poll(offer_interval, timer) || inputs != reconciled_inputs_) {
    if (std::exchange(published_count_, published_count) != published_count) follower_.request_save();
    if (follower_.get_state().kind == TransferKind::kDataset) reconcile_dataset(has_sender, timer.now);
    if (follower_.take_save_request()) follower_.save_state(goal_);
    reconciled_inputs_ = inputs;
    vote_ = follower_.get_vote();
  }
  for (HeldTransfer& transfer : transfers_) transfer.poll(name_count, timer);
  if (follower_.get_state().kind == TransferKind::kDataset) block_unconfirmed_publications(timer);
}

// Without a sender, a version may come from a host that has missed its retirement, revocation or cancellation.
void TransferSlot::block_unconfirmed_publications(PollTimer& timer) {
  bool is_refreshing = false;
  for (HeldTransfer& transfer : transfers_) {
    const Announcement& announcement = transfer.get_announcement().value;
    const std::optional<StoredVersions>& stored = follower_.get_stored_versions();
    const bool is_current = stored && stored->current && stored->current->transfer == announcement.transfer;
    const bool is_attached = transfer.is_attached(timer.now);
    // A sender commits only once it has read a majority.
    if (is_attached && announcement.is_label_committed()) follower_.confirm_record();
    bool is_confirmed =
        is_attached || (is_stored(transfer.get_id()) && (is_current || announcement.phase != TransferPhase::kActive));
    if (!is_confirmed && transfer.get_replica().get_status().is_publishable) {
      is_refreshing = true;
      const Signed<Decision>* retirement = follower_.get_state().find_retirement();
      const bool may_be_retired = retirement && !follower_.has_roster(retirement->value.roster) &&
                                  retirement->value.generation > announcement.generation;
      is_confirmed = follower_.poll_refresh(transfer.get_context(), timer) && !may_be_retired &&
                     !follower_.get_state().find_cancellation(announcement);
    }
    transfer.set_publication_blocked(!is_confirmed, timer);
  }
  if (!is_refreshing) follower_.stop_refresh();
}

void TransferSlot::stop_untrusted_transfers(TimePoint now) {
  const auto is_trusted = [&](const Signed<Announcement>& announcement) {
    return announcement.verify(context_.verifier);
  };
  if (latest_ && !is_trusted(*latest_)) latest_.reset();
  if (supplied_ && !is_trusted(*supplied_)) supplied_.reset();
  stop_transfers([&](const HeldTransfer& transfer) { return !latest_ || !is_trusted(transfer.get_announcement()); },
                 now);
  follower_.remove_untrusted_entries();
}

void TransferSlot::adopt_announcement(const Signed<Announcement>& announcement, TimePoint now) {
  const Announcement& offered = announcement.value;
  const bool is_same_transfer =
      main_ != nullptr && latest_->value.transfer == offered.transfer && latest_->value.log_key == offered.log_key;
  if (!is_same_transfer || latest_->value.generation != offered.generation) {
    main_contact_ = {now};
    context_.environment.write_log(
        LogLevel::kInfo,
        fmt::format("{}: {} version \"{}\" from {}", offered.transfer.name, is_same_transfer ? "resuming" : "receiving",
                    offered.transfer.version, offered.sender_address.to_string()));
  }
  if (is_same_transfer) {
    main_->resume(announcement, now);
  } else {
    stop_transfers([](const HeldTransfer&) { return true; }, now);
    main_ = &transfers_.emplace_front(context_, vote_, StoredTransfer{announcement}, /*is_standby=*/false, now);
  }
  latest_ = announcement;
  follower_.add_announcement(announcement);
}

void TransferSlot::SenderContact::record_tick(uint64_t added_tick, TimePoint now) {
  if (added_tick > tick) *this = {now, added_tick};
}

bool TransferSlot::SenderContact::poll(const Announcement& announcement, const HeldTransfer* transfer,
                                       PollTimer& timer) {
  if (announcement.phase != TransferPhase::kActive) return false;
  const TransferContext* context = transfer ? transfer->get_context() : nullptr;
  if (context && context->sender.generation == announcement.generation) record_tick(context->sender.tick, timer.now);
  return !timer.is_due(time + kContactTimeout);
}

void TransferSlot::reconcile_dataset(bool has_sender, TimePoint now) {
  const DesiredState& state = follower_.get_state();
  Announcements targets = list_targets();
  const auto is_target = [&](const Announcement& announcement) {
    return std::ranges::any_of(targets,
                               [&](const auto& target) { return target.value.transfer == announcement.transfer; });
  };
  if (!targets.empty() && (!latest_ || targets.front().value.get_revision() > latest_->value.get_revision())) {
    adopt_announcement(targets.front(), now);
  }
  if (const Cancellation* cancellation = main_ ? state.find_cancellation(latest_->value) : nullptr;
      cancellation && cancellation->value.roster == latest_->value.roster &&
      cancellation->value.suppliers == latest_->value.suppliers) {
    adopt_announcement(Cancellation(*cancellation), now);  // A copy, because the call changes the record.
  }
  VersionGoal goal{.retirement_generation = find_retirement_generation()};
  if (latest_ && latest_->value.generation < goal.retirement_generation) latest_.reset();
  // A cancelled or abandoned run of a version that the record names gives way to the run that delivered it.
  if (!latest_ || state.is_withdrawn(latest_->value) ||
      (latest_->value.phase != TransferPhase::kConcluded && !has_sender && is_target(latest_->value))) {
    stop_transfers([&](const HeldTransfer& transfer) { return &transfer == main_; }, now);
  }

  // The current version may be one that a push without a verdict has published.
  const auto predecessor = main_ ? main_->get_replica().get_status().predecessor : nullptr;
  if (predecessor && !is_target(predecessor->value) && !state.is_withdrawn(predecessor->value) &&
      predecessor->value.generation >
          (targets.empty() ? goal.retirement_generation : targets.front().value.generation) &&
      predecessor->verify(context_.verifier)) {
    targets.insert(targets.begin(), *predecessor);
  }
  select_standbys(targets, has_sender && main_, now);

  for (const Signed<Announcement>& target : targets) {
    const std::optional<Signed<LabelBinding>>& binding = target.value.binding;
    goal.targets.push_back({target.value.transfer, get_comparable_generation(target.value),
                            binding ? binding->value.checksum : Digest{}, target.value.allows_revoked});
  }
  if (main_ && latest_->value.phase != TransferPhase::kCancelled)
    goal.generations[main_->get_id()] = latest_->value.generation;
  for (const HeldTransfer& transfer : transfers_)
    goal.running_labels.push_back(transfer.get_announcement().value.transfer.version);
  if (main_ && !has_sender && !latest_->value.is_label_committed())
    goal.abandoned_label = latest_->value.transfer.version;
  if (std::exchange(goal_, goal) != goal) follower_.request_save();
}

TransferSlot::Announcements TransferSlot::list_targets() const {
  const DesiredState& state = follower_.get_state();
  Announcements targets;
  bool skips_canaries = false;  // The members of a revoked canary return to the fleet's version.
  for (const Signed<Announcement>& entry : state.announcements) {
    const std::optional<MemberIndex> self = follower_.find_own_index(entry.value.roster);
    if (!self || entry.value.suppliers.contains_value(*self)) continue;
    if (state.is_withdrawn(entry.value)) {
      skips_canaries = true;
    } else if (!skips_canaries || &entry == &state.announcements.back()) {
      targets.push_back(entry);
    }
  }
  return targets;
}

uint64_t TransferSlot::find_retirement_generation() const {
  const Signed<Decision>* retirement = follower_.get_state().find_retirement();
  if (retirement == nullptr) return 0;
  const bool is_superseded = latest_ && latest_->value.generation >= retirement->value.generation;
  if (is_superseded && retirement->format != SignedFormat::kTagged) return 0;
  // A member outside the retirement's roster keeps its versions until a later push that includes it is delivered.
  const bool applies =
      follower_.find_own_index(retirement->value.roster).has_value() ||
      (is_superseded && (latest_->value.phase == TransferPhase::kConcluded || !list_targets().empty()));
  return applies ? retirement->value.generation : 0;
}

// Opening a standby re-verifies its version, so a member opens only those that it or a neighbour needs.
void TransferSlot::select_standbys(const Announcements& targets, bool has_sender, TimePoint now) {
  const std::optional<StoredVersions>& stored = follower_.get_stored_versions();
  const bool is_main_useless = main_ == nullptr || main_->get_replica().get_status().is_aborted(latest_->value.phase);
  std::map<TransferId, const Signed<Announcement>*> selected;
  // A member also serves entries that are not its targets: as a rollback's supplier, or after a revoked canary.
  for (const Signed<Announcement>& entry : follower_.get_state().announcements) {
    if (supplied_ && supplied_->value.generation == entry.value.generation) supplied_ = entry;
    const TransferId id = entry.value.transfer.id;
    const std::optional<MemberIndex> self = follower_.find_own_index(entry.value.roster);
    if (self && !has_sender && !follower_.get_state().is_withdrawn(entry.value) && is_stored(id) &&
        (id == requested_id_ || find_transfer(id) != nullptr)) {
      selected.try_emplace(id, &entry);
    }
  }
  for (const Signed<Announcement>& target : targets) {
    if (has_sender) break;
    const TransferId id = target.value.transfer.id;
    // Of several selections for one version, the latest serves it.
    const auto has_same_id = [&](const auto& other) { return other.value.transfer.id == id; };
    if (!target.value.is_fleet_wide() && &*std::ranges::find_if(targets, has_same_id) != &target) continue;
    const bool is_behind =
        stored && (!stored->current || stored->current->generation < get_comparable_generation(target.value));
    const bool is_current =
        stored && stored->current && stored->current->transfer.version == target.value.transfer.version;
    // The fleet's version comes last. It is fetched beside a canary, of which no copy may be left.
    if ((is_behind && (&target == &targets.front() || &target == &targets.back())) ||
        (is_current && (is_main_useless || stored->is_current_damaged)) || id == requested_id_ ||
        find_transfer(id) != nullptr) {
      selected[id] = &target;
    }
  }
  requested_id_.reset();
  if (main_) selected[main_->get_id()] = &*latest_;
  // After a rollback with --only to the fleet's version, the member serves and fetches it among the whole fleet again.
  if (main_ && latest_->value.phase == TransferPhase::kConcluded && !targets.empty() &&
      targets.back().value.is_fleet_wide() && targets.back().value.transfer == latest_->value.transfer) {
    selected[main_->get_id()] = &targets.back();
  }
  if (is_supplying_ && supplied_->value.phase == TransferPhase::kActive && latest_ &&
      supplied_->value.generation > latest_->value.generation &&
      !follower_.get_state().is_withdrawn(supplied_->value)) {
    selected[supplied_->value.transfer.id] = &*supplied_;
  }
  stop_transfers([&](const HeldTransfer& transfer) { return !selected.contains(transfer.get_id()); }, now);
  for (const auto& [id, announcement] : selected) {
    if (HeldTransfer* transfer = find_transfer(id)) {
      transfer->follow_announcement(*announcement, now);
      // The member that offered the transfer may have left it, while the record has brought its roster.
      if (!transfer->get_context() && follower_.find_own_index(announcement->value.roster)) transfer->load_roster();
    } else {
      transfers_.emplace_back(context_, vote_, StoredTransfer{*announcement}, /*is_standby=*/true, now);
    }
  }
}

HeldTransfer* TransferSlot::find_transfer(TransferId id) {
  const auto transfer = std::ranges::find(transfers_, id, &HeldTransfer::get_id);
  return transfer == transfers_.end() ? nullptr : &*transfer;
}

}  // namespace treecast
