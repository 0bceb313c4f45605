#pragma once

// The outcome of a send. Field names equal the JSON names in docs/json.md. All offsets count content bytes.

#include "treecast/status.h"

namespace treecast {

enum class SendResult { kFailed, kDelivered, kDeliveredWithEjections };

/// The name used in reports, such as "delivered_with_ejections".
std::string to_string(SendResult result);

struct ReportedFile {
  std::string path;
  uint64_t bytes = 0;
  std::optional<std::string> sha256;  ///< In hexadecimal. docs/sources.md lists when it is unset.
};

struct ReportedEjection {
  std::string name;
  std::string reason;
  std::string detail;
  uint64_t durable_offset = 0;
  bool notice_acknowledged = false;
};

/// A member that holds a stream only from `first_offset` on.
struct ReportedLateJoin {
  std::string name;
  uint64_t first_offset = 0;
};

/// Bytes sent in addition to the sender's first transmission, by their origin.
struct RepairOrigins {
  uint64_t sender_repair_bytes = 0;
  uint64_t head_repair_bytes = 0;
  uint64_t head_relay_bytes = 0;
};

/// A delivered member of a dataset that has a host key. The values are hexadecimal.
struct ReportedReceipt {
  std::string name;
  std::string public_key;
  std::optional<std::string>
      signature;  ///< Of the dataset, the version, the checksum and `name`. Unset if it did not arrive.
};

struct SendReport {
  SendResult result = SendResult::kFailed;
  std::optional<std::string> error;  ///< Explains kFailed.
  std::string kind;                  ///< "dataset" or "stream".
  std::string dataset;               ///< The name of the dataset or stream.
  std::string version;
  uint64_t bytes = 0;
  std::optional<std::string> checksum;  ///< Of the whole transfer, in hexadecimal.
  std::string started_at;               ///< RFC 3339, UTC.
  std::string finished_at;
  double duration_s = 0;
  std::vector<ReportedFile> files;
  /// Every roster name is in exactly one of `delivered`, `joined_late`, `ejected`, `unconfirmed` and `not_selected`.
  std::vector<std::string> delivered;
  std::vector<ReportedEjection> ejected;
  std::vector<std::string> unconfirmed;
  std::map<std::string, double> completion_s;                  ///< For each delivered member.
  std::map<std::string, std::vector<std::string>> conditions;  ///< The members that were ever in each condition.
  RepairOrigins repair_origins;
  CounterValues counters;
  std::vector<std::string> removed;       ///< The members that left the roster during the transfer.
  std::string operation = "send";         ///< Or "rollback", "revoke" or "retire".
  std::vector<std::string> not_selected;  ///< See SenderOptions::selectors.
  std::vector<ReportedLateJoin> joined_late;
  std::optional<std::string> base;  ///< Of a stream: "DATASET@LABEL".
  bool forced_roster = false;       ///< See SenderOptions::forces_roster.
  /// With StreamInput::ends_previous: the members that were ejected from the previous stream.
  std::vector<std::string> missed_previous_end;
  /// The run was cancelled, or superseded by a later one, so it should not be repeated automatically. Not in the JSON.
  bool is_failure_permanent = false;
  bool is_stopped = false;  ///< Sender::stop() is the only cause of the failure. Not in the JSON.
  /// Set if a standby reports the verdict of another host: that sender's address. All members are then `unconfirmed`.
  std::optional<std::string> leader;
  std::vector<ReportedReceipt> receipts;
  std::string signature;  ///< The sender's, of the JSON text before it. Empty in the reports of releases before 0.5.0.
  std::optional<Timeline> timeline;  ///< Unset there too, with `leader`, and for "revoke" and "retire".
};

/// Returns "delivered", "joined_late", "unconfirmed", "not_selected" or the ejection reason, or nullopt if the roster
/// had no such member.
std::optional<std::string> find_member_outcome(const SendReport& report, const std::string& member_name);

/// A change of one member's state during a send.
struct SendEvent {
  std::string time;   ///< RFC 3339, UTC.
  std::string event;  ///< "joined", "restarted", "published", "revoked", "retired", "ejected" or "readmitted".
  std::string dataset;
  std::string version;
  std::string member;
  std::optional<std::string> reason;  ///< For "ejected".
  double elapsed_s = 0;
};

/// Each result is one line. Invalid UTF-8 becomes U+FFFD.
std::string format_json(const SendReport& report);
std::string format_json(const SendEvent& event);

}  // namespace treecast
