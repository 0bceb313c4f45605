#pragma once

#include <filesystem>

#include "storage/dataset/catalog.h"
#include "storage/dataset/dataset_layout.h"
#include "treecast/data_directory.h"
#include "wire/announcement.h"

namespace treecast {

/// Returns the current transfer of this kind and name, from the running receiver or else from its stored status.
std::optional<TransferStatus> find_transfer_status(const std::filesystem::path& data_directory, TransferKind kind,
                                                   const std::string& name);
/// True if a receiver answers, and is hashing its versions again.
bool is_receiver_rehashing(const std::filesystem::path& data_directory);
/// Explains why find_transfer_status() has found nothing.
std::string describe_missing_transfer(const std::filesystem::path& data_directory, TransferKind kind);

/// False if this user may not read every file of the version, and therefore not its frame file either.
bool can_read_digests(const DatasetLayout& layout, TransferId transfer_id);

/// Throws UsageError if this user may not read the spool of the stream `name`.
void require_spool_access(const Path& data_directory, const std::string& name);

/// Throws UsageError unless `query.checksum` is unset or has 64 hexadecimal digits.
std::optional<Digest> parse_checksum(const DatasetQuery& query);
/// The newest version that `query` selects, usable or not.
std::optional<PublishedVersion> find_queried_version(const Catalog& catalog, const DatasetQuery& query);
/// For example "dataset grch38 version v1".
std::string describe_query(const DatasetQuery& query);

}  // namespace treecast
