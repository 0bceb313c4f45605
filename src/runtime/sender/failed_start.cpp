#include "runtime/sender/failed_start.h"

#include "protocol/generation.h"
#include "runtime/log.h"
#include "runtime/naming.h"
#include "runtime/node/counter_table.h"
#include "runtime/sender/send_archive.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/state_directory.h"

namespace treecast {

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

void record_failed_start(const SendConfiguration& configuration, const RunDescription& run,
                         std::chrono::system_clock::time_point start_time, const std::string& failure) {
  const auto now = std::chrono::system_clock::now();
  SendReport report{.error = failure,
                    .kind = get_kind_name(run.kind),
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
  try {
    SendArchive(configuration.state_directory, run.kind, run.name)
        .save_failed_start(report, static_cast<uint64_t>(start_time.time_since_epoch() / 1us));
  } catch (const Error& error) {
    write_log(LogSeverity::kDebug, error.what());  // Usually `failure` itself, such as another sender's lock.
  }
  if (configuration.report_file.empty()) return;
  try {
    replace_file(get_posix_file_system(), configuration.report_file, as_bytes(format_json(report) + "\n"));
  } catch (const Error& error) {
    write_log(LogSeverity::kWarning, std::string("cannot write --report: ") + error.what());
    std::error_code ignored_error;
    std::filesystem::remove(configuration.report_file, ignored_error);
  }
}

}  // namespace treecast
