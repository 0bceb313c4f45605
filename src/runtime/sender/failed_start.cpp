#include "runtime/sender/failed_start.h"

#include "protocol/generation.h"
#include "runtime/log.h"
#include "runtime/naming.h"
#include "runtime/node/counter_table.h"
#include "runtime/report_signature.h"
#include "runtime/sender/scope_check.h"
#include "runtime/sender/send_archive.h"
#include "runtime/system_errors.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/state_directory.h"

namespace treecast {
namespace {

/// Does nothing without RunDescription::version, or if that label has a record. A failure is only logged.
void record_first_attempt(const SenderOptions& options, const RunDescription& run,
                          std::chrono::system_clock::time_point start_time) try {
  if (!options.is_repeated_on_failure || run.version.empty() || run.operation == "revoke") return;
  SendArchive archive(options.state_directory.empty() ? get_default_state_directory() : options.state_directory,
                      run.kind, run.name);
  if (archive.load_first_attempt(run.version)) return;
  const auto wall_time_us = static_cast<uint64_t>(start_time.time_since_epoch() / 1us);
  archive.save_first_attempt(run.version, raise_generation(wall_time_us, archive.get_store().load_generation()),
                             wall_time_us);
} catch (const Error& error) {
  write_log(LogSeverity::kDebug, error.what());  // The run itself fails for the same reason.
}

}  // namespace

SendConfiguration resolve_first_configuration(const SenderOptions& options, const RunDescription& run) {
  const auto start_time = std::chrono::system_clock::now();
  SendConfiguration configuration;
  try {
    configuration = convert_system_errors([&] { return resolve_send_configuration(options); });
  } catch (const UsageError&) {
    throw;
  } catch (const Error&) {
    record_first_attempt(options, run, start_time);
    throw;
  }
  apply_key_scopes(configuration, run.name);
  record_first_attempt(options, run, configuration.start_wall_time);
  return configuration;
}

SendReport build_report_without_run(const SendConfiguration& configuration, const RunDescription& run,
                                    std::chrono::system_clock::time_point start_time) {
  const auto now = std::chrono::system_clock::now();
  SendReport report{.kind = get_kind_name(run.kind),
                    .dataset = run.name,
                    .version = run.version,
                    .started_at = format_timestamp(start_time),
                    .finished_at = format_timestamp(now),
                    .duration_s = to_seconds(now - start_time),
                    .counters = collect_counters({}, {}, {}),
                    .operation = run.operation};
  const Roster& roster = configuration.whole_topology->roster;
  for (const MemberIndex index : roster.members_by_name) {
    const std::string& name = roster.members[index].name;
    (configuration.topology->roster.find_member(name) ? report.unconfirmed : report.not_selected).push_back(name);
  }
  return report;
}

void write_report_file(const std::filesystem::path& path, const std::string& text) try {
  if (!path.empty()) replace_file(get_posix_file_system(), path, as_bytes(text));
} catch (const Error& error) {
  write_log(LogSeverity::kError, std::string("cannot write --report: ") + error.what());
  std::error_code ignored_error;
  std::filesystem::remove(path, ignored_error);
}

void record_failed_start(const SendConfiguration& configuration, const RunDescription& run,
                         std::chrono::system_clock::time_point start_time, const std::string& failure) {
  SendReport report = build_report_without_run(configuration, run, start_time);
  report.error = failure;
  try {
    SendArchive(configuration.state_directory, run.kind, run.name)
        .save_failed_start(report, static_cast<uint64_t>(start_time.time_since_epoch() / 1us));
  } catch (const Error& error) {
    write_log(LogSeverity::kDebug, error.what());  // Usually `failure` itself, such as another sender's lock.
  }
  write_report_file(configuration.report_file, sign_report(report, Signer(configuration.key.signing_seed)) + "\n");
}

}  // namespace treecast
