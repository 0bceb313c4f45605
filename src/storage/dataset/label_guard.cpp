#include "storage/dataset/label_guard.h"

#include "storage/common/frame_sink.h"
#include "storage/dataset/frame_file.h"
#include "storage/fs/file_operations.h"
#include "storage/log/trailer.h"

namespace treecast {

LabelGuard::LabelGuard(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer)
    : file_system_(file_system),
      catalog_(file_system, data_directory),
      layout_(data_directory, transfer.name),
      transfer_(transfer) {}

void LabelGuard::check_manifest(const VersionRecord& record) {
  content_checksums_.clear();
  content_frame_index_ = 0;
  const std::optional<VersionRecord> published = load_published_record();
  if (!published) return;
  if (published->manifest_checksum != record.manifest_checksum) report_conflict();
  if (published->transfer.id != transfer_.id) content_checksums_ = load_content_checksums(*published);
}

void LabelGuard::check_content_frame(const VersionRecord& record) {
  if (content_frame_index_ == content_checksums_.size()) return;
  if (content_checksums_[content_frame_index_++] != record.checksum) report_conflict();
}

void LabelGuard::check_checksum(const Digest& checksum) const {
  const std::optional<VersionRecord> published = load_published_record();
  if (published && published->checksum != checksum) report_conflict();
}

std::optional<Digest> LabelGuard::find_earlier_checksum() const {
  const std::optional<VersionRecord> published = load_published_record();
  return published && published->transfer.id != transfer_.id ? std::optional(published->checksum) : std::nullopt;
}

std::optional<VersionRecord> LabelGuard::load_published_record() const {
  return load_record<VersionRecord>(file_system_, layout_.get_record_path(transfer_.version));
}

std::vector<Digest> LabelGuard::load_content_checksums(const VersionRecord& published) const {
  const Path path = DatasetLayout::get_frame_file_path(layout_.get_log_directory(published.transfer.id));
  if (!file_system_.get_status(path)) return {};
  std::vector<Digest> checksums;
  Digest checksum{};
  scan_frame_file(*file_system_.open_file(path, OpenMode::kRead), [&](const FrameHeader& header, ByteView) {
    checksum = extend_checksum(checksum, header);
    if (header.kind == FrameKind::kContent) checksums.push_back(checksum);
  });
  if (checksum != published.checksum) return {};
  return checksums;
}

void LabelGuard::report_conflict() const {
  catalog_.mark_conflict(transfer_.name, transfer_.version);
  throw VersionConflictError(fmt::format("version {} of dataset {} was already published with different contents",
                                         transfer_.version, transfer_.name));
}

}  // namespace treecast
