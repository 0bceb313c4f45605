// Reads the records that release 0.1.0 stored. The structs are frozen: when today's records change, only the
// conversions change. A record is converted each time it is loaded, until its next atomic replacement stores it in the
// current format. So readers need no write access, and a crash can leave no half-converted directory.

#include "storage/dataset/catalog.h"
#include "storage/dataset/snapshot_record.h"
#include "storage/log/manifest.h"
#include "storage/records/transfer_records.h"
#include "storage/source/notice_journal.h"
#include "storage/source/source_history.h"
#include "storage/stream/spool_files.h"
#include "wire/version1.h"

namespace treecast {
namespace version1 {
namespace {

template <typename Old>
struct Signed {
  Old value;
  Signature signature{};

  auto convert() const {
    return treecast::Signed<decltype(value.convert())>{value.convert(), encode(value), signature,
                                                       SignedFormat::kVersion1};
  }
  void visit_fields(auto& visit) { visit(value, signature); }
};

struct Position {
  uint64_t log_offset = 0;
  uint64_t content_offset = 0;

  LogPosition convert() const { return {log_offset, content_offset}; }
  void visit_fields(auto& visit) { visit(Fixed{log_offset}, Fixed{content_offset}); }
};

struct ReceiverTransfer {
  Signed<Announcement> announcement;
  std::optional<Signed<Notice>> notice;
  std::optional<Signed<Announcement>> predecessor;

  ReceiverTransferRecord convert() const {
    ReceiverTransferRecord record;
    record.announcement = announcement.convert();
    if (notice) record.notice = notice->convert();
    if (predecessor) record.predecessor = predecessor->convert();
    return record;
  }
  void visit_fields(auto& visit) { visit(announcement, notice, predecessor); }
};

struct Version {
  Identity transfer;
  uint64_t sequence_number = 0;
  Digest checksum{};
  Digest manifest_checksum{};
  uint64_t log_size = 0;
  uint64_t content_size = 0;
  uint64_t file_count = 0;

  VersionRecord convert() const {
    return {.transfer = transfer.convert(),
            .sequence_number = sequence_number,
            .checksum = checksum,
            .manifest_checksum = manifest_checksum,
            .log_size = log_size,
            .content_size = content_size,
            .file_count = file_count};
  }
  void visit_fields(auto& visit) {
    visit(transfer, sequence_number, checksum, manifest_checksum, log_size, content_size, file_count);
  }
};

/// Release 0.1.0 published entries with the owner's write access and with the receiver's group. They stay so, because
/// a change would close the gate and could lock out running jobs.
void resolve_legacy_access(Manifest& manifest) {
  manifest.groups = {ManifestGroup{}};
  const auto resolve_access = [](uint16_t owner_mode, uint16_t& mode, GroupIndex& group_index) {
    mode = (mode & 0755) | owner_mode;
    group_index = depends_on_group(mode) ? 0 : kNoGroup;
  };
  resolve_access(0700, manifest.root_mode, manifest.root_group_index);
  for (ManifestEntry& entry : manifest.entries) {
    resolve_access(entry.type == EntryType::kDirectory ? 0500 : 0400, entry.mode, entry.group_index);
  }
}

struct Snapshot {
  Bytes encoded_manifest;
  std::vector<uint64_t> change_times_ns;

  SnapshotRecord convert() const {
    std::optional<Manifest> manifest = decode_manifest(encoded_manifest);
    if (!manifest) return {};
    resolve_legacy_access(*manifest);
    return {.encoded_manifest = encode_manifest(*manifest), .change_times_ns = change_times_ns};
  }
  void visit_fields(auto& visit) { visit(encoded_manifest, change_times_ns); }
};

struct Checkpoint {
  Position retained_begin;
  Position synced_end;
  uint64_t release_offset = 0;
  std::optional<Digest> trimmed_checksum;

  SpoolCheckpoint convert() const {
    return {.retained_begin = retained_begin.convert(),
            .synced_end = synced_end.convert(),
            .release_offset = release_offset,
            .trimmed_checksum = trimmed_checksum};
  }
  void visit_fields(auto& visit) { visit(retained_begin, synced_end, release_offset, trimmed_checksum); }
};

struct Generation {
  uint64_t generation = 0;

  GenerationRecord convert() const { return {generation}; }
  void visit_fields(auto& visit) { visit(generation); }
};

struct SenderTransfer {
  Identity identity;
  Digest configuration_digest{};
  TransferOutcome outcome{};
  Digest manifest_digest{};
  Digest change_digest{};
  std::vector<uint64_t> delivered_ids;
  std::optional<uint64_t> abandoned_id;

  TransferRecord convert() const {
    return {.identity = identity.convert(),
            .configuration_digest = configuration_digest,
            .outcome = outcome,
            .source = {manifest_digest, change_digest},
            .delivered_ids = delivered_ids,
            .abandoned_id = abandoned_id};
  }
  void visit_fields(auto& visit) {
    visit(identity, configuration_digest, outcome, manifest_digest, change_digest, delivered_ids, abandoned_id);
  }
};

struct Notices {
  std::vector<Notice> notices;

  NoticeBatch convert() const {
    NoticeBatch batch;
    for (const Notice& notice : notices) batch.notices.push_back(notice.convert());
    return batch;
  }
  void visit_fields(auto& visit) { visit(notices); }
};

struct Label {
  Digest manifest_digest{};
  Digest checksum{};

  SentLabel convert() const { return {.manifest_digest = manifest_digest, .checksum = checksum}; }
  void visit_fields(auto& visit) { visit(manifest_digest, checksum); }
};

struct Summary {
  Identity identity;
  Digest configuration_digest{};
  Bytes encoded_manifest;
  Digest checksum{};
  std::vector<Digest> file_digests;
  Position content_begin;
  Position content_end;
  uint64_t log_size = 0;

  LogSummary convert() const {
    return {.identity = identity.convert(),
            .configuration_digest = configuration_digest,
            .encoded_manifest = encoded_manifest,
            .trailer = {checksum, file_digests},
            .content_begin = content_begin.convert(),
            .content_end = content_end.convert(),
            .log_size = log_size};
  }
  void visit_fields(auto& visit) {
    visit(identity, configuration_digest, encoded_manifest, checksum, file_digests, content_begin, content_end,
          log_size);
  }
};

}  // namespace
}  // namespace version1

using version1::decode_and_convert;

bool ReceiverTransferRecord::decode_version1(ByteView body) {
  return decode_and_convert<version1::ReceiverTransfer>(body, *this);
}
bool VersionRecord::decode_version1(ByteView body) { return decode_and_convert<version1::Version>(body, *this); }
bool SnapshotRecord::decode_version1(ByteView body) { return decode_and_convert<version1::Snapshot>(body, *this); }
bool SpoolCheckpoint::decode_version1(ByteView body) { return decode_and_convert<version1::Checkpoint>(body, *this); }
bool GenerationRecord::decode_version1(ByteView body) { return decode_and_convert<version1::Generation>(body, *this); }
bool TransferRecord::decode_version1(ByteView body) {
  return decode_and_convert<version1::SenderTransfer>(body, *this);
}
bool NoticeBatch::decode_version1(ByteView body) { return decode_and_convert<version1::Notices>(body, *this); }
bool SentLabel::decode_version1(ByteView body) { return decode_and_convert<version1::Label>(body, *this); }
bool LogSummary::decode_version1(ByteView body) { return decode_and_convert<version1::Summary>(body, *this); }
bool SyncedEndRecord::decode_version1(ByteView body) { return decode_and_convert<version1::Position>(body, position); }

}  // namespace treecast
