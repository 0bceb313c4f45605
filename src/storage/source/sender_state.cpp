#include "storage/source/sender_state.h"

#include <fmt/format.h>

#include "base/check.h"
#include "protocol/generation.h"
#include "storage/fs/file_operations.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr std::string_view kTransferFileName = "transfer";
constexpr std::string_view kReportDirectoryName = "reports";
/// Each of these shows that a run has begun. A revocation stores no transfer.
constexpr std::array<std::string_view, 4> kRunFileNames{kTransferFileName, kReportDirectoryName, kFinalStatusFileName,
                                                        "control.sock"};
constexpr size_t kMaxDeliveredTransferCount = 8;

Path get_kind_directory(const Path& state_directory, TransferKind kind) {
  return state_directory / (kind == TransferKind::kDataset ? "datasets" : "streams");
}

/// Leaves the files of another user, which a run as root with release 0.3.0 or earlier has created.
void remove_if_permitted(FileSystem& file_system, const Path& path) {
  try {
    remove_recursively(file_system, path);
  } catch (const IoError& error) {
    if (error.error_number != EACCES && error.error_number != EPERM) throw;
  }
}

}  // namespace

SenderStore::SenderStore(FileSystem& file_system, const Path& state_directory, TransferKind kind,
                         const std::string& name)
    : file_system_(file_system), kind_(kind), directory_(get_kind_directory(state_directory, kind) / name) {
  check_label("name", name);
  check_not_data_directory(file_system_, state_directory, kind, name);
  create_directories(file_system_, directory_);
  lock_file_ = file_system_.open_file(directory_ / "lock", OpenMode::kWritePrivate);
  if (!lock_file_->try_lock(LockMode::kExclusive)) {
    throw Error(fmt::format("another sender of {:?} is running: {:?} is locked", name, directory_.string()));
  }
  file_system_.set_mode(directory_, 0700);  // A stream's spool holds its content unencrypted.
  // A killed process may have renamed a record without syncing the directory.
  file_system_.sync_directory(directory_);
  const auto read =
      kind == TransferKind::kStream ? read_record<TransferRecord> : read_record_if_readable<TransferRecord>;
  const auto stored = read(file_system_, directory_ / kTransferFileName);
  transfer_ = stored.value;
  // A dataset's state can be recomputed, but a stream's spool may hold the only copy of its data.
  if (stored.is_damaged && kind == TransferKind::kStream) {
    throw Error(fmt::format("the state in {:?} is damaged; remove it to start a new stream", directory_.string()));
  }
}

GenerationRecord load_generation_record(FileSystem& file_system, const Path& directory) {
  return load_record_if_readable<GenerationRecord>(file_system, directory / "generation").value_or(GenerationRecord{});
}

uint64_t SenderStore::load_generation() const {
  return std::max(load_generation_record(file_system_, directory_).generation, transfer_ ? transfer_->generation : 0);
}

uint64_t SenderStore::advance_generation(uint64_t floor, bool is_transfer_run) {
  GenerationRecord record = load_generation_record(file_system_, directory_);
  if (transfer_) record.generation = std::max(record.generation, transfer_->generation);
  record.generation = floor == 0 ? record.generation + 1 : raise_generation(floor, record.generation);
  if (is_transfer_run) record.transfer_generation = record.generation;
  save_record(file_system_, directory_ / "generation", record);
  if (transfer_ && kind_ == TransferKind::kStream) {
    transfer_->generation = record.generation;
    save_record(file_system_, directory_ / kTransferFileName, *transfer_);
  }
  return record.generation;
}

void SenderStore::begin_transfer(TransferRecord record) {
  record.has_unfinished_run =
      transfer_ && transfer_->identity.id == record.identity.id && transfer_->has_unfinished_run;
  const Path transfer_directory = get_transfer_directory(directory_, record.identity.id);
  create_directories(file_system_, transfer_directory);
  if (!transfer_ || transfer_->identity.id != record.identity.id)
    file_system_.remove(directory_ / kFinalStatusFileName);
  save_record(file_system_, directory_ / kTransferFileName, record);
  for (const std::string& name : file_system_.list_directory(transfer_directory.parent_path())) {
    const Path path = transfer_directory.parent_path() / name;
    const auto belongs_to = [&](std::optional<TransferId> id) {
      return id && path == get_transfer_directory(directory_, *id);
    };
    if (path != transfer_directory && std::ranges::none_of(record.delivered_ids, belongs_to) &&
        !belongs_to(record.abandoned_id)) {
      remove_if_permitted(file_system_, path);
    }
  }
  transfer_ = std::move(record);
}

void SenderStore::record_outcome(TransferOutcome outcome, bool is_partial) {
  TREECAST_CHECK(transfer_.has_value());
  transfer_->outcome = outcome;
  transfer_->has_unfinished_run = false;
  if (outcome == TransferOutcome::kDelivered && kind_ == TransferKind::kDataset && !transfer_->is_retired()) {
    transfer_->is_delivery_partial = is_partial;
    std::vector<TransferId>& ids = transfer_->delivered_ids;
    std::erase(ids, transfer_->identity.id);
    ids.insert(ids.begin(), transfer_->identity.id);
    ids.resize(std::min(ids.size(), kMaxDeliveredTransferCount));
  }
  save_record(file_system_, directory_ / kTransferFileName, *transfer_);
}

void SenderStore::record_unfinished_run() {
  transfer_.value().has_unfinished_run = true;
  save_record(file_system_, directory_ / kTransferFileName, *transfer_);
}

void SenderStore::save_report(uint64_t generation, std::string_view text) {
  const Path report_directory = directory_ / kReportDirectoryName;
  create_directories(file_system_, report_directory);
  replace_file(file_system_, report_directory / fmt::format("{:020}.json", generation), as_bytes(text));
}

void check_not_data_directory(FileSystem& file_system, const Path& state_directory, TransferKind kind,
                              const std::string& name) {
  if (!file_system.get_status(state_directory / kReceiverLockFileName) ||
      file_system.get_status(get_kind_directory(state_directory, kind) / name / kTransferFileName)) {
    return;
  }
  throw UsageError(fmt::format("--state-dir {:?} is the --data-dir of a receiver; use separate directories",
                               state_directory.string()));
}

Path get_transfer_directory(const Path& directory, TransferId transfer_id) {
  return directory / "transfers" / fmt::format("{:016x}", transfer_id);
}

uint64_t get_report_generation(const Path& report_path) {
  return std::strtoull(report_path.stem().c_str(), nullptr, 10);
}

std::vector<SenderStateSummary> list_sender_states(FileSystem& file_system, const Path& state_directory) {
  std::vector<SenderStateSummary> summaries;
  for (const TransferKind kind : {TransferKind::kDataset, TransferKind::kStream}) {
    const Path kind_directory = get_kind_directory(state_directory, kind);
    for (const std::string& name : file_system.list_directory(kind_directory)) {
      const Path directory = kind_directory / name;
      if (!is_valid_label(name)) continue;
      const auto record = load_record_if_readable<TransferRecord>(file_system, directory / kTransferFileName);
      SenderStateSummary summary{
          directory, record.value_or(TransferRecord{{.kind = kind, .name = name}}), {}, record.has_value()};
      const auto has_file = [&](std::string_view file_name) {
        return file_system.get_status(directory / file_name).has_value();
      };
      if (!record && std::ranges::none_of(kRunFileNames, has_file)) continue;
      for (const std::string& report : file_system.list_directory(directory / kReportDirectoryName)) {
        if (report.ends_with(".json")) summary.report_paths.push_back(directory / kReportDirectoryName / report);
      }
      summaries.push_back(std::move(summary));
    }
  }
  return summaries;
}

}  // namespace treecast
