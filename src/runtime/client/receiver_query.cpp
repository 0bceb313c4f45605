#include "runtime/client/receiver_query.h"

#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/hex.hpp>

#include "runtime/control/control_client.h"
#include "runtime/naming.h"
#include "runtime/receiver/status_file.h"
#include "storage/fs/posix_file_system.h"
#include "storage/stream/spool_files.h"

namespace treecast {
namespace {

/// The stored status can be older than a publication, or than damage that `verify` found. The catalog is authoritative.
void reconcile_with_catalog(const Catalog& catalog, TransferStatus& transfer) {
  if (transfer.kind != get_kind_name(TransferKind::kDataset)) return;
  const std::optional<PublishedVersion> version = catalog.find_usable_version(transfer.name, transfer.version);
  if (version && version->is_current && transfer.state == "lost_contact") {
    transfer.state = "complete";
    transfer.durable_offset = version->record.content_size;
  } else if (!version && transfer.state == "complete") {
    transfer.state = "failed";
    transfer.detail = "the published version is damaged or missing";
    transfer.will_retry = true;
    transfer.durable_offset = 0;
  }
}

std::optional<ReceiverStatus> find_receiver_status(const std::filesystem::path& data_directory) {
  if (const auto reply = query_control_socket(data_directory, {"status"})) return parse_receiver_status(*reply);
  std::optional<ReceiverStatus> status = load_stored_status(get_posix_file_system(), data_directory);
  if (!status) return std::nullopt;
  const Catalog catalog(get_posix_file_system(), data_directory);
  for (TransferStatus& transfer : status->transfers) reconcile_with_catalog(catalog, transfer);
  return status;
}

}  // namespace

ReceiverStatus get_receiver_status(const std::filesystem::path& data_directory) {
  std::optional<ReceiverStatus> status = find_receiver_status(data_directory);
  if (!status) throw UsageError("no receiver has used --data-dir " + data_directory.string());
  return std::move(*status);
}

std::optional<TransferStatus> find_transfer_status(const std::filesystem::path& data_directory, TransferKind kind,
                                                   const std::string& name) {
  const ReceiverStatus status = find_receiver_status(data_directory).value_or(ReceiverStatus{});
  for (const TransferStatus& transfer : status.transfers) {
    if (transfer.kind == get_kind_name(kind) && transfer.name == name) return transfer;
  }
  return std::nullopt;
}

bool is_receiver_rehashing(const std::filesystem::path& data_directory) {
  const std::optional<std::string> reply = query_control_socket(data_directory, {"status"});
  return reply && parse_receiver_status(*reply).rehashing;
}

std::string describe_missing_transfer(const std::filesystem::path& data_directory, TransferKind kind) {
  const std::optional<ReceiverStatus> status = find_receiver_status(data_directory);
  if (!status) return fmt::format("no receiver has used --data-dir {:?}", data_directory.string());
  std::vector<std::string> names;
  for (const TransferStatus& transfer : status->transfers) {
    if (transfer.kind == get_kind_name(kind)) names.push_back(transfer.name);
  }
  return fmt::format("{} has no transfer of it{}{}{}", data_directory.string(), names.empty() ? "" : ", only of ",
                     fmt::join(names, ", "), status->running ? "" : "; its receiver is not running");
}

bool can_read_digests(const DatasetLayout& layout, TransferId transfer_id) {
  const Path path = DatasetLayout::get_frame_file_path(layout.get_log_directory(transfer_id));
  return euidaccess(path.c_str(), R_OK) == 0 || errno != EACCES;
}

void require_spool_access(const Path& data_directory, const std::string& name) {
  const Path directory = get_spool_directory(data_directory, name);
  if (euidaccess(directory.c_str(), R_OK | X_OK) == 0 || errno != EACCES) return;
  throw UsageError(fmt::format(
      "this user may not read {:?}; add the user to that directory's group, or run the receiver with --public-streams",
      directory.string()));
}

std::optional<Digest> parse_checksum(const DatasetQuery& query) {
  if (!query.checksum) return std::nullopt;
  const std::string& text = *query.checksum;
  Digest checksum{};
  if (text.size() != 2 * checksum.size() || text.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos) {
    throw UsageError(fmt::format("--checksum {:?} is not 64 hexadecimal digits", text));
  }
  boost::algorithm::unhex(text, checksum.begin());
  return checksum;
}

std::optional<PublishedVersion> find_queried_version(const Catalog& catalog, const DatasetQuery& query) {
  const std::optional<Digest> checksum = parse_checksum(query);
  if (!checksum) return catalog.find_version(query.name, query.version);
  const auto is_selected = [&](const PublishedVersion& version) {
    return version.record.checksum == *checksum &&
           (!query.version || version.record.transfer.version == *query.version);
  };
  const std::vector<PublishedVersion> versions = catalog.list_versions(query.name);
  const auto newest = std::find_if(versions.rbegin(), versions.rend(), is_selected);
  return newest != versions.rend() ? std::optional(*newest) : std::nullopt;
}

std::string describe_query(const DatasetQuery& query) {
  return "dataset " + query.name + (query.version ? " version " + *query.version : "") +
         (query.checksum ? " with checksum " + *query.checksum : "");
}

}  // namespace treecast
