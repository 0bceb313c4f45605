#include "protocol/receiver/receiver_node.h"

#include "protocol/objects/object_responder.h"
#include "protocol/stream/extent_reply.h"

namespace treecast {
namespace {

/// Indexed by Directive.
constexpr std::array kActivityNames{"receiving", "voting on", "revoking", "retiring"};
constexpr char kAbsentFromRoster[] = "this receiver's name matches no member of the roster, or several; set --name";

}  // namespace

void ReceiverNode::Transfer::stop_session(TimePoint now) {
  if (session) session->stop(now);
  session.reset();
}

ReceiverNode::Transfer* ReceiverNode::find_transfer(const auto& predicate) {
  for (Transfer& transfer : transfers_) {
    if (predicate(transfer.announcement.value)) return &transfer;
    Transfer* predecessor = transfer.predecessor.get();
    if (predecessor != nullptr && predicate(predecessor->announcement.value)) return predecessor;
  }
  return nullptr;
}

ReceiverNode::ReceiverNode(Environment& environment, Inputs inputs, TimePoint now)
    : environment_(environment), inputs_(std::move(inputs)) {
  for (const StoredTransfer& stored : inputs_.store.load_transfers()) {
    Transfer& transfer = transfers_.emplace_back();
    if (stored.notice) transfer.notice = stored.notice->value;
    restart_transfer(transfer, stored.announcement, true, now);
  }
}

void ReceiverNode::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (const auto* query = std::get_if<ExtentQuery>(&message.body)) {
    return answer_extent_query(*query, message, source_address, now);
  }
  if (std::holds_alternative<ObjectQuery>(message.body)) supply_object(message, source_address);
  const auto* offer = std::get_if<Offer>(&message.body);
  if (offer != nullptr && !accept_offer(*offer, message.origin, source_address, now)) return;
  Transfer* transfer = find_transfer([&](const Announcement& held) { return held.transfer.id == message.transfer_id; });
  if (transfer == nullptr) return;
  if (offer != nullptr) {
    transfer->roster_fetcher->handle_offer(*offer, source_address);
  } else {
    transfer->poll_limiter.record_activity(now);
  }
  const auto* notice = std::get_if<Signed<Notice>>(&message.body);
  if (notice != nullptr && notice->value.reason == EjectionReason::kRemoved)
    return handle_removal(*transfer, *notice, source_address, now);
  if (!transfer->session) return;
  if (notice != nullptr && !handle_notice(*transfer, *notice, message.origin)) return;
  transfer->session->handle_message(message, source_address, now);
}

void ReceiverNode::handle_data(const DataHeader& header, uint64_t size, ByteView payload, TimePoint now) {
  Transfer* transfer =
      find_transfer([&](const Announcement& held) { return held.get_data_tag() == header.transfer_tag; });
  if (transfer != nullptr && transfer->session) transfer->session->handle_data(header, size, payload, now);
}

void ReceiverNode::supply_object(const Message& message, const Address& source_address) {
  const ObjectId& object = std::get<ObjectQuery>(message.body).object;
  const Transfer* holder =
      find_transfer([&](const Announcement& held) { return held.transfer.id == message.transfer_id; });
  // A sender without a session names only the roster.
  for (const Transfer& other : transfers_) {
    if (!holder && other.session && object == ObjectId::from_roster(other.announcement.value.roster)) holder = &other;
  }
  if (holder && holder->session)
    answer_object_query(holder->session->get_context(), *holder->replica, message, source_address);
}

TimePoint ReceiverNode::poll(TimePoint now) {
  PollTimer timer(now);
  is_idle_ = true;
  for (Transfer& transfer : transfers_) {
    const bool is_finished = transfer.session && transfer.announcement.value.phase != TransferPhase::kActive &&
                             transfer.replica->get_status().published_digest;
    transfer.poll_limiter.poll(is_finished, transfers_.size(), timer,
                               [&](PollTimer& own_timer) { poll_transfer(transfer, own_timer); });
    is_idle_ = is_idle_ && transfer.poll_limiter.is_idle(now);
    const std::shared_ptr<const Signed<Announcement>>& announcement = transfer.replica->get_status().predecessor;
    if (announcement && !transfer.predecessor) {
      transfer.predecessor = std::make_unique<Transfer>();
      transfer.predecessor->is_predecessor = true;
      restart_transfer(*transfer.predecessor, *announcement, true, now);
    }
    if (transfer.predecessor) poll_transfer(*transfer.predecessor, timer);
  }
  return timer.get_next_deadline();
}

void ReceiverNode::poll_transfer(Transfer& transfer, PollTimer& timer) {
  const ReplicaStatus& status = transfer.replica->get_status();
  transfer.recovery.update(status);
  const std::optional<ReplicaFailure>& failure = status.failure;
  if (failure && transfer.reopen_time == kInfiniteFuture) {
    write_log(transfer, LogLevel::kWarning, fmt::format("{}: {}", to_string(failure->reason), failure->detail));
    transfer.reopen_time = timer.now + transfer.recovery.record_failure(status);
  }
  const TransferPhase phase = transfer.announcement.value.phase;
  const bool lacks_released_bytes = transfer.session && transfer.replica->get_received().get_contiguous_end(0) <
                                                            transfer.session->get_context().sender.release_offset;
  const bool may_catch_up = (phase != TransferPhase::kActive || lacks_released_bytes) && !status.is_aborted(phase);
  const bool needs_reopening =
      failure ? failure->reason == EjectionReason::kStorageError && timer.is_due(transfer.reopen_time)
              : may_catch_up && transfer.watchdog.poll(*transfer.replica, timer.now);
  if (needs_reopening) {
    restart_transfer(transfer, transfer.announcement, true, timer.now);
  }
  if (!transfer.session && !transfer.is_absent_from_roster && !transfer.is_removed()) {
    transfer.roster_fetcher->poll(timer);
    if (transfer.roster_fetcher->get_topology()) start_session(transfer, timer.now);
  }
  if (transfer.session) transfer.session->poll(timer);
}

void ReceiverNode::stop_untrusted_transfers(TimePoint now) {
  const auto is_untrusted = [&](const Transfer& transfer) { return !transfer.announcement.verify(inputs_.verifier); };
  for (Transfer& transfer : transfers_) {
    if (is_untrusted(transfer)) {
      if (transfer.predecessor) transfer.predecessor->stop_session(now);
      transfer.stop_session(now);
    } else if (transfer.predecessor && is_untrusted(*transfer.predecessor)) {
      restart_transfer(transfer, transfer.announcement, true, now);
    }
  }
  transfers_.remove_if(is_untrusted);
}

std::vector<TransferSnapshot> ReceiverNode::get_snapshots(TimePoint now) const {
  std::vector<TransferSnapshot> snapshots;
  for (const Transfer& transfer : transfers_) {
    if (transfer.announcement.value.transfer.directive != Directive::kNone) continue;
    TransferSnapshot& snapshot = snapshots.emplace_back(
        transfer.session ? transfer.session->get_snapshot(now)
                         : build_transfer_snapshot(transfer.announcement.value, transfer.replica->get_status(),
                                                   transfer.notice, now - transfer.start_time));
    snapshot.replica.durable_content_size = transfer.recovery.get_durable_content_size(snapshot.replica);
    if (transfer.is_absent_from_roster && snapshot.state != TransferState::kComplete) {
      snapshot.state = TransferState::kFailed;
      snapshot.detail = kAbsentFromRoster;
    }
  }
  return snapshots;
}

bool ReceiverNode::accept_offer(const Offer& offer, MemberIndex origin, const Address& source_address, TimePoint now) {
  const Announcement& offered = offer.announcement.value;
  if (!name_.may_match(offer.recipient_name)) {
    refuse_offer(offer, std::nullopt, source_address);
    return false;
  }
  Transfer* transfer = find_transfer([&](const Announcement& held) {
    return held.transfer.name == offered.transfer.name &&
           held.transfer.get_slot_name() == offered.transfer.get_slot_name();
  });
  const Announcement* held = transfer != nullptr ? &transfer->announcement.value : nullptr;
  const bool is_same_transfer =
      held != nullptr && held->transfer == offered.transfer && held->log_key == offered.log_key;
  if (is_same_transfer && held->generation == offered.generation &&
      (transfer->is_absent_from_roster ||
       (transfer->session && transfer->session->get_context().self != offer.recipient))) {
    refuse_offer(offer, std::nullopt, source_address);
    return false;
  }
  if (held != nullptr && offered.get_revision() <= held->get_revision()) {
    const bool is_fenced = !is_same_transfer || offered.generation < held->generation;
    if (is_fenced && origin == kSenderIndex) refuse_offer(offer, transfer->announcement, source_address);
    // A predecessor that has lost its roster learns its neighbours from their offers.
    return !is_fenced || (origin != kSenderIndex && transfer->predecessor &&
                          transfer->predecessor->announcement.value.get_revision() == offered.get_revision());
  }
  if (!offered.is_valid() || !offer.announcement.verify(inputs_.verifier)) {
    ++environment_.counters.invalid_messages;
    return false;
  }

  if (transfer != nullptr) transfer->poll_limiter.record_activity(now);
  if (is_same_transfer) transfer->replica->save_announcement(offer.announcement);
  if (is_same_transfer && held->generation == offered.generation) {
    transfer->announcement = offer.announcement;
    if (transfer->session) transfer->session->update_announcement(offer.announcement);
    return true;
  }
  // Reopening drops the buffered bytes of a branch that a take-over abandons, and checks the stored ones.
  const bool is_same_branch = is_same_transfer && held->take_overs == offered.take_overs;
  if (transfer == nullptr) transfer = &transfers_.emplace_back();
  if (!is_same_branch) transfer->notice.reset();
  transfer->watchdog = {};
  restart_transfer(*transfer, offer.announcement,
                   !is_same_branch || held->retired_keys != offered.retired_keys || offered.is_fenced ||
                       transfer->replica->get_status().failure,
                   now);
  write_log(
      *transfer, LogLevel::kInfo,
      fmt::format("{} version \"{}\" from {}",
                  is_same_transfer ? "resuming" : kActivityNames.at(static_cast<size_t>(offered.transfer.directive)),
                  offered.transfer.version, offered.sender_address.to_string()));
  return true;
}

void ReceiverNode::refuse_offer(const Offer& offer, const std::optional<Signed<Announcement>>& held,
                                const Address& source_address) const {
  const Announcement& offered = offer.announcement.value;
  environment_.transport.send_message(
      {.address = source_address, .channel = offered.get_channel()},
      {Refusal{offered.generation, held, inputs_.name}, offered.transfer.id, offer.recipient});
}

void ReceiverNode::answer_extent_query(const ExtentQuery& query, const Message& message, const Address& source_address,
                                       TimePoint now) {
  const auto is_queried = [&](const Announcement& held) {
    return held.transfer.kind == TransferKind::kStream &&
           (held.transfer.name == query.stream_name || held.transfer.id == message.transfer_id);
  };
  Transfer* transfer = find_transfer(is_queried);
  if (query.fence && (transfer == nullptr || transfer->announcement.value.generation < query.fence->value.generation)) {
    accept_offer({.announcement = *query.fence, .recipient_name = NameHash::compute(inputs_.name)}, message.origin,
                 source_address, now);
    transfer = find_transfer(is_queried);
  }
  environment_.transport.send_message(
      {.address = source_address},
      {transfer ? build_extent_reply(query, transfer->announcement, *transfer->replica, transfer->session.has_value())
                : ExtentReply{query.token, LogExtent{}},
       message.transfer_id,
       transfer && transfer->session ? transfer->session->get_context().self : MemberIndex{kMaxMemberCount}});
}

void ReceiverNode::handle_removal(Transfer& transfer, const Signed<Notice>& notice, const Address& source_address,
                                  TimePoint now) {
  const Announcement& held = transfer.announcement.value;
  if (notice.value.transfer_id != held.transfer.id || notice.value.generation <= held.generation ||
      !name_.may_match(NameHash::compute(notice.value.member_name)) || !notice.verify(inputs_.verifier)) {
    return;
  }
  if (!transfer.is_removed()) {
    transfer.notice = notice.value;
    transfer.replica->save_notice(notice);
    transfer.stop_session(now);
    write_log(transfer, LogLevel::kWarning, notice.value.detail);
  }
  environment_.transport.send_message({.address = source_address, .channel = held.get_channel()},
                                      {NoticeAcknowledgment{notice.value.sequence_number}, held.transfer.id});
}

bool ReceiverNode::handle_notice(Transfer& transfer, const Signed<Notice>& notice, MemberIndex origin) {
  const TransferContext& context = transfer.session->get_context();
  if (notice.value.sequence_number <= transfer.announcement.value.get_notice_floor()) return false;
  if (notice.value.transfer_id != transfer.announcement.value.transfer.id || !notice.verify(inputs_.verifier)) {
    ++environment_.counters.invalid_messages;
    return false;
  }
  if (notice.value.member_name != context.get_name(context.self)) return true;
  const bool is_new = !transfer.notice || notice.value.sequence_number > transfer.notice->sequence_number;
  if (is_new) {
    transfer.notice = notice.value;
    transfer.replica->save_notice(notice);
    if (notice.value.reason) {
      context.write_log(LogLevel::kWarning, "ejected by the sender: {}: {}", to_string(*notice.value.reason),
                        notice.value.detail);
    } else {
      context.write_log(LogLevel::kInfo, "readmitted by the sender");
    }
  }
  // Parents repeat a notice every second. Answering those copies would flood the sender after a mass ejection.
  if (is_new || origin == kSenderIndex)
    context.send(kSenderIndex, NoticeAcknowledgment{transfer.notice->sequence_number});
  return false;
}

void ReceiverNode::restart_transfer(Transfer& transfer, const Signed<Announcement>& announcement, bool reopens_replica,
                                    TimePoint now) {
  if (transfer.predecessor) transfer.predecessor->stop_session(now);
  transfer.predecessor.reset();
  transfer.stop_session(now);
  if (transfer.replica) {
    if (reopens_replica) transfer.recovery.record_reopening(transfer.replica->get_status());
    if (transfer.announcement.value.transfer != announcement.value.transfer) transfer.recovery = {};
  }
  transfer.announcement = announcement;
  transfer.start_time = now;
  transfer.is_absent_from_roster = false;
  if (reopens_replica) {
    transfer.replica.reset();
    transfer.replica = transfer.is_predecessor ? inputs_.store.open_predecessor(announcement)
                                               : inputs_.store.open_replica(announcement);
    transfer.reopen_time = kInfiniteFuture;
  }
  transfer.roster_fetcher = std::make_unique<RosterFetcher>(environment_, inputs_.store, transfer.announcement);
}

void ReceiverNode::start_session(Transfer& transfer, TimePoint now) {
  const std::shared_ptr<const Topology>& topology = transfer.roster_fetcher->get_topology();
  const std::optional<MemberIndex> self = name_.find_member(topology->roster);
  transfer.is_absent_from_roster = !self;
  if (!self) return write_log(transfer, LogLevel::kWarning, kAbsentFromRoster);
  transfer.session.emplace(environment_,
                           MemberSession::Inputs{transfer.announcement, topology, *self, *transfer.replica,
                                                 inputs_.verifier, transfer.notice},
                           now);
}

void ReceiverNode::write_log(const Transfer& transfer, LogLevel level, const std::string& text) const {
  environment_.write_log(level, transfer.announcement.value.transfer.name + ": " + text);
}

}  // namespace treecast
