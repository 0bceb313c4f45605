#include "protocol/receiver/receiver_node.h"

#include "protocol/budget/site_budget.h"
#include "protocol/identity/statements.h"
#include "protocol/stream/extent_reply.h"

namespace treecast {

ReceiverNode::ReceiverNode(Environment& environment, const Inputs& inputs, TimePoint now)
    : name_(inputs.name, inputs.is_host_name, inputs.states.load_namesakes()),
      budget_(std::make_unique<SiteBudget>(environment)),
      context_{
          {environment, name_, inputs.verifier, inputs.states}, inputs.replicas, /*is_follower=*/false, budget_.get()},
      get_wall_time_us_(inputs.get_wall_time_us) {
  for (DesiredState& state : inputs.states.load_states()) add_slot(std::move(state));
  for (const StoredTransfer& stored : inputs.replicas.load_transfers()) {
    const TransferIdentity& transfer = stored.announcement.value.transfer;
    open_slot(transfer.kind, transfer.name).resume_stored_transfer(stored, now);
  }
  for (TransferSlot& slot : slots_) slot.finish_start();
}

ReceiverNode::~ReceiverNode() = default;

void ReceiverNode::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (budget_->handle_message(message, source_address, now)) return;
  if (const auto* query = std::get_if<ExtentQuery>(&message.body)) {
    return answer_extent_query(*query, message, source_address, now);
  }
  if (const auto* request = std::get_if<VoteRequest>(&message.body))
    return answer_vote_request(*request, source_address);
  if (const auto* query = std::get_if<RetirementQuery>(&message.body))
    return answer_retirement_query(*query, source_address);
  if (const auto* query = std::get_if<LeaderQuery>(&message.body))
    return answer_leader_query(*query, source_address, now);
  if (const auto* query = std::get_if<ClockQuery>(&message.body)) {
    return context_.environment.transport.send_message({.address = source_address, .channel = {.dscp = query->dscp}},
                                                       {ClockReply{query->token, get_wall_time_us_()}});
  }
  if (const auto* query = std::get_if<ScopeQuery>(&message.body)) {
    return context_.environment.transport.send_message(
        {.address = source_address, .channel = {.dscp = query->dscp}},
        {ScopeReply{query->token, is_out_of_scope(query->signing_key, query->name)}});
  }
  if (const auto* offer = std::get_if<StateOffer>(&message.body)) {
    if (is_valid_label(offer->name))
      open_slot(offer->kind, offer->name).get_follower().handle_offer(*offer, source_address, now);
    return;
  }
  if (const ReadScope* scope = find_read_scope(message)) {
    if (is_valid_label(scope->name))
      open_slot(scope->kind, scope->name).get_follower().handle_read_message(message, source_address, now);
    return;
  }
  if (is_read_reply(message)) {
    for (TransferSlot& slot : slots_) slot.get_follower().handle_read_message(message, source_address, now);
    return;
  }
  if (const auto* query = std::get_if<ObjectQuery>(&message.body); query && message.transfer_id == 0) {
    for (TransferSlot& slot : slots_) {
      if (supply_object(context_.environment, slot.get_follower().find_object(query->object), message, source_address))
        break;
    }
    return;
  }
  const auto* offer = std::get_if<Offer>(&message.body);
  if (offer != nullptr && !accept_offer(*offer, message.origin, source_address, now)) return;
  if (Slot* slot = find_transfer_slot(message.transfer_id); slot && slot->handle_message(message, source_address, now))
    return;
  if (!std::holds_alternative<HoldingsQuery>(message.body)) return;
  for (TransferSlot& slot : slots_) slot.request_standby(message.transfer_id);
}

void ReceiverNode::handle_data(const DataHeader& header, const Payload& payload, TimePoint now) {
  for (Slot* slot : active_slots_) {
    for (HeldTransfer& transfer : slot->get_transfers()) {
      if (transfer.handle_data(header, payload, now)) return;
    }
  }
}

TimePoint ReceiverNode::poll(TimePoint now) {
  PollTimer timer(now);
  is_idle_ = true;
  if (sweep_timer_.start_poll(slots_.size(), now)) {
    active_slots_.clear();
    for (Slot& slot : slots_) {
      slot.is_active = poll_slot(slot, timer);
      if (slot.is_active) active_slots_.push_back(&slot);
    }
  } else {
    for (Slot* slot : active_slots_) poll_slot(*slot, timer);
  }
  budget_->poll(timer);
  return std::min(timer.get_next_deadline(), sweep_timer_.get_deadline());
}

bool ReceiverNode::poll_slot(Slot& slot, PollTimer& timer) {
  if (std::exchange(slot.is_used, false)) slot.use_time = timer.now;
  PollTimer own_timer(timer.now);
  slot.poll(slots_.size(), own_timer);
  timer.schedule(own_timer.get_next_deadline());
  const bool is_idle = std::ranges::all_of(slot.get_transfers(),
                                           [&](const HeldTransfer& transfer) { return transfer.is_idle(timer.now); });
  is_idle_ = is_idle_ && is_idle;
  return !is_idle || sweep_timer_.must_stay_active(own_timer.get_next_deadline(), slot.use_time);
}

void ReceiverNode::stop_untrusted_transfers(TimePoint now) {
  for (TransferSlot& slot : slots_) slot.stop_untrusted_transfers(now);
  for (const StoredTransfer& stored : context_.replicas.load_transfers()) {
    TransferSlot& slot = open_slot(stored.announcement.value.transfer.kind, stored.announcement.value.transfer.name);
    if (!slot.get_latest() && slot.get_transfers().empty()) slot.resume_stored_transfer(stored, now);
  }
}

void ReceiverNode::apply_desired_states() {
  for (TransferSlot& slot : slots_) slot.get_follower().request_save();
}

std::vector<TransferSnapshot> ReceiverNode::get_snapshots(TimePoint now) const {
  std::vector<TransferSnapshot> snapshots;
  for (const TransferSlot& slot : slots_) {
    if (!slot.get_transfers().empty()) snapshots.push_back(slot.get_transfers().front().get_snapshot(now));
  }
  return snapshots;
}

std::vector<TransferSnapshot> ReceiverNode::get_active_snapshots(TimePoint now) const {
  std::vector<TransferSnapshot> snapshots;
  for (const Slot* slot : active_slots_) {
    if (!slot->get_transfers().empty()) snapshots.push_back(slot->get_transfers().front().get_snapshot(now));
  }
  return snapshots;
}

std::vector<WithdrawalNotice> ReceiverNode::list_withdrawal_notices() const {
  std::vector<WithdrawalNotice> notices;
  for (const TransferSlot& slot : slots_) {
    if (const std::optional<WithdrawalNotice>& notice = slot.get_follower().get_notice()) notices.push_back(*notice);
  }
  return notices;
}

StateFollower* ReceiverNode::find_record(TransferKind kind, const std::string& name) {
  TransferSlot* const slot = find_slot(kind, name);
  return slot ? &slot->get_follower() : nullptr;
}

std::optional<ResidentLog> ReceiverNode::find_log(TransferKind kind, const std::string& name, TransferId id) {
  TransferSlot* const slot = find_slot(kind, name);
  HeldTransfer* const transfer = slot ? slot->find_transfer(id) : nullptr;
  if (slot && !transfer) slot->request_standby(id);
  if (!transfer) return std::nullopt;
  // A take-over keeps this member's durable bytes, but not those that it has only buffered.
  const Offset end = kind == TransferKind::kStream ? transfer->get_replica().get_status().durable_end : kMaxOffset;
  return ResidentLog{transfer->get_announcement(), transfer->get_replica(), transfer->get_context(), end};
}

bool ReceiverNode::accept_offer(const Offer& offer, MemberIndex origin, const Address& source_address, TimePoint now) {
  const TransferIdentity& transfer = offer.announcement.value.transfer;
  if (!name_.may_match(offer.recipient_name)) {
    refuse_offer(context_, offer, std::nullopt, source_address);
    return false;
  }
  if (origin == kSenderIndex) name_.record_recipient_name(offer.recipient_name);
  return is_valid_label(transfer.name) && !refuse_out_of_scope_offer(offer, source_address) &&
         open_slot(transfer.kind, transfer.name).accept_offer(offer, origin, source_address, now);
}

// The slot's verifier would reject the offer too, but could not tell the cause from a forgery.
bool ReceiverNode::refuse_out_of_scope_offer(const Offer& offer, const Address& source_address) {
  const Announcement& offered = offer.announcement.value;
  const std::vector<PublicKey> keys = context_.verifier.list_excluded_keys(offered.transfer.name);
  if (keys.empty() || !offer.announcement.verify(Verifier(keys))) return false;
  const Refusal refusal{
      .offered_generation = offered.generation, .actual_name = name_.get_text(), .is_out_of_scope = true};
  context_.environment.transport.send_message({.address = source_address, .channel = offered.get_channel()},
                                              {refusal, offered.transfer.id, offer.recipient});
  return true;
}

bool ReceiverNode::is_out_of_scope(const PublicKey& key, const std::string& name) const {
  return std::ranges::count(context_.verifier.list_excluded_keys(name), key) > 0;
}

void ReceiverNode::answer_retirement_query(const RetirementQuery& query, const Address& source_address) {
  std::map<std::string, const Signed<Decision>*> retirements;
  for (TransferSlot& slot : slots_) {
    const Signed<Decision>* retirement = slot.get_follower().find_final_retirement();
    if (retirement && !slot.get_latest() && retirement->value.slot_name > query.previous_slot_name)
      retirements[retirement->value.slot_name] = retirement;
  }
  const Verifier verifier({query.signing_key});
  const auto first =
      std::ranges::find_if(retirements, [&](const auto& entry) { return !entry.second->verify(verifier); });
  context_.environment.transport.send_message(
      {.address = source_address, .channel = {.dscp = query.dscp}},
      {RetirementReply{query.token, first == retirements.end() ? std::nullopt : std::optional(*first->second)}});
}

void ReceiverNode::answer_leader_query(const LeaderQuery& query, const Address& source_address, TimePoint now) {
  if (!is_valid_label(query.name)) return;
  const auto slot = slots_by_name_.find({query.kind, query.name});
  LeaderReply reply = slot == slots_by_name_.end() ? LeaderReply() : slot->second->describe_sender(now);
  reply.token = query.token;
  // A fence has the notice floor of the run that it stops, so it leaves its sender's lease in force.
  reply.lease_holder_id =
      leases_.handle_query(query, reply.announcement ? reply.announcement->value.notice_floor : 0, now);
  if (!query.needs_reply) return;
  authenticate_reply(context_.environment, context_.verifier.with_name(query.name), query, reply);
  context_.environment.transport.send_message({.address = source_address, .channel = {.dscp = query.dscp}},
                                              {std::move(reply)});
}

void ReceiverNode::answer_vote_request(const VoteRequest& request, const Address& source_address) {
  const auto send_reply = [this, source_address, request](VoteReply reply) {
    if (reply.fault) reply.fault->detail = abbreviate_detail(reply.fault->detail);
    authenticate_reply(context_.environment, context_.verifier.with_name(request.name), request, reply);
    context_.environment.transport.send_message({.address = source_address, .channel = {.dscp = request.dscp}},
                                                {std::move(reply)});
  };
  if (!name_.may_match(request.recipient_name)) {
    const std::string detail = fmt::format("the address answers as \"{}\"", name_.get_text());
    return send_reply({.token = request.token, .fault = Fault{0, EjectionReason::kWrongName, detail}});
  }
  name_.record_recipient_name(request.recipient_name);
  if (is_out_of_scope(request.signing_key, request.name))
    return send_reply({.token = request.token, .fault = Fault{0, EjectionReason::kOutOfScope, kOutOfScopeDetail}});
  VoteReply reply{request.token, Vote{.is_durable = true}};
  if (TransferSlot* slot = find_slot(request.kind, request.name)) {
    reply.vote = slot->get_follower().get_vote();
    const std::optional<StoredVersions>& stored = slot->get_follower().get_stored_versions();
    if (const Announcement* fleet = slot->get_follower().find_untrusted_fleet_version()) {
      reply.earlier_fleet_label = fleet->transfer.version;
      reply.earlier_fleet_generation = fleet->generation;
    }
    if (stored) reply.version_generation = stored->max_generation;
    if (stored && stored->error) reply.fault = Fault{0, EjectionReason::kStorageError, *stored->error};
    const std::optional<Signed<Announcement>>& latest = slot->get_latest();
    if (request.label.empty() && latest && DesiredState::from_announcement(*latest).announcements.empty())
      reply.unfinished = latest;
  }
  if (request.kind == TransferKind::kStream) return send_reply(reply);
  context_.store.load_label(request.name, request.label, [send_reply, reply](const LocalLabel& label) mutable {
    add_label_vote(*reply.vote, label.state);
    reply.is_current = label.is_current;
    reply.has_dataset = label.has_dataset;
    send_reply(std::move(reply));
  });
}

void ReceiverNode::answer_extent_query(const ExtentQuery& query, const Message& message, const Address& source_address,
                                       TimePoint now) {
  const auto find_stream = [&]() -> const HeldTransfer* {
    TransferSlot* slot = find_slot(TransferKind::kStream, query.stream_name);
    const HeldTransfer* transfer =
        slot && !slot->get_transfers().empty() ? &slot->get_transfers().front() : find_transfer(message.transfer_id);
    return transfer && transfer->get_announcement().value.transfer.kind == TransferKind::kStream ? transfer : nullptr;
  };
  const HeldTransfer* transfer = find_stream();
  if (query.fence && (!transfer || transfer->get_announcement().value.generation < query.fence->value.generation)) {
    accept_offer({.announcement = *query.fence, .recipient_name = NameHash::compute(name_.get_text())}, message.origin,
                 source_address, now);
    transfer = find_stream();
  }
  if ((query.transfer || !transfer) && is_valid_label(query.stream_name)) {
    return context_.store.load_extent_reply(
        query, [this, query, source_address, now, transfer_id = message.transfer_id](ExtentReply reply) {
          if (reply.has_failed) resume_recorded_stream(query.stream_name, reply.announcement, now);
          authenticate_reply(context_.environment, context_.verifier.with_name(query.stream_name), query, reply);
          context_.environment.transport.send_message({.address = source_address},
                                                      {std::move(reply), transfer_id, MemberIndex{kMaxMemberCount}});
        });
  }
  const TransferContext* context = transfer ? transfer->get_context() : nullptr;
  ExtentReply reply =
      transfer ? build_extent_reply(query, transfer->get_announcement(), transfer->get_replica(), context != nullptr)
               : ExtentReply{query.token, LogExtent{}};
  authenticate_reply(context_.environment, context_.verifier.with_name(query.stream_name), query, reply);
  context_.environment.transport.send_message(
      {.address = source_address},
      {std::move(reply), message.transfer_id, context ? context->self : MemberIndex{kMaxMemberCount}});
}

void ReceiverNode::resume_recorded_stream(const std::string& name, const std::optional<Signed<Announcement>>& stored,
                                          TimePoint now) {
  if (stored && !stored->verify(context_.verifier.with_name(name))) return;
  TransferSlot* slot = stored ? &open_slot(TransferKind::kStream, name) : find_slot(TransferKind::kStream, name);
  if (slot == nullptr || slot->get_latest()) return;
  const std::vector<Signed<Announcement>>& recorded = slot->get_follower().get_state().announcements;
  if (!stored && recorded.empty()) return;
  const Offer offer{.announcement = stored ? *stored : recorded.front()};
  slot->accept_offer(offer, MemberIndex{kMaxMemberCount}, {}, now);
}

ReceiverNode::Slot& ReceiverNode::add_slot(DesiredState state) {
  Slot*& entry = slots_by_name_[{state.kind, state.name}];
  entry = &slots_.emplace_back(context_, std::move(state));
  return activate_slot(*entry);
}

ReceiverNode::Slot& ReceiverNode::activate_slot(Slot& slot) {
  slot.is_used = true;
  if (!std::exchange(slot.is_active, true)) active_slots_.push_back(&slot);
  return slot;
}

ReceiverNode::Slot* ReceiverNode::find_transfer_slot(TransferId id) {
  for (Slot* slot : active_slots_) {
    if (slot->find_transfer(id)) return &activate_slot(*slot);
  }
  for (Slot& slot : slots_) {
    if (!slot.is_active && slot.find_transfer(id)) return &activate_slot(slot);
  }
  return nullptr;
}

TransferSlot* ReceiverNode::find_slot(TransferKind kind, const std::string& name) {
  const auto entry = slots_by_name_.find({kind, name});
  return entry == slots_by_name_.end() ? nullptr : &activate_slot(*entry->second);
}

TransferSlot& ReceiverNode::open_slot(TransferKind kind, const std::string& name) {
  TransferSlot* slot = find_slot(kind, name);
  return slot ? *slot : add_slot({kind, name});
}

HeldTransfer* ReceiverNode::find_transfer(TransferId id) {
  Slot* slot = find_transfer_slot(id);
  return slot ? slot->find_transfer(id) : nullptr;
}

}  // namespace treecast
