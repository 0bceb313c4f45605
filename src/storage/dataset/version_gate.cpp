#include "storage/dataset/version_gate.h"

#include "storage/dataset/boot_id.h"
#include "storage/dataset/tree_snapshot.h"

namespace treecast {

GateCheck check_gate(FileSystem& file_system, const Path& data_directory, const PublishedVersion& version) {
  const TransferIdentity& transfer = version.record.transfer;
  GateCheck check{.needs_rehash = !is_verified_since_boot(file_system, {data_directory, transfer.name}, transfer.id)};
  check.changed_path = TreeSnapshot::find_changed_path(file_system, data_directory, version, &check.needs_rehash);
  // Meanwhile the version may have been marked as damaged, or published again with another log and snapshot.
  const std::optional<PublishedVersion> latest =
      Catalog(file_system, data_directory)
          .find_usable_version(transfer.name, transfer.version, version.record.checksum);
  if (!latest) return {check.changed_path.value_or(version.directory)};
  return latest->record.transfer.id == transfer.id ? check : check_gate(file_system, data_directory, *latest);
}

}  // namespace treecast
