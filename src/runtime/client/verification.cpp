#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <set>

#include "runtime/client/receiver_query.h"
#include "runtime/control/control_client.h"
#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/version_checker.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/data_directory.h"

namespace treecast {
namespace {

constexpr unsigned kMaxThreadCount = 8;

std::set<Damage> find_damage(const VersionChecker& checker) {
  std::atomic<size_t> next_piece_index = 0;
  const auto check_pieces = [&] {
    std::vector<Damage> damage;
    for (size_t index = next_piece_index++; index < checker.get_piece_count(); index = next_piece_index++) {
      std::ranges::copy(checker.check_piece(index), std::back_inserter(damage));
    }
    return damage;
  };
  std::vector<std::future<std::vector<Damage>>> results(
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount));
  for (auto& result : results) result = std::async(std::launch::async, check_pieces);
  results.push_back(std::async(std::launch::async, [&] { return checker.check_structure(); }));

  std::set<Damage> damage;
  for (auto& result : results) std::ranges::copy(result.get(), std::inserter(damage, damage.end()));
  return damage;
}

PublishedVersion find_version(const Catalog& catalog, const DatasetQuery& query) {
  if (const std::optional<PublishedVersion> version = find_queried_version(catalog, query)) return *version;
  throw Error(fmt::format("{} is not published in {}", describe_query(query), query.data_directory.string()));
}

/// Without this check, a missing permission would be reported as damage.
void require_read_access(const DatasetQuery& query, TransferId transfer_id) {
  const Path log_directory = DatasetLayout(query.data_directory, query.name).get_log_directory(transfer_id);
  if (euidaccess(DatasetLayout::get_frame_file_path(log_directory).c_str(), R_OK) == 0 || errno != EACCES) return;
  throw Error(fmt::format("this user may not read all of {}; verify it as the receiver's user", describe_query(query)));
}

/// Other versions may share the damaged storage.
void mark_damaged_versions(const Catalog& catalog, const DatasetQuery& query) {
  for (const PublishedVersion& version : catalog.list_versions(query.name)) {
    const std::string& label = version.record.transfer.version;
    const std::optional<VersionHold> hold = catalog.hold_version(query.name, label, version.record.checksum);
    if (hold && !find_damage(VersionChecker(get_posix_file_system(), query.data_directory, hold->version)).empty()) {
      catalog.mark_damaged(query.name, label);
    }
  }
}

}  // namespace

VerificationResult verify_dataset(const DatasetQuery& query) {
  const Catalog catalog(get_posix_file_system(), query.data_directory);
  const PublishedVersion version = find_version(catalog, query);
  require_read_access(query, version.record.transfer.id);
  VerificationResult result{version.record.transfer.version, version.record.content_size, version.record.file_count};
  // Clean-up during the check would look like damage.
  const std::optional<VersionHold> hold = catalog.hold_version(query.name, result.version, version.record.checksum);
  for (const Damage& damage : find_damage(VersionChecker(get_posix_file_system(), query.data_directory, version))) {
    result.damage.push_back({damage.path, damage.description});
  }
  if (result.damage.empty()) return result;
  try {
    catalog.mark_damaged(query.name, result.version);
    mark_damaged_versions(catalog, query);
  } catch (const Error& error) {
    result.gate_error = error.what();
    return result;
  }
  query_control_socket(query.data_directory, {"check_damage"});
  return result;
}

}  // namespace treecast
