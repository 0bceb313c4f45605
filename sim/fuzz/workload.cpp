#include "sim/fuzz/workload.h"

#include "sim/fuzz/disk_receiver.h"
#include "sim/fuzz/violation.h"
#include "storage/dataset/label_register.h"
#include "storage/fs/file_operations.h"
#include "storage/source/source_history.h"

namespace treecast::sim {

constexpr Duration kRetryDelay = 1s;
constexpr Duration kAbstentionTimeout = 10s;
constexpr Duration kNoticeTimeout = 10s;

namespace {

bool is_ejected_member(const MemberRecord& record) { return record.is_ejected() && !is_omitted(record); }

}  // namespace

/// One run of the production sender on production storage.
class Workload::SenderProcess final : public Process, private MembershipJournal {
 public:
  SenderProcess(Node& node, Workload& owner)
      : workload(owner),
        cluster(owner.context_.cluster),
        options(owner.context_.options),
        executors(node, owner.sender_),
        topologies(owner.prepare_run()),
        state(owner.sender_.file_system, kStateDirectory, owner.kind_, owner.name_),
        transfer(
            owner.open_transfer(state, {executors.get_executors(), cluster.get_signer(), node.get_random().draw_bits(),
                                        options.frames, cluster.list_earlier_keys()})),
        quorum(node.get_environment(), {{{owner.kind_, owner.name_}},
                                        topologies.voters ? topologies.voters : topologies.members,
                                        cluster.get_signer(),
                                        cluster.list_earlier_keys(),
                                        owner.forces_roster_}),
        checker(owner.checkers_
                    .try_emplace(transfer.identity.id, transfer.identity, owner.context_.receivers, owner,
                                 cluster.get_verifier())
                    .first->second) {
    start_session(std::nullopt);
  }

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    if (!session->is_finished()) session->handle_message(message, source_address, now);
  }

  TimePoint poll(TimePoint now) override {
    if (session->is_finished()) return kInfiniteFuture;
    if (const auto handover =
            reloaded_topology && quorum.is_roster_final() ? session->prepare_handover() : std::nullopt)
      reload_roster(*handover);
    const TimePoint session_deadline = session->poll(now);
    session->take_events();
    if (workload.is_sole_sender()) checker.check_sender(*session);
    workload.context_.label_checker.check_announcement(
        session->get_announcement(), (topologies.voters ? topologies.voters : topologies.members)->roster);
    if (!session->accepts_input()) return session_deadline;
    return std::min(session_deadline, workload.poll_source(*transfer.source, now));
  }

  Workload& workload;
  Cluster& cluster;
  const WorldOptions& options;
  VirtualExecutors executors;
  RunTopologies topologies;
  SenderStore state;
  SenderTransfer<SenderSource> transfer;
  NodeMap nodes{cluster, *topologies.members};
  std::shared_ptr<const Topology> reloaded_topology;
  RosterQuorum quorum;
  std::optional<SenderSession> session;
  TransferChecker& checker;
  const TimePoint start_time = cluster.get_time();
  bool is_cancelled = false;

 private:
  void append(const Notice& notice) override {
    // The decisions that follow from a roster change are made while the session is constructed.
    const NodeIndex node = cluster.get_topology()->roster.find_member(notice.member_name).value();
    if (session && notice.reason) checker.check_ejection(node, notice, options.policy.eject_after);
    if (session && !notice.reason) checker.check_readmission(node, *session);
    transfer.journal->append(notice);
  }
  const std::vector<Notice>& get_durable_notices() const override { return transfer.journal->get_durable_notices(); }
  void record_roster(const Bytes& encoded_roster) override { transfer.journal->record_roster(encoded_roster); }
  const Bytes& get_recorded_roster() const override { return transfer.journal->get_recorded_roster(); }
  const std::optional<std::string>& get_error() const override { return transfer.journal->get_error(); }

  void reload_roster(const SenderSession::Handover& handover) {
    const RunTopologies previous = std::exchange(topologies, {std::exchange(reloaded_topology, nullptr)});
    try {
      start_session(handover);
    } catch (const Error&) {
      topologies = previous;  // The new generation could not be stored.
    }
  }

  void start_session(const std::optional<SenderSession::Handover>& handover) {
    Node& node = workload.sender_.get_node();
    const SenderSession::Inputs inputs{create_announcement(node),
                                       options.policy,
                                       topologies.members,
                                       cluster.get_signer(),
                                       *transfer.source,
                                       workload.is_sole_sender() ? *this : *transfer.journal,
                                       quorum,
                                       transfer.known_binding,
                                       transfer.is_resumed};
    nodes = NodeMap(cluster, *topologies.members);
    session.emplace(node.get_environment(), inputs, node.get_local_time(), handover);
    if (workload.is_sole_sender())
      checker.check_sender_start(*session, nodes, workload.sender_.get_data_loss_count(),
                                 transfer.source->get_status().error.has_value());
  }

  Announcement create_announcement(const Node& node) {
    Announcement announcement = options.announcement;
    announcement.transfer = transfer.identity;
    announcement.log_key = transfer.log_key;
    announcement.is_label_reused = transfer.is_label_reused;
    announcement.requires_label_vote = workload.kind_ == TransferKind::kDataset;
    announcement.generation = state.advance_generation(
        std::max<uint64_t>(std::exchange(workload.generation_floor_, 1), workload.sender_.get_wall_time()));
    node.write_log(LogLevel::kInfo, fmt::format("sending {} \"{}\", generation {}", transfer.identity.name,
                                                transfer.identity.version, announcement.generation));
    return cluster.complete_announcement(announcement, node);
  }
};

Workload::Workload(const WorkloadContext& context, TransferKind kind, std::string name, uint32_t sender_index)
    : context_(context),
      name_(std::move(name)),
      kind_(kind),
      first_sender_node_(2 * sender_index),
      sender_(context.cluster.get_sender(first_sender_node_), context.options.max_job_latency),
      notice_timers_(context.receivers.size()),
      stall_meters_(context.receivers.size()),
      longest_stalls_(context.receivers.size()) {}

void Workload::run_step() {
  if (sender_.prepare_step() && has_data_to_send() && context_.cluster.get_time() >= retry_time_) start_sender();
  auto* process = sender_.get_node().get_process<SenderProcess>();
  if (process && process->session->is_finished()) finish_sender(*process);
  if (is_sole_sender()) measure_stalls();
  if (is_sole_sender()) check_notices();
  if (context_.have_faults_ended) replace_blocked_label();
  if (context_.have_faults_ended) replace_lost_roster();
  run_applications();
}

void Workload::check_message(const Message& message) {
  if (const auto checker = checkers_.find(message.transfer_id); checker != checkers_.end() && is_sole_sender()) {
    checker->second.check_message(message);
  }
}

bool Workload::may_remove_earlier_keys() const {
  const SenderSession* session = get_session();
  if (!session) return false;
  RangeSet members;
  for (MemberIndex member = 0; member < context_.receivers.size(); ++member) {
    const std::optional<TransferSnapshot> snapshot = find_snapshot(member);
    if (snapshot && snapshot->replica.is_open &&
        snapshot->announcement.generation == session->get_announcement().generation)
      members.insert_value(member);
  }
  return is_majority(context_.cluster.get_topology()->roster, members);
}

void Workload::restore_sender(const MemoryFileSystem& backup) {
  if (context_.options.fault_observer) context_.options.fault_observer("sender restored");
  sender_.get_node().write_log(LogLevel::kWarning, "FAULT sender restored from a backup");
  sender_.replace_disk(backup);
  sender_.start();
}

void Workload::change_sender_address() {
  sender_.move_to_node(context_.cluster.get_sender(first_sender_node_ + ++address_change_count_ % 2));
}

void Workload::change_roster(const RangeSet& omitted_nodes) {
  topology_ = build_subset_topology(context_.cluster, omitted_nodes);
  if (auto* process = sender_.get_node().get_process<SenderProcess>()) {
    process->reloaded_topology = topology_;
    process->quorum.set_roster(topology_);
  }
}

bool Workload::eject_member(MemberIndex member) {
  return sender_.get_node().get_process<SenderProcess>()->session->eject_member(member);
}

const MemberRecord& Workload::get_record(NodeIndex node) const {
  return sender_.get_node().get_process<SenderProcess>()->nodes.get_record(*get_session(), node);
}

const SenderSession* Workload::get_session() const {
  const auto* process = sender_.get_node().get_process<SenderProcess>();
  return process ? &*process->session : nullptr;
}

bool Workload::cancel_send() {
  Node& node = sender_.get_node();
  auto* process = node.get_process<SenderProcess>();
  if (!process || node.is_paused() || process->session->get_verdict()) return false;
  node.write_log(LogLevel::kInfo, "cancelled");
  process->session->cancel(node.get_local_time());
  process->is_cancelled = true;
  return true;
}

void Workload::start_sender() {
  if (!sender_.start_process<SenderProcess>(*this)) delay_next_run(kRetryDelay);
}

void Workload::finish_sender(SenderProcess& process) {
  Node& node = sender_.get_node();
  const Verdict& verdict = *process.session->get_verdict();
  generation_floor_ = process.session->get_retry_generation().value_or(1);
  check_ejection_excess(process);
  try {
    if (verdict.superseding_generation) process.state.advance_generation(*verdict.superseding_generation);
    // A restored sender may generate a label again. Like the real one, its next run then generates another.
    if (verdict.conflicting_binding && process.transfer.identity.has_generated_label)
      record_label_conflict(process.state, *verdict.conflicting_binding);
    if (process.is_cancelled) {
      if (verdict.is_delivered) throw Violation("verdict: delivered, although the {} was cancelled", name_);
      process.state.record_outcome(TransferOutcome::kCancelled);
    } else {
      if (!verdict.is_delivered) throw Error(verdict.failure);
      forces_roster_ = false;
      delivered_transfer_ = process.transfer.identity;
      deliveries_.emplace_back();
      for (NodeIndex index = 0; index < context_.receivers.size(); ++index)
        deliveries_.back().push_back(get_record(index));
      process.state.record_outcome(TransferOutcome::kDelivered);
      node.write_log(LogLevel::kInfo, "delivered");
    }
  } catch (const Error& error) {
    node.write_log(LogLevel::kWarning, failures_.emplace_back(error.what()));
  }
  node.kill();
  delay_next_run(context_.random.draw_duration(1ms, is_sole_sender() ? kRetryDelay : 10 * kRetryDelay));
}

void Workload::check_ejection_excess(const SenderProcess& process) const {
  const std::string& failure = process.session->get_verdict()->failure;
  // A label that lacks its majority has checks of its own.
  if (!is_sole_sender() || failure.find("exceed --max-ejected") == std::string::npos ||
      failure.find("; it was waiting") != std::string::npos || sender_.unhealthy_until >= process.start_time) {
    return;
  }
  const Roster& roster = process.topologies.members->roster;
  RangeSet healthy_members;
  RangeSet published_members;
  for (MemberIndex member = 0; member < roster.members.size(); ++member) {
    const MemberRecord& record = process.session->get_members()[member];
    const Machine& machine = context_.receivers[process.nodes.get_node(member)];
    if (record.published_time) published_members.insert_value(member);
    if (!record.is_ejected() && machine.unhealthy_until < process.start_time) healthy_members.insert_value(member);
  }
  if (is_majority(roster, healthy_members) && !is_majority(roster, published_members))
    throw Violation("verdict: the push failed before its healthy majority had published: {}", failure);
}

void Workload::measure_stalls() {
  const auto* process = sender_.get_node().get_process<SenderProcess>();
  RangeSet healthy_members;
  for (MemberIndex member = 0; member < stall_meters_.size(); ++member) {
    if (context_.receivers[member].unhealthy_until < context_.cluster.get_time()) healthy_members.insert_value(member);
  }
  // The sender's own diagnosis alone would also excuse an election that is stuck.
  const bool lacks_majority = process && process->session->get_progress().cause == RateLimitCause::kMajority &&
                              !is_majority(context_.cluster.get_topology()->roster, healthy_members);
  // With --min-rate, a stream at a full buffer waits for the rate window of a member whose storage takes no data.
  const bool awaits_rate_floor = process && kind_ == TransferKind::kStream &&
                                 !context_.options.announcement.min_rate.is_zero() &&
                                 std::ranges::any_of(context_.receivers, [](const Machine& machine) {
                                   return machine.storage_hang_count + machine.reader_absence_count > 0;
                                 });
  for (MemberIndex member = 0; member < stall_meters_.size(); ++member) {
    const MemberRecord* record = process ? &get_record(member) : nullptr;
    const bool awaits_majority =
        lacks_majority && record->confirmed_end == process->transfer.source->get_status().produced_end;
    const Duration stall =
        stall_meters_[member].add_sample(context_.cluster.get_time(), record ? record->confirmed_end : 0,
                                         record && !record->published_time && !awaits_majority && !awaits_rate_floor);
    longest_stalls_[member] = std::max(longest_stalls_[member], stall);
  }
}

void Workload::check_notices() {
  const TimePoint now = context_.cluster.get_time();
  const SenderSession* session = get_session();
  const bool can_send = session && session->accepts_input() && sender_.unhealthy_until < now;
  for (MemberIndex member = 0; member < notice_timers_.size(); ++member) {
    const bool is_missing = can_send && is_ejected_member(get_record(member)) &&
                            context_.receivers[member].unhealthy_until < now &&
                            !shows_notice(member, session->get_announcement().transfer);
    if (notice_timers_[member].update(is_missing, now) <= kNoticeTimeout) continue;
    throw Violation("notice: the running sender has ejected {}, which shows no notice", describe_receiver(member));
  }
}

std::string Workload::describe_missing_notice() const {
  if (deliveries_.empty() || !is_sole_sender()) return "";
  const std::vector<MemberRecord>& records = deliveries_.back();
  // After the verdict, only the member and its neighbours have a notice, and the sender sends their copies twice.
  const bool has_healthy_holder = std::ranges::count(context_.receivers, kInfinitePast, &Machine::unhealthy_until) > 0;
  for (MemberIndex member = 0; member < records.size(); ++member) {
    if (!is_ejected_member(records[member]) || shows_notice(member, delivered_transfer_)) continue;
    const bool is_acknowledged = records[member].is_notice_acknowledged;
    if (is_acknowledged ? context_.receivers[member].get_data_loss_count() > 0 : !has_healthy_holder) continue;
    return fmt::format("the {} is delivered, but the ejected {} shows no notice ({}acknowledged)", name_,
                       describe_receiver(member), is_acknowledged ? "" : "not ");
  }
  return "";
}

bool Workload::shows_notice(MemberIndex member, const TransferIdentity& transfer) const {
  const std::optional<TransferSnapshot> snapshot = find_snapshot(member);
  return snapshot && snapshot->announcement.transfer == transfer && snapshot->ejection_reason;
}

bool Workload::is_blocked_by_abstentions() const {
  const SenderSession* session = get_session();
  if (!session || kind_ != TransferKind::kDataset || session->get_progress().cause != RateLimitCause::kMajority)
    return false;
  const size_t abstention_count = std::ranges::count_if(context_.receivers, [&](Machine& machine) {
    return machine.get_data_loss_count() > 0 &&
           !LabelRegister(machine.file_system, kDataDirectory, name_, session->get_announcement().transfer.version)
                .load_state();
  });
  return 2 * abstention_count >= session->get_members().size();
}

void Workload::replace_blocked_label() {
  const Duration blocked_time = abstention_timer_.update(is_blocked_by_abstentions(), context_.cluster.get_time());
  if (blocked_time < kAbstentionTimeout || !cancel_send()) return;
  const std::string& failure = get_session()->get_verdict().value().failure;
  if (!failure.ends_with("send with a new --version"))
    throw Violation("verdict: no advice on damaged votes in \"{}\"", failure);
  ++label_change_count_;
}

bool Workload::is_blocked_by_lost_roster() const {
  const auto* process = sender_.get_node().get_process<SenderProcess>();
  if (!process || process->session->get_progress().cause != RateLimitCause::kMajority) return false;
  if (std::ranges::none_of(context_.receivers, &Machine::get_data_loss_count)) return false;
  return std::ranges::any_of(process->quorum.get_state().list_voting_rosters(), [&](const ObjectReference& roster) {
    const Path path = kDataDirectory / "rosters" / fmt::format("{:02x}", fmt::join(roster.digest, ""));
    return !process->quorum.get_record().find_roster(roster) &&
           std::ranges::none_of(context_.receivers, [&](Machine& machine) {
             return ObjectReference::compute(read_file(machine.file_system, path).value_or(Bytes())) == roster;
           });
  });
}

void Workload::replace_lost_roster() {
  if (lost_roster_timer_.update(is_blocked_by_lost_roster(), context_.cluster.get_time()) < kAbstentionTimeout) return;
  const RosterQuorum& quorum = sender_.get_node().get_process<SenderProcess>()->quorum;
  const std::string shortfall = quorum.describe_shortfall(quorum.get_answered_voters(), "publication");
  if (shortfall.find("--force-roster") == std::string::npos)
    throw Violation("verdict: no advice on a lost roster in \"{}\"", shortfall);
  sender_.get_node().write_log(LogLevel::kWarning, "OPERATOR restarts the sender with --force-roster");
  sender_.get_node().kill();
  forces_roster_ = true;
}

std::string Workload::format_label(size_t index) const {
  return label_change_count_ == 0 ? std::to_string(index) : fmt::format("{}-{}", index, label_change_count_);
}

std::string Workload::describe_sender() const {
  const SenderSession* session = get_session();
  std::string text = fmt::format("the {} has no verdict after {} failed runs", name_, failures_.size());
  if (!failures_.empty()) text += fmt::format(" ({})", failures_.back());
  if (!session) return text + "; its sender is down";
  for (MemberIndex member = 0; member < context_.receivers.size(); ++member) {
    const MemberRecord& record = get_record(member);
    if (record.is_ejected() || record.published_time) continue;
    return fmt::format("{}; sent {}, confirmed {} for {}", text, session->get_progress().sent_end, record.confirmed_end,
                       describe_receiver(member));
  }
  return text;
}

std::optional<TransferSnapshot> Workload::find_snapshot(MemberIndex member) const {
  for (TransferSnapshot& snapshot : get_snapshots(context_.cluster.get_node(member))) {
    if (snapshot.announcement.transfer.kind == kind_) return std::move(snapshot);
  }
  return std::nullopt;
}

std::string Workload::describe_receiver(MemberIndex member) const {
  const std::optional<TransferSnapshot> snapshot = find_snapshot(member);
  if (!snapshot) return fmt::format("member {} (no transfer)", member);
  return fmt::format("member {} ({} \"{}\", revision {}, durable {}, parents [{}], detail \"{}\")", member,
                     to_string(snapshot->state), snapshot->announcement.transfer.version,
                     snapshot->announcement.get_revision(), snapshot->replica.durable_end,
                     fmt::join(snapshot->parents, " "), snapshot->detail);
}

}  // namespace treecast::sim
