#include "../harness.h"
#include "storage/dataset/catalog.h"
#include "storage/fs/file_operations.h"
#include "storage/source/sender_state.h"
#include "storage/stream/spool_files.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  const TransferIdentity identity{.name = "genome", .version = "v1"};
  return {wrap_record(Bytes(20)),    encode(TransferRecord{identity}), encode(VersionRecord{identity}),
          encode(SpoolCheckpoint{}), encode(std::vector<Notice>(2)),   encode(Signed<Announcement>{{identity}})};
}

void check_input(ByteView input) {
  // A mutation rarely keeps a checksum valid, so other inputs are taken for a record's body.
  const ByteView body = unwrap_record(input).value_or(input);
  TREECAST_CHECK(as_text(unwrap_record(wrap_record(body)).value()) == as_text(body));
  check_round_trip<TransferRecord>(body);
  check_round_trip<VersionRecord>(body);
  check_round_trip<SpoolCheckpoint>(body);
  check_round_trip<std::vector<Notice>>(body);
  check_round_trip<Signed<Announcement>>(body);
}

}  // namespace treecast::fuzz
