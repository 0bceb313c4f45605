// The bytes that release 0.2.0 stores. Appending a field leaves them unchanged. Any other difference is a new format
// version, which needs a conversion in storage/migration.

#include <fmt/format.h>

#include "../wire/unknown_fields.h"
#include "storage/dataset/snapshot_record.h"
#include "storage/fs/file_operations.h"
#include "storage/records/transfer_records.h"
#include "storage/source/notice_journal.h"
#include "storage/source/source_history.h"
#include "storage/stream/spool_files.h"
#include "storage/stream/stream_history.h"

namespace treecast {
namespace {

void expect_stored_bytes(const auto& record, std::string_view expected_hex) {
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(encode_record(record), "")), expected_hex);
  expect_unknown_fields_skipped(record);
}

TEST(StoredBytesTest, SignedRecords) {
  const TransferIdentity identity{.id = 1,
                                  .kind = TransferKind::kStream,
                                  .name = "a",
                                  .version = "b",
                                  .log_begin = 2,
                                  .has_generated_label = true,
                                  .base = "c",
                                  .name_reuse = NameReuse::kSameBase};
  expect_stored_bytes(
      Announcement{.transfer = identity,
                   .generation = 3,
                   .phase = TransferPhase::kCancelled,
                   .sender_address = Address::from_ipv4(4, 5),
                   .group = {.kind = GroupKind::kFanout, .address = Address::from_ipv4(6, 7), .ttl = 8},
                   .dscp = 9,
                   .max_packet_size = 10,
                   .run_size = 11,
                   .max_rate = {12},
                   .max_site_rate = {13},
                   .catch_up_rate = {14},
                   .min_rate = {15},
                   .rate_window_ms = 16,
                   .binding = Signed<LabelBinding>{},
                   .roster = {.digest = {17}, .size = 18},
                   .plan = {.stripe_count = 19, .max_children = 20, .sender_site = 21, .chain_sites = true},
                   .take_overs = {{.generation = 22, .offset = 23, .content_offset = 24}},
                   .is_fenced = true,
                   .retired_keys = {{.end_offset = 26}},
                   .log_key = PublicKey{25},
                   .scope = TransferScope::kFleet,
                   .is_label_reused = true},
      "54435232db0c4f52b3010a1a09010000000000000010011a0161220162280230013a0163400210031802220600000004"
      "05002a0c0803120600000006070018083009380a400b480c500d580e600f681072007a240a2011000000000000000000"
      "00000000000000000000000000000000000000000000101282010808131014181520018a01060816101718189001019a"
      "0102101aa201201900000000000000000000000000000000000000000000000000000000000000a80102b00101");
  expect_stored_bytes(LabelBinding{.label_hash = 1,
                                   .state = BindingState::kRevoked,
                                   .generation = 3,
                                   .checksum = {4},
                                   .content_hashes = {.layout = 5, .data = 6}},
                      "544352322ff7ba8d43090100000000000000100218032220040000000000000000000000000000000000000000000000"
                      "00000000000000002a12090500000000000000110600000000000000");
  expect_stored_bytes(Signed<LabelBinding>{.bytes = {1}, .signature = {2}},
                      "54435232f9af7644450a0101124002000000000000000000000000000000000000000000000000000000000000000000"
                      "000000000000000000000000000000000000000000000000000000000000");
  expect_stored_bytes(Notice{.transfer_id = 1,
                             .member_name = "a",
                             .sequence_number = 2,
                             .reason = EjectionReason::kRemoved,
                             .durable_offset = 3,
                             .detail = "b",
                             .generation = 4,
                             .address = Address::from_ipv4(5, 6)},
                      "54435232054e9bdc1f09010000000000000012016118022009280332016238044206000000050600");
}

TEST(StoredBytesTest, ReceiverRecords) {
  ReceiverTransferRecord transfer;
  transfer.announcement.bytes = {1};
  transfer.notice = {.bytes = {2}, .format = SignedFormat::kVersion1};
  transfer.predecessor = {.bytes = {3}};
  expect_stored_bytes(transfer, "5443523236b867f3110a030a010112050a010218011a030a0103");
  expect_stored_bytes(
      VersionRecord{.transfer = {.id = 1},
                    .sequence_number = 2,
                    .checksum = {3},
                    .manifest_checksum = {4},
                    .log_size = 5,
                    .content_size = 6,
                    .file_count = 7},
      "544352322d7c3f53570a0909010000000000000010021a20030000000000000000000000000000000000000000000000"
      "000000000000000022200400000000000000000000000000000000000000000000000000000000000000280530063807");
  expect_stored_bytes(
      SnapshotRecord{
          .encoded_manifest = {1}, .change_times_ns = {2, 3}, .group_ids = {4, 5}, .has_root_mode_if_partial = true},
      "54435232dea77f850d0a010112020203180418052001");
  expect_stored_bytes(StreamHistory{.entries = {{.transfer_id = 1, .base = "a", .name_reuse = NameReuse::kOtherBase}}},
                      "54435232699ad167100a0e0901000000000000001201611801");
}

TEST(StoredBytesTest, SpoolRecords) {
  expect_stored_bytes(SpoolCheckpoint{.retained_begin = {1},
                                      .synced_end = {2},
                                      .release_offset = 3,
                                      .trimmed_checksum = Digest{4},
                                      .detached = {.begin = 5, .end = 6},
                                      .first_offset = 7,
                                      .take_overs = {{8}}},
                      "544352320f910215460a0909010000000000000012090902000000000000001803222004000000000000000000000000"
                      "000000000000000000000000000000000000002a040805100630073a020808");
  expect_stored_bytes(SpoolCheckpoint{.retired_keys = {{PublicKey{1}}}, .signing_key = PublicKey{2}},
                      "54435232fb903e464642220a2001000000000000000000000000000000000000000000000000000000000000004a2002"
                      "00000000000000000000000000000000000000000000000000000000000000");
  expect_stored_bytes(SyncedEndRecord{.position = {.log_offset = 1, .content_offset = 2}},
                      "54435232567bf246140a12090100000000000000110200000000000000");
}

TEST(StoredBytesTest, SenderRecords) {
  expect_stored_bytes(GenerationRecord{.generation = 1}, "544352329e57f801020801");
  expect_stored_bytes(AbsentMembersRecord{.names = {"a"}}, "54435232b4c3872e030a0161");
  expect_stored_bytes(TransferRecord{.identity = {.id = 1},
                                     .configuration_digest = {2},
                                     .outcome = TransferOutcome::kCancelled,
                                     .source = {.manifest_digest = {3}, .change_digest = {4}},
                                     .delivered_ids = {5, 6},
                                     .abandoned_id = 7,
                                     .is_delivery_partial = true},
                      "5443523231de37a07d0a0909010000000000000012200200000000000000000000000000000000000000000000000000"
                      "000000000000180222440a20030000000000000000000000000000000000000000000000000000000000000012200400"
                      "0000000000000000000000000000000000000000000000000000000000002a02050630073801");
  expect_stored_bytes(NoticeBatch{.notices = {{1}}, .encoded_roster = {2}},
                      "54435232699476cf0e0a09090100000000000000120102");
  expect_stored_bytes(SentLabel{.manifest_digest = {1}, .checksum = {2}},
                      "54435232bfa11366440a2001000000000000000000000000000000000000000000000000000000000000001220020000"
                      "0000000000000000000000000000000000000000000000000000000000");
  expect_stored_bytes(LogSummary{.identity = {.id = 1},
                                 .configuration_digest = {2},
                                 .encoded_manifest = {3},
                                 .trailer = {.checksum = {4}, .file_digests = {Digest{5}}},
                                 .content_begin = {6},
                                 .content_end = {7},
                                 .log_size = 8,
                                 .signing_key = PublicKey{9}},
                      "5443523265480218b0010a09090100000000000000122002000000000000000000000000000000000000000000000000"
                      "000000000000001a010322440a2004000000000000000000000000000000000000000000000000000000000000001220"
                      "05000000000000000000000000000000000000000000000000000000000000002a090906000000000000003209090700"
                      "000000000000380842200900000000000000000000000000000000000000000000000000000000000000");
}

}  // namespace
}  // namespace treecast
