#include "fanout/daemon/ring_writer.h"

#include <gmock/gmock.h>

#include "fanout/ring_reader.h"

namespace treecast {
namespace {

using testing::ElementsAre;

class RingWriterTest : public testing::Test {
 protected:
  RingWriterTest() {
    DescriptorMailbox().send_descriptor(reader_.get_mailbox_id(), 1, writer_.get_ring().get_descriptor());
    EXPECT_TRUE(reader_.receive_ring(1));
  }

  TimePoint deliver_batch(uint32_t size, Duration time) {
    writer_.deliver_packets({}, {.segment_size = size, .packets = Bytes(size)}, 1, TimePoint(time));
    return writer_.poll(TimePoint(time));
  }

  void read_notice(const Output& output) {
    Bytes datagram = output.batch->packets;
    std::vector<Duration>& times = arrival_times_.emplace_back();
    reader_.read_batches(
        std::get<RingNotice>(decode_envelope(datagram).value().envelope),
        [&](const Address&, ByteView) { times.push_back(reader_.get_arrival_time().value().time_since_epoch()); });
  }

  RingWriter writer_{kMiB, 4ms, [this](const Output& output) { read_notice(output); }};
  RingReader reader_;
  std::vector<std::vector<Duration>> arrival_times_;  ///< For each notice.
};

TEST_F(RingWriterTest, BatchesShareANoticeAndKeepTheirArrivalTimes) {
  EXPECT_EQ(deliver_batch(100, 0ms), kInfiniteFuture);
  deliver_batch(100, 1ms);
  writer_.poll(deliver_batch(100, 2ms));
  deliver_batch(100, 20ms);
  EXPECT_THAT(arrival_times_, ElementsAre(ElementsAre(0ms), ElementsAre(1ms, 2ms), ElementsAre(20ms)));
}

TEST_F(RingWriterTest, FullNoticeDoesNotWait) {
  for (int count = 0; count < 6; ++count) deliver_batch(60'000, 0ms);
  EXPECT_THAT(arrival_times_, ElementsAre(testing::SizeIs(1), testing::SizeIs(5)));
}

}  // namespace
}  // namespace treecast
