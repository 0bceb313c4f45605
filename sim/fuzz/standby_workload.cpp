#include "sim/fuzz/standby_workload.h"

#include <utility>

#include "protocol/standby/ejection_recorder.h"
#include "protocol/standby/standby_monitor.h"
#include "sim/fuzz/violation.h"
#include "sim/fuzz/virtual_executors.h"
#include "storage/dataset/catalog.h"
#include "storage/fs/file_operations.h"
#include "storage/source/dataset_transfer.h"
#include "storage/stream/standby_replay.h"
#include "storage/stream/stream_importer.h"

namespace treecast::sim {
namespace {

constexpr char kName[] = "standby";
constexpr char kLabel[] = "0";
constexpr char kSourcePath[] = "/source/file";
constexpr Duration kRestartDelay = 1s;
constexpr Duration kProducerInterval = 200ms;

RosterQuorum::Inputs describe_quorum(const Cluster& cluster, TransferKind kind) {
  return {{{kind, kName}}, cluster.get_topology(), cluster.get_signer(), cluster.list_earlier_keys()};
}

}  // namespace

class StandbyWorkload::MonitorProcess final : public Process {
 public:
  MonitorProcess(Node& node, StandbyWorkload& owner)
      : owner_(owner),
        monitor_(node.get_environment(), owner.command_.value(),
                 {describe_quorum(owner.context_.cluster, owner.fleet_->kind), owner.context_.cluster.get_topology(),
                  owner.context_.options.policy.eject_after},
                 node.get_local_time()) {}

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    monitor_.handle_message(message, source_address, now);
  }

  TimePoint poll(TimePoint now) override {
    if (owner_.next_step_) return kInfiniteFuture;
    PollTimer timer(now);
    if (const std::optional<StandbyDecision> decision = monitor_.poll(timer))
      owner_.next_step_ = std::bind_front(&StandbyWorkload::follow_decision, &owner_, *decision);
    return timer.get_next_deadline();
  }

 private:
  StandbyWorkload& owner_;
  StandbyMonitor monitor_;
};

/// One run, as in SendRun: a stream's take-over if the decision needs one, and then the session.
class StandbyWorkload::LeaderProcess final : public Process {
 public:
  LeaderProcess(Node& node, StandbyWorkload& owner, const StandbyDecision& decision)
      : node_(node),
        owner_(owner),
        cluster_(owner.context_.cluster),
        decision_(decision),
        executors_(node, owner.get_sender_machine()),
        state_(owner.get_sender_machine().file_system, kStateDirectory, owner.fleet_->kind, kName),
        request_{executors_.get_executors(), cluster_.get_signer(), node.get_random().draw_bits(),
                 owner.context_.options.frames, cluster_.list_earlier_keys()},
        generation_floor_(decision
                              .select_generation_floor(state_.get_kind(), state_.load_generation(), get_wall_time(),
                                                       node.get_random().draw_bits())
                              .value_or(get_wall_time())),
        quorum_(node.get_environment(), describe_quorum(cluster_, state_.get_kind())),
        recorder_(quorum_, cluster_.get_signer(), is_successor() ? LeaderRole::kSuccessor : LeaderRole::kFirstLeader),
        renewer_(node.get_environment(), get_roster(), owner.command_->build_query(), {}, node.get_local_time()) {
    if (is_stream()) abandon_replaced_stream(state_, decision);
    is_stream() && is_successor() ? quorum_.start_vote("", nullptr) : open_transfer();
  }

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    if (owner_.next_step_) return;
    if (session_) return session_->handle_message(message, source_address, now);
    quorum_.handle_message(message, source_address, now);
    if (take_over_) take_over_->handle_message(message, now);
  }

  TimePoint poll(TimePoint now) override {
    if (owner_.next_step_) return kInfiniteFuture;
    PollTimer timer(now);
    if (!session_ || !session_->is_announced()) renewer_.poll(timer);
    try {
      if (!session_ && poll_take_over(timer)) open_transfer();
      if (session_) poll_session(timer);
    } catch (const Error& error) {
      node_.write_log(LogLevel::kWarning, error.what());
      owner_.command_->record_failed_take_over();
      end_process(/*stays_standby=*/is_stream());
    }
    return timer.get_next_deadline();
  }

 private:
  bool is_stream() const { return state_.get_kind() == TransferKind::kStream; }
  bool is_successor() const { return decision_.action != StandbyAction::kStart; }
  const Roster& get_roster() const { return cluster_.get_topology()->roster; }
  uint64_t get_wall_time() const { return owner_.get_sender_machine().get_wall_time(); }

  bool poll_take_over(PollTimer& timer) {
    if (take_over_) return take_over_->poll(timer);
    const WorldOptions& options = owner_.context_.options;
    quorum_.poll(timer);
    if (!quorum_.has_read_majority(timer.now)) {
      if (timer.is_due(start_time_ + options.policy.eject_after)) throw Error("no majority has answered");
      return false;
    }
    const LeaderEjections* ejections = quorum_.get_state().find_leader_ejections(decision_.latest.value().transfer);
    importer_.emplace(state_, request_, StreamRequest{options.stream_buffer_size}, get_roster());
    take_over_.emplace(node_.get_environment(),
                       TakeOverSession::Inputs{.stream_name = kName,
                                               .roster = get_roster(),
                                               .signer = cluster_.get_signer(),
                                               .store = *importer_,
                                               .sender_address = node_.get_address(),
                                               .timeout = options.policy.eject_after,
                                               .wall_time_us = get_wall_time(),
                                               .earlier_keys = cluster_.list_earlier_keys(),
                                               .requires_released_bytes = true,
                                               .lost_run = decision_.latest,
                                               .ejections = ejections ? ejections->entries : LeaderEjections().entries},
                       timer.now);
    return take_over_->poll(timer);
  }

  void open_transfer() {
    transfer_ = owner_.open_transfer(state_, request_);
    start_session(generation_floor_);
  }

  void start_session(uint64_t generation_floor) {
    Announcement announcement = owner_.context_.options.announcement;
    announcement.transfer = transfer_.identity;
    announcement.is_label_reused = transfer_.is_label_reused;
    announcement.requires_label_vote = !is_stream();
    announcement.generation = state_.advance_generation(generation_floor);
    SenderPolicy policy = owner_.context_.options.policy;
    if (!is_stream() && is_successor())
      policy.superseding_generations = {decision_.latest.value().notice_floor, announcement.generation};
    node_.write_log(LogLevel::kInfo, fmt::format("leading in generation {}", announcement.generation));
    session_.emplace(node_.get_environment(),
                     SenderSession::Inputs{cluster_.complete_announcement(announcement, node_), policy,
                                           cluster_.get_topology(), cluster_.get_signer(), *transfer_.source,
                                           *transfer_.journal, quorum_, transfer_.known_binding, transfer_.is_resumed},
                     node_.get_local_time());
    if (const std::vector<TakeOver>& take_overs = session_->get_announcement().take_overs; !take_overs.empty())
      owner_.fleet_->take_over_offsets[get_latest_term(take_overs)] = take_overs.back().content_offset;
  }

  void poll_session(PollTimer& timer) {
    timer.schedule(session_->poll(timer.now));
    session_->take_events();
    recorder_.poll(*session_, get_roster(), timer);
    if (is_stream() && session_->accepts_input()) timer.schedule(owner_.poll_source(*transfer_.source, timer.now));
    if (is_stream()) owner_.check_confirmations(*session_);
    owner_.context_.label_checker.check_announcement(session_->get_announcement(), get_roster());
    run_operator();
    if (!session_->is_finished()) return;
    const std::optional<uint64_t> retry_generation = session_->get_retry_generation();
    if (retry_generation && decision_.may_raise_generation(state_.get_kind())) {
      start_session(*retry_generation);
      return timer.schedule(timer.now);
    }
    const Verdict& verdict = session_->get_verdict().value();
    node_.write_log(LogLevel::kInfo, verdict.is_delivered ? "delivered" : verdict.failure);
    if (verdict.is_delivered) {
      owner_.record_delivery(*session_);
      state_.record_outcome(TransferOutcome::kDelivered);
    }
    end_process(owner_.command_->record_run(decision_, LeaderOutcome::from_run(*session_, verdict)));
  }

  /// Ejects the last member.
  void run_operator() {
    if (cluster_.get_time() < owner_.ejection_time_ || !session_->is_announced()) return;
    const auto member = static_cast<MemberIndex>(get_roster().members.size() - 1);
    session_->eject_member(member);
    if (!recorder_.is_ejection_stored(session_->get_announcement(), get_roster().members[member].name)) return;
    owner_.fleet_->ejected_member = member;
    owner_.ejection_time_ = kInfiniteFuture;
  }

  void end_process(bool stays_standby) {
    owner_.next_step_ = [&owner = owner_, stays_standby] {
      stays_standby ? owner.start_monitor() : owner.delay_next_run(kRestartDelay);
    };
  }

  Node& node_;
  StandbyWorkload& owner_;
  Cluster& cluster_;
  const StandbyDecision decision_;
  const TimePoint start_time_ = node_.get_local_time();
  VirtualExecutors executors_;
  SenderStore state_;
  const TransferRequest request_;
  const uint64_t generation_floor_;
  RosterQuorum quorum_;
  EjectionRecorder recorder_;
  LeaseRenewer renewer_;
  std::optional<StreamImporter> importer_;
  std::optional<TakeOverSession> take_over_;
  SenderTransfer<SenderSource> transfer_;
  std::optional<SenderSession> session_;
};

StandbyFleet::StandbyFleet(const WorkloadContext& context)
    : kind(context.options.stream_size > 0 ? TransferKind::kStream : TransferKind::kDataset),
      contents{context.random.draw_bytes(kind == TransferKind::kStream ? context.options.stream_size
                                                                       : context.options.dataset_size)} {
  if (kind == TransferKind::kDataset) return;
  for (Machine& machine : context.receivers) consumers.emplace_back(machine, kName, contents, take_over_offsets);
}

StandbyWorkload::StandbyWorkload(const WorkloadContext& context, uint32_t host_index,
                                 std::shared_ptr<StandbyFleet> fleet)
    : Workload(context, fleet->kind, kName, host_index), host_index_(host_index), fleet_(std::move(fleet)) {
  if (context.options.policy.max_ejected_count > 1 && context.random.draw_boolean(0.3))
    ejection_time_ = TimePoint(context.random.draw_duration(1s, 20s));
  if (fleet_->kind == TransferKind::kStream) return;
  FileSystem& file_system = get_sender_machine().file_system;
  const Path path = kSourcePath;
  create_directories(file_system, path.parent_path());
  replace_file(file_system, path, fleet_->contents[0]);
  file_system.set_modification_time(path, 1);
  file_system.sync_paths({&path, 1});
}

std::string StandbyWorkload::describe_pending_work() {
  if (has_lost_half_of_disks()) return "";
  if (!has_exited_) return fmt::format("standby {} has not exited; {}", host_index_, describe_receiver(0));
  for (MemberIndex member = 0; member < fleet_->delivery.size(); ++member) {
    Machine& machine = context_.receivers[member];
    if (fleet_->kind == TransferKind::kStream) {
      if (fleet_->consumers[member].has_finished() || fleet_->delivery[member].is_ejected() ||
          machine.get_data_loss_count() > 0)
        continue;
      return fmt::format("the reader is at offset {} on {}", fleet_->consumers[member].get_offset(),
                         describe_receiver(member));
    }
    const auto version = Catalog(machine.file_system, kDataDirectory).find_usable_version(kName, kLabel);
    if (!version || read_file(machine.file_system, version->directory / "file") != fleet_->contents[0])
      return "the delivered version is missing at " + describe_receiver(member);
  }
  return "";
}

bool StandbyWorkload::is_leader() const { return node_ != nullptr && node_->get_process<LeaderProcess>() != nullptr; }

SenderTransfer<SenderSource> StandbyWorkload::open_transfer(SenderStore& state, const TransferRequest& request) {
  if (fleet_->kind == TransferKind::kDataset) {
    auto transfer = open_dataset_transfer(state, request, {kSourcePath, kLabel});
    transfer.source->start_production(state.get_transfer()->list_base_ids());
    return upcast_transfer(std::move(transfer));
  }
  const std::optional<uint64_t> replay_offset = find_replay_offset(state);
  auto transfer = open_stream_transfer(state, request, {context_.options.stream_buffer_size, replay_offset, true});
  input_offset_ = replay_offset.value_or(transfer.source->get_spooled_offset());
  return upcast_transfer(std::move(transfer));
}

TimePoint StandbyWorkload::poll_source(SenderSource& source, TimePoint now) {
  auto& stream = static_cast<StreamSource&>(source);
  const ByteView content = fleet_->contents[0];
  const uint64_t interval_count = context_.cluster.get_time().time_since_epoch() / kProducerInterval;
  const uint64_t produced_size = std::min<uint64_t>(
      content.size(), interval_count * context_.options.stream_rate.get_byte_count(kProducerInterval));
  if (input_offset_ && *input_offset_ < produced_size)
    *input_offset_ += stream.append(content.first(produced_size).subspan(*input_offset_));
  if (input_offset_ == content.size()) {
    input_offset_.reset();
    stream.finish();
  }
  return std::min(stream.poll(now), now + kProducerInterval);
}

void StandbyWorkload::start_sender() {
  StandbyCommand::Inputs inputs{.kind = fleet_->kind,
                                .name = kName,
                                .version = fleet_->kind == TransferKind::kDataset ? kLabel : "",
                                .candidate_id = context_.random.draw_bits() | 1};
  MemoryFileSystem image(get_sender_machine().file_system);  // A copy has no read errors.
  for (const SenderStateSummary& state : list_sender_states(image, kStateDirectory))
    inputs.stored_transfer_id = state.record.identity.id;
  command_.emplace(std::move(inputs));
  start_monitor();
}

void StandbyWorkload::start_monitor() {
  next_step_ = nullptr;
  node_ = &get_sender_machine().get_node();
  get_sender_machine().start_process<MonitorProcess>(*this);
}

void StandbyWorkload::follow_decision(const StandbyDecision& decision) {
  Machine& machine = get_sender_machine();
  machine.get_node().write_log(
      LogLevel::kInfo, fmt::format("standby action {} {}", static_cast<int>(decision.action), decision.failure));
  if (decision.starts_run()) {
    if (!machine.start_process<LeaderProcess>(*this, decision)) delay_next_run(kRestartDelay);
  } else if (decision.action == StandbyAction::kReportOwnFailure) {
    delay_next_run(kRestartDelay);
  } else if (decision.latest && decision.latest->phase == TransferPhase::kConcluded) {
    has_exited_ = true;
  } else if (!has_lost_half_of_disks()) {
    throw Violation("standby: host {} has given up an unfinished command: {}", host_index_, decision.failure);
  }
}

void StandbyWorkload::run_applications() {
  if (host_index_ == 0) run_readers();
  Node& node = get_sender_machine().get_node();
  if (!next_step_ || !node.is_started() || node.is_paused()) return;
  node.kill();
  std::exchange(next_step_, nullptr)();
}

void StandbyWorkload::check_confirmations(const SenderSession& session) {
  const Announcement& run = session.get_announcement();
  const Offset confirmed_end = session.get_progress().confirmed_end;
  const Offset begin = run.take_overs.empty() ? 0 : run.take_overs.back().offset;
  if (confirmed_end <= begin || std::ranges::any_of(context_.receivers, &Machine::get_data_loss_count)) return;
  if (std::exchange(fleet_->confirmed_transfer, run.transfer.id).value_or(run.transfer.id) != run.transfer.id)
    throw Violation("standby: two streams have confirmed bytes");
  StandbyFleet::Branch& branch = fleet_->branches[run.get_branch_generation()];
  branch = {begin, std::max(branch.confirmed_end, confirmed_end)};
  Offset earlier_end = 0;
  for (const auto& [generation, later] : fleet_->branches) {
    if (later.begin < earlier_end) {
      throw Violation("standby: term {} has confirmed bytes from offset {} on, and an earlier one up to {}",
                      generation / kTermSize, later.begin, earlier_end);
    }
    earlier_end = later.confirmed_end;
  }
}

void StandbyWorkload::record_delivery(const SenderSession& session) {
  fleet_->delivery = session.get_members();
  has_exited_ = true;
  if (!fleet_->ejected_member || has_lost_half_of_disks() || fleet_->delivery[*fleet_->ejected_member].is_ejected())
    return;
  throw Violation("standby: host {} has dropped the operator's ejection of member {}", host_index_,
                  *fleet_->ejected_member);
}

void StandbyWorkload::run_readers() {
  for (MemberIndex member = 0; member < fleet_->consumers.size(); ++member) {
    if (!context_.random.draw_boolean(0.05) || has_lost_half_of_disks()) continue;
    Machine& machine = context_.receivers[member];
    const std::optional<TransferSnapshot> snapshot = find_snapshot(member);
    if (!snapshot) continue;
    // A failed start may have recorded another transfer of this name, so an offset alone is ambiguous.
    fleet_->consumers[member].select_transfer(snapshot->announcement.transfer.id);
    fleet_->consumers[member].read_available_bytes();
    const std::optional<ReplicaFailure>& failure = snapshot->replica.failure;
    if (!machine.can_run_applications() || !failure || failure->reason != EjectionReason::kVersionConflict) continue;
    if (machine.unhealthy_until == kInfinitePast)
      throw Violation("fork: {} is on another branch", describe_receiver(member));
    machine.replace_disk({});
    machine.start();
  }
}

bool StandbyWorkload::has_lost_half_of_disks() const {
  return 2 * static_cast<size_t>(std::ranges::count_if(context_.receivers, &Machine::get_data_loss_count)) >=
         context_.receivers.size();
}

}  // namespace treecast::sim
