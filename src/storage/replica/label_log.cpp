#include "storage/replica/label_log.h"

#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/kept_logs.h"
#include "storage/dataset/label_register.h"
#include "storage/dataset/state_file.h"
#include "storage/dataset/version_publisher.h"
#include "storage/records/transfer_records.h"
#include "storage/replica/roster_cache.h"

namespace treecast {
namespace {

/// Names of the maximum length still fit one datagram.
constexpr size_t kMaxSelectedNameCount = 2;

std::vector<std::string> list_selected_names(FileSystem& file_system, const Path& data_directory,
                                             const TransferIdentity& version, uint64_t seed) {
  std::vector<std::string> names;
  const DesiredState state = load_intact_state_file(file_system, data_directory, version.get_slot_name());
  for (const Signed<Announcement>& entry : state.announcements) {
    if (entry.value.transfer.version != version.version || entry.value.is_fleet_wide()) continue;
    const std::optional<Roster> roster =
        decode_roster(read_file(file_system, get_roster_path(data_directory, entry.value.roster)).value_or(Bytes()));
    if (!roster || roster->members.empty()) continue;
    if (names.size() < kMaxSelectedNameCount) names.push_back(roster->members[seed % roster->members.size()].name);
  }
  return names;
}

}  // namespace

KeptLogs find_label_log(FileSystem& file_system, const Path& data_directory, const KeptLogsRequest& request,
                        uint64_t seed) {
  const TransferIdentity version{.name = request.dataset, .version = request.label.value_or("")};
  check_label("dataset", version.name);
  check_label("version", version.version);
  const std::optional<LabelState> label =
      LabelRegister(file_system, data_directory, version.name, version.version).load_state();
  KeptLogs logs;
  if (label && label->checksum.value_or(Digest{}) != Digest{}) {
    logs = find_kept_logs(file_system, data_directory, request);
    logs.is_label_bound = true;
    logs.selected_names = list_selected_names(file_system, data_directory, version, seed);
    logs.unfinished.reset();
  }
  if (logs.published) return logs;
  for (const StoredTransfer& stored : TransferRecords(file_system, data_directory).load_all()) {
    const TransferIdentity& transfer = stored.announcement.value.transfer;
    if (transfer.name != version.name || transfer.version != version.version) continue;
    const Path directory = DatasetLayout(data_directory, version.name).get_log_directory(transfer.id);
    const uint64_t size = get_frame_file_size(file_system, directory);
    if (size > 0 && !was_log_installed(file_system, directory)) logs.unfinished = {transfer, 0, size};
  }
  return logs;
}

}  // namespace treecast
