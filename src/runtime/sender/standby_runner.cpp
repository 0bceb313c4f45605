#include "runtime/sender/standby_runner.h"

#include <fmt/format.h>

#include <thread>
#include <utility>

#include "crypto/random.h"
#include "protocol/standby/standby_monitor.h"
#include "runtime/log.h"
#include "runtime/naming.h"
#include "runtime/node/counter_table.h"
#include "runtime/node/neighbour_budget.h"
#include "runtime/node/node_runtime.h"
#include "runtime/report_signature.h"
#include "runtime/sender/scope_check.h"
#include "runtime/system_errors.h"
#include "storage/fs/posix_file_system.h"
#include "storage/source/sender_state.h"

namespace treecast {
namespace {

/// Runs a StandbyMonitor on the socket that the run uses afterwards, so that it needs no other firewall rule.
class MonitorNode final : private PacketSink {
 public:
  MonitorNode(const SendConfiguration& configuration, StandbyCommand& command)
      : signer_(configuration.key.signing_seed),
        runtime_(configuration.endpoint, {derive_receiver_key(configuration.key)}, *this,
                 std::make_shared<Identity>(Signer(configuration.key.signing_seed))),
        monitor_(runtime_.get_environment(), command,
                 {{{{command.get_inputs().kind, command.get_inputs().name}},
                   configuration.whole_topology,
                   signer_,
                   configuration.earlier_keys,
                   /*is_forced=*/false,
                   configuration.announcement.dscp,
                   find_neighbour_budget},
                  configuration.topology,
                  configuration.policy.eject_after},
                 TimePoint::clock::now()) {}

  /// Returns nullopt after either event, and at `deadline`.
  std::optional<StandbyDecision> wait_for_decision(const StopEvent& stop_event, const ReloadEvent& reload_event,
                                                   TimePoint deadline) {
    std::optional<StandbyDecision> decision;
    reload_event.watch(runtime_.get_loop(), [this] { needs_reload_ = true; });
    runtime_.run_until(stop_event, [&](TimePoint now) {
      PollTimer timer(now);
      if (!decision) decision = monitor_.poll(timer);
      return decision || needs_reload_ || timer.is_due(deadline) ? std::nullopt
                                                                 : std::optional(timer.get_next_deadline());
    });
    reload_event.unwatch(runtime_.get_loop());
    return decision;
  }

 private:
  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    monitor_.handle_message(message, source_address, now);
  }

  const Signer signer_;
  NodeRuntime runtime_;
  StandbyMonitor monitor_;
  bool needs_reload_ = false;
};

/// Runs a LeaseRenewer on its own thread and port, because a run blocks while it scans its source or its spool.
class RenewalThread {
 public:
  RenewalThread(const SendConfiguration& configuration, const LeaderQuery& query)
      : thread_(&RenewalThread::renew_leases, this, configuration, query) {}
  ~RenewalThread() { stop(); }

  void stop() {
    if (!stop_event_.is_set()) stop_event_.set();
  }

 private:
  void renew_leases(SendConfiguration configuration, const LeaderQuery& query) const try {
    configuration.endpoint.listen_address.port = 0;
    PacketSink sink;
    NodeRuntime runtime({configuration.endpoint.listen_address}, {derive_receiver_key(configuration.key)}, sink);
    runtime.get_forwarding().add_roster(RosterView::from_command(*configuration.whole_topology));
    const Roster& roster = configuration.topology->roster;
    LeaseRenewer renewer(runtime.get_environment(), roster, query, find_neighbour_budget(roster),
                         TimePoint::clock::now());
    runtime.run_until(stop_event_, [&](TimePoint now) {
      PollTimer timer(now);
      renewer.poll(timer);
      return std::optional(timer.get_next_deadline());
    });
  } catch (const std::exception& error) {
    write_log(LogSeverity::kWarning, fmt::format("cannot renew the standby's leases: {}", error.what()));
  }

  StopEvent stop_event_;
  std::jthread thread_;
};

SendConfiguration resolve_standby_configuration(const SenderOptions& options, const RunDescription& description) {
  if (options.forces_roster) {
    throw UsageError(
        "--standby excludes --force-roster, which may give up confirmed data; run it once with --no-standby");
  }
  check_label("name", description.name);
  if (!description.version.empty()) check_label("version", description.version);
  return resolve_first_configuration(options, description);
}

std::string describe_start(const StandbyDecision& decision) {
  if (decision.action == StandbyAction::kStart) return "no other host leads this command, so this one does";
  return fmt::format("a majority of the members has lost the leader at {}; taking over",
                     decision.latest.value().sender_address.to_string());
}

}  // namespace

StandbyRunner::StandbyRunner(const SenderOptions& options, RunDescription description, const StopEvent& stop_event,
                             const ReloadEvent& reload_event)
    : options_(options),
      description_(std::move(description)),
      stop_event_(stop_event),
      reload_event_(reload_event),
      configuration_(resolve_standby_configuration(options, description_)) {}

SendReport StandbyRunner::run_command(const StreamInput* stream, const RunFunction& run) {
  StandbyCommand command(describe_command(stream));
  std::optional<SendReport> report;
  while (true) {
    const std::optional<StandbyDecision> decision = wait_for_decision(command);
    if (decision && decision->action == StandbyAction::kReportOwnFailure) return report.value();
    if (!decision || !decision->starts_run()) return finish_without_run(decision);
    write_log(LogSeverity::kInfo, fmt::format("{}: standby: {}", description_.name, describe_start(*decision)));
    LeaderRun leader_run{*decision};
    std::optional<SendReport> run_report = start_run(command, leader_run, run);
    if (!run_report) continue;
    report = std::move(run_report);
    if (!command.record_run(*decision, leader_run.outcome)) return *report;
    if (report->error)
      write_log(LogSeverity::kWarning, fmt::format("{}; this host is a standby again", *report->error));
  }
}

StandbyCommand::Inputs StandbyRunner::describe_command(const StreamInput* stream) const {
  StandbyCommand::Inputs inputs{.kind = description_.kind,
                                .name = description_.name,
                                .version = description_.version,
                                .candidate_id = generate_random<uint64_t>() | 1,
                                .dscp = configuration_.announcement.dscp};
  if (!options_.selectors.empty()) inputs.selection = ObjectReference::compute(configuration_.topology->encoded_roster);
  if (stream == nullptr) return inputs;
  inputs.base = stream->base;
  inputs.ends_previous = stream->ends_previous;
  for (const SenderStateSummary& state : list_sender_states(get_posix_file_system(), configuration_.state_directory)) {
    const TransferIdentity& stored = state.record.identity;
    if (stored.kind != inputs.kind || stored.name != inputs.name) continue;
    inputs.stored_transfer_id = stored.id;
    inputs.is_stored_transfer_cancelled = state.record.outcome == TransferOutcome::kCancelled;
  }
  return inputs;
}

std::optional<StandbyDecision> StandbyRunner::wait_for_decision(StandbyCommand& command) {
  const TimePoint deadline = options_.deadline ? configuration_.start_time + *options_.deadline : kInfiniteFuture;
  while (true) {
    std::optional<StandbyDecision> decision =
        MonitorNode(configuration_, command).wait_for_decision(stop_event_, reload_event_, deadline);
    if (stop_event_.is_set() || (!decision && TimePoint::clock::now() >= deadline)) return std::nullopt;
    // The files may have changed during a long wait, and a run imposes its roster on the members.
    if (!decision || decision->starts_run()) reload_configuration();
    if (decision) return decision;
  }
}

void StandbyRunner::reload_configuration() try {
  SenderOptions options = options_;
  if (options.update_rates) options.update_rates(options.max_rate, options.max_site_rate);
  SendConfiguration next = convert_system_errors([&] { return resolve_send_configuration(options); });
  apply_key_scopes(next, description_.name);
  next.start_time = configuration_.start_time;
  next.start_wall_time = configuration_.start_wall_time;
  configuration_ = std::move(next);
} catch (const Error& error) {
  write_log(LogSeverity::kWarning, fmt::format("the standby keeps its previous roster and key: {}", error.what()));
}

std::optional<SendReport> StandbyRunner::start_run(StandbyCommand& command, LeaderRun& leader_run,
                                                   const RunFunction& run) {
  RenewalThread renewal(configuration_, command.build_query());
  leader_run.stop_lease_renewal = [&renewal] { renewal.stop(); };
  SendConfiguration configuration = configuration_;
  configuration.leader_run = &leader_run;
  configuration.policy.elapsed_time = TimePoint::clock::now() - configuration.start_time;
  try {
    return run(configuration);
  } catch (const UsageError&) {
    throw;
  } catch (const Error& error) {
    if (description_.kind != TransferKind::kStream || !leader_run.is_successor()) throw;
    write_log(LogSeverity::kWarning,
              fmt::format("the take-over has failed, and this host is a standby again: {}", error.what()));
    command.record_failed_take_over();
    return std::nullopt;
  }
}

SendReport StandbyRunner::finish_without_run(const std::optional<StandbyDecision>& decision) const {
  SendReport report = build_report_without_run(configuration_, description_, configuration_.start_wall_time);
  if (!decision) {
    report.is_stopped = stop_event_.is_set();
    report.error = report.is_stopped ? "interrupted as a standby" : "--deadline passed while this host was a standby";
  } else if (decision->action == StandbyAction::kReportDelivery) {
    const Announcement& verdict = decision->latest.value();
    report.result = SendResult::kDelivered;
    report.version = verdict.transfer.version;
    report.leader = verdict.sender_address.to_string();
    if (verdict.binding) report.checksum = format_digest(verdict.binding->value.checksum);
    if (!verdict.transfer.base.empty()) report.base = verdict.transfer.base;
  } else {
    report.error = decision->failure;
    report.is_failure_permanent = decision->action == StandbyAction::kYield;
  }
  write_report_file(configuration_.report_file, sign_report(report, Signer(configuration_.key.signing_seed)) + "\n");
  return report;
}

}  // namespace treecast
