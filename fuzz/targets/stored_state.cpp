#include "../harness.h"
#include "storage/dataset/catalog.h"
#include "storage/fs/file_operations.h"
#include "storage/records/transfer_records.h"
#include "storage/source/notice_journal.h"
#include "storage/stream/spool_files.h"

namespace treecast::fuzz {

template <typename... Records>
void check_records(ByteView body) {
  ((check_round_trip<Records>(body), Records{}.decode_version1(body)), ...);
}

std::vector<Bytes> generate_seeds() {
  const TransferIdentity identity{.name = "genome", .version = "v1"};
  Bytes positional_record(sizeof(TransferId));
  Encoder{positional_record}(identity.kind, identity.name, identity.version, std::array<uint8_t, 73>{});
  return {wrap_record(Bytes(20)),
          encode_tagged(TransferRecord{identity}),
          encode_tagged(VersionRecord{identity}),
          positional_record,
          encode_tagged(NoticeBatch{{{}, {}}}),
          encode_tagged(ReceiverTransferRecord{{{.bytes = encode_tagged(Announcement{identity})}}})};
}

void check_input(ByteView input) {
  // A mutation rarely keeps a checksum valid, so other inputs are taken for a record's body.
  ByteView body = input;
  try {
    if (const std::optional<RecordBody> unwrapped = unwrap_record(input, "input")) body = unwrapped->bytes;
  } catch (const UnknownFormatError&) {
    return;
  }
  TREECAST_CHECK(as_text(unwrap_record(wrap_record(body), "input").value().bytes) == as_text(body));
  check_records<TransferRecord, VersionRecord, SpoolCheckpoint, NoticeBatch, ReceiverTransferRecord>(body);
}

}  // namespace treecast::fuzz
