#include "runtime/sender/send_run.h"

#include <fmt/format.h>

#include "crypto/random.h"
#include "net/interface_table.h"
#include "net/route.h"
#include "protocol/state/clock_survey.h"
#include "runtime/log.h"
#include "runtime/metrics/status_page.h"
#include "runtime/naming.h"
#include "runtime/node/counter_table.h"
#include "runtime/node/neighbour_budget.h"
#include "runtime/node/network_options.h"
#include "runtime/report_signature.h"
#include "runtime/sender/failed_start.h"
#include "runtime/sender/retirement_renewal.h"
#include "runtime/sender/scope_check.h"
#include "runtime/sender/stored_roster.h"
#include "runtime/system_errors.h"
#include "storage/migration/version1_roster.h"
#include "topology/member_selector.h"

namespace treecast {
namespace {

constexpr Duration kMinLoggedClockLead = 1s;
constexpr mode_t kControlSocketMode = 0600;
/// How long a reload waits for its majorities.
constexpr Duration kReloadTimeout = 10s;

std::string_view describe_activity(const SendInput& input) {
  if (input.is_withdrawal()) return input.get_transfer().identity.is_retirement() ? "retiring" : "revoking";
  return input.get_transfer().is_resumed ? "resuming" : "sending";
}

std::vector<std::string> list_unselected_members(const SendConfiguration& configuration) {
  const Roster& roster = configuration.whole_topology->roster;
  std::vector<std::string> names;
  for (const MemberIndex index : roster.members_by_name) {
    const std::string& name = roster.members[index].name;
    if (!configuration.topology->roster.find_member(name)) names.push_back(name);
  }
  return names;
}

std::string get_event_name(MemberEvent::Kind kind, const SendInput& input) {
  constexpr std::array kEventNames{"joined", "restarted", "published", "ejected", "readmitted"};
  if (kind == MemberEvent::Kind::kPublished && input.is_withdrawal()) return input.get_operation() + "d";
  return kEventNames.at(static_cast<size_t>(kind));
}

ReleaseProber::Inputs build_prober_inputs(NodeRuntime& runtime, const SenderPolicy& policy) {
  // The answer must arrive before the member is ejected.
  return {.min_silence = std::clamp<Duration>(policy.eject_after / 2, kHeartbeatInterval, 2s),
          .generate_random = generate_random<uint64_t>,
          .find_neighbour_budget = find_neighbour_budget,
          .send_request =
              [&runtime](const InventoryMessage& request, const Address& address) {
                runtime.send_inventory_message(request, address, /*key_index=*/0);
              },
          .log_warning = [](const std::string& text) { write_log(LogSeverity::kWarning, text); }};
}

LeaderRole get_leader_role(const LeaderRun* run) {
  if (run == nullptr) return LeaderRole::kWithoutStandbys;
  return run->is_successor() ? LeaderRole::kSuccessor : LeaderRole::kFirstLeader;
}

/// Returns the text to add to the run's failure, which is empty unless the input could not be stored.
std::string drain_input(SendInput& input, NodeRuntime& runtime) try {
  runtime.run_until(StopEvent{},
                    [&](TimePoint now) { return input.drain_input(now) ? std::nullopt : std::optional(now + 5ms); });
  return "";
} catch (const Error& error) {
  return fmt::format("; the producer's last output is not spooled: {}", error.what());
}

}  // namespace

SendRun::SendRun(const SenderOptions& options, SendConfiguration configuration, TransferKind kind,
                 const std::string& name, const InputFactory& open_input, const StopEvent& stop_event,
                 const ReloadEvent& reload_event)
    : options_(options),
      configuration_(std::move(configuration)),
      signer_(configuration_.key.signing_seed),
      archive_(configuration_.state_directory, kind, name),
      runtime_(configuration_.endpoint, {derive_receiver_key(configuration_.key)}, *this),
      exchange_(runtime_, configuration_, stop_event),
      quorum_runner_(runtime_, configuration_, signer_, stop_event),
      quorum_(
          runtime_.get_environment(),
          {archive_.get_record(), apply_stored_rosters(archive_.get_record(), options, configuration_, quorum_runner_),
           signer_, configuration_.earlier_keys, options.forces_roster, configuration_.announcement.dscp,
           find_neighbour_budget, configuration_.policy.eject_after, start_time_, archive_.get_own_proposal()}),
      ejection_recorder_(quorum_, signer_, get_leader_role(configuration_.leader_run)),
      release_prober_(build_prober_inputs(runtime_, configuration_.policy)),
      forces_roster_(options.forces_roster),
      is_repeated_on_failure_(options.is_repeated_on_failure && kind == TransferKind::kDataset),
      on_blocked_input_(options.on_blocked_input),
      http_server_(configuration_.metrics_address
                       ? std::make_unique<SenderHttpServer>(*configuration_.metrics_address, archive_.get_directory())
                       : nullptr),
      input_(create_input(open_input, options, stop_event)),
      control_server_(std::in_place, runtime_.get_loop(), archive_.get_directory(), kControlSocketMode,
                      std::map<std::string, ControlHandler>{
                          {"status", std::bind_front(&SendRun::handle_status_request, this)},
                          {"trees", std::bind_front(&SendRun::handle_trees_request, this)},
                          {"reload", [this](const ControlRequest&,
                                            const ControlResponder& respond) { reloader_.request_reload(respond); }},
                          {"cancel", std::bind_front(&SendRun::handle_cancel_request, this)},
                          {"eject", std::bind_front(&SendRun::handle_eject_request, this)}}),
      status_worker_(runtime_.get_loop(), "status"),
      observer_(runtime_.get_loop(), options),
      reloader_(runtime_.get_loop(), reload_event, options, configuration_),
      announcement_(configuration_.announcement) {
  announcement_.transfer = input_->get_transfer().identity;
  announcement_.log_key = input_->get_transfer().log_key;
  announcement_.is_label_reused = input_->get_transfer().is_label_reused;
  announcement_.requires_label_vote = kind == TransferKind::kDataset;
  announcement_.scope = options.selectors.empty() ? TransferScope::kFleet : TransferScope::kPartial;
  announcement_.sender_address.port = runtime_.get_local_address().port;
  runtime_.get_environment().identity->derive_mac_keys(configuration_.whole_topology->roster.public_keys);
  elapsed_time_ = configuration_.is_input_reopened ? TimePoint::clock::now() - start_time_
                                                   : configuration_.policy.elapsed_time + exchange_.get_wait_duration();
  start_session(generation_floor_);
}

// The wall clock puts a sender that has lost its state above its earlier generations.
uint64_t SendRun::find_generation_floor() {
  const uint64_t wall_time_us = get_start_wall_time_us();
  if (const LeaderRun* run = configuration_.leader_run) {
    const SenderStore& store = archive_.get_store();
    const auto now_us = static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us);
    if (const std::optional<uint64_t> floor = run->decision.select_generation_floor(
            store.get_kind(), store.load_generation(), now_us, generate_random<uint64_t>()))
      return *floor;
  }
  if (archive_.get_store().get_kind() == TransferKind::kStream) return wall_time_us;
  // The start time has given the first run its generation, and would now be raised by a whole period.
  if (configuration_.is_input_reopened) return 0;
  const InterfaceTable interfaces;
  const auto is_local = [&](const Address& address) {
    return is_loopback_address(address) || interfaces.find_by_address(address) != nullptr;
  };
  ClockSurvey survey(runtime_.get_environment(), configuration_.whole_topology->roster,
                     configuration_.announcement.dscp, start_time_, wall_time_us, is_local);
  exchange_.run_session(survey);
  const uint64_t start_time_us = survey.compute_start_time_us();
  if (const Duration lead = std::chrono::microseconds(wall_time_us - start_time_us); lead >= kMinLoggedClockLead) {
    write_log(LogSeverity::kWarning,
              fmt::format("this host's clock is {:.0f} s ahead of the members'; their time orders this command",
                          to_seconds(lead)));
  }
  archive_.correct_first_attempt(wall_time_us - start_time_us);
  return select_generation_floor(wall_time_us, start_time_us, archive_.get_store().load_generation());
}

std::unique_ptr<SendInput> SendRun::create_input(const InputFactory& open_input, const SenderOptions& options,
                                                 const StopEvent& stop_event) {
  check_scope_at_members(exchange_, configuration_, quorum_.get_state().name);
  RetirementRenewal(exchange_, quorum_runner_, configuration_, signer_).renew_all(archive_.get_directory());
  const auto watch_scan = [&](const std::string& version) -> std::unique_ptr<InputWatchdog> {
    if (!options.on_blocked_input) return nullptr;
    return std::make_unique<InputWatchdog>(
        stop_event, options.deadline ? start_time_ + *options.deadline : kInfiniteFuture,
        [&, version] { report_blocked_scan(options, version, stop_event.is_set()); });
  };
  const TransferRequest request{
      runtime_.get_workers().get_executors(), signer_, generate_random<TransferId>(), {}, configuration_.earlier_keys};
  version1::upgrade_sender_transfer(archive_.get_store(), request, *configuration_.topology);
  auto probe_releases = [this, records = std::vector<MemberRecord>()](TimePoint now) mutable {
    records.resize(configuration_.whole_topology->roster.members.size());
    return release_prober_.poll(configuration_.whole_topology, records, now);
  };
  try {
    return open_input({runtime_.get_loop(), archive_.get_store(), history_, request, configuration_.policy.eject_after,
                       exchange_, quorum_, probe_releases, watch_scan,
                       [this] { archive_.save_desired_state(quorum_.get_record().build_stored_record()); },
                       configuration_.is_input_reopened, configuration_.leader_run});
  } catch (const UsageError& error) {
    const std::optional<std::string> note = release_prober_.describe_incompatible_members();
    if (!note) throw;
    throw UsageError(fmt::format("{}; upgrade them first. Without them, {}", *note, error.what()));
  }
}

void SendRun::report_blocked_scan(const SenderOptions& options, const std::string& version, bool is_interrupted) const {
  const TimePoint now = TimePoint::clock::now();
  const std::string cause = is_interrupted ? "interrupted" : "--deadline passed";
  SendReport report =
      build_send_report({.transfer = {.name = archive_.get_directory().filename(), .version = version},
                         .topology = configuration_.topology,
                         .start_time = start_time_,
                         .start_wall_time = start_wall_time_,
                         .time = now,
                         .verdict = Verdict{.failure = cause + " during the scan of the source", .time = now},
                         .members = std::vector<MemberRecord>(configuration_.topology->roster.members.size()),
                         .counters = collect_counters({}, {}, {}),
                         .timeline = std::make_shared<TimelineRecord>()});
  report.not_selected = list_unselected_members(configuration_);
  write_report_file(configuration_.report_file, sign_report(report, signer_) + "\n");
  options.on_blocked_input(report);
}

SendReport SendRun::run(const StopEvent& stop_event) {
  is_running_ = true;
  const TransferIdentity& transfer = announcement_.transfer;
  write_log(LogSeverity::kInfo,
            fmt::format("{} {} {}{} from {} to {} members through {}, in packets of up to {} bytes",
                        describe_activity(*input_), get_kind_name(transfer.kind), transfer.name,
                        transfer.version.empty() ? "" : " version " + transfer.version,
                        announcement_.sender_address.to_string(), configuration_.topology->roster.members.size(),
                        describe_data_path(announcement_.get_channel(), configuration_.endpoint),
                        announcement_.max_packet_size));
  Verdict verdict = run_sessions(stop_event);
  if (configuration_.leader_run) record_leader_outcome(verdict);
  if (!verdict.is_delivered) verdict.failure = input_->describe_failure(verdict.failure);
  if (const auto note = release_prober_.describe_incompatible_members(); note && !verdict.is_delivered)
    verdict.failure += "; " + *note;
  if (!verdict.is_delivered && has_written_withdrawal_) {
    verdict.failure +=
        fmt::format("; `{}` had already written its entry, which still takes effect", input_->get_operation());
  }
  const bool needs_drain = !verdict.is_delivered && !verdict.is_state_stale && (!session_ || session_->accepts_input());
  const std::string drain_failure = needs_drain ? drain_input(*input_, runtime_) : "";
  verdict.failure += drain_failure;
  SendSnapshot snapshot = take_full_snapshot();
  snapshot.verdict = verdict;
  if (verdict.is_delivered && input_->is_hashing_files()) wait_for_file_digests(snapshot, stop_event);
  const bool may_block =
      transfer.kind == TransferKind::kDataset && (!verdict.is_delivered || input_->is_hashing_files());
  const bool is_blocked =
      may_block && !runtime_.get_workers().try_stop_until(TimePoint::clock::now() + kBlockedInputTimeout);
  if (!is_blocked) runtime_.get_workers().stop();
  if (verdict.is_usage_error && input_->is_withdrawal()) {
    archive_.restore_withdrawal_status();
    control_server_.reset();
    throw UsageError(verdict.failure);
  }
  archive_.save_desired_state(quorum_.get_record().build_stored_record());

  observer_.report_progress(snapshot);
  const bool is_stopped = verdict.is_stopped && drain_failure.empty();
  SendStatus final_status = build_send_status(snapshot);
  if (is_stopped && transfer.kind == TransferKind::kStream) final_status.state = "interrupted";
  if (http_server_) http_server_->set_final_status(final_status);
  SendReport report = build_send_report(snapshot);
  report.not_selected = list_unselected_members(configuration_);
  report.files = input_->list_files();
  report.forced_roster = forces_roster_;
  report.is_stopped = is_stopped;
  if (session_) report.removed = session_->list_removed_names();
  std::erase_if(report.removed, [&](const std::string& name) {
    return configuration_.whole_topology->roster.find_member(name).has_value();
  });
  const bool is_last_run = input_->complete_report(report);
  if (transfer.kind == TransferKind::kDataset && !is_blocked) {
    // With millions of files, the source's manifest and the report's text each take hundreds of megabytes.
    session_ = nullptr;
    operation_.reset();
    input_.reset();
  }
  const std::string report_text = sign_report(report, signer_) + "\n";
  archive_.end_run(report, verdict, report_text, final_status, is_repeated_on_failure_);
  if (is_last_run) write_report_file(configuration_.report_file, report_text);
  control_server_.reset();
  observer_.wait_until_idle();
  if (is_blocked && on_blocked_input_) on_blocked_input_(report);
  if (verdict.is_usage_error) throw UsageError(verdict.failure);
  return report;
}

void SendRun::record_leader_outcome(const Verdict& verdict) const {
  configuration_.leader_run->stop_lease_renewal();
  configuration_.leader_run->outcome = LeaderOutcome::from_run(*session_, verdict);
}

// A source that hangs now can delay only the report, so a stop request or --deadline keeps the verdict.
void SendRun::wait_for_file_digests(const SendSnapshot& snapshot, const StopEvent& stop_event) {
  archive_.save_desired_state(quorum_.get_record().build_stored_record());
  archive_.record_delivery(!list_unselected_members(configuration_).empty());
  observer_.report_progress(snapshot);
  write_log(LogSeverity::kInfo, "delivered; the report waits for the files' SHA-256, which --no-file-digests omits");
  const std::optional<Duration>& timeout = configuration_.policy.deadline;
  const TimePoint deadline = timeout ? start_time_ + *timeout : kInfiniteFuture;
  runtime_.run_until(stop_event, [&](TimePoint now) -> std::optional<TimePoint> {
    if (!input_->is_hashing_files() || now >= deadline) return std::nullopt;
    return std::min(deadline, control_server_->poll(now));
  });
}

void SendRun::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (quorum_runner_.handle_message(message, source_address, now)) return;
  history_.handle_message(message, now);
  exchange_.handle_message(message, now);
  is_running_ ? operation_->handle_message(message, source_address, now)
              : quorum_.handle_message(message, source_address, now);
}

void SendRun::start_session(uint64_t generation_floor) {
  announcement_.generation = archive_.begin_run(input_->is_withdrawal(), generation_floor);
  archive_.lower_first_attempt(announcement_.transfer.version);
  if (input_->is_withdrawal()) archive_.save_withdrawal_status(input_->get_operation(), announcement_.transfer.version);
  if (input_->get_operation() == "rollback") announcement_.verification_generation = announcement_.generation;
  if (const LeaderRun* run = configuration_.leader_run; run && run->is_successor() && is_repeated_on_failure_)
    superseding_generations_ = {run->decision.latest.value().notice_floor, announcement_.generation};
  if (is_repeated_on_failure_ && !input_->is_withdrawal() && superseding_generations_.empty()) {
    const std::string& label = announcement_.transfer.version;
    // A run that raises its generation is still the first attempt.
    const std::optional<uint64_t> first = operation_ ? std::nullopt : archive_.load_first_attempt(label);
    if (first) superseding_generations_ = {*first + 1, announcement_.generation};
    if (!first) archive_.save_first_attempt(label, announcement_.generation, operation_ ? 0 : get_start_wall_time_us());
  }
  create_session(std::nullopt);
}

bool SendRun::switch_configuration(const SendConfiguration& next) {
  if (operation_->get_verdict()) throw Error("the send has already reached its verdict");
  if (!session_) throw Error("`revoke` and `retire` cannot reload their roster");
  const TimePoint now = TimePoint::clock::now();
  // A change of rates alone needs no majority.
  const bool changes_roster = next.whole_topology->encoded_roster != configuration_.whole_topology->encoded_roster;
  if (changes_roster && !reload_deadline_) {
    quorum_.set_roster(next.whole_topology);
    reload_deadline_ = now + kReloadTimeout;
  }
  const bool awaits_majority = changes_roster && !quorum_.is_roster_final();
  if (awaits_majority && now >= reload_deadline_) {
    const std::string shortfall = quorum_.describe_shortfall(quorum_.find_voters(&Vote::is_durable), "the change");
    quorum_.set_roster(configuration_.whole_topology);
    reload_deadline_.reset();
    throw Error("a roster change needs a majority of the previous roster and of the new one: " + shortfall);
  }
  const auto handover = awaits_majority ? std::nullopt : session_->prepare_handover();
  if (!handover || !eject_responders_.empty()) return false;
  reload_deadline_.reset();
  announcement_.generation = archive_.begin_run(false, 0);
  configuration_.topology = next.topology;
  configuration_.whole_topology = next.whole_topology;
  configuration_.policy = next.policy;
  configuration_.ingress_rates = next.ingress_rates;
  configuration_.announcement = next.announcement;
  create_session(handover);
  return true;
}

void SendRun::follow_address_change() {
  const std::optional<Address> address = find_new_sender_address(configuration_, announcement_.sender_address);
  if (!address || !session_) return;
  const std::optional<SenderSession::Handover> handover = session_->prepare_handover();
  if (!handover) return;
  write_log(LogSeverity::kInfo, "continuing from this host's new address " + address->to_string());
  runtime_.change_address(*address);
  announcement_.sender_address = *address;
  announcement_.generation = archive_.begin_run(false, 0);
  create_session(handover);
}

// The members that have the recorded roster may answer only after the run has begun.
void SendRun::follow_recorded_addresses() {
  const SenderRecord& record = quorum_.get_record();
  if (!session_) return;
  if (!address_record_ && std::exchange(address_revision_, record.get_revision()) != record.get_revision() &&
      !has_all_addresses(configuration_)) {
    address_record_ = record.build_stored_record();
  }
  const auto handover = address_record_ && !reload_deadline_ ? session_->prepare_handover() : std::nullopt;
  if (!handover) return;
  SendConfiguration next = configuration_;
  try {
    if (!apply_stored_addresses(*std::exchange(address_record_, std::nullopt), options_, next)) return;
  } catch (const Error& error) {
    return write_log(LogSeverity::kWarning, fmt::format("cannot use the recorded addresses: {}", error.what()));
  }
  write_log(LogSeverity::kInfo, "continuing with the recorded addresses of the members whose names do not resolve");
  announcement_.generation = archive_.begin_run(false, 0);
  configuration_.topology = next.topology;
  configuration_.whole_topology = next.whole_topology;
  quorum_.set_roster(next.whole_topology);
  create_session(handover);
}

void SendRun::create_session(const std::optional<SenderSession::Handover>& handover) {
  SenderPolicy policy = configuration_.policy;
  if (configuration_.ejects_absent_members_early) policy.absent_member_names = archive_.load_absent_member_names();
  policy.elapsed_time = elapsed_time_;
  policy.superseding_generations = superseding_generations_;
  policy.allows_revoked_contents = input_->allows_revoked_contents();
  policy.find_sent_contents = std::bind_front(&SendArchive::find_sent_contents, &archive_);
  policy.find_incompatible_release = std::bind_front(&ReleaseProber::find_incompatible_release, &release_prober_);
  const SenderTransfer<SenderSource>& transfer = input_->get_transfer();
  const std::string& label = transfer.identity.version;
  topology_ = add_suppliers();
  announce_rates(configuration_, *topology_, announcement_);
  // The majority of a take-over must include a member that has confirmed each byte. An empty membership confirms none.
  if (const auto member_count = static_cast<uint32_t>(topology_->roster.members.size());
      transfer.identity.kind == TransferKind::kStream && member_count > 1) {
    policy.max_ejected_count = std::min(policy.max_ejected_count, member_count / 2);
  }
  operation_.reset();
  if (input_->is_withdrawal()) {
    operation_ = std::make_unique<WithdrawalSession>(
        runtime_.get_environment(),
        WithdrawalSession::Inputs{label, announcement_.generation, policy, topology_, signer_, quorum_,
                                  archive_.has_sent(label)},
        TimePoint::clock::now());
    return;
  }
  auto session = std::make_unique<SenderSession>(
      runtime_.get_environment(),
      SenderSession::Inputs{announcement_, policy, topology_, signer_, *transfer.source, *transfer.journal, quorum_,
                            transfer.known_binding, transfer.is_resumed, &timeline_},
      TimePoint::clock::now(), handover);
  session_ = session.get();
  operation_ = std::move(session);
}

std::shared_ptr<const Topology> SendRun::add_suppliers() {
  announcement_.suppliers = {};
  std::vector<std::string> names = input_->list_supplier_names();
  const Roster& whole = configuration_.whole_topology->roster;
  const Roster& selected = configuration_.topology->roster;
  std::erase_if(names, [&](const std::string& name) { return selected.find_member(name) || !whole.find_member(name); });
  if (names.empty()) return configuration_.topology;
  RangeSet members;
  for (const Member& member : selected.members) members.insert_value(*whole.find_member(member.name));
  for (const std::string& name : names) members.insert_value(*whole.find_member(name));
  std::shared_ptr<const Topology> topology = restrict_topology(*configuration_.whole_topology, members);
  for (const std::string& name : names) announcement_.suppliers.insert_value(*topology->roster.find_member(name));
  return topology;
}

Verdict SendRun::run_sessions(const StopEvent& stop_event) {
  std::string failure = announcement_.transfer.kind == TransferKind::kDataset
                            ? "interrupted; the same command resumes the send"
                            : "interrupted; resume with --input-offset, at most the spooled offset that `status` shows";
  bool has_error = false;
  bool is_usage_error = false;
  try {
    const auto run_loop = [&] { runtime_.run_until(stop_event, std::bind_front(&SendRun::poll, this)); };
    convert_system_errors(run_loop);
    while (const std::optional<uint64_t> generation = operation_->get_retry_generation()) {
      const LeaderRun* run = configuration_.leader_run;
      if (run && !run->decision.may_raise_generation(announcement_.transfer.kind)) break;
      write_log(LogSeverity::kInfo,
                fmt::format("receivers hold a later generation; retrying above it, as {}", *generation));
      start_session(*generation);
      convert_system_errors(run_loop);
    }
  } catch (const Error& error) {
    failure = error.what();
    has_error = true;
    is_usage_error = dynamic_cast<const UsageError*>(&error) != nullptr;
  }
  control_server_->poll(TimePoint::clock::now());  // Writes the reply to `cancel`.
  const std::optional<Verdict>& verdict = operation_->get_verdict();
  if (verdict && !(verdict->is_delivered && verdict->is_unconfirmed)) return *verdict;
  return {
      .failure = failure, .time = TimePoint::clock::now(), .is_usage_error = is_usage_error, .is_stopped = !has_error};
}

std::optional<TimePoint> SendRun::poll(TimePoint now) {
  report_events(now);  // Their member indexes belong to the present roster.
  reloader_.poll(std::bind_front(&SendRun::switch_configuration, this));
  input_->set_hang_up(reloader_.get_hang_up(now));
  if (address_timer_.restart_if_due(now)) follow_address_change();
  follow_recorded_addresses();
  if (session_) session_->set_election_blocked(input_->is_size_check_pending());
  // The input follows the session, whose release of data makes room in a stream's buffer.
  const bool is_progress_due = progress_timer_.restart_if_due(now);
  const TimePoint deadline =
      std::min({operation_->poll(now), poll_input(is_progress_due, now), control_server_->poll(now),
                release_prober_.poll(topology_, operation_->get_members(), now)});
  PollTimer timer(now);
  if (session_) ejection_recorder_.poll(*session_, topology_->roster, timer);
  if (configuration_.leader_run && session_->is_announced()) configuration_.leader_run->stop_lease_renewal();
  archive_.save_own_proposal(quorum_.get_own_proposal());
  check_input_reopening();
  if (is_progress_due) {
    const auto& counters = runtime_.get_environment().counters;
    progress_meter_.add_sample({now, counters.data_bytes_sent, counters.reused_bytes});
    // The next run must know the roster even if this one is killed.
    if (auto rosters = quorum_.get_state().list_voting_rosters();
        quorum_.is_roster_final() && rosters != stored_rosters_) {
      archive_.save_desired_state(quorum_.get_record().build_stored_record());
      stored_rosters_ = std::move(rosters);
    }
    if (observer_.is_ready_for_progress()) observer_.report_progress(take_snapshot());
  }
  report_events(now);
  has_written_withdrawal_ |= operation_->has_written_withdrawal();
  if (cancel_responder_ && !operation_->get_verdict()->is_unconfirmed) {
    // A record in which a take-over has replaced the cancellation also counts as having stored it.
    const Announcement* latest = quorum_.get_state().find_fleet_announcement();
    const bool is_taken_over = latest != nullptr && latest->transfer.kind == TransferKind::kStream &&
                               latest->generation > announcement_.generation;
    std::exchange(cancel_responder_, {})(
        is_taken_over ? format_control_error(fmt::format("the sender at {} has taken the stream over; cancel it there",
                                                         latest->sender_address.to_string()))
                      : std::string(kEmptyControlReply));
  }
  if (cancel_responder_ && operation_->is_finished()) {
    cancel_responder_(format_control_error(
        "the send has stopped, but too few members have confirmed the cancellation, so others may still " +
        std::string(announcement_.transfer.kind == TransferKind::kStream ? "wait for the stream"
                                                                         : "publish the version") +
        "; the next command from this --state-dir passes the cancellation on"));
  }
  answer_eject_requests();
  if (operation_->is_finished()) return std::nullopt;
  return std::min({deadline, progress_timer_.get_deadline(), timer.get_next_deadline()});
}

TimePoint SendRun::poll_input(bool checks_progress, TimePoint now) {
  const bool is_push = session_ != nullptr && announcement_.transfer.kind == TransferKind::kDataset;
  if (is_push && session_->get_verdict()) return kInfiniteFuture;
  try {
    if (checks_progress && !operation_->get_verdict()) input_->check_progress(operation_->get_members(), now);
    return !session_ || session_->accepts_input() ? input_->poll(now) : kInfiniteFuture;
  } catch (const Error& error) {
    if (!is_push) throw;
    session_->fail(error.what(), now);  // It tells the members.
    return now;
  }
}

void SendRun::check_input_reopening() const {
  const auto is_ejected_by_operator = [](const MemberRecord& member) {
    return member.notice && member.notice->reason == EjectionReason::kOperator;
  };
  if (!input_->needs_reopening() || operation_->get_verdict() || reload_deadline_ || !eject_responders_.empty() ||
      std::ranges::any_of(operation_->get_members(), is_ejected_by_operator)) {
    return;
  }
  write_log(LogSeverity::kInfo, "the members have a log of this version; starting again in order to continue it");
  SendConfiguration next = configuration_;
  next.is_input_reopened = true;
  throw InputReopening(std::move(next));
}

void SendRun::report_events(TimePoint now) {
  for (const MemberEvent& event : operation_->take_events()) {
    if (announcement_.suppliers.contains_value(event.member)) continue;
    timeline_.record_event(event, now);
    const std::optional<Notice>& notice = operation_->get_members()[event.member].notice;
    const bool has_reason = event.kind == MemberEvent::Kind::kEjected && notice;
    observer_.report_event({.time = format_timestamp(std::chrono::system_clock::now()),
                            .event = get_event_name(event.kind, *input_),
                            .dataset = announcement_.transfer.name,
                            .version = announcement_.transfer.version,
                            .member = get_member_name(topology_->roster, event.member),
                            .reason = has_reason ? get_reason_name(notice->reason) : std::nullopt,
                            .elapsed_s = to_seconds(now - start_time_)});
  }
}

SendSnapshot SendRun::take_snapshot() const {
  const SenderSource& source = *input_->get_transfer().source;
  SendSnapshot snapshot{.transfer = announcement_.transfer,
                        .topology = topology_,
                        .start_time = start_time_,
                        .start_wall_time = start_wall_time_,
                        .time = TimePoint::clock::now(),
                        .content_size = input_->get_content_size(),
                        .checksum = source.get_status().final_digest,
                        .verdict = operation_->get_verdict(),
                        .progress = operation_->get_progress(),
                        .members = operation_->get_members(),
                        .counters = runtime_.get_counters(),
                        .sent_rate = progress_meter_.get_sent_rate(),
                        .buffer = input_->get_buffer(),
                        .operation = input_->get_operation(),
                        .condition_history = operation_->get_condition_history()};
  snapshot.remove_members(announcement_.suppliers);
  snapshot.remaining_s = estimate_remaining_time(snapshot.progress);
  snapshot.convert_offsets(std::bind_front(&SenderSource::get_content_offset, &source));
  return snapshot;
}

SendSnapshot SendRun::take_full_snapshot() const {
  SendSnapshot snapshot = take_snapshot();
  if (session_) snapshot.timeline = std::make_shared<TimelineRecord>(timeline_.get_record());
  return snapshot;
}

std::optional<double> SendRun::estimate_remaining_time(const SessionProgress& progress) const {
  const SenderSource& source = *input_->get_transfer().source;
  const Range pending{progress.sent_end, source.get_status().produced_end};
  if (announcement_.transfer.kind == TransferKind::kStream) return std::nullopt;
  const uint64_t reusable_size = source.get_reusable().count_values(pending);
  const uint64_t unread_size = input_->get_content_size() - source.get_content_offset(pending.end);
  return progress_meter_.estimate_remaining_time({pending.size() - reusable_size, reusable_size, unread_size},
                                                 progress.cause == RateLimitCause::kSource ? progress.rate : Rate{});
}

void SendRun::respond_in_background(std::function<std::string()> format_reply, const ControlResponder& respond) {
  const auto reply = std::make_shared<std::string>();
  status_worker_.submit([reply, format = std::move(format_reply)] { *reply = format(); },
                        [reply, respond] { respond(std::move(*reply)); });
}

void SendRun::handle_status_request(const ControlRequest&, const ControlResponder& respond) {
  respond_in_background([snapshot = take_full_snapshot()] { return format_json(build_send_status(snapshot)); },
                        respond);
}

void SendRun::handle_trees_request(const ControlRequest&, const ControlResponder& respond) {
  respond_in_background([topology = configuration_.topology] { return format_trees(*topology); }, respond);
}

void SendRun::handle_cancel_request(const ControlRequest&, const ControlResponder& respond) {
  if (operation_->get_verdict()) throw Error("the send has already reached its verdict");
  if (!session_) throw Error("`revoke` and `retire` cannot be cancelled");
  if (!session_->accepts_input())
    throw Error("the stream has not resumed: it is waiting for a majority of its members");
  // Otherwise the next run could append to a stream whose readers have seen its cancellation.
  if (announcement_.transfer.kind == TransferKind::kStream)
    archive_.get_store().record_outcome(TransferOutcome::kCancelled);
  session_->cancel(TimePoint::clock::now());
  cancel_responder_ = respond;
}

void SendRun::handle_eject_request(const ControlRequest& request, const ControlResponder& respond) {
  if (operation_->get_verdict()) throw Error("the send has already reached its verdict");
  const std::optional<MemberIndex> member = topology_->roster.find_member(request.member);
  if (!member) throw Error(fmt::format("'{}' is not in the roster", request.member));
  if (!operation_->eject_member(*member)) {
    throw Error(fmt::format("'{}' is already ejected, or its ejection would exceed --max-ejected", request.member));
  }
  eject_responders_.emplace(*member, respond);
}

// A reload waits for pending decisions, so the member indexes remain valid.
void SendRun::answer_eject_requests() {
  std::erase_if(eject_responders_, [&](const auto& entry) {
    const auto& [member, respond] = entry;
    const bool is_ejected = operation_->get_members().at(member).is_ejected();
    // The request has no effect while another decision about the member is pending, such as its readmission.
    if (!is_ejected && operation_->eject_member(member)) return false;
    const std::optional<Verdict>& verdict = operation_->get_verdict();
    const bool is_stored =
        is_ejected && ((verdict && verdict->is_delivered) ||
                       ejection_recorder_.is_ejection_stored(announcement_, topology_->roster.members[member].name));
    if (is_ejected && !is_stored && !verdict) return false;
    respond(is_stored ? std::string(kEmptyControlReply)
                      : R"({"error":"the send ended or reached --max-ejected before it stored the ejection"})");
    return true;
  });
}

}  // namespace treecast
