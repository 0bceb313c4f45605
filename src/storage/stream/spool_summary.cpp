#include "storage/stream/spool_summary.h"

#include "storage/stream/segment_cursor.h"
#include "storage/stream/stream_history.h"
#include "treecast/error.h"

namespace treecast {
namespace {

SpoolSummary load_spool_summary(const SpoolFiles& files, const TransferIdentity& transfer,
                                const std::optional<Signed<Announcement>>& current) {
  FileSystem& file_system = files.get_file_system();
  const StreamHistory history = StreamHistory::load(file_system, get_history_path(files.get_directory()));
  const SpoolCheckpoint checkpoint = files.load_checkpoint();
  const std::optional<FrameHeader> last_header = find_last_header(files, checkpoint.retained_begin);
  const std::optional<FrameHeader> synced_header = find_header_before(files, checkpoint.synced_end.log_offset);
  return {.is_informed = !history.entries.empty() && !file_system.get_status(files.get_catch_up_path()),
          .is_replaced = current && current->value.transfer.id != transfer.id && history.find_entry(transfer.id),
          .synced_end = checkpoint.synced_end.log_offset,
          .last_run_id = last_header ? last_header->run_id : checkpoint.first_run_id,
          .name_reuse = history.find_name_reuse(transfer),
          .synced_run_id = synced_header ? synced_header->run_id : 0};
}

}  // namespace

ExtentReply load_extent_reply(FileSystem& file_system, const Path& data_directory, const TransferRecords& records,
                              const ExtentQuery& query) try {
  ExtentReply reply{query.token};
  for (const StoredTransfer& stored : records.load_all()) {
    const TransferIdentity& transfer = stored.announcement.value.transfer;
    if (transfer.kind == TransferKind::kStream && transfer.name == query.stream_name)
      reply.announcement = stored.announcement;
  }
  const Path directory = get_spool_directory(data_directory, query.stream_name);
  if (query.transfer) {
    reply.spool = load_spool_summary({file_system, directory, query.transfer->id}, *query.transfer, reply.announcement);
  } else if (list_spools(file_system, directory).empty()) {
    reply.extent.emplace();
  } else {
    reply.has_failed = true;
  }
  return reply;
} catch (const Error&) {
  return {.token = query.token, .has_failed = true};
}

}  // namespace treecast
