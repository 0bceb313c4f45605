// The originals of replaced segments, on a full disk.

#include "storage/stream/unreadable_segments.h"

#include "stream_spool_fixture.h"

namespace treecast::sender_test {
namespace {

class UnreadableSegmentsTest : public StreamSpoolTest {
 protected:
  static constexpr uint64_t kSpoolSize = 800'000;

  /// Fails all reads of the files whose path contains `infix`.
  void fail_reads(std::string infix) {
    file_system_.set_fault_injector([infix = std::move(infix)](FileOperation operation, const Path& path) {
      return operation == FileOperation::kRead && path.string().find(infix) != std::string::npos;
    });
  }
  Offset open_sink() {
    StreamSink sink(file_system_, "/data", sender_->identity, Verifier({get_signer().get_public_key()}), kSpoolSize,
                    false, {});
    return sink.open().stored.get_upper_bound();
  }
};

TEST_F(UnreadableSegmentsTest, FullDiskAtAnyStepLosesNoBytes) {
  restart_receiver(kSpoolSize);
  send_content(15'000);
  receiver_.reset();
  const MemoryFileSystem snapshot = file_system_;
  size_t failure_count = 0;
  for (uint64_t capacity = 0; capacity < 100'000; capacity += 2500) {
    file_system_ = snapshot;
    file_system_.set_capacity(capacity);
    for (const char* infix : {".segment.", ".segment.", ".segment.", ".segment.", ".unreadable.", "no path"}) {
      fail_reads(infix);
      try {
        open_sink();
      } catch (const Error&) {
        ++failure_count;
      }
    }
    file_system_.set_capacity(kMaxOffset);

    EXPECT_EQ(open_sink(), source_->get_status().produced_end) << "capacity " << capacity;
    SpoolReader reader = create_reader();
    EXPECT_EQ(drain_reader(reader), SpoolReadState::kNoData);
    EXPECT_EQ(reader.get_offset(), 15'000U);
  }
  EXPECT_GT(failure_count, 0U);
}

}  // namespace
}  // namespace treecast::sender_test
