#include <fmt/format.h>
#include <unistd.h>

#include "runtime/client/damage_finder.h"
#include "runtime/client/receiver_query.h"
#include "runtime/control/control_client.h"
#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/version_checker.h"
#include "storage/dataset/version_gate.h"
#include "storage/fs/io_error.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/data_directory.h"

namespace treecast {
namespace {

/// Also has a running receiver restore a deleted version.
PublishedVersion find_version(const Catalog& catalog, const DatasetQuery& query) {
  if (const std::optional<PublishedVersion> version = find_queried_version(catalog, query)) return *version;
  query_control_socket(query.data_directory, {"check_files"});
  throw Error(fmt::format("{} is not published in {}", describe_query(query), query.data_directory.string()));
}

/// Without this check, a missing permission would be reported as damage.
void require_read_access(const DatasetQuery& query, TransferId transfer_id) {
  if (can_read_digests({query.data_directory, query.name}, transfer_id)) return;
  throw Error(fmt::format("this user may not read all of {}; verify it as the receiver's user", describe_query(query)));
}

/// Returns nullopt if `version` was cleaned up or published again during the check, which looks like damage.
std::optional<std::set<Damage>> check_version(const Catalog& catalog, const DatasetQuery& query,
                                              const PublishedVersion& version) {
  const std::string& label = version.record.transfer.version;
  const std::optional<VersionHold> hold = catalog.hold_version(query.name, label, version.record.checksum);
  std::set<Damage> damage = find_damage(VersionChecker(get_posix_file_system(), query.data_directory, version));
  if (damage.empty()) return damage;
  const std::optional<PublishedVersion> latest = catalog.find_version(query.name, label);
  return latest && latest->record.transfer == version.record.transfer ? std::optional(damage) : std::nullopt;
}

/// Throws Error if the re-hash has read a file from the page cache, which says nothing about the disk.
void require_uncached_reads(const DatasetQuery& query, const PublishedVersion& version) {
  FileSystem& file_system = get_posix_file_system();
  const VersionChecker checker(file_system, query.data_directory, version);
  for (size_t index = 0; checker.get_tree() && index < checker.get_tree()->get_manifest().entries.size(); ++index) {
    const Path path = checker.get_tree()->get_path(index);
    if (checker.get_tree()->get_manifest().entries[index].size > 0 && file_system.has_pinned_pages(path)) {
      throw Error(fmt::format("cannot verify {:?}: a process has mapped it, and its file system has no direct I/O",
                              path.string()));
    }
  }
}

/// Returns the error if the gate stays open.
std::optional<std::string> close_gate(const Catalog& catalog, const DatasetQuery& query,
                                      const PublishedVersion& version) try {
  catalog.mark_damaged(query.name, version.record.transfer.version);
  return std::nullopt;
} catch (const Error& error) {
  if (check_gate(get_posix_file_system(), query.data_directory, version).changed_path) return std::nullopt;
  return error.what();
}

/// Closes the gates of `damaged` and of the versions that share its damaged storage. Returns the first error.
std::optional<std::string> close_damaged_gates(const Catalog& catalog, const DatasetQuery& query,
                                               const PublishedVersion& damaged) try {
  if (std::optional<std::string> error = close_gate(catalog, query, damaged)) return error;
  for (const PublishedVersion& version : catalog.list_versions(query.name)) {
    if (version.record.transfer == damaged.record.transfer) continue;
    const std::optional<std::set<Damage>> damage = check_version(catalog, query, version);
    if (!damage || damage->empty()) continue;
    if (std::optional<std::string> error = close_gate(catalog, query, version)) return error;
  }
  return std::nullopt;
} catch (const Error& error) {
  return error.what();
}

}  // namespace

VerificationResult verify_dataset(const DatasetQuery& query) {
  const Catalog catalog(get_posix_file_system(), query.data_directory);
  const PublishedVersion version = find_version(catalog, query);
  require_read_access(query, version.record.transfer.id);
  const std::optional<std::set<Damage>> damages = check_version(catalog, query, version);
  if (!damages) return verify_dataset(query);
  VerificationResult result{version.record.transfer.version, version.record.content_size, version.record.file_count};
  for (const Damage& damage : *damages) result.damage.push_back({damage.path, damage.description});
  if (result.damage.empty()) {
    try {
      require_uncached_reads(query, version);
    } catch (const IoError& error) {
      if (error.error_number != ENOENT) throw;  // Otherwise the intact version has just been cleaned up.
    }
    return result;
  }
  result.gate_error = close_damaged_gates(catalog, query, version);
  // The receiver re-hashes the dataset, and so closes the gates that this user could not.
  query_control_socket(query.data_directory, {"check_damage", query.name});
  return result;
}

}  // namespace treecast
