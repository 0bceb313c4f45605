#include "storage/records/transfer_records.h"

#include "storage/fs/file_operations.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// An unreadable record is treated like a damaged one, so that it cannot keep the receiver from starting.
std::optional<ReceiverTransferRecord> load_transfer_record(FileSystem& file_system, const Path& path) {
  try {
    return load_record<ReceiverTransferRecord>(file_system, path);
  } catch (const UnknownFormatError&) {
    throw;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

TransferRecords::TransferRecords(FileSystem& file_system, const Path& data_directory)
    : file_system_(file_system), catalog_(file_system, data_directory), directory_(data_directory / "transfers") {
  create_directories(file_system_, directory_);
}

std::vector<StoredTransfer> TransferRecords::load_all() const {
  std::vector<StoredTransfer> transfers;
  for (const std::string& file_name : file_system_.list_directory(directory_)) {
    const Path path = directory_ / file_name;
    const std::optional<ReceiverTransferRecord> record = load_transfer_record(file_system_, path);
    if (record && get_path(record->announcement.value.transfer) == path) transfers.push_back(*record);
  }
  return transfers;
}

std::optional<StoredTransfer> TransferRecords::load_transfer(TransferKind kind, const std::string& name) const {
  const Path path = get_path({.kind = kind, .name = name});
  const std::optional<ReceiverTransferRecord> record = load_transfer_record(file_system_, path);
  if (!record || get_path(record->announcement.value.transfer) != path) return std::nullopt;
  return *record;
}

bool TransferRecords::has_other_transfer(const TransferIdentity& transfer) const {
  const std::optional<ReceiverTransferRecord> record = load_transfer_record(file_system_, get_path(transfer));
  return record && record->announcement.value.transfer.id != transfer.id;
}

std::vector<ObjectReference> TransferRecords::list_rosters() const {
  std::vector<ObjectReference> rosters;
  for (const std::string& file_name : file_system_.list_directory(directory_)) {
    const std::optional<ReceiverTransferRecord> record = load_transfer_record(file_system_, directory_ / file_name);
    if (record) rosters.push_back(record->announcement.value.roster);
    if (record && record->predecessor) rosters.push_back(record->predecessor->value.roster);
  }
  return rosters;
}

void TransferRecords::save_announcement(const Signed<Announcement>& announcement) const {
  const std::optional<ReceiverTransferRecord> previous =
      load_transfer_record(file_system_, get_path(announcement.value.transfer));
  const bool is_resumed = previous && previous->announcement.value.transfer.id == announcement.value.transfer.id;
  const bool keeps_notice =
      is_resumed && previous->notice && !previous->notice->value.is_void_under(announcement.value);
  save_transfer({announcement, keeps_notice ? previous->notice : std::nullopt});
}

void TransferRecords::save_transfer(const StoredTransfer& transfer) const {
  const TransferIdentity& identity = transfer.announcement.value.transfer;
  ReceiverTransferRecord record{{transfer.announcement, transfer.notice, find_predecessor(identity)}};
  const std::optional<ReceiverTransferRecord> previous = load_transfer_record(file_system_, get_path(identity));
  if (previous && previous->announcement.value.transfer.id == identity.id)
    record.neighbour_notices = previous->neighbour_notices;
  const Bytes bytes = encode_record(record);
  // A restart on a full disk must still re-verify and serve a published version.
  if (identity.kind == TransferKind::kDataset && is_valid_label(identity.version) &&
      catalog_.has_record_file(identity.name, identity.version) &&
      has_file_contents(file_system_, get_path(identity), bytes)) {
    return file_system_.sync_directory(directory_);
  }
  if (!file_system_.get_status(directory_)) create_directories(file_system_, directory_);
  replace_file(file_system_, get_path(identity), bytes);
}

void TransferRecords::save_neighbour_notices(const TransferIdentity& transfer,
                                             const std::vector<Signed<Notice>>& notices) const {
  std::optional<ReceiverTransferRecord> record = load_transfer_record(file_system_, get_path(transfer));
  if (!record || record->announcement.value.transfer.id != transfer.id) return;
  record->neighbour_notices = notices;
  save_record(file_system_, get_path(transfer), *record);
}

void TransferRecords::remove_transfer(const TransferIdentity& transfer, uint64_t end_generation) const {
  const std::optional<ReceiverTransferRecord> record = load_transfer_record(file_system_, get_path(transfer));
  if (!record || record->announcement.value.generation >= end_generation) return;
  file_system_.remove(get_path(transfer));
  file_system_.sync_directory(directory_);
}

std::shared_ptr<const Signed<Announcement>> TransferRecords::load_predecessor(const TransferIdentity& transfer) const {
  const std::optional<ReceiverTransferRecord> record = load_transfer_record(file_system_, get_path(transfer));
  if (!record || !record->predecessor || record->announcement.value.phase != TransferPhase::kCancelled) return nullptr;
  return std::make_shared<Signed<Announcement>>(*record->predecessor);
}

std::optional<Signed<Announcement>> TransferRecords::find_predecessor(const TransferIdentity& transfer) const {
  if (transfer.kind != TransferKind::kDataset) return std::nullopt;
  const std::optional<ReceiverTransferRecord> record = load_transfer_record(file_system_, get_path(transfer));
  if (!record) return std::nullopt;
  try {
    const std::optional<PublishedVersion> current = catalog_.find_version(transfer.name, std::nullopt);
    const bool is_recorded_transfer_current =
        current && current->record.transfer == record->announcement.value.transfer;
    auto candidate = is_recorded_transfer_current ? record->announcement : record->predecessor;
    if (!candidate) return std::nullopt;
    const TransferIdentity& earlier = candidate->value.transfer;
    if (earlier.id != transfer.id && catalog_.is_current(earlier.name, earlier.version) &&
        (current ? current->record.transfer.id == earlier.id : earlier.version != transfer.version)) {
      return candidate;
    }
  } catch (const Error&) {
    // An unreadable old version must not fail the transfer that replaces it.
  }
  return std::nullopt;
}

Path TransferRecords::get_path(const TransferIdentity& transfer) const { return directory_ / transfer.get_slot_name(); }

}  // namespace treecast
