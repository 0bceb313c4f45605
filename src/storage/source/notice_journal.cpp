#include "storage/source/notice_journal.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "storage/fs/bad_blocks.h"
#include "storage/fs/file_operations.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr std::string_view kJournalFileName = "notices";

Path get_journal_path(const SenderStore& state) {
  return get_transfer_directory(state.get_directory(), state.get_transfer()->identity.id) / kJournalFileName;
}

bool contains_record(ByteView bytes, const Path& path) {
  while (!bytes.empty() && !unwrap_record(bytes, path)) bytes = bytes.subspan(1);
  return !bytes.empty();
}

/// The file is a sequence of NoticeBatch records. Returns their concatenation, up to a torn tail. Throws Error for
/// other damage unless `tolerates_damage`.
NoticeBatch load_journal(FileSystem& file_system, const Path& path, bool tolerates_damage = false) {
  const Bytes contents = read_file(file_system, path).value_or(Bytes());
  ByteView bytes = contents;
  NoticeBatch journal;
  while (const std::optional<RecordBody> body = unwrap_record(bytes, path)) {
    const auto batch = decode_record<NoticeBatch>(*body, path);
    if (!batch) break;
    if (!batch->encoded_roster.empty()) journal.encoded_roster = batch->encoded_roster;
    journal.notices.insert(journal.notices.end(), batch->notices.begin(), batch->notices.end());
    bytes = bytes.subspan(body->bytes.data() + body->bytes.size() - bytes.data());
  }
  // The first record is written by a rename, and each later one only after its predecessor is durable.
  if (!tolerates_damage && !bytes.empty() && (bytes.size() == contents.size() || contains_record(bytes, path))) {
    throw Error(fmt::format("the journal {:?} is damaged at offset {}; delete it to resume without its ejections",
                            path.string(), contents.size() - bytes.size()));
  }
  return journal;
}

std::map<std::string, Notice> find_latest_notices(const std::vector<Notice>& notices) {
  std::map<std::string, Notice> latest_notices;
  for (const Notice& notice : notices) latest_notices[notice.member_name] = notice;
  return latest_notices;
}

void append_readmissions(std::vector<Notice>& notices, const std::set<EjectionReason>& kept_reasons = {}) {
  for (const auto& [member, latest] : find_latest_notices(notices)) {
    if (!latest.reason || kept_reasons.contains(*latest.reason)) continue;
    notices.push_back({.transfer_id = latest.transfer_id,
                       .member_name = member,
                       .sequence_number = notices.back().sequence_number + 1,
                       .detail = "the send was repeated"});
  }
}

}  // namespace

NoticeJournal::NoticeJournal(SenderStore& state, Executor& sync_executor) : sync_executor_(sync_executor) {
  FileSystem& file_system = state.get_file_system();
  const TransferRecord& transfer = state.get_transfer().value();
  const Path path = get_journal_path(state);
  const bool follows_delivery = transfer.outcome == TransferOutcome::kDelivered && !transfer.has_unfinished_run;
  if (follows_delivery) replace_if_unreadable(file_system, path);
  NoticeBatch journal = load_journal(file_system, path, follows_delivery);
  if (follows_delivery) {
    append_readmissions(journal.notices);
    journal.encoded_roster.clear();
  }
  // Rewriting also makes durable the notices that a killed process wrote without a successful sync.
  const Bytes contents = encode_record(journal);
  replace_file(file_system, path, contents);
  if (follows_delivery) state.record_unfinished_run();
  file_ = file_system.open_file(path, OpenMode::kWrite);
  file_size_ = contents.size();
  durable_notices_ = std::move(journal.notices);
  recorded_roster_ = std::move(journal.encoded_roster);
}

void NoticeJournal::append(const Notice& notice) {
  queued_batch_.notices.push_back(notice);
  start_commit();
}

void NoticeJournal::record_roster(const Bytes& encoded_roster) {
  queued_batch_.encoded_roster = recorded_roster_ = encoded_roster;
  start_commit();
}

void NoticeJournal::start_commit() {
  if (committing_batch_ || (queued_batch_.notices.empty() && queued_batch_.encoded_roster.empty())) return;
  committing_batch_ = std::exchange(queued_batch_, {});
  jobs_.submit(
      sync_executor_,
      [this] {
        const Bytes record = encode_record(*committing_batch_);
        file_->write(file_size_, record);
        file_->sync();
        file_size_ += record.size();
        // An empty record, which the next commit overwrites, distinguishes damage to this one from a torn write.
        file_->write(file_size_, encode_record(NoticeBatch{}));
      },
      [this] {
        durable_notices_.insert(durable_notices_.end(), committing_batch_->notices.begin(),
                                committing_batch_->notices.end());
        committing_batch_.reset();
        start_commit();
      });
}

void create_journal(FileSystem& file_system, const Path& transfer_directory, const Bytes& encoded_roster) {
  save_record(file_system, transfer_directory / kJournalFileName, NoticeBatch{.encoded_roster = encoded_roster});
}

void copy_journal(const SenderStore& state, TransferId successor_id) {
  NoticeBatch journal = load_journal(state.get_file_system(), get_journal_path(state));
  for (Notice& notice : journal.notices) notice.transfer_id = successor_id;
  const Path directory = get_transfer_directory(state.get_directory(), successor_id);
  create_directories(state.get_file_system(), directory);
  save_record(state.get_file_system(), directory / kJournalFileName, journal);
}

void readmit_journal_members(const SenderStore& state) {
  NoticeBatch journal = load_journal(state.get_file_system(), get_journal_path(state));
  const bool has_other_member = std::ranges::any_of(find_latest_notices(journal.notices), [](const auto& entry) {
    const Notice& latest = entry.second;
    return latest.is_deselection ||
           (latest.reason && latest.reason != EjectionReason::kOperator && latest.reason != EjectionReason::kRemoved);
  });
  std::set kept_reasons{EjectionReason::kRemoved};
  if (has_other_member) kept_reasons.insert(EjectionReason::kOperator);
  append_readmissions(journal.notices, kept_reasons);
  replace_file(state.get_file_system(), get_journal_path(state), encode_record(journal));
}

void rename_journal_members(const SenderStore& state, const std::map<std::string, std::string>& new_names) {
  NoticeBatch batch = load_journal(state.get_file_system(), get_journal_path(state));
  for (Notice& notice : batch.notices) {
    if (new_names.contains(notice.member_name)) notice.member_name = new_names.at(notice.member_name);
  }
  replace_file(state.get_file_system(), get_journal_path(state), encode_record(batch));
}

}  // namespace treecast
