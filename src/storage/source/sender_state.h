#pragma once

// The sender's state directory. docs/state-format.md has the layout. Every function here blocks and throws Error.

#include "storage/fs/file_system.h"
#include "storage/log/frame.h"

namespace treecast {

/// Exists in the data directory of each receiver that has been started.
constexpr std::string_view kReceiverLockFileName = "receiver.lock";
/// The runtime's final status of the current transfer.
constexpr std::string_view kFinalStatusFileName = "status.json";

enum class TransferOutcome : uint8_t { kUnfinished, kDelivered, kCancelled, kMaxValue = kCancelled };

/// Identifies a dataset's source without reading its content.
struct SourceFingerprint {
  Digest manifest_digest{};
  Digest change_digest{};                 ///< Covers each file's inode number and status change time.
  bool has_current_access_rules = false;  ///< False for a manifest of release 0.2.0 or earlier.

  bool operator==(const SourceFingerprint&) const = default;
  void visit_fields(auto& visit) { visit(manifest_digest, change_digest, has_current_access_rules); }
};

/// The current transfer of one kind and name.
struct TransferRecord {
  TransferIdentity identity;
  Digest configuration_digest{};  ///< Covers the sender key and the frame parameters.
  TransferOutcome outcome = TransferOutcome::kUnfinished;
  SourceFingerprint source;  ///< Datasets only.
  /// The dataset transfers that were delivered last, the latest first. That one's chunks are reusable.
  std::vector<TransferId> delivered_ids;
  std::optional<TransferId> abandoned_id;  ///< The preceding dataset transfer if it was not delivered.
  bool is_delivery_partial = false;        ///< The latest delivery was to a part of the roster.
  bool has_unfinished_run = false;         ///< A run began after the delivery, and has reached no verdict.
  /// Streams only: a copy of GenerationRecord::generation. A resumed stream cannot adopt the members' generation.
  uint64_t generation = 0;

  /// The transfers whose chunks the members probably hold.
  std::vector<TransferId> list_base_ids() const {
    std::vector<TransferId> ids;
    if (!delivered_ids.empty()) ids.push_back(delivered_ids.front());
    if (abandoned_id) ids.push_back(*abandoned_id);
    return ids;
  }
  bool is_retired() const { return identity.is_retirement() && outcome == TransferOutcome::kDelivered; }
  bool was_delivered(TransferId id) const { return std::ranges::count(delivered_ids, id) > 0; }
  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) {
    visit(identity, configuration_digest, outcome, source, delivered_ids, abandoned_id, is_delivery_partial,
          has_unfinished_run, generation);
  }
};

struct GenerationRecord {
  uint64_t generation = 0;
  uint64_t transfer_generation = 0;  ///< Of the current transfer's latest run. Zero up to release 0.3.0.

  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) { visit(generation, transfer_generation); }
};

/// `directory` is SenderStore::get_directory(). Returns zeros if the record is missing or damaged.
GenerationRecord load_generation_record(FileSystem& file_system, const Path& directory);

/// The members that the latest push to them ejected as unreachable or never seen.
struct AbsentMembersRecord {
  std::vector<std::string> names;

  void visit_fields(auto& visit) { visit(names); }
};

/// The state of one dataset or stream, locked for the lifetime of this object.
class SenderStore {
 public:
  /// Throws UsageError if `name` is not a valid label, and Error if another process holds the lock.
  SenderStore(FileSystem& file_system, const Path& state_directory, TransferKind kind, const std::string& name);

  /// Returns 0 before the first run.
  uint64_t load_generation() const;
  /// Durably stores and returns max(previous generation + 1, `floor`).
  /// `is_transfer_run` is true if it is for a run of the current transfer.
  uint64_t advance_generation(uint64_t floor, bool is_transfer_run = false);
  /// Records the verdict of the transfer that open_dataset_transfer() or open_stream_transfer() returned.
  /// A failed send records nothing, and stays resumable.
  void record_outcome(TransferOutcome outcome, bool is_partial = false);
  void record_unfinished_run();
  /// Stores the report of the run with this generation.
  void save_report(uint64_t generation, std::string_view text);

  /// The directory of this kind and name, where the runtime may keep files of its own.
  const Path& get_directory() const { return directory_; }
  FileSystem& get_file_system() const { return file_system_; }
  const std::optional<TransferRecord>& get_transfer() const { return transfer_; }
  /// Durably makes `record` the current transfer, and deletes the files of the transfers that it does not refer to.
  void begin_transfer(TransferRecord record);
  TransferKind get_kind() const { return kind_; }
  std::string get_name() const { return directory_.filename().string(); }

 private:
  FileSystem& file_system_;
  TransferKind kind_;
  Path directory_;
  std::unique_ptr<File> lock_file_;
  std::optional<TransferRecord> transfer_;
};

/// Throws UsageError if `state_directory` is a receiver's data directory, which has the same paths for other files.
/// Accepts a name whose state an earlier release has stored there.
void check_not_data_directory(FileSystem& file_system, const Path& state_directory, TransferKind kind,
                              const std::string& name);

/// The directory for one transfer's files. `directory` is SenderStore::get_directory().
Path get_transfer_directory(const Path& directory, TransferId transfer_id);

struct SenderStateSummary {
  Path directory;  ///< SenderStore::get_directory().
  TransferRecord record;
  std::vector<Path> report_paths;  ///< Oldest first.
  bool has_record = true;          ///< If the record is missing or damaged, `record` has only the kind and the name.
};

uint64_t get_report_generation(const Path& report_path);

/// Lists every dataset and stream that has a run under `state_directory`, without taking locks.
std::vector<SenderStateSummary> list_sender_states(FileSystem& file_system, const Path& state_directory);

}  // namespace treecast
