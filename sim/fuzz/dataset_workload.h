#pragma once

#include "sim/fuzz/workload.h"
#include "storage/dataset/catalog.h"

namespace treecast::sim {

using Files = std::map<std::string, Bytes>;  ///< By relative path.

/// Sends the versions of a dataset one after another. Each is a random edit of the preceding one.
class DatasetWorkload final : public Workload {
 public:
  explicit DatasetWorkload(const WorkloadContext& context);

  std::string describe_pending_work() override;

 private:
  std::unique_ptr<FrameSink> create_sink(FileSystem& disk, const TransferIdentity& transfer) const override;
  bool is_published(MemoryFileSystem& disk, const TransferIdentity& transfer) const override;
  bool has_data_to_send() const override { return get_version_index() < versions_.size(); }
  SenderTransfer<SenderSource> open_transfer(SenderStore& state, const TransferRequest& request) override;
  void run_applications() override;

  /// The index, which is also the label, of the version that is sent next.
  size_t get_version_index() const { return get_deliveries().size() + (is_first_version_abandoned_ ? 1 : 0); }
  /// Returns the label of the current version if the job gate is open, after comparing the copy with its source.
  std::optional<std::string> check_current_version(MemoryFileSystem& disk) const;
  bool has_source_contents(MemoryFileSystem& disk, const PublishedVersion& version) const;
  /// For a disk that no fault has damaged: no version has changed, whatever was done to those that share its files.
  /// Returns true if a gate is closed after a read error in the link journal. Like `wait`, it then requests a re-hash.
  bool check_kept_versions(Machine& machine) const;
  bool has_open_gate_with_wrong_contents(MemoryFileSystem& disk) const;

  std::vector<Files> versions_;
  std::string sent_label_ = "0";  ///< Of the latest run.
  /// Indexes in versions_, by transfer. A generated label may pass to another source until a member publishes it.
  std::map<TransferId, size_t> source_indexes_;
  mutable std::map<std::string, size_t> published_source_indexes_;  ///< By label.
  bool is_first_version_abandoned_ = false;
};

}  // namespace treecast::sim
