#pragma once

// Queries and control of the senders that use a state directory, from any process of the same user.
// An empty `state_directory` selects get_default_state_directory().

#include <filesystem>
#include <functional>

#include "treecast/error.h"
#include "treecast/report.h"

namespace treecast {

/// $XDG_STATE_HOME/treecast, or else ~/.local/state/treecast.
std::filesystem::path get_default_state_directory();

/// Returns one entry for each dataset and stream.
std::vector<SendStatus> get_send_statuses(const std::filesystem::path& state_directory);

/// Selects a running send.
struct SendReference {
  std::filesystem::path state_directory;
  std::string name;
  bool is_stream = false;
};

/// Fails the send, and tells the members not to publish. Throws Error if it is not running or has its verdict.
void cancel_send(const SendReference& send);

/// Ejects a member with the reason "operator". Throws Error if the send is not running or refuses.
void eject_member(const SendReference& send, const std::string& member_name);

/// Makes the sender read its roster file again, and returns a one-line summary of the changes once they are in force.
/// Throws UsageError for a bad file, which changes nothing, and Error if the send is not running or has its verdict.
std::string reload_roster(const SendReference& send);

/// An empty field matches every report.
struct ReportFilter {
  std::string name;
  std::string version;
  std::string member_name;
  std::string first_date;  ///< YYYY-MM-DD in UTC, inclusive, compared with SendReport::finished_at.
  std::string last_date;
};

/// Calls `visit` for each matching stored report, oldest first. An unreadable report is logged and skipped.
void visit_reports(const std::filesystem::path& state_directory, const ReportFilter& filter,
                   const std::function<void(const SendReport&)>& visit);

/// Checks the signature and the receipts of each matching stored report with `key_file`, a receiver's or a sender's.
/// Calls `visit` for each report that passes. Logs an error for each other or unreadable one, and returns their count.
size_t verify_reports(const std::filesystem::path& state_directory, const ReportFilter& filter,
                      const std::filesystem::path& key_file, const std::function<void(const SendReport&)>& visit);

}  // namespace treecast
