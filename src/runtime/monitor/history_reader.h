#pragma once

#include "storage/source/sender_state.h"
#include "treecast/report.h"

namespace treecast {

inline bool publishes_version(const std::string& operation) { return operation == "send" || operation == "rollback"; }

/// A report without its lists.
struct VerdictSummary {
  SendResult result = SendResult::kFailed;
  std::string error;
  std::string version;
  std::string finished_at;
  double duration_s = 0;
  size_t delivered_count = 0;
  size_t member_count = 0;
  std::string operation;
  size_t not_selected_count = 0;
  uint64_t generation = 0;

  /// True if every member of the roster should have `version` as its current one afterwards.
  bool sets_fleet_version() const {
    return result != SendResult::kFailed && not_selected_count == 0 && publishes_version(operation);
  }
};

/// The runs of one dataset or stream.
struct TransferHistory {
  SenderStateSummary state;
  SendStatus status;                     ///< Of the latest run. Without its members once it has ended.
  std::vector<VerdictSummary> verdicts;  ///< Oldest first.
};

/// Reads a state directory repeatedly, and parses each report and each final status only once.
class HistoryReader {
 public:
  explicit HistoryReader(Path state_directory) : state_directory_(std::move(state_directory)) {}

  /// Blocks, and throws Error. Appends to `errors` for each report whose read fails, and repeats it at the next call.
  std::vector<TransferHistory> read_histories(std::vector<std::string>& errors);

 private:
  struct CachedStatus {
    std::optional<FileStatus> directory_status;  ///< Every run changes the transfer's directory.
    size_t report_count = 0;
    SendStatus status;
  };

  SendStatus read_status(const TransferHistory& history);

  Path state_directory_;
  std::map<Path, CachedStatus> final_statuses_;
  std::map<Path, std::optional<VerdictSummary>> verdicts_;  ///< Unset for a damaged report.
};

}  // namespace treecast
