#pragma once

// The state of receivers and senders. Field names equal the JSON names in docs/json.md, which also lists the values of
// `state`, `cause`, `ejection_reason` and `conditions`. All offsets count content bytes.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "treecast/timeline.h"

namespace treecast {

/// Totals since process start, by name.
using CounterValues = std::map<std::string, uint64_t>;

/// The bytes of a stream that a receiver has skipped or deleted unread lie between these offsets. It never gets them.
struct StreamGap {
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
};

/// A running receiver's position in a stream, relative to the sender's.
struct StreamProgress {
  std::string transfer_id;     ///< In hexadecimal.
  uint64_t sender_offset = 0;  ///< The end of the sender's input, as far as the receiver has heard.
  /// The sender has stated sender_offset at most this long ago. Unset until its present run has stated one.
  std::optional<double> sender_offset_age_s;
  uint64_t released_offset = 0;  ///< The members that are not ejected have confirmed the bytes below this offset.
  /// The receiver is known to hold all that the sender had this long ago. Counts from the start of the receiver or of
  /// the sender's run at most, and is zero once the stream is complete or cancelled.
  double lag_s = 0;
  std::optional<StreamGap> gap;
};

/// A dataset or a stream at a receiver.
struct TransferStatus {
  std::string kind;  ///< "dataset" or "stream".
  std::string name;
  std::string version;
  std::string state;
  uint64_t durable_offset = 0;        ///< Never more than what would survive a power loss.
  uint64_t reused_bytes = 0;          ///< Taken from versions that the receiver already held.
  std::vector<std::string> parents;   ///< Over all stripes. The sender is named "(sender)".
  std::vector<std::string> children;  ///< Over all stripes.
  std::optional<std::string> ejection_reason;
  std::string detail;  ///< Explains the states "ejected" and "failed".
  uint32_t relayed_stripes = 0;
  uint64_t rate_bps = 0;
  std::string limit_cause;
  bool lagging = false;
  std::optional<std::string> base;       ///< Of a stream: "DATASET@LABEL".
  bool cancelled = false;                ///< The state is "failed" because the sender withdrew the transfer.
  uint64_t generation = 0;               ///< Orders the runs of all senders.
  bool partial = false;                  ///< The run has --only.
  bool will_retry = false;               ///< A running receiver retries after this failure by itself.
  std::optional<StreamProgress> stream;  ///< Unset for a dataset, and unless the receiver runs.
};

/// The latest on-complete hook of a dataset, if it did not succeed.
struct FailedHook {
  std::string dataset;
  std::string version;
  std::string detail;       ///< Such as "exited with code 1".
  bool will_rerun = false;  ///< The hook was interrupted, and runs again unless a later publication supersedes it.
};

/// The receiver's ejection from a run of `revoke` or `retire`.
struct WithdrawalEjection {
  std::string name;
  std::string operation;  ///< "revoke" or "retire".
  std::string version;    ///< Empty for "retire".
  std::string reason;
};

/// The periodic re-hash of all kept versions. The re-hash after a restart counts as one.
struct AuditStatus {
  /// "scheduled", "running", "overdue" (running for more than the interval), "disabled" or "stopped" (no receiver).
  std::string state = "stopped";
  std::optional<uint64_t> finished_at_s;  ///< Unix time of the latest audit's end.
  std::optional<uint64_t> due_at_s;       ///< Unix time of the next one's start, while "scheduled".
  uint64_t damage_count = 0;              ///< The damaged versions that periodic audits have ever found here.
};

struct ReceiverStatus {
  std::string name;
  bool running = false;  ///< False if no daemon answered, and the status was read from the data directory.
  std::vector<TransferStatus> transfers;
  std::vector<std::string> warnings;
  CounterValues counters;
  std::vector<FailedHook> failed_hooks;
  std::vector<WithdrawalEjection> withdrawal_ejections;  ///< Empty unless `running`.
  bool rehashing = false;  ///< The versions are being hashed again, after a restart or because of damage.
  AuditStatus audit;
};

/// The sender's knowledge of one roster member.
struct MemberStatus {
  std::string name;
  std::string site;
  std::string rack;
  std::string state;
  uint64_t confirmed_offset = 0;
  std::optional<double> completion_s;  ///< From the start of this run to the member's claim of publication.
  std::optional<std::string> ejection_reason;
  std::vector<std::string> conditions;
  std::string address;
  std::optional<double> silent_s;  ///< The time since the member's last report, with the condition "silent".
  uint64_t first_offset = 0;       ///< Nonzero if the member joined a stream late, and lacks earlier bytes.
};

/// What limits the sender's rate.
struct SendLimit {
  std::string cause;
  std::optional<std::string> member;
};

/// The sender's buffer of a stream's unconfirmed data. Members that keep it full are ejected.
struct StreamBuffer {
  uint64_t used_bytes = 0;
  uint64_t total_bytes = 0;
};

/// A dataset or a stream at its sender.
struct SendStatus {
  std::string kind;  ///< "dataset" or "stream".
  std::string name;
  std::string version;
  std::string state;
  bool running = false;  ///< False if no sender answered, and the status was read from the state directory.
  double elapsed_s = 0;
  uint64_t bytes = 0;                      ///< A dataset's size, or a stream's size so far.
  uint64_t sent_offset = 0;                ///< The content below this offset was sent or reused.
  uint64_t confirmed_offset = 0;           ///< Every remaining member has confirmed the content below this offset.
  std::optional<uint64_t> spooled_offset;  ///< Streams: the input below this offset is durable at the sender.
  uint64_t rate_bps = 0;                   ///< The pacing rate.
  SendLimit limit;
  uint32_t member_count = 0;
  uint32_t joined_count = 0;
  uint32_t complete_count = 0;
  uint32_t ejected_count = 0;
  std::vector<std::string> slowest;         ///< The incomplete members with the lowest offsets, lowest first.
  std::vector<std::string> racks_in_relay;  ///< "SITE/RACK" of each rack with a member that gets no group data.
  std::vector<MemberStatus> members;        ///< Empty in progress callbacks.
  CounterValues counters;
  uint64_t sent_rate_bps = 0;              ///< Measured over the last seconds. Excludes reused bytes and repairs.
  std::optional<double> remaining_s;       ///< Datasets: the estimated time until everything is sent.
  std::optional<StreamBuffer> buffer;      ///< Streams only.
  std::optional<std::string> finished_at;  ///< The time of the verdict: RFC 3339, UTC.
  std::optional<std::string> error;        ///< Explains the state "failed".
  std::string operation = "send";          ///< Or "rollback", "revoke" or "retire".
  uint64_t generation = 0;                 ///< See TransferStatus. Zero while `running` is true.
  bool cancelled = false;  ///< The run failed because `cancel` stopped it, or was refused for revoked contents.
  std::optional<Timeline> timeline;  ///< As in SendReport, so far. Unset in progress callbacks.
};

/// Returns the words that follow "limited by", such as "packet loss" for the cause "loss".
std::string describe_limit_cause(const std::string& cause);

/// Invalid UTF-8 becomes U+FFFD.
std::string format_json(const ReceiverStatus& status);
std::string format_json(const std::vector<SendStatus>& statuses);

}  // namespace treecast
