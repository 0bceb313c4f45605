#include <fmt/format.h>

#include "base/units.h"
#include "runtime/client/directory_watcher.h"
#include "runtime/client/receiver_query.h"
#include "runtime/client/shared_rehash.h"
#include "runtime/client/stream_gate.h"
#include "runtime/control/control_client.h"
#include "runtime/log.h"
#include "runtime/naming.h"
#include "storage/dataset/boot_id.h"
#include "storage/dataset/catalog.h"
#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/label_register.h"
#include "storage/dataset/version_gate.h"
#include "storage/fs/posix_file.h"
#include "storage/fs/posix_file_system.h"
#include "treecast/data_directory.h"

namespace treecast {
namespace {

constexpr Duration kStatusInterval = 200ms;
constexpr Duration kDatasetCheckInterval = 5s;
constexpr Duration kFirstLogDelay = 1s;
constexpr Duration kLogInterval = 60s;
/// A version conflict is followed by the sender's ejection notice, which is the more exact result.
constexpr Duration kEjectionNoticeTimeout = 2s;
/// A running receiver gets this long to begin the re-hash of a version, or to store its result.
constexpr Duration kReceiverRehashTimeout = 60s;
/// A read error may be transient. The delay doubles after each failed re-hash.
constexpr Duration kFirstRehashRetryDelay = 2s;

/// One call's own re-hash of a version that the receiver has not hashed since the host started.
struct RehashState {
  TimePoint start_time;                 ///< Applies while the receiver runs.
  std::optional<TransferId> failed_id;  ///< Its re-hash has failed, and is repeated at `retry_time`.
  TimePoint retry_time;
  Duration retry_delay = kFirstRehashRetryDelay;
  bool is_left_to_receiver = false;  ///< The latest check found the receiver's re-hash running in place of this one.
};

std::string describe_transfer(const DatasetQuery& query, const std::optional<TransferStatus>& transfer) {
  const std::string subject = describe_query(query) + " is not complete";
  if (!transfer && find_transfer_status(query.data_directory, TransferKind::kStream, query.name)) {
    return fmt::format(
        "{0} is a stream, and no dataset has that name: pass its base dataset with --stream {0}, or "
        "read the stream with `treecast tail {0}`",
        query.name);
  }
  if (!transfer) return subject + ": " + describe_missing_transfer(query.data_directory, TransferKind::kDataset);
  std::string state = transfer->state;
  if (transfer->state == "ejected") state += fmt::format(" ({})", transfer->ejection_reason.value_or(""));
  return fmt::format("{}: the transfer of version {} is in state {}, with {} durable{}", subject, transfer->version,
                     state, format_size(transfer->durable_offset),
                     transfer->detail.empty() ? "" : ": " + transfer->detail);
}

std::string describe_conflict(const TransferIdentity& transfer) {
  return fmt::format(
      "the job gate of dataset {0} version {1} is closed (version_conflict): release 0.1.0 saw different contents "
      "under "
      "this label. Send the intended contents with --version {1} again, or wait with --checksum",
      transfer.name, transfer.version);
}

/// True if `query` is known to depend on `transfer`. A receiver learns a transfer's checksum only at its publication.
bool selects_transfer(const Catalog& catalog, const DatasetQuery& query, const TransferStatus& transfer) {
  if (query.version) return transfer.version == *query.version;
  const std::optional<PublishedVersion> version = find_queried_version(catalog, query);
  return version ? version->record.transfer.version == transfer.version : !query.checksum;
}

bool try_rehash_version(const DatasetQuery& query, const PublishedVersion& version, RehashState& rehash) {
  if (rehash.failed_id == version.record.transfer.id && TimePoint::clock::now() < rehash.retry_time) return false;
  if (TimePoint::clock::now() < rehash.start_time && is_control_socket_open(query.data_directory)) return false;
  if (run_shared_rehash(query.data_directory, version)) return true;
  rehash.failed_id = version.record.transfer.id;
  rehash.retry_time = TimePoint::clock::now() + std::exchange(rehash.retry_delay, 2 * rehash.retry_delay);
  return false;
}

WaitResult check_held_version(const DatasetQuery& query, VersionHold hold, RehashState& rehash) {
  const PublishedVersion version = hold.version;
  const TransferIdentity& transfer = version.record.transfer;
  const DatasetLayout layout(query.data_directory, query.name);
  const std::string subject = fmt::format("dataset {} version {} is not complete", query.name, transfer.version);
  const auto leave_rehash_to_receiver = [&] {
    // For a user who could not hash the version, the timeout applies.
    rehash.is_left_to_receiver = can_read_digests(layout, transfer.id);
    return WaitResult{.message = subject + ": the receiver is hashing it again after a restart"};
  };
  // Waiting jobs must not compete with that re-hash by testing every file again and again.
  if (!is_verified_since_boot(get_posix_file_system(), layout, transfer.id) &&
      is_receiver_rehashing(query.data_directory))
    return leave_rehash_to_receiver();
  GateCheck gate = check_gate(get_posix_file_system(), query.data_directory, version);
  if (gate.needs_rehash && !gate.changed_path) {
    if (is_receiver_rehashing(query.data_directory)) return leave_rehash_to_receiver();
    if (try_rehash_version(query, version, rehash))
      gate = {check_gate(get_posix_file_system(), query.data_directory, version).changed_path};
  }
  if (gate.changed_path) {
    query_control_socket(query.data_directory, {"check_files"});
    return {.message = fmt::format("{}: {:?} changed or was deleted after the receiver verified it", subject,
                                   gate.changed_path->string())};
  }
  if (gate.needs_rehash) {
    query_control_socket(query.data_directory, {"check_files"});
    return {.message = subject + ": it has not passed a re-hash since this host started or its receiver crashed"};
  }
  WaitResult result{.outcome = WaitOutcome::kPublished,
                    .version = version.record.transfer.version,
                    .checksum = format_digest(version.record.checksum),
                    .directory = version.directory};
  for (const File* lock : {hold.label_lock.get(), hold.directory_lock.get()}) {
    if (const auto* file = dynamic_cast<const PosixFile*>(lock))
      result.hold_descriptors.push_back(file->get_descriptor());
  }
  result.hold = std::make_shared<VersionHold>(std::move(hold));
  return result;
}

/// Returns kTimedOut if the version may still arrive. Sets `will_retry` with a kFailed that the receiver can recover
/// from.
WaitResult check_dataset(const Catalog& catalog, const DatasetQuery& query, RehashState& rehash, bool& will_retry) {
  const std::optional<Digest> checksum = parse_checksum(query);
  if (std::optional<VersionHold> hold = catalog.hold_version(query.name, query.version, checksum)) {
    return check_held_version(query, std::move(*hold), rehash);
  }
  if (query.version &&
      LabelRegister(get_posix_file_system(), query.data_directory, query.name, *query.version).is_revoked()) {
    return {.outcome = WaitOutcome::kFailed, .message = describe_query(query) + " was revoked"};
  }
  const auto transfer = find_transfer_status(query.data_directory, TransferKind::kDataset, query.name);
  WaitResult result{.message = describe_transfer(query, transfer)};
  const bool is_queried_transfer = transfer && selects_transfer(catalog, query, *transfer);
  const std::optional<PublishedVersion> version = catalog.find_version(query.name, query.version);
  // The version's directory, its record or `current` may have been deleted.
  if (is_queried_transfer && transfer->state == "complete") query_control_socket(query.data_directory, {"check_files"});
  if (version && version->is_damaged && !is_queried_transfer) {
    query_control_socket(query.data_directory, {"check_files"});
    result.message = describe_query(query) + " is not complete: its copy is marked as damaged";
  }
  if (version && query.version && checksum && version->record.checksum != *checksum) {
    return {.outcome = WaitOutcome::kFailed,
            .message = fmt::format("{} cannot arrive: this receiver holds that label with checksum {}",
                                   describe_query(query), format_digest(version->record.checksum))};
  }
  if (version && version->has_conflict && !checksum) {
    result.message = describe_conflict(version->record.transfer);
    // A transfer in progress may reopen the gate.
    if (!is_queried_transfer || transfer->state != "receiving") result.outcome = WaitOutcome::kFailed;
  }
  if (query.version && !version && !is_queried_transfer &&
      get_posix_file_system().get_status(
          DatasetLayout(query.data_directory, query.name).get_cancellation_mark_path(*query.version))) {
    return {.outcome = WaitOutcome::kFailed,
            .message = describe_query(query) + " is not complete: the sender cancelled the transfer"};
  }
  if (is_queried_transfer) {
    if (transfer->state == "ejected") result.outcome = WaitOutcome::kEjected;
    // Without a label, another version may still arrive, such as the fleet's on a wiped member.
    if (transfer->state == "failed" && query.version) {
      will_retry = transfer->will_retry && result.outcome != WaitOutcome::kFailed;
      result.outcome = WaitOutcome::kFailed;
    }
  }
  return result;
}

/// `stream_gate` is null for a dataset alone.
WaitResult wait_for_gate(const DatasetQuery& query, StreamGate* stream_gate, std::optional<Duration> timeout) {
  const Catalog catalog(get_posix_file_system(), absolute(query.data_directory));
  const DatasetLayout layout(query.data_directory, query.name);
  const TimePoint start_time = TimePoint::clock::now();
  TimePoint last_healthy_time = start_time;
  TimePoint next_log_time = start_time + kFirstLogDelay;
  std::string logged_message;
  DirectoryWatcher watcher;
  RehashState rehash{start_time + std::min(timeout.value_or(Duration::max()), kReceiverRehashTimeout)};
  // Set while only the stream is awaited. The dataset's check examines every file, so it is then repeated rarely.
  std::optional<std::string> published_label;
  TimePoint dataset_check_time = kInfinitePast;
  while (true) {
    const TimePoint now = TimePoint::clock::now();
    bool will_retry = false;
    rehash.is_left_to_receiver = false;
    const auto check_stream = [&](const std::string& label) {
      return stream_gate->check_stream(query.name + "@" + label);
    };
    WaitResult result{.outcome = WaitOutcome::kPublished};
    if (published_label && now < dataset_check_time + kDatasetCheckInterval) result = check_stream(*published_label);
    if (result.outcome == WaitOutcome::kPublished) {
      result = check_dataset(catalog, query, rehash, will_retry);
      dataset_check_time = TimePoint::clock::now();
      published_label = result.outcome == WaitOutcome::kPublished ? std::optional(result.version) : std::nullopt;
      if (const std::optional<std::string> label = published_label ? published_label : query.version;
          label && stream_gate) {
        WaitResult stream = check_stream(*label);
        if (stream.outcome == WaitOutcome::kFailed) return stream;
        result.stream_offset = stream.stream_offset;
        if (published_label && stream.outcome != WaitOutcome::kPublished) result = std::move(stream);
      }
    } else if (result.outcome == WaitOutcome::kFailed) {
      return result;
    }
    if (result.outcome == WaitOutcome::kPublished) return result;
    // An ejected receiver catches up by itself.
    if (result.outcome != WaitOutcome::kFailed || will_retry) last_healthy_time = now;
    const Duration remaining_time =
        rehash.is_left_to_receiver ? kStatusInterval : timeout.value_or(Duration::max()) - (now - start_time);
    if (remaining_time <= 0s || now - last_healthy_time >= kEjectionNoticeTimeout) return result;
    if (now >= next_log_time && result.message != logged_message) {
      write_log(LogSeverity::kInfo, "waiting: " + result.message);
      logged_message = result.message;
      next_log_time = now + kLogInterval;
    }
    watcher.wait_for_change(layout.get_root(), std::min(remaining_time, kStatusInterval));
  }
}

}  // namespace

WaitResult wait_for_dataset(const DatasetQuery& query, std::optional<Duration> timeout) {
  return wait_for_gate(query, nullptr, timeout);
}

WaitResult wait_for_dataset_and_stream(const DatasetQuery& query, const StreamQuery& stream,
                                       std::optional<Duration> timeout) {
  StreamGate stream_gate(query.data_directory, stream, timeout.has_value());
  return wait_for_gate(query, &stream_gate, timeout);
}

}  // namespace treecast
