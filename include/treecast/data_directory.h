#pragma once

// Queries of a receiver's data directory. They work from any process, with or without a running receiver, and throw
// UsageError for an invalid name, label or checksum, and Error for an I/O failure.

#include <chrono>
#include <filesystem>
#include <memory>

#include "treecast/error.h"
#include "treecast/status.h"

namespace treecast {

/// Throws UsageError if no receiver has used `data_directory`.
ReceiverStatus get_receiver_status(const std::filesystem::path& data_directory);

/// Selects a published version. With neither `version` nor `checksum`, the current version, however old.
struct DatasetQuery {
  std::filesystem::path data_directory;
  std::string name;
  std::optional<std::string> version;
  /// SendReport::checksum. Unlike a label, it names one content even after a majority has lost its disks.
  std::optional<std::string> checksum;
};

/// Selects the first bytes of the stream whose base is the version that a DatasetQuery selects.
struct StreamQuery {
  std::string name;
  /// The bytes below this offset. If unset, those that the sender has accepted when the wait starts, or all bytes of a
  /// stream that has ended.
  std::optional<uint64_t> through_offset;
  /// A StoredStream::transfer_id. A nonzero through_offset needs it if several streams have had this name and base.
  std::string transfer_id;
};

enum class WaitOutcome { kPublished, kTimedOut, kFailed, kEjected };

struct WaitResult {
  WaitOutcome outcome = WaitOutcome::kTimedOut;
  std::string message;              ///< Explains every outcome but kPublished.
  std::string version;              ///< This and the following fields are set with kPublished.
  std::string checksum;             ///< In hexadecimal.
  std::filesystem::path directory;  ///< The immutable version directory, as an absolute path.
  std::shared_ptr<void> hold;       ///< Clean-up leaves the version while a copy of this pointer exists.
  /// The close-on-exec descriptors that `hold` owns. A child process that inherits duplicates also holds the version.
  std::vector<int> hold_descriptors;
  uint64_t stream_offset = 0;  ///< StreamQuery::through_offset, or the offset that the sender has stated.
};

/// The job gate: blocks until the version is complete and verified. A `timeout` of zero checks once. After a
/// reboot it may re-hash the version, and then returns later than `timeout`.
WaitResult wait_for_dataset(const DatasetQuery& query, std::optional<std::chrono::nanoseconds> timeout = std::nullopt);

/// Like wait_for_dataset(), and also blocks until the sender has released the selected bytes of the stream, and this
/// receiver has durably received each of them. Fails at once if it has skipped one, or deleted one unread. Without a
/// through_offset and a `timeout`, fails once the sender has stated no offset for 60 s.
WaitResult wait_for_dataset_and_stream(const DatasetQuery& query, const StreamQuery& stream,
                                       std::optional<std::chrono::nanoseconds> timeout = std::nullopt);

struct DamagedEntry {
  std::string path;  ///< Relative to the version directory; empty for damaged metadata.
  std::string description;
};

struct VerificationResult {
  std::string version;
  uint64_t byte_count = 0;
  uint64_t file_count = 0;
  std::vector<DamagedEntry> damage;
  /// Set if damage was found but the job gate could not be closed, for example without write access.
  std::optional<std::string> gate_error;
};

/// Re-hashes a published version. Damage closes its job gate. A running receiver repairs the latest or the current
/// version; a rollback repairs an older one.
/// Throws Error if the version is not published.
VerificationResult verify_dataset(const DatasetQuery& query);

}  // namespace treecast
