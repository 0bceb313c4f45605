#pragma once

#include <filesystem>

#include "treecast/report.h"
#include "wire/announcement.h"

namespace treecast {

class DatasetSource;
class StreamSource;
struct DatasetRequest;
struct SenderStateSummary;
struct StreamRequest;
struct TransferRequest;
template <typename Source>
struct SenderTransfer;

/// What a run reads from and leaves in the state directory. Locks its dataset or stream. Every function blocks.
class SendArchive {
 public:
  SendArchive(const std::filesystem::path& state_directory, TransferKind kind, const std::string& name);
  ~SendArchive();

  const std::filesystem::path& get_directory() const;
  SenderTransfer<DatasetSource> open_transfer(const TransferRequest& request, const DatasetRequest& dataset);
  SenderTransfer<StreamSource> open_transfer(const TransferRequest& request, const StreamRequest& stream);
  /// Removes the previous run's final status, and returns a durable generation of at least `generation_floor`.
  uint64_t begin_run(uint64_t generation_floor);
  /// Stores the outcome, the report and the final status. A failure is only logged: it does not change the verdict.
  void end_run(SendResult result, bool is_cancelled, const std::string& report_text, SendStatus status);

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

/// Returns the final status of the latest run, or the state "interrupted" if the run left none.
SendStatus load_final_status(const SenderStateSummary& summary);

}  // namespace treecast
