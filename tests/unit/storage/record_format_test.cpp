#include <gmock/gmock.h>

#include "../wire/unknown_fields.h"
#include "storage/dataset/snapshot_record.h"
#include "storage/fs/file_operations.h"
#include "storage/records/transfer_records.h"
#include "storage/source/notice_journal.h"
#include "storage/source/source_history.h"
#include "storage/stream/spool_files.h"
#include "storage/stream/stream_history.h"
#include "support/memory_file_system.h"

namespace treecast {
namespace {

TEST(RecordFormatTest, EveryRecordSkipsUnknownFields) {
  std::apply([](auto... records) { (expect_unknown_fields_skipped(records), ...); },
             std::tuple<ReceiverTransferRecord, VersionRecord, SnapshotRecord, SpoolCheckpoint, StreamHistory,
                        SyncedEndRecord, GenerationRecord, AbsentMembersRecord, TransferRecord, NoticeBatch, SentLabel,
                        Signed<LabelBinding>, LogSummary>());
}

TEST(RecordFormatTest, MissingDamagedAndUnknownAreThreeResults) {
  MemoryFileSystem disk;
  const auto read = [&] { return read_record<TransferRecord>(disk, "/record"); };
  EXPECT_FALSE(read().value || read().is_damaged);

  Bytes contents = encode_record(TransferRecord{});
  std::fill(contents.begin() + 4, contents.end(), 0);
  replace_file(disk, "/record", contents);
  EXPECT_TRUE(!read().value && read().is_damaged);

  contents[3] = '3';
  replace_file(disk, "/record", contents);
  EXPECT_THAT(read, testing::ThrowsMessage<UnknownFormatError>(testing::HasSubstr("/record: it has format version 3")));
  save_record(disk, "/record", TransferRecord{.outcome = TransferOutcome{100}});
  EXPECT_THROW(read(), UnknownFormatError);
}

}  // namespace
}  // namespace treecast
