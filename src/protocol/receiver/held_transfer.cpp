#include "protocol/receiver/held_transfer.h"

#include <utility>

#include "protocol/objects/object_responder.h"
#include "wire/version1.h"

namespace treecast {

std::optional<SessionKey> find_session_key(const Message& message) {
  if (const auto* request = std::get_if<Request>(&message.body))
    return SessionKey{request->revision / Announcement::kRevisionsPerGeneration, request->roster_tag};
  if (const auto* query = std::get_if<HoldingsQuery>(&message.body))
    return SessionKey{query->revision / Announcement::kRevisionsPerGeneration, query->roster_tag};
  return std::nullopt;
}

HeldTransfer::HeldTransfer(const ReceiverContext& context, const Vote& vote, const StoredTransfer& stored,
                           bool is_standby, TimePoint now)
    : context_(context),
      vote_(vote),
      is_standby_(is_standby),
      is_publication_blocked_(stored.announcement.value.transfer.kind == TransferKind::kDataset) {
  if (stored.notice) notice_ = stored.notice->value;
  neighbour_notices_ = stored.neighbour_notices;
  restart(stored.announcement, true, now);
}

void HeldTransfer::resume(const Signed<Announcement>& announcement, TimePoint now) {
  const Announcement& held = announcement_.value;
  const Announcement& offered = announcement.value;
  replica_->save_announcement(announcement);
  suspended_removal_.reset();
  if (held.generation == offered.generation) return follow_announcement(announcement, now);
  // Reopening drops the buffered bytes of a branch that a take-over abandons, and checks the stored ones.
  const bool is_same_branch = held.take_overs == offered.take_overs;
  if (!is_same_branch) notice_.reset();
  watchdog_ = {};
  // A run from a restored state signs other frames at the offsets of those that the member has not written yet.
  const bool has_stale_bytes = held.notice_floor != offered.notice_floor &&
                               replica_->get_received().get_upper_bound() > replica_->get_status().consumed_end;
  // Opening also records the term in the stream's history.
  const bool is_new_term = get_term_begin(held.generation) != get_term_begin(offered.generation);
  restart(announcement,
          !is_same_branch || held.retired_keys != offered.retired_keys || offered.is_fenced || held.is_fenced ||
              (held.transfer.kind == TransferKind::kStream && (has_stale_bytes || is_new_term)) ||
              replica_->get_status().failure,
          now);
}

void HeldTransfer::follow_announcement(const Signed<Announcement>& announcement, TimePoint now) {
  if (announcement.value.get_revision() == announcement_.value.get_revision()) return;
  if (is_standby_) replica_->save_announcement(announcement);  // A standby publishes by its latest run.
  if (announcement.value.generation != announcement_.value.generation) {
    if (!is_standby_ && !suspended_removal_ && is_removed()) suspended_removal_ = notice_;
    if (suspended_removal_ && suspended_removal_->generation > announcement.value.generation)
      notice_ = std::exchange(suspended_removal_, std::nullopt);
    return restart(announcement, false, now);
  }
  poll_limiter_.record_activity(now);
  announcement_ = announcement;
  if (session_) session_->update_announcement(announcement);
}

void HeldTransfer::use_recorded_roster(std::shared_ptr<const Topology> topology, uint64_t roster_tag, TimePoint now) {
  restart(announcement_, false, now);
  recorded_topology_ = std::move(topology);
  roster_tag_ = roster_tag;
}

bool HeldTransfer::has_session(const SessionKey& key) const {
  return key == get_key() || std::ranges::count(servers_, key, &SelectionServer::get_key) > 0;
}

void HeldTransfer::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (const auto* offer = std::get_if<Offer>(&message.body)) {
    roster_fetcher_->handle_offer(*offer, source_address);
    // Offers go to the roster's address.
    if (notice_ && notice_->is_replacement && offer->announcement.value.generation >= notice_->generation) {
      notice_.reset();
      replica_->save_notice({});
    }
  } else {
    poll_limiter_.record_activity(now);
  }
  if (const std::optional<SessionKey> key = find_session_key(message); key && key != get_key()) {
    const auto server = std::ranges::find(servers_, *key, &SelectionServer::get_key);
    const auto* query = std::get_if<HoldingsQuery>(&message.body);
    if (server != servers_.end() && query) server->handle_query(*query, message.origin, now);
    if (server != servers_.end() || key->roster_tag != roster_tag_) return;
  }
  const auto* notice = std::get_if<Signed<Notice>>(&message.body);
  if (notice != nullptr && notice->value.reason == EjectionReason::kRemoved)
    return handle_removal(*notice, source_address, now);
  // A notice follows its offer at once, before the roster is loaded.
  if (!session_ && notice != nullptr && context_.name.may_match(NameHash::compute(notice->value.member_name)))
    early_notice_ = {*notice, message.origin};
  // A take-over supplies no roster before it has imported the frames.
  if (const auto* query = std::get_if<ObjectQuery>(&message.body);
      query && !session_ && announcement_.value.is_fenced && query->object == ObjectId::from_stream(get_id())) {
    if (auto responder = ObjectResponder::accept_sender_query(context_.environment, context_.verifier, message,
                                                              source_address, announcement_.value.generation))
      responder->send_log(*replica_, replica_->get_stored(), StripeLayout{announcement_.value});
  }
  if (!session_ || (notice != nullptr && !handle_notice(*notice, message.origin))) return;
  if (notice != nullptr) {
    store_neighbour_notice(*notice);
    // See NoticeSender::request_copy_acknowledgment().
    if (const TransferContext& context = session_->get_context(); message.origin == context.self)
      context.send(kSenderIndex, NoticeAcknowledgment{notice->value.sequence_number});
  }
  if (std::holds_alternative<ObjectQuery>(message.body)) {
    return answer_object_query(session_->get_context(), *replica_, replica_->get_stored(), message, source_address,
                               &context_.verifier);
  }
  session_->handle_message(message, source_address, now);
}

bool HeldTransfer::handle_data(const DataHeader& header, const Payload& payload, TimePoint now) {
  if (announcement_.value.get_data_tag() != header.transfer_tag) return false;
  if (session_) session_->handle_data(header, payload, now);
  return true;
}

void HeldTransfer::poll(size_t name_count, PollTimer& timer) {
  const bool is_finished =
      session_ && announcement_.value.phase != TransferPhase::kActive && replica_->get_status().published_digest;
  if ((session_ && session_->has_clients()) || !servers_.empty()) poll_limiter_.record_activity(timer.now);
  poll_limiter_.poll(is_finished, name_count, timer, [&](PollTimer& own_timer) { poll_session(own_timer); });
}

void HeldTransfer::stop_session(TimePoint now) {
  if (session_) session_->stop(now);
  session_.reset();
}

TransferSnapshot HeldTransfer::get_snapshot(TimePoint now) const {
  TransferSnapshot snapshot =
      session_ ? session_->get_snapshot(now)
               : build_transfer_snapshot(announcement_.value, replica_->get_status(), notice_, now - start_time_);
  snapshot.replica.durable_content_size = recovery_.get_durable_content_size(snapshot.replica);
  snapshot.gap = replica_->get_gap();
  if (is_absent_from_roster() && snapshot.state != TransferState::kComplete) {
    snapshot.state = TransferState::kFailed;
    snapshot.detail = describe_exclusion();
  }
  return snapshot;
}

void HeldTransfer::restart(const Signed<Announcement>& announcement, bool reopens_replica, TimePoint now) {
  stop_session(now);
  poll_limiter_.record_activity(now);
  if (announcement.value.generation != announcement_.value.generation) {
    recorded_topology_.reset();
    roster_tag_ = 0;
  }
  announcement_ = announcement;
  if (notice_ && notice_->is_void_under(announcement.value)) notice_.reset();
  std::erase_if(neighbour_notices_, [&](const auto& notice) { return notice.value.is_void_under(announcement.value); });
  start_time_ = now;
  exclusion_ = Exclusion::kNone;
  if (reopens_replica) {
    if (replica_) recovery_.record_reopening(replica_->get_status());
    replica_.reset();
    replica_ =
        is_standby_ ? context_.replicas.open_standby(announcement) : context_.replicas.open_replica(announcement);
    replica_->set_publication_blocked(is_publication_blocked_);
    reopen_time_ = kInfiniteFuture;
  }
  load_roster();
}

void HeldTransfer::load_roster() {
  roster_fetcher_ = std::make_unique<RosterFetcher>(context_.environment, context_.replicas, announcement_);
}

void HeldTransfer::set_publication_blocked(bool is_blocked, PollTimer& timer) {
  if (std::exchange(is_publication_blocked_, is_blocked) == is_blocked) return;
  replica_->set_publication_blocked(is_blocked);
  timer.schedule(timer.now);
}

void HeldTransfer::poll_session(PollTimer& timer) {
  const ReplicaStatus& status = replica_->get_status();
  recovery_.update(status);
  const std::optional<ReplicaFailure>& failure = status.failure;
  if (failure && reopen_time_ == kInfiniteFuture) {
    write_warning(fmt::format("{}: {}", to_string(failure->reason), failure->detail));
    reopen_time_ = timer.now + recovery_.record_failure(status);
  }
  const TransferPhase phase = announcement_.value.phase;
  const bool lacks_released_bytes =
      session_ && replica_->get_received().get_contiguous_end(0) < session_->get_context().sender.release_offset;
  const bool may_catch_up = (phase != TransferPhase::kActive || lacks_released_bytes) && !status.is_aborted(phase);
  watchdog_.record_wait(session_ && session_->get_late_joiner().is_awaiting_node(timer.now), timer.now);
  const bool needs_reopening = failure ? failure->reason == EjectionReason::kStorageError && timer.is_due(reopen_time_)
                                       : may_catch_up && watchdog_.poll(*replica_, timer.now);
  if (needs_reopening) restart(announcement_, true, timer.now);
  if (!session_ && !context_.is_follower && !is_absent_from_roster() && !is_session_blocked()) {
    roster_fetcher_->poll(timer);
    if (recorded_topology_ || roster_fetcher_->get_topology()) start_session(timer.now);
  }
  replica_->set_stopped(!session_ && (is_absent_from_roster() || is_session_blocked()));
  // An interrupted run that a later one has stopped is repaired and served, but must not spread to further members.
  const bool is_stopped = phase == TransferPhase::kActive && (is_superseded_ || is_removed());
  if (session_) session_->poll(timer, /*makes_offers=*/!is_stopped);
  servers_.remove_if([&](SelectionServer& server) { return !server.poll(timer); });
}

HeldTransfer::Exclusion HeldTransfer::find_exclusion(const Roster& roster, std::optional<MemberIndex> self) const {
  if (!self) return Exclusion::kUnknownName;
  const std::optional<PublicKey> public_key = roster.find_public_key(*self);
  if (!public_key) return Exclusion::kNone;
  if (!context_.environment.identity) return Exclusion::kNoIdentity;
  return context_.environment.identity->get_public_key() == *public_key ? Exclusion::kNone : Exclusion::kOtherIdentity;
}

std::string HeldTransfer::describe_exclusion() const {
  if (exclusion_ == Exclusion::kNoIdentity)
    return "the roster has a public_key for this receiver's name; set --identity";
  if (exclusion_ == Exclusion::kOtherIdentity)
    return "the roster's public_key for this receiver's name is not that of --identity; correct --name, --identity or "
           "the roster";
  return "this receiver's name matches no member of the roster, or several; set --name";
}

void HeldTransfer::start_session(TimePoint now) {
  const std::shared_ptr<const Topology>& topology =
      recorded_topology_ ? recorded_topology_ : roster_fetcher_->get_topology();
  const std::optional<MemberIndex> self = context_.name.find_member(topology->roster);
  exclusion_ = find_exclusion(topology->roster, self);
  context_.environment.transport.add_roster({topology->roster, announcement_.value.generation, self,
                                             topology->parameters.sender_site, announcement_.value.sender_address});
  if (is_absent_from_roster()) return write_warning(describe_exclusion());
  session_.emplace(context_.environment,
                   MemberSession::Inputs{announcement_, topology, *self, *replica_, *context_.budget, context_.verifier,
                                         notice_, vote_, roster_tag_},
                   now);
  // The receiver may have been renamed. A notice of release 0.1.0 has a placeholder for the name.
  if (notice_ && notice_->member_name != version1::format_member_placeholder(*self) &&
      notice_->member_name != topology->roster.members[*self].name) {
    notice_.reset();
    replica_->save_notice({});
  }
  for (const Signed<Notice>& notice : neighbour_notices_) session_->handle_message({notice, get_id(), *self}, {}, now);
  if (const auto early = std::exchange(early_notice_, std::nullopt)) handle_notice(early->first, early->second);
}

void HeldTransfer::handle_removal(const Signed<Notice>& notice, const Address& source_address, TimePoint now) {
  const Announcement& held = announcement_.value;
  const std::string& name = notice.value.member_name;
  const TransferContext* context = get_context();
  const bool is_own_name = context
                               ? name == context->get_name(context->self)
                               : context_.name.may_match(NameHash::compute(name)) && !context_.name.is_namesake(name);
  if (notice.value.transfer_id != held.transfer.id || notice.value.generation <= held.generation || !is_own_name ||
      !notice.verify(context_.verifier)) {
    return;
  }
  if (is_removable() && !is_removed()) {
    notice_ = notice.value;
    replica_->save_notice(notice);
    if (is_session_blocked()) stop_session(now);
    write_warning(notice.value.detail);
  }
  context_.environment.transport.send_message({.address = source_address, .channel = held.get_channel()},
                                              {NoticeAcknowledgment{notice.value.sequence_number}, held.transfer.id});
}

bool HeldTransfer::handle_notice(const Signed<Notice>& notice, MemberIndex origin) {
  const TransferContext& context = session_->get_context();
  if (notice.value.sequence_number <=
      std::max(announcement_.value.get_notice_floor(), announcement_.value.notice_floor))
    return false;
  if (notice.value.transfer_id != get_id() || !notice.verify(context_.verifier)) {
    ++context_.environment.counters.invalid_messages;
    return false;
  }
  if (notice.value.member_name != context.get_name(context.self)) return true;
  // A readmission belongs to a later run, which must reach this member first.
  if (is_removed()) return false;
  const bool is_new = !notice_ || notice.value.sequence_number > notice_->sequence_number;
  if (is_new) {
    notice_ = notice.value;
    if (!suspended_removal_) replica_->save_notice(notice);
    if (notice.value.reason) {
      context.write_log(LogLevel::kWarning, "ejected by the sender: {}: {}", to_string(*notice.value.reason),
                        notice.value.detail);
    } else {
      context.write_log(LogLevel::kInfo, "readmitted by the sender");
    }
  }
  // Parents repeat a notice every second. Answering those copies would flood the sender after a mass ejection.
  const NoticeAcknowledgment acknowledgment{notice_->sequence_number};
  if (is_new || origin == kSenderIndex) context.send(kSenderIndex, acknowledgment);
  if (!context.is_active() && origin < context.get_member_count()) context.send(origin, acknowledgment);
  return false;
}

void HeldTransfer::store_neighbour_notice(const Signed<Notice>& notice) {
  const auto get_name = [](const Signed<Notice>& other) { return other.value.member_name; };
  auto stored = std::ranges::find(neighbour_notices_, notice.value.member_name, get_name);
  if (stored == neighbour_notices_.end()) stored = neighbour_notices_.emplace(stored);
  if (notice.value.sequence_number <= stored->value.sequence_number) return;
  *stored = notice;
  replica_->save_neighbour_notices(neighbour_notices_);
}

bool HeldTransfer::is_session_blocked() const {
  const ReplicaStatus& status = replica_->get_status();
  return is_removed() && !(notice_->is_deselection && (status.published_digest || status.was_current));
}

void HeldTransfer::write_warning(const std::string& text) const {
  context_.environment.write_log(LogLevel::kWarning, announcement_.value.transfer.name + ": " + text);
}

}  // namespace treecast
