#pragma once

#include "protocol/log_store.h"
#include "storage/common/job_scope.h"
#include "storage/source/sender_state.h"

namespace treecast {

/// The notices of one commit.
struct NoticeBatch {
  std::vector<Notice> notices;
  Bytes encoded_roster;  ///< Empty if it is unchanged.

  bool decode_version1(ByteView body);
  void visit_fields(auto& visit) { visit(notices, encoded_roster); }
};

/// The current transfer's notices in an append-only file. Notices appended during a sync share the next one.
class NoticeJournal final : public MembershipJournal {
 public:
  /// Loads the stored notices and drops a torn tail. If the previous run delivered the transfer, readmits its ejected
  /// members. Blocks, and throws Error, also if damage hides ejections that still hold.
  NoticeJournal(SenderStore& state, Executor& sync_executor);

  void append(const Notice& notice) override;
  const std::vector<Notice>& get_durable_notices() const override { return durable_notices_; }
  void record_roster(const Bytes& encoded_roster) override;
  const Bytes& get_recorded_roster() const override { return recorded_roster_; }
  const std::optional<std::string>& get_error() const override { return error_; }

 private:
  void start_commit();

  Executor& sync_executor_;
  std::unique_ptr<File> file_;
  uint64_t file_size_ = 0;
  std::vector<Notice> durable_notices_;
  Bytes recorded_roster_;
  std::optional<NoticeBatch> committing_batch_;
  NoticeBatch queued_batch_;
  std::optional<std::string> error_;
  JobScope jobs_{error_};
};

/// Durably creates a journal without notices in `transfer_directory`. Blocks.
void create_journal(FileSystem& file_system, const Path& transfer_directory, const Bytes& encoded_roster);

/// Durably copies the current transfer's journal for the transfer `successor_id`, which continues its version. Blocks.
void copy_journal(const SenderStore& state, TransferId successor_id);
/// Readmits the ejected members of the current transfer, whose NoticeJournal must not be written again. An
/// operator's ejections stay, unless the transfer has no other member, not even one that --only omits.
void readmit_journal_members(const SenderStore& state);

/// Durably replaces each member name that is a key of `new_names` in the current transfer's notices. Blocks.
void rename_journal_members(const SenderStore& state, const std::map<std::string, std::string>& new_names);

}  // namespace treecast
