#include "storage/dataset/kept_logs.h"

#include <charconv>

#include "storage/dataset/catalog.h"
#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/frame_file.h"
#include "storage/dataset/version_publisher.h"
#include "storage/fs/file_operations.h"
#include "storage/log/manifest.h"
#include "storage/source/directory_times.h"
#include "storage/source/source_history.h"

namespace treecast {
namespace {

/// Collects the summary of a log from its frames.
class SummaryBuilder {
 public:
  SummaryBuilder(LogSummary summary, const std::vector<PublicKey>& keys) : summary_(std::move(summary)), keys_(keys) {}

  void add_frame(const FrameHeader& header, ByteView bytes) {
    checksum_ = extend_checksum(checksum_, header);
    // The trailer's checksum covers the content headers, which spares a signature check for each.
    if (header.kind != FrameKind::kManifest && header.kind != FrameKind::kTrailer) return;
    const ByteView payload = bytes.subspan(header.get_header_size());
    const auto key = std::ranges::find_if(keys_, [&](const PublicKey& candidate) {
      return verify_frame_header(bytes, summary_.identity.id, header.log_offset, Verifier({candidate})).has_value();
    });
    if (key != keys_.end()) summary_.signing_key = *key;
    is_valid_ = is_valid_ && key != keys_.end() && verify_frame_payload(header, payload);
    if (header.kind == FrameKind::kManifest) summary_.content_begin = get_end_position(header);
    if (encoded_trailer_.empty()) summary_.content_end = get_begin_position(header);
    summary_.log_size = header.get_log_end();
    Bytes& section = header.kind == FrameKind::kManifest ? summary_.encoded_manifest : encoded_trailer_;
    section.insert(section.end(), payload.begin(), payload.end());
  }

  /// Returns nullptr unless the manifest is complete and signed.
  const Bytes* find_manifest() const {
    return is_valid_ && decode_manifest(summary_.encoded_manifest) ? &summary_.encoded_manifest : nullptr;
  }

  std::optional<LogSummary> finish() {
    std::optional<Trailer> trailer = decode<Trailer>(encoded_trailer_);
    if (!is_valid_ || !trailer || trailer->checksum != checksum_ || !decode_manifest(summary_.encoded_manifest)) {
      return std::nullopt;
    }
    summary_.trailer = std::move(*trailer);
    // A `send` can resume only a log that has its own key.
    if (summary_.signing_key != keys_.back()) summary_.configuration_digest = {};
    return std::move(summary_);
  }

 private:
  LogSummary summary_;
  const std::vector<PublicKey>& keys_;
  Digest checksum_{};
  Bytes encoded_trailer_;
  bool is_valid_ = true;
};

}  // namespace

uint64_t get_frame_file_size(FileSystem& file_system, const Path& log_directory) {
  return file_system.get_status(DatasetLayout::get_frame_file_path(log_directory)).value_or(FileStatus{}).size;
}

KeptLogs find_kept_logs(FileSystem& file_system, const Path& data_directory, const KeptLogsRequest& request) {
  const DatasetLayout layout(data_directory, request.dataset);
  std::optional<VersionRecord> record;
  if (request.label) record = load_record<VersionRecord>(file_system, layout.get_record_path(*request.label));
  std::vector<TransferId> published_ids;
  for (const PublishedVersion& version : Catalog(file_system, data_directory).list_versions(request.dataset)) {
    published_ids.push_back(version.record.transfer.id);
    if (version.is_current && !request.label) record = version.record;
  }
  KeptLogs logs;
  if (record) {
    // A record outlives its version, whose frame file is incomplete while the member fetches it again.
    const Path log_directory = layout.get_log_directory(record->transfer.id);
    const bool is_complete =
        std::ranges::count(published_ids, record->transfer.id) > 0 || was_log_installed(file_system, log_directory);
    const uint64_t size = is_complete ? get_frame_file_size(file_system, log_directory) : 0;
    logs.published = {record->transfer, record->content_size, size};
  }
  // VersionCleaner keeps the largest unfinished log as a base.
  for (const std::string& name : file_system.list_directory(layout.get_logs_directory())) {
    KeptLog log;
    std::from_chars(name.data(), name.data() + name.size(), log.identity.id, 16);
    if (std::ranges::count(published_ids, log.identity.id) > 0 ||
        was_log_installed(file_system, layout.get_logs_directory() / name))
      continue;
    log.frame_file_size = get_frame_file_size(file_system, layout.get_log_directory(log.identity.id));
    if (log.frame_file_size > logs.unfinished.value_or(KeptLog{}).frame_file_size) logs.unfinished = log;
  }
  return logs;
}

std::map<Offset, Bytes> read_frame_file(FileSystem& file_system, const Path& data_directory, const ObjectQuery& query) {
  const Path log_directory = DatasetLayout(data_directory, query.object.name).get_log_directory(query.object.log_id);
  const auto file = file_system.open_file(DatasetLayout::get_frame_file_path(log_directory), OpenMode::kRead);
  std::map<Offset, Bytes> parts;
  uint64_t remaining_size = uint64_t{ObjectQuery::kMaxPacketCount} * kStandardPacketSize;
  for (const Range range : query.ranges.get_ranges()) {
    Bytes& bytes = parts[range.begin] = Bytes(std::min(range.size(), remaining_size));
    remaining_size -= bytes.size();
    bytes.resize(file->read(range.begin, bytes));
  }
  return parts;
}

void import_frame_file(FileSystem& file_system, const Path& state_directory, File& frame_file,
                       const TransferIdentity& identity, const Digest& configuration_digest,
                       const std::vector<PublicKey>& keys) {
  const auto header_file = file_system.open_file(get_header_path(state_directory, identity.id), OpenMode::kWrite);
  uint64_t header_file_size = 0;
  SummaryBuilder builder({identity, configuration_digest}, keys);
  scan_frame_file(frame_file, [&](const FrameHeader& header, ByteView bytes) {
    builder.add_frame(header, bytes);
    if (header.kind != FrameKind::kContent) return;
    header_file->write(header_file_size, bytes);
    header_file_size += bytes.size();
  });
  header_file->resize(header_file_size);
  if (const std::optional<LogSummary> summary = builder.finish()) {
    header_file->sync();
    save_log_summary(file_system, state_directory, *summary);
  } else if (const Bytes* manifest = identity.version.empty() ? nullptr : builder.find_manifest()) {
    save_transfer_manifest(file_system, state_directory, identity, *manifest);
  }
}

}  // namespace treecast
