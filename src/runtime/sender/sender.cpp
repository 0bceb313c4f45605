#include "treecast/sender.h"

#include <fmt/format.h>

#include <utility>

#include "runtime/log.h"
#include "runtime/sender/failed_start.h"
#include "runtime/sender/scope_check.h"
#include "runtime/sender/send_preview.h"
#include "runtime/sender/send_run.h"
#include "runtime/system_errors.h"

namespace treecast {

struct Sender::Implementation {
  SenderOptions options;
  StopEvent stop_event;
  ReloadEvent reload_event;

  SendReport send(const RunDescription& description, const SendRun::InputFactory& open_input) const {
    const auto start_time = std::chrono::system_clock::now();
    SendConfiguration configuration;
    try {
      configuration = convert_system_errors([&] { return resolve_send_configuration(options); });
    } catch (const UsageError&) {
      throw;
    } catch (const Error&) {
      record_first_attempt(options, description, start_time);
      throw;
    }
    apply_key_scopes(configuration, description.name);
    record_first_attempt(options, description, configuration.start_wall_time);
    try {
      return run_input(description, configuration, start_time, open_input);
    } catch (const InputReopening& reopening) {
      return run_input(description, reopening.configuration, start_time, open_input);
    }
  }
  SendReport run_input(const RunDescription& description, const SendConfiguration& configuration,
                       std::chrono::system_clock::time_point start_time,
                       const SendRun::InputFactory& open_input) const {
    std::optional<SendRun> run;
    try {
      convert_system_errors([&] {
        run.emplace(options, configuration, description.kind, description.name, open_input, stop_event, reload_event);
      });
    } catch (const UsageError&) {
      throw;
    } catch (const Error& error) {
      record_failed_start(configuration, description, start_time, error.what());
      throw;
    }
    return convert_system_errors([&] { return run->run(stop_event); });
  }
  SendReport send_to_whole_roster(const RunDescription& description, const SendRun::InputFactory& open_input) const {
    if (!options.selectors.empty()) throw UsageError("--only applies to `send` and `rollback` alone");
    return send(description, open_input);
  }
};

Sender::Sender(SenderOptions options) : implementation_(new Implementation{std::move(options)}) {}
Sender::~Sender() = default;

SendReport Sender::send_dataset(const DatasetInput& input) {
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
  StreamSuccession succession;
  const auto open_input = [&](const InputContext& context) {
    const std::optional<TransferRecord>& stored = context.store.get_transfer();
    const bool is_previous = input.ends_previous && stored && stored->outcome == TransferOutcome::kUnfinished &&
                             !input.base.empty() && input.base != stored->identity.base;
    if (std::exchange(succession.is_previous, is_previous) && is_previous) {
      throw Error("the previous stream has ended, but --state-dir could not record that; repeat the command");
    }
    return open_stream_input(
        is_previous ? StreamInput{.name = input.name, .buffer_size = input.buffer_size, .only_ends = true} : input,
        succession, context);
  };
  check_stream_input(input);
  SendReport report =
      implementation_->send_to_whole_roster({TransferKind::kStream, input.name, "", "send"}, open_input);
  if (!succession.is_previous || report.result == SendResult::kFailed) return report;
  for (const ReportedEjection& member : report.ejected) {
    write_log(LogSeverity::kWarning,
              fmt::format("{} missed the previous stream's end: {}", member.name, member.reason));
    succession.missed_previous_end.push_back(member.name);
  }
  return implementation_->send_to_whole_roster({TransferKind::kStream, input.name, "", "send"}, open_input);
}

void Sender::stop() { implementation_->stop_event.set(); }
void Sender::reload_roster() { implementation_->reload_event.trigger(); }
void Sender::handle_sighup() { implementation_->reload_event.trigger_by_signal(); }

}  // namespace treecast
