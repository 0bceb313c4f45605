#include "treecast/sender.h"

#include <fmt/format.h>

#include <utility>

#include "runtime/log.h"
#include "runtime/sender/failed_start.h"
#include "runtime/sender/send_preview.h"
#include "runtime/sender/send_run.h"
#include "runtime/sender/standby_runner.h"
#include "runtime/system_errors.h"

namespace treecast {
namespace {

StreamInput describe_end_of_previous(const StreamInput& input) {
  return {.name = input.name, .buffer_size = input.buffer_size, .only_ends = true};
}

void record_missed_end(const SendReport& previous_report, StreamSuccession& succession) {
  for (const ReportedEjection& member : previous_report.ejected) {
    write_log(LogSeverity::kWarning,
              fmt::format("{} missed the previous stream's end: {}", member.name, member.reason));
    succession.missed_previous_end.push_back(member.name);
  }
}

}  // namespace

struct Sender::Implementation {
  SenderOptions options;
  StopEvent stop_event;
  ReloadEvent reload_event;

  SendReport send(const RunDescription& description, const SendRun::InputFactory& open_input) const {
    return run_with_reopening(options, description, resolve_first_configuration(options, description), open_input);
  }
  SendReport run_with_reopening(const SenderOptions& run_options, const RunDescription& description,
                                const SendConfiguration& configuration, const SendRun::InputFactory& open_input) const {
    try {
      return run_input(run_options, description, configuration, open_input);
    } catch (const InputReopening& reopening) {
      return run_input(run_options, description, reopening.configuration, open_input);
    }
  }
  SendReport run_input(const SenderOptions& run_options, const RunDescription& description,
                       const SendConfiguration& configuration, const SendRun::InputFactory& open_input) const {
    std::optional<SendRun> run;
    try {
      convert_system_errors([&] {
        run.emplace(run_options, configuration, description.kind, description.name, open_input, stop_event,
                    reload_event);
      });
    } catch (const UsageError&) {
      throw;
    } catch (const Error& error) {
      record_failed_start(configuration, description, configuration.start_wall_time, error.what());
      throw;
    }
    return convert_system_errors([&] { return run->run(stop_event); });
  }
  SendReport send_to_whole_roster(const RunDescription& description, const SendRun::InputFactory& open_input) const {
    check_no_selectors();
    return send(description, open_input);
  }
  void check_no_selectors() const {
    if (!options.selectors.empty()) throw UsageError("--only applies to `send` and `rollback` alone");
  }

  SendReport send_dataset_as_standby(const DatasetInput& input) const {
    // Otherwise the mistake would show only at the take-over.
    if (std::error_code error; !std::filesystem::exists(input.path, error) && !error)
      throw UsageError(fmt::format("the source {:?} does not exist", input.path.string()));
    SenderOptions run_options = options;
    run_options.is_repeated_on_failure = true;  // A restarted leader must not undo a later command either.
    const RunDescription description{TransferKind::kDataset, input.name, input.version, "send"};
    StandbyRunner runner(run_options, description, stop_event, reload_event);
    return runner.run_command(nullptr, [&](const SendConfiguration& configuration) {
      DatasetInput run_dataset = input;
      if (const LeaderRun& run = *configuration.leader_run; run.is_successor())
        run_dataset.version = run.decision.latest.value().transfer.version;
      return run_with_reopening(run_options, description, configuration,
                                std::bind_front(open_dataset_input, run_dataset));
    });
  }
  SendReport send_stream_as_standby(const StreamInput& input) const {
    check_no_selectors();
    const RunDescription description{TransferKind::kStream, input.name, "", "send"};
    StreamSuccession succession;
    StandbyRunner runner(options, description, stop_event, reload_event);
    return runner.run_command(&input, [&](const SendConfiguration& configuration) {
      succession.is_previous = configuration.leader_run->decision.action == StandbyAction::kEndPrevious;
      const StreamInput run_stream = succession.is_previous ? describe_end_of_previous(input) : input;
      SendReport report =
          run_input(options, description, configuration, std::bind_front(open_stream_input, run_stream, succession));
      if (succession.is_previous && report.result != SendResult::kFailed) record_missed_end(report, succession);
      return report;
    });
  }
};

Sender::Sender(SenderOptions options) : implementation_(new Implementation{std::move(options)}) {}
Sender::~Sender() = default;

SendReport Sender::send_dataset(const DatasetInput& input) {
  if (input.is_standby) return convert_system_errors([&] { return implementation_->send_dataset_as_standby(input); });
  return implementation_->send({TransferKind::kDataset, input.name, input.version, "send"},
                               std::bind_front(open_dataset_input, input));
}

SendPreview Sender::preview_dataset(const DatasetInput& input) {
  return convert_system_errors(
      [&] { return preview_push(implementation_->options, input, implementation_->stop_event); });
}

SendReport Sender::roll_back_dataset(const std::string& name, const std::string& version) {
  return implementation_->send({TransferKind::kDataset, name, version, "rollback"},
                               std::bind_front(open_rollback_input, version));
}

SendReport Sender::revoke_version(const std::string& name, const std::string& version) {
  check_label("version", version);
  return implementation_->send_to_whole_roster({TransferKind::kDataset, name, version, "revoke"},
                                               std::bind_front(open_withdrawal_input, version));
}

SendReport Sender::retire_dataset(const std::string& name) {
  return implementation_->send_to_whole_roster({TransferKind::kDataset, name, "", "retire"},
                                               std::bind_front(open_withdrawal_input, ""));
}

SendReport Sender::send_stream(const StreamInput& input) {
  check_stream_input(input);
  if (input.is_standby) return convert_system_errors([&] { return implementation_->send_stream_as_standby(input); });
  StreamSuccession succession;
  const auto open_input = [&](const InputContext& context) {
    const std::optional<TransferRecord>& stored = context.store.get_transfer();
    const bool is_previous = input.ends_previous && stored && stored->outcome == TransferOutcome::kUnfinished &&
                             !input.base.empty() && input.base != stored->identity.base;
    if (std::exchange(succession.is_previous, is_previous) && is_previous) {
      throw Error("the previous stream has ended, but --state-dir could not record that; repeat the command");
    }
    return open_stream_input(is_previous ? describe_end_of_previous(input) : input, succession, context);
  };
  SendReport report =
      implementation_->send_to_whole_roster({TransferKind::kStream, input.name, "", "send"}, open_input);
  if (!succession.is_previous || report.result == SendResult::kFailed) return report;
  record_missed_end(report, succession);
  return implementation_->send_to_whole_roster({TransferKind::kStream, input.name, "", "send"}, open_input);
}

void Sender::stop() { implementation_->stop_event.set(); }
void Sender::reload_roster() { implementation_->reload_event.trigger(); }
void Sender::handle_sighup() { implementation_->reload_event.trigger_by_signal(); }

}  // namespace treecast
