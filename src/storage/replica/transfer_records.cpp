#include "storage/replica/transfer_records.h"

#include "storage/fs/file_operations.h"
#include "treecast/error.h"

namespace treecast {
namespace {

struct TransferRecord : StoredTransfer {
  void visit_fields(auto& visit) { visit(announcement, notice); }
};

/// An unreadable record is treated like a damaged one, so that it cannot keep the receiver from starting.
std::optional<TransferRecord> load_transfer_record(FileSystem& file_system, const Path& path) {
  try {
    return load_record<TransferRecord>(file_system, path);
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

TransferRecords::TransferRecords(FileSystem& file_system, const Path& data_directory)
    : file_system_(file_system), directory_(data_directory / "transfers") {
  create_directories(file_system_, directory_);
}

std::vector<StoredTransfer> TransferRecords::load_all() const {
  std::vector<StoredTransfer> transfers;
  for (const std::string& file_name : file_system_.list_directory(directory_)) {
    const Path path = directory_ / file_name;
    const std::optional<TransferRecord> record = load_transfer_record(file_system_, path);
    if (record && get_path(record->announcement.value.transfer) == path) transfers.push_back(*record);
  }
  return transfers;
}

void TransferRecords::save_announcement(const Signed<Announcement>& announcement) const {
  const std::optional<TransferRecord> previous =
      load_transfer_record(file_system_, get_path(announcement.value.transfer));
  const bool is_resumed = previous && previous->announcement.value.transfer.id == announcement.value.transfer.id;
  save_transfer({announcement, is_resumed ? previous->notice : std::nullopt});
}

void TransferRecords::save_transfer(const StoredTransfer& transfer) const {
  save_record(file_system_, get_path(transfer.announcement.value.transfer), TransferRecord{transfer});
}

Path TransferRecords::get_path(const TransferIdentity& transfer) const {
  return directory_ / ((transfer.kind == TransferKind::kDataset ? "dataset-" : "stream-") + transfer.name);
}

}  // namespace treecast
