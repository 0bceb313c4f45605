#pragma once

#include <set>

#include "protocol/sender/sender_status.h"
#include "protocol/state/sender_record.h"
#include "storage/source/sender_transfer.h"
#include "treecast/report.h"

namespace treecast {

/// What a run reads from and leaves in the state directory. Locks its dataset or stream. Every function blocks.
/// A revocation leaves the outcome and the status of the dataset's latest push in place.
class SendArchive {
 public:
  SendArchive(const std::filesystem::path& state_directory, TransferKind kind, const std::string& name);

  const std::filesystem::path& get_directory() const { return store_.get_directory(); }
  SenderStore& get_store() { return store_; }
  /// Removes the previous run's final status, and returns a durable generation of at least `generation_floor`.
  uint64_t begin_run(bool is_withdrawal, uint64_t generation_floor);
  /// Call after begin_run() of a `revoke` or `retire`. The status applies until that run has stored its report.
  void save_withdrawal_status(const std::string& operation, const std::string& version);
  /// Undoes save_withdrawal_status() for a run that was refused, and so stores no report.
  void restore_withdrawal_status() const;
  /// Stores a dataset's verdict ahead of end_run(), so that it survives a crash. A failure is only logged.
  void record_delivery(bool is_partial);
  /// Stores the outcome, the report and the final status. A failure is only logged: it does not change the verdict.
  /// Only a run that `is_repeated_on_failure` ends its supervisor's attempts, which may continue after a manual push.
  void end_run(const SendReport& report, const Verdict& verdict, const std::string& report_text, SendStatus status,
               bool is_repeated_on_failure);
  /// Replaces the final status with that of a run that has failed before it could announce anything.
  void save_failed_start(const SendReport& report, uint64_t generation_floor);
  const StoredSenderRecord& get_record() const { return record_; }
  /// A failure is only logged, because the members hold the record too.
  void save_desired_state(StoredSenderRecord record);
  /// See RosterQuorum::get_own_proposal().
  const std::optional<Signature>& get_own_proposal() const { return own_proposal_; }
  void save_own_proposal(const std::optional<Signature>& signature);
  /// Returns the generation of the first of the consecutive attempts to push `label` that have failed temporarily.
  std::optional<uint64_t> load_first_attempt(const std::string& label) const;
  /// `wall_time_us` is the reading of this host's clock from which `generation` derives, or 0 if it is final.
  void save_first_attempt(const std::string& label, uint64_t generation, uint64_t wall_time_us = 0) const;
  /// Lowers the first attempt to the members' time, which is `clock_lead_us` behind this host's clock.
  void correct_first_attempt(uint64_t clock_lead_us) const;
  /// Call after begin_run() for `label`. The first attempt must not seem to have begun after the run, even if this
  /// host's clock has been set back.
  void lower_first_attempt(const std::string& label) const;
  /// True if this state has sent `label`, or if that is empty the dataset.
  bool has_sent(const std::string& label) const;
  /// See SenderPolicy::find_sent_contents.
  LabelBinding find_sent_contents(const std::string& label) const;
  /// See SenderPolicy::absent_member_names.
  std::set<std::string, std::less<>> load_absent_member_names() const;

 private:
  /// Frees the label if this run has bound it in the state directory, but has not proposed it to the members.
  void release_unproposed_label() const;
  void update_absent_members(const SendReport& report) const;

  SenderStore store_;
  const uint64_t previous_generation_ = store_.load_generation();  ///< Before this run.
  StoredSenderRecord record_;
  std::optional<Signature> own_proposal_;
  bool has_unsaved_record_ = false;
  uint64_t generation_ = 0;
  std::optional<std::optional<SendStatus>> earlier_withdrawal_;  ///< Set by save_withdrawal_status().
  std::optional<bool> was_label_bound_;  ///< Before this run. Unset unless it is a push or a rollback.
};

/// Reads the record of the state in `directory` without locking it. Returns nullopt if it is missing or damaged.
std::optional<StoredSenderRecord> load_sender_record(const std::filesystem::path& directory);

/// Returns the status of the latest run if that is a `revoke` or `retire` that has stored no report.
std::optional<SendStatus> load_interrupted_withdrawal(const SenderStateSummary& summary);

/// Returns the final status of the latest run, or the state "interrupted" if the run left none.
SendStatus load_final_status(const SenderStateSummary& summary);

}  // namespace treecast
