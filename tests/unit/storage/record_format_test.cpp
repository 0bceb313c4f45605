#include <gmock/gmock.h>

#include "storage/fs/file_operations.h"
#include "storage/source/sender_state.h"
#include "support/memory_file_system.h"

namespace treecast {
namespace {

TEST(RecordFormatTest, MissingDamagedAndUnknownAreThreeResults) {
  MemoryFileSystem disk;
  const auto read = [&] { return read_record<TransferRecord>(disk, "/record"); };
  EXPECT_FALSE(read().value || read().is_damaged);

  Bytes contents = encode_record(TransferRecord{});
  std::fill(contents.begin() + 4, contents.end(), 0);
  replace_file(disk, "/record", contents);
  EXPECT_TRUE(!read().value && read().is_damaged);

  contents[3] = '3';
  ++contents[4];  // The CRC of a later format also covers the magic.
  replace_file(disk, "/record", contents);
  EXPECT_THAT(read, testing::ThrowsMessage<UnknownFormatError>(testing::HasSubstr("/record: it has format version 3")));
  save_record(disk, "/record", TransferRecord{.outcome = TransferOutcome{100}});
  EXPECT_THROW(read(), UnknownFormatError);
}

}  // namespace
}  // namespace treecast
