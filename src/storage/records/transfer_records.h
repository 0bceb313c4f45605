#pragma once

#include "protocol/log_store.h"
#include "storage/dataset/catalog.h"

namespace treecast {

struct ReceiverTransferRecord : StoredTransfer {
  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) { visit(announcement, notice, predecessor, neighbour_notices); }
};

/// The directory of files that name a receiver's current transfers. Functions block and throw Error. Copyable.
class TransferRecords {
 public:
  /// Creates the directory if it is missing.
  TransferRecords(FileSystem& file_system, const Path& data_directory);

  /// Omits damaged records; the transfer resumes when it is offered again.
  std::vector<StoredTransfer> load_all() const;
  /// Returns nullopt if the name has no transfer, or its record is damaged.
  std::optional<StoredTransfer> load_transfer(TransferKind kind, const std::string& name) const;
  /// True if the current transfer of this name is readable, and is another than `transfer`.
  bool has_other_transfer(const TransferIdentity& transfer) const;
  /// The rosters of the current transfers and their predecessors.
  std::vector<ObjectReference> list_rosters() const;
  /// Makes the announcement's transfer the current one of its name. Keeps the notice of the same transfer.
  void save_announcement(const Signed<Announcement>& announcement) const;
  /// Keeps the neighbours' notices of the same transfer.
  void save_transfer(const StoredTransfer& transfer) const;
  /// Has no effect unless `transfer` is the current one of its name.
  void save_neighbour_notices(const TransferIdentity& transfer, const std::vector<Signed<Notice>>& notices) const;
  /// Deletes the current transfer of this name if its generation is below `end_generation`.
  void remove_transfer(const TransferIdentity& transfer, uint64_t end_generation) const;
  /// See ReplicaStatus::predecessor. Null if the record of `transfer` is not cancelled or has no predecessor.
  std::shared_ptr<const Signed<Announcement>> load_predecessor(const TransferIdentity& transfer) const;

 private:
  /// Looks for the announcement of the current version in the record that `transfer` replaces.
  std::optional<Signed<Announcement>> find_predecessor(const TransferIdentity& transfer) const;
  Path get_path(const TransferIdentity& transfer) const;

  FileSystem& file_system_;
  Catalog catalog_;
  Path directory_;
};

}  // namespace treecast
