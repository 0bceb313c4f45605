#include "sim/fuzz/command_process.h"

#include "protocol/sender/withdrawal_session.h"
#include "storage/dataset/catalog.h"
#include "storage/fs/file_operations.h"
#include "storage/source/dataset_transfer.h"
#include "storage/source/rollback_transfer.h"
#include "storage/source/source_history.h"

namespace treecast::sim {
namespace {

constexpr Duration kReloadTimeout = 10s;
constexpr char kRecordFileName[] = "desired-state";

StoredSenderRecord load_desired_state(const SenderStore& state) {
  return load_record<StoredSenderRecord>(state.get_file_system(), state.get_directory() / kRecordFileName)
      .value_or(StoredSenderRecord{{state.get_kind(), state.get_name()}});
}

}  // namespace

CommandProcess::CommandProcess(Node& node, World& world, Machine& machine, Command command, const Path& source_path)
    : node_(node),
      world_(world),
      command_(std::move(command)),
      executors_(node, machine),
      state_(machine.file_system, kStateDirectory, TransferKind::kDataset, kDatasetName),
      quorum_(node.get_environment(), {.stored = load_desired_state(state_),
                                       .topology = build_topology(command_.roster),
                                       .signer = signer_,
                                       .earlier_keys = world.get_cluster().list_earlier_keys(),
                                       .is_forced = command_.forces_roster,
                                       .eject_after = world.get_options().policy.eject_after,
                                       .start_time = start_time_}),
      transfer_(open_transfer(source_path)),
      wall_time_us_(machine.get_wall_time()),
      clock_survey_(node.get_environment(), quorum_.get_whole_roster(), 0, start_time_, wall_time_us_,
                    [](const Address&) { return false; }) {}

void CommandProcess::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (!operation_) return clock_survey_.handle_message(message, now);
  if (!is_finished()) operation_->handle_message(message, source_address, now);
}

TimePoint CommandProcess::poll(TimePoint now) {
  if (is_finished()) return kInfiniteFuture;
  if (!operation_) {
    PollTimer timer(now);
    has_read_clocks_ = has_read_clocks_ || clock_survey_.poll(timer);
    return timer.get_next_deadline();
  }
  if (reloaded_roster_ && !operation_->get_verdict()) poll_reload(now);
  const TimePoint deadline = operation_->poll(now);
  operation_->take_events();
  if (const std::optional<uint64_t> generation = operation_->get_retry_generation()) {
    start_operation(*generation);
    return now;
  }
  if (quorum_.is_roster_final() && quorum_.get_state().list_voting_rosters() != stored_rosters_) save_desired_state();
  return std::min(deadline, now + 200ms);
}

void CommandProcess::start_first_operation() {
  start_operation(
      select_generation_floor(wall_time_us_, clock_survey_.compute_start_time_us(), state_.load_generation()));
  node_.schedule(node_.get_virtual_time(), [] {});  // Causes a poll.
}

void CommandProcess::cancel() {
  if (session_ && !session_->get_verdict()) session_->cancel(node_.get_local_time());
}

bool CommandProcess::request_reload(NodeSet roster) {
  if (!session_ || reloaded_roster_ || roster == command_.roster) return false;
  if ((roster & command_.selection.value_or(roster)).none()) return false;
  quorum_.set_roster(build_topology(roster));
  reloaded_roster_ = roster;
  reload_deadline_ = node_.get_local_time() + kReloadTimeout;
  return true;
}

void CommandProcess::store_outcome() {
  const Verdict& verdict = *operation_->get_verdict();
  if (verdict.is_usage_error && !session_) return;
  save_desired_state();
  if (command_.kind == CommandKind::kRevoke) {
    for (const LabelEntry& entry : quorum_.get_state().labels) {
      if (entry.is_revocation() && entry.label == command_.label) save_conflicting_binding(state_, entry.label, entry);
    }
    return;
  }
  if (verdict.superseding_generation) state_.advance_generation(*verdict.superseding_generation);
  if (command_.kind == CommandKind::kRetire && !operation_->has_written_withdrawal()) return;
  if (command_.kind == CommandKind::kRetire) state_.begin_transfer({.identity = transfer_.identity});
  if (verdict.is_delivered) {
    state_.record_outcome(TransferOutcome::kDelivered, command_.get_targets() != command_.roster);
  } else if (verdict.conflicting_binding) {
    record_label_conflict(state_, *verdict.conflicting_binding);
  } else if (verdict.is_state_stale) {
    state_.record_outcome(TransferOutcome::kCancelled);
  }
}

std::optional<CommandResult> CommandProcess::get_result() const {
  if (!operation_) return std::nullopt;
  const std::optional<Verdict>& verdict = operation_->get_verdict();
  if (!verdict || (verdict->is_unconfirmed && !is_finished())) return std::nullopt;
  CommandResult result{verdict->is_delivered, verdict->is_usage_error, verdict->failure, command_.roster};
  const NodeMap nodes(world_.get_cluster(), *topology_);
  for (MemberIndex member = 0; member < operation_->get_members().size(); ++member) {
    const MemberRecord& record = operation_->get_members()[member];
    result.confirmed_nodes[nodes.get_node(member)] = record.published_time && !record.is_ejected();
  }
  result.confirmed_nodes &= command_.get_targets();
  result.generation = generation_;
  result.has_announced_delivery = has_announced_delivery();
  return result;
}

bool CommandProcess::has_announced_delivery() const {
  return session_ != nullptr && session_->get_announcement().phase == TransferPhase::kConcluded;
}

SenderTransfer<SenderSource> CommandProcess::open_transfer(const Path& source_path) {
  if (!command_.is_publication()) return {.identity = {.name = kDatasetName, .version = command_.label}};
  const TransferRequest request{executors_.get_executors(), signer_, node_.get_random().draw_bits(),
                                world_.get_options().frames, world_.get_cluster().list_earlier_keys()};
  if (command_.kind == CommandKind::kRollback) {
    return upcast_transfer(open_rollback_transfer(state_, request, command_.label, std::nullopt));
  }
  const auto version = command_.has_generated_label ? std::nullopt : std::optional(command_.label);
  auto transfer = open_dataset_transfer(state_, request, {source_path, version, command_.label});
  transfer.source->start_production(state_.get_transfer()->list_base_ids());
  return upcast_transfer(std::move(transfer));
}

void CommandProcess::start_operation(uint64_t generation_floor,
                                     const std::optional<SenderSession::Handover>& handover) {
  const Cluster& cluster = world_.get_cluster();
  const uint64_t generation = generation_ = state_.advance_generation(generation_floor);
  SenderPolicy policy = world_.get_options().policy;
  policy.max_ejected_count = command_.get_targets().count() - 1;
  policy.allows_revoked_contents = command_.allows_revoked || command_.kind == CommandKind::kRollback;
  policy.find_sent_contents = [this](const std::string& label) {
    const SentLabel sent =
        load_sent_label(state_.get_file_system(), state_.get_directory(), label).value_or(SentLabel{});
    return LabelBinding{.checksum = sent.checksum, .content_hashes = sent.content_hashes};
  };
  const NodeSet suppliers = find_suppliers();
  operation_.reset();
  topology_ = build_topology(command_.get_targets() | suppliers);
  if (!command_.is_publication()) {
    const bool is_known_locally =
        command_.label.empty()
            ? state_.get_transfer().has_value()
            : load_sent_label(state_.get_file_system(), state_.get_directory(), command_.label).has_value();
    operation_ = std::make_unique<WithdrawalSession>(
        node_.get_environment(),
        WithdrawalSession::Inputs{command_.label, generation, policy, topology_, signer_, quorum_, is_known_locally},
        node_.get_local_time());
    return;
  }
  Announcement announcement = world_.get_options().announcement;
  announcement.transfer = transfer_.identity;
  announcement.generation = generation;
  announcement.log_key = transfer_.log_key;
  announcement.is_label_reused = transfer_.is_label_reused;
  announcement.requires_label_vote = true;
  announcement.scope = command_.selection ? TransferScope::kPartial : TransferScope::kFleet;
  const NodeMap nodes(cluster, *topology_);
  for (MemberIndex member = 0; member < topology_->roster.members.size(); ++member) {
    if (suppliers[nodes.get_node(member)]) announcement.suppliers.insert_value(member);
  }
  auto session = std::make_unique<SenderSession>(
      node_.get_environment(),
      SenderSession::Inputs{cluster.complete_announcement(announcement, node_), policy, topology_, signer_,
                            *transfer_.source, *transfer_.journal, quorum_, transfer_.known_binding},
      node_.get_local_time(), handover);
  session_ = session.get();
  operation_ = std::move(session);
}

void CommandProcess::poll_reload(TimePoint now) {
  if (!quorum_.is_roster_final()) {
    if (now < reload_deadline_) return;
    quorum_.set_roster(build_topology(command_.roster));
    reloaded_roster_.reset();
  } else if (const std::optional<SenderSession::Handover> handover = session_->prepare_handover()) {
    command_.roster = *std::exchange(reloaded_roster_, std::nullopt);
    start_operation(0, handover);
  }
}

void CommandProcess::save_desired_state() {
  stored_rosters_ = quorum_.get_state().list_voting_rosters();
  save_record(state_.get_file_system(), state_.get_directory() / kRecordFileName,
              quorum_.get_record().build_stored_record());
}

NodeSet CommandProcess::find_suppliers() const {
  NodeSet nodes = command_.kind == CommandKind::kRollback ? command_.roster & ~command_.get_targets() : NodeSet();
  for (size_t node = 0; node < nodes.size(); ++node) {
    nodes[node] = nodes[node] && world_.get_receiver(node).can_run_applications() &&
                  Catalog(world_.get_receiver(node).file_system, kDataDirectory)
                      .find_usable_version(kDatasetName, command_.label);
  }
  return nodes;
}

std::shared_ptr<const Topology> CommandProcess::build_topology(NodeSet nodes) const {
  RangeSet omitted_nodes;
  for (size_t node = 0; node < nodes.size(); ++node) {
    if (!nodes[node]) omitted_nodes.insert_value(node);
  }
  return build_subset_topology(world_.get_cluster(), omitted_nodes);
}

}  // namespace treecast::sim
