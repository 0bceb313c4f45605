#include "storage/source/notice_journal.h"

#include <map>

#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

Path get_journal_path(const SenderStore& state) {
  return get_transfer_directory(state.get_directory(), state.get_transfer()->identity.id) / "notices";
}

/// The file is a sequence of NoticeBatch records.
std::vector<Notice> load_notices(FileSystem& file_system, const Path& path) {
  const Bytes contents = read_file(file_system, path).value_or(Bytes());
  ByteView bytes = contents;
  std::vector<Notice> notices;
  while (const std::optional<RecordBody> body = unwrap_record(bytes, path)) {
    const auto batch = decode_record<NoticeBatch>(*body, path);
    if (!batch) break;
    notices.insert(notices.end(), batch->notices.begin(), batch->notices.end());
    bytes = bytes.subspan(body->bytes.data() + body->bytes.size() - bytes.data());
  }
  return notices;
}

void append_readmissions(std::vector<Notice>& notices) {
  std::map<std::string, Notice> latest_notices;
  for (const Notice& notice : notices) latest_notices[notice.member_name] = notice;
  for (const auto& [member, latest] : latest_notices) {
    if (!latest.reason) continue;
    notices.push_back({.transfer_id = latest.transfer_id,
                       .member_name = member,
                       .sequence_number = notices.back().sequence_number + 1,
                       .detail = "the send was repeated"});
  }
}

}  // namespace

NoticeJournal::NoticeJournal(const SenderStore& state, Executor& sync_executor) : sync_executor_(sync_executor) {
  FileSystem& file_system = state.get_file_system();
  const TransferRecord& transfer = state.get_transfer().value();
  const Path path = get_journal_path(state);
  durable_notices_ = load_notices(file_system, path);
  if (transfer.outcome == TransferOutcome::kDelivered) append_readmissions(durable_notices_);
  // Rewriting also makes durable the notices that a killed process wrote without a successful sync.
  const Bytes contents = encode_record(NoticeBatch{durable_notices_});
  replace_file(file_system, path, contents);
  file_ = file_system.open_file(path, OpenMode::kWrite);
  file_size_ = contents.size();
}

void NoticeJournal::append(const Notice& notice) {
  queued_notices_.push_back(notice);
  start_commit();
}

void NoticeJournal::start_commit() {
  if (!committing_notices_.empty() || queued_notices_.empty()) return;
  committing_notices_.swap(queued_notices_);
  jobs_.submit(
      sync_executor_,
      [this] {
        const Bytes record = encode_record(NoticeBatch{committing_notices_});
        file_->write(file_size_, record);
        file_->sync();
        file_size_ += record.size();
      },
      [this] {
        durable_notices_.insert(durable_notices_.end(), committing_notices_.begin(), committing_notices_.end());
        committing_notices_.clear();
        start_commit();
      });
}

void rename_journal_members(const SenderStore& state, const std::map<std::string, std::string>& new_names) {
  NoticeBatch batch{load_notices(state.get_file_system(), get_journal_path(state))};
  for (Notice& notice : batch.notices) {
    if (new_names.contains(notice.member_name)) notice.member_name = new_names.at(notice.member_name);
  }
  replace_file(state.get_file_system(), get_journal_path(state), encode_record(batch));
}

}  // namespace treecast
