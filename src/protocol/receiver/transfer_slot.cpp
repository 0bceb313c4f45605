#include "protocol/receiver/transfer_slot.h"

#include "protocol/stream/fence_conflict.h"
namespace treecast {
namespace {

constexpr Duration kMinOfferInterval = 2s;
/// The names of a receiver share one rate of offers.
constexpr Duration kSharedOfferInterval = 200ms;

bool is_decided_since(const DesiredState& state, const ObjectReference& roster, uint64_t generation) {
  return std::ranges::any_of(state.decisions, [&](const Signed<Decision>& decision) {
    return decision.value.roster == roster && decision.value.generation >= generation;
  });
}

}  // namespace

void refuse_offer(const ReceiverContext& context, const Offer& offer, const std::optional<Signed<Announcement>>& held,
                  const Address& source_address, bool is_revoked, bool lacks_host_key) {
  const Announcement& offered = offer.announcement.value;
  context.environment.transport.send_message({.address = source_address, .channel = offered.get_channel()},
                                             {Refusal{.offered_generation = offered.generation,
                                                      .held = held,
                                                      .actual_name = context.name.get_text(),
                                                      .is_revoked = is_revoked,
                                                      .lacks_host_key = lacks_host_key},
                                              offered.transfer.id, offer.recipient});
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
  lacks_transfer_ = false;
  main_contact_ = {now};
  follower_.add_announcement(*latest_);
  if (stored.predecessor && stored.predecessor->verify(context_.verifier))
    follower_.add_announcement(*stored.predecessor);
  for (const Signed<Announcement>& earlier : {stored.predecessor.value_or(*latest_), *latest_}) {
    const Announcement& value = earlier.value;
    if (value.scope == TransferScope::kUnspecified && value.phase != TransferPhase::kCancelled)
      earlier_generations_[value.transfer.id] = value.generation;
  }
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
    refuse_offer(context_, offer, std::nullopt, source_address, /*is_revoked=*/false, transfer->lacks_host_key());
    return false;
  }
  if (latest_ && !main_ && offer.announcement.signature == latest_->signature &&
      offered.phase == TransferPhase::kActive && offer.sender_tick > main_contact_.tick) {
    adopt_announcement(*latest_, now);  // Its sender is back.
    main_contact_.tick = offer.sender_tick;
    reconciled_inputs_.reset();
    return true;
  }
  if (latest_ &&
      (is_second_fence_of_term(offered, latest_->value) || is_fence_of_cancelled_stream(offered, latest_->value)))
    return false;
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
  // A holder that has missed its deselection still offers the stopped run.
  if (transfer == nullptr && origin != kSenderIndex && has_later_selection(offered)) return false;
  const bool is_supplier = offered.suppliers.contains_value(offer.recipient);
  // A sender that has yet to commit is running now, so its generation may be lower only because of its clock.
  if (!is_supplier && may_precede_lost_transfer(offered) && (origin != kSenderIndex || !offered.needs_label_votes()))
    return is_running;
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

bool TransferSlot::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  HeldTransfer* transfer = find_transfer(message.transfer_id);
  if (transfer == nullptr) return false;
  if (const std::optional<SessionKey> key = find_session_key(message); key && !transfer->has_session(*key)) {
    if (auto context = create_server_context(message.transfer_id, *key)) transfer->add_server(std::move(*context), now);
  }
  transfer->handle_message(message, source_address, now);
  return true;
}

std::optional<TransferContext> TransferSlot::create_server_context(TransferId id, const SessionKey& key) const {
  const DesiredState& state = follower_.get_state();
  if (state.kind != TransferKind::kDataset) return std::nullopt;
  for (const Signed<Announcement>& entry : state.announcements) {
    if (entry.value.transfer.id != id || entry.value.generation != key.generation) continue;
    ObjectReference roster = key.roster_tag == 0 ? entry.value.roster : ObjectReference();
    for (const ObjectReference& recorded : state.list_voting_rosters()) {
      // An earlier roster may list a host that was removed before this version.
      const bool is_permitted =
          !context_.environment.identity || is_decided_since(state, recorded, entry.value.generation);
      if (recorded.get_tag() == key.roster_tag && is_permitted) roster = recorded;
    }
    for (const Signed<Announcement>& other : state.announcements) {
      if (other.value.roster.get_tag() == key.roster_tag && is_equivalent_transfer(other.value, entry.value))
        roster = other.value.roster;
    }
    if (const std::optional<MemberIndex> self = follower_.find_own_index(roster)) {
      return TransferContext{context_.environment, entry, *self, follower_.build_topology(roster, entry.value.plan),
                             key.roster_tag};
    }
  }
  return std::nullopt;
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
  if (substitution_.poll(transfers_, timer)) reconciled_inputs_.reset();
  const Duration offer_interval = std::max(kMinOfferInterval, static_cast<int64_t>(name_count) * kSharedOfferInterval);
  if (follower_.poll(offer_interval, timer) || inputs != reconciled_inputs_) {
    if (std::exchange(published_count_, published_count) != published_count) follower_.request_save();
    if (follower_.get_state().kind == TransferKind::kDataset) reconcile_dataset(has_sender, timer.now);
    if (follower_.take_save_request()) follower_.save_state(goal_);
    reconciled_inputs_ = inputs;
    vote_ = follower_.get_vote();
  }
  for (HeldTransfer& transfer : transfers_) {
    transfer.set_superseded(is_superseded(transfer.get_announcement().value));
    transfer.poll(name_count, timer);
  }
  if (follower_.get_state().kind != TransferKind::kDataset) return;
  // A member that no version selects has no publication that would confirm its record.
  const bool is_confirming = transfers_.empty() && follower_.needs_confirmation() &&
                             !follower_.get_state().announcements.empty() && list_targets().empty();
  if (is_confirming) follower_.poll_refresh(nullptr, timer);
  const bool is_requested = follower_.poll_requested_refresh(timer);
  const bool is_refreshing = block_unconfirmed_publications(timer) || is_confirming || is_requested;
  if (!stop_abandoned_run(has_sender, timer) && !is_refreshing) follower_.stop_refresh();
}

LeaderReply TransferSlot::describe_sender(TimePoint now) const {
  if (!latest_) return {};
  return {.announcement = latest_,
          .silence_ms = static_cast<uint64_t>(std::max(now - main_contact_.time, Duration()) / 1ms),
          .has_tick = main_contact_.tick > 0,
          .durable_end = main_ ? main_->get_replica().get_status().durable_end : 0};
}

bool TransferSlot::is_superseded(const Announcement& run) const {
  if (run.transfer.kind != TransferKind::kDataset || run.phase != TransferPhase::kActive) return false;
  return (latest_ && latest_->value.generation > run.generation) || has_later_selection(run);
}

bool TransferSlot::has_later_selection(const Announcement& run) const {
  if (run.phase != TransferPhase::kActive) return false;
  const auto is_later_selection = [&](const Signed<Announcement>& other) {
    return other.value.transfer.id == run.transfer.id && other.value.generation > run.generation &&
           other.value.scope == TransferScope::kPartial;
  };
  return (supplied_ && is_later_selection(*supplied_)) ||
         std::ranges::any_of(follower_.get_state().announcements, is_later_selection);
}

// An uncommitted run of a stored version must not outrank a decision that this member has missed. A member confirms
// its current version before the commit, though, so only a refresh shows that the run has no verdict.
bool TransferSlot::stop_abandoned_run(bool has_sender, PollTimer& timer) {
  const std::optional<StoredVersions>& stored = follower_.get_stored_versions();
  if (!main_ || has_sender || !latest_->value.needs_label_votes() || !is_stored(main_->get_id())) return false;
  const bool hides_target = stored->current && stored->current->transfer == latest_->value.transfer &&
                            !goal_.targets.empty() && goal_.targets.front().generation > stored->published_generation;
  const auto committed = stored->committed_generations.find(main_->get_id());
  const bool hides_retirement =
      goal_.retirement_generation > (committed == stored->committed_generations.end() ? 0 : committed->second);
  if (!hides_target && !hides_retirement) return false;
  if (!follower_.poll_refresh(main_->get_context(), timer)) return true;
  stop_transfers([&](const HeldTransfer& transfer) { return &transfer == main_; }, timer.now);
  reconciled_inputs_.reset();
  timer.schedule(timer.now);
  return false;
}

// Without a sender, a version may come from a host that has missed its retirement, revocation or cancellation.
bool TransferSlot::block_unconfirmed_publications(PollTimer& timer) {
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
    const ReplicaStatus& status = transfer.get_replica().get_status();
    // A member that has published a stopped push still restores it.
    const bool is_stopped = has_later_selection(announcement) && !status.was_current;
    if (!is_confirmed && status.is_publishable && !is_stopped) {
      is_refreshing = true;
      const Signed<Decision>* retirement = follower_.get_state().find_retirement();
      const bool may_be_retired = retirement && !follower_.has_roster(retirement->value.roster) &&
                                  retirement->value.generation > announcement.generation;
      is_confirmed = follower_.poll_refresh(transfer.get_context(), timer) && !may_be_retired &&
                     !follower_.get_state().find_cancellation(announcement);
    }
    // A publication reads the revocations from the stored record, which the first saves restore.
    const bool is_record_restored = stored && (is_current || !stored->has_unread_state);
    transfer.set_publication_blocked(!is_confirmed || !is_record_restored, timer);
  }
  return is_refreshing;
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
  lacks_transfer_ = false;
  follower_.add_announcement(announcement);
}

// The main transfer makes its version current, whatever its generation. Those of another key cannot be compared.
bool TransferSlot::may_precede_lost_transfer(const Announcement& announcement) const {
  const std::optional<StoredVersions>& stored = follower_.get_stored_versions();
  if (!lacks_transfer_ || !stored) return lacks_transfer_;
  return stored->current && stored->current->generation > announcement.generation &&
         stored->current->transfer != announcement.transfer &&
         (!stored->announcement || stored->announcement->verify(context_.verifier));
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
  if (!targets.empty() && !may_precede_lost_transfer(targets.front().value) &&
      (!latest_ || targets.front().value.get_revision() > latest_->value.get_revision())) {
    adopt_announcement(targets.front(), now);
  }
  if (const Cancellation* cancellation = main_ ? state.find_cancellation(latest_->value) : nullptr;
      cancellation && cancellation->value.roster == latest_->value.roster &&
      cancellation->value.suppliers == latest_->value.suppliers) {
    adopt_announcement(Cancellation(*cancellation), now);  // A copy, because the call changes the record.
  }
  VersionGoal goal{.generations = earlier_generations_,
                   .retirement_generation = find_retirement_generation(),
                   .undone_generation = find_undone_generation(has_sender),
                   .lacks_transfer = lacks_transfer_};
  if (latest_ && latest_->value.generation < goal.retirement_generation) latest_.reset();
  // A cancelled or abandoned run of a version that the record names gives way to the run that delivered it.
  // The replica of an undone run would make its version current whenever it is reopened.
  if (!latest_ || state.is_withdrawn(latest_->value) ||
      (latest_->value.generation <= goal.undone_generation &&
       (targets.empty() || targets.front().signature != latest_->signature)) ||
      (latest_->value.phase != TransferPhase::kConcluded && !has_sender && is_target(latest_->value))) {
    stop_transfers([&](const HeldTransfer& transfer) { return &transfer == main_; }, now);
  }

  if (const Signed<Announcement>* predecessor = find_predecessor_target(targets, goal);
      predecessor && !is_target(predecessor->value)) {
    targets.insert(targets.begin(), *predecessor);
  }
  const bool may_substitute = !targets.empty() && !(has_sender && main_) && is_selected(targets.front().value);
  substitution_.set_target(may_substitute ? &targets.front() : nullptr, state);
  select_standbys(targets, goal.undone_generation, has_sender && main_, now);

  for (const Signed<Announcement>& target : targets) {
    const std::optional<Signed<LabelBinding>>& binding = target.value.binding;
    goal.targets.push_back({target.value.transfer, get_comparable_generation(target.value),
                            binding ? binding->value.checksum : Digest{}, target.value.allows_revoked});
  }
  // Such a version cannot be fetched, but a stored copy of it can become current again.
  const Announcement* earlier_fleet = follower_.find_untrusted_fleet_version();
  if (goal.undone_generation > 0 && earlier_fleet) {
    goal.targets.push_back({earlier_fleet->transfer, 0,
                            earlier_fleet->binding ? earlier_fleet->binding->value.checksum : Digest{},
                            earlier_fleet->allows_revoked});
  }
  goal.restores_previous_version =
      goal.targets.empty() && std::ranges::any_of(state.labels, &LabelEntry::is_revocation);
  if (main_ && latest_->value.phase != TransferPhase::kCancelled)
    goal.generations[main_->get_id()] = latest_->value.generation;
  for (const HeldTransfer& transfer : transfers_)
    goal.running_labels.push_back(transfer.get_announcement().value.transfer.version);
  if (main_ && !latest_->value.is_label_committed()) goal.uncommitted_id = main_->get_id();
  if (main_ && !has_sender && !latest_->value.is_label_committed())
    goal.abandoned_label = latest_->value.transfer.version;
  if (std::exchange(goal_, goal) != goal) follower_.request_save();
}

const Signed<Announcement>* TransferSlot::find_predecessor_target(const Announcements& targets,
                                                                  const VersionGoal& goal) const {
  const Signed<Announcement>* predecessor = main_ ? main_->get_replica().get_status().predecessor.get() : nullptr;
  if (predecessor == nullptr || follower_.get_state().is_withdrawn(predecessor->value)) return nullptr;
  const Announcement& run = predecessor->value;
  const std::optional<StoredVersions>& stored = follower_.get_stored_versions();
  // A run that was cancelled or not committed may only have found the version current.
  const bool is_decisive =
      run.scope == TransferScope::kUnspecified || (run.is_label_committed() && run.phase != TransferPhase::kCancelled);
  const uint64_t generation = is_decisive || targets.empty() ? run.generation
                              : stored                       ? std::min(stored->published_generation, run.generation)
                                                             : 0;
  const uint64_t replaced_generation =
      std::max(goal.undone_generation, targets.empty() ? goal.retirement_generation : targets.front().value.generation);
  return generation > replaced_generation && predecessor->verify(context_.verifier) ? predecessor : nullptr;
}

// Releases before 0.3.0 stored no generation with a version. Their announcements can be ordered only against a current
// version whose generation is known otherwise.
uint64_t TransferSlot::get_comparable_generation(const Announcement& announcement) const {
  const std::optional<StoredVersions>& stored = follower_.get_stored_versions();
  const bool is_comparable = announcement.scope != TransferScope::kUnspecified ||
                             (stored && stored->current && stored->current->generation > 0);
  return is_comparable ? announcement.generation : 0;
}

bool TransferSlot::is_selected(const Announcement& entry) const {
  const std::optional<MemberIndex> self = follower_.find_own_index(entry.roster);
  return self && !entry.suppliers.contains_value(*self);
}

std::optional<ObjectReference> TransferSlot::find_substitute_roster(const Announcement& entry) const {
  const DesiredState& state = follower_.get_state();
  if (follower_.find_own_index(entry.roster) || (entry.roster.size > 0 && !follower_.has_roster(entry.roster)))
    return std::nullopt;
  const Signed<Announcement>* fleet = follower_.find_fleet_entry();
  const std::vector<ObjectReference> rosters = state.list_voting_rosters();
  if (!fleet || fleet->value.get_revision() != entry.get_revision() || rosters.empty() ||
      !follower_.find_own_index(rosters.back()) ||
      std::ranges::none_of(state.announcements, [&](const auto& other) { return is_selected(other.value); })) {
    return std::nullopt;
  }
  return rosters.back();
}

TransferSlot::Announcements TransferSlot::list_targets() const {
  const DesiredState& state = follower_.get_state();
  const Signed<Announcement>* fleet = follower_.find_fleet_entry();
  // A dataset that has only canaries has the oldest in place of a fleet-wide version.
  if (!fleet && !state.announcements.empty() && !follower_.find_untrusted_fleet_version())
    fleet = &state.announcements.back();
  Announcements targets;
  bool skips_canaries = false;  // The members of a revoked canary return to the fleet's version.
  for (const Signed<Announcement>& entry : state.announcements) {
    if (!is_selected(entry.value) && !find_substitute_roster(entry.value)) continue;
    if (state.is_withdrawn(entry.value)) {
      skips_canaries = true;
    } else if (!skips_canaries || &entry == fleet) {
      targets.push_back(entry);
      if (&entry == fleet) break;
    }
  }
  return targets;
}

uint64_t TransferSlot::find_undone_generation(bool has_sender) const {
  const DesiredState& state = follower_.get_state();
  uint64_t generation = 0;
  for (const Signed<Announcement>& entry : state.announcements) {
    if (state.is_withdrawn(entry.value) && is_selected(entry.value))
      generation = std::max(generation, entry.value.generation);
  }
  // A stored run that has not selected this member shows that the data directory is a copy of another member's.
  const Signed<Announcement>* predecessor = main_ ? main_->get_replica().get_status().predecessor.get() : nullptr;
  for (const Signed<Announcement>* run : {latest_ ? &*latest_ : nullptr, predecessor}) {
    if (run && run->value.scope == TransferScope::kPartial && follower_.has_roster(run->value.roster) &&
        !is_selected(run->value))
      generation = std::max(generation, run->value.generation);
  }
  // A sender that still runs may count this member's publication.
  return has_sender && latest_ && latest_->value.generation < generation ? 0 : generation;
}

uint64_t TransferSlot::find_retirement_generation() const {
  const Signed<Decision>* retirement = follower_.get_state().find_retirement();
  if (retirement == nullptr) return 0;
  const bool is_superseded = latest_ && latest_->value.generation >= retirement->value.generation;
  if (is_superseded && retirement->value.is_from_version1) return 0;
  // A member outside the retirement's roster keeps its versions until a later push that includes it is delivered.
  const bool applies =
      follower_.find_own_index(retirement->value.roster).has_value() ||
      (is_superseded && (latest_->value.phase == TransferPhase::kConcluded || !list_targets().empty()));
  return applies ? retirement->value.generation : 0;
}

// Opening a standby re-verifies its version, so a member opens only those that it or a neighbour needs.
void TransferSlot::select_standbys(const Announcements& targets, uint64_t undone_generation, bool has_sender,
                                   TimePoint now) {
  const std::optional<StoredVersions>& stored = follower_.get_stored_versions();
  const bool is_main_useless = main_ == nullptr || main_->get_replica().get_status().is_aborted(latest_->value.phase);
  const auto is_fleet_entry = [fleet = follower_.find_fleet_entry()](const Signed<Announcement>& entry) {
    return fleet && fleet->signature == entry.signature;
  };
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
    if (!is_fleet_entry(target) && &*std::ranges::find_if(targets, has_same_id) != &target) continue;
    const bool is_behind =
        stored && (!stored->current || stored->current->generation < get_comparable_generation(target.value) ||
                   (undone_generation > 0 && stored->current->generation <= undone_generation && !is_stored(id)));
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
      is_fleet_entry(targets.back()) && targets.back().value.transfer == latest_->value.transfer) {
    selected[main_->get_id()] = &targets.back();
  }
  const Signed<Announcement>* substitute = substitution_.find_substitute();
  if (substitute) {
    selected.erase(substitution_.get_target().transfer.id);
    selected.try_emplace(substitute->value.transfer.id, substitute);
  }
  if (is_supplying_ && supplied_->value.phase == TransferPhase::kActive &&
      (!latest_ || supplied_->value.generation > latest_->value.generation) &&
      supplied_->value.generation >= follower_.get_state().get_min_generation() &&
      !follower_.get_state().is_withdrawn(supplied_->value)) {
    selected[supplied_->value.transfer.id] = &*supplied_;
  }
  stop_transfers([&](const HeldTransfer& transfer) { return !selected.contains(transfer.get_id()); }, now);
  for (const auto& [id, announcement] : selected) {
    HeldTransfer* transfer = find_transfer(id);
    if (transfer) {
      transfer->follow_announcement(*announcement, now);
      // The member that offered the transfer may have left it, while the record has brought its roster.
      if (!transfer->get_context() && follower_.find_own_index(announcement->value.roster)) transfer->load_roster();
    } else {
      transfer = &transfers_.emplace_back(context_, vote_, StoredTransfer{*announcement}, /*is_standby=*/true, now);
    }
    const std::optional<ObjectReference> roster =
        announcement == substitute ? substitution_.get_target().roster : find_substitute_roster(announcement->value);
    if (roster && roster->get_tag() != transfer->get_key().roster_tag) {
      transfer->use_recorded_roster(follower_.build_topology(*roster, announcement->value.plan), roster->get_tag(),
                                    now);
    }
  }
}

HeldTransfer* TransferSlot::find_transfer(TransferId id) {
  const auto transfer = std::ranges::find(transfers_, id, &HeldTransfer::get_id);
  return transfer == transfers_.end() ? nullptr : &*transfer;
}

}  // namespace treecast
