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
constexpr size_t kMaxDeliveredTransferCount = 8;

Path get_kind_directory(const Path& state_directory, TransferKind kind) {
  return state_directory / (kind == TransferKind::kDataset ? "datasets" : "streams");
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
  const auto stored = read_record<TransferRecord>(file_system_, directory_ / kTransferFileName);
  transfer_ = stored.value;
  // A dataset's state can be recomputed, but a stream's spool may hold the only copy of its data.
  if (stored.is_damaged && kind == TransferKind::kStream) {
    throw Error(fmt::format("the state in {:?} is damaged; remove it to start a new stream", directory_.string()));
  }
}

uint64_t SenderStore::load_generation() const {
  return load_record<GenerationRecord>(file_system_, directory_ / "generation").value_or(GenerationRecord{}).generation;
}

uint64_t SenderStore::advance_generation(uint64_t floor) {
  const uint64_t generation = floor == 0 ? load_generation() + 1 : raise_generation(floor, load_generation());
  save_record(file_system_, directory_ / "generation", GenerationRecord{generation});
  return generation;
}

void SenderStore::begin_transfer(TransferRecord record) {
  record.has_unfinished_run =
      transfer_ && transfer_->identity.id == record.identity.id && transfer_->has_unfinished_run;
  const Path transfer_directory = get_transfer_directory(directory_, record.identity.id);
  create_directories(file_system_, transfer_directory);
  save_record(file_system_, directory_ / kTransferFileName, record);
  for (const std::string& name : file_system_.list_directory(transfer_directory.parent_path())) {
    const Path path = transfer_directory.parent_path() / name;
    const auto belongs_to = [&](std::optional<TransferId> id) {
      return id && path == get_transfer_directory(directory_, *id);
    };
    if (path != transfer_directory && std::ranges::none_of(record.delivered_ids, belongs_to) &&
        !belongs_to(record.abandoned_id)) {
      remove_recursively(file_system_, path);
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

std::vector<SenderStateSummary> list_sender_states(FileSystem& file_system, const Path& state_directory) {
  std::vector<SenderStateSummary> summaries;
  for (const TransferKind kind : {TransferKind::kDataset, TransferKind::kStream}) {
    const Path kind_directory = get_kind_directory(state_directory, kind);
    for (const std::string& name : file_system.list_directory(kind_directory)) {
      const Path directory = kind_directory / name;
      const auto record = load_record<TransferRecord>(file_system, directory / kTransferFileName);
      if (!record) continue;
      summaries.push_back({directory, *record});
      for (const std::string& report : file_system.list_directory(directory / kReportDirectoryName)) {
        if (report.ends_with(".json"))
          summaries.back().report_paths.push_back(directory / kReportDirectoryName / report);
      }
    }
  }
  return summaries;
}

}  // namespace treecast
