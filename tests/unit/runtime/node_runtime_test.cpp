#include "runtime/node/node_runtime.h"

#include <gmock/gmock.h>

#include <thread>

#include "storage/fs/pieces.h"

namespace treecast {
namespace {

/// More datagrams than two loop turns read, and few enough for the default receive buffer.
constexpr size_t kBacklogSize = 200;

/// A log whose bytes are a function of their offset.
class PatternLog final : public LogReader {
 public:
  const RangeSet& get_available() const override { return ranges_; }
  bool prefetch(Range) override { return true; }
  void read(Offset offset, MutableByteView output) override {
    for (uint8_t& byte : output) byte = static_cast<uint8_t>(offset++ % 251);
  }
  void set_cache_begin(Offset) override {}
  void release(Offset) override {}

 private:
  RangeSet ranges_;
};

struct RecordingNode final : PacketSink {
  explicit RecordingNode(const std::vector<ReceiverKey>& keys)
      : runtime({Address::from_ipv4(0x7f000001, 0)}, keys, *this) {}

  void handle_message(const Message&, const Address&, TimePoint) override {
    ++message_count;
    on_message();
  }
  void handle_data(const DataHeader& header, const Payload& payload, TimePoint now) override {
    headers.push_back(header);
    arrival_times.push_back(now - runtime.get_environment().input_delay);
    append_pieces(list_pieces(payload), bytes);
    payloads.push_back(payload);
  }

  /// Flushes the send queue, and runs until `packet_count` datagrams have arrived in total.
  void receive_packets(uint64_t packet_count) {
    const TimePoint deadline = TimePoint::clock::now() + 10s;
    runtime.run_until(StopEvent(), [&](TimePoint now) {
      const bool is_done = runtime.get_counters().at("packets_received") >= packet_count || now >= deadline;
      return is_done ? std::nullopt : std::optional(deadline);
    });
  }

  void send_message(const RecordingNode& recipient, TransferId transfer_id) {
    runtime.get_environment().transport.send_message({.address = recipient.runtime.get_local_address()},
                                                     {Unbind{}, transfer_id});
    receive_packets(0);
  }

  NodeRuntime runtime;
  std::function<void()> on_message = [] {};
  size_t message_count = 0;
  std::vector<DataHeader> headers;
  std::vector<TimePoint> arrival_times;
  Bytes bytes;
  std::vector<Payload> payloads;
};

ReceiverKey generate_receiver_key() { return derive_receiver_key(generate_sender_key()); }

TEST(NodeRuntime, SplitsRunOfSmallPacketsIntoSeveralBatches) {
  constexpr uint32_t kPayloadSize = 500;
  constexpr uint32_t kPacketCount = 130;
  const ReceiverKey key = generate_receiver_key();
  RecordingNode sender({key});
  RecordingNode receiver({key});
  const Announcement announcement;
  PatternLog log;
  Bytes expected((kPacketCount - 1) * kPayloadSize + 1);
  log.read(1000, expected);

  sender.send_message(receiver, announcement.transfer.id);  // Makes the session known.
  ASSERT_TRUE(sender.runtime.get_environment().transport.send_data(
      {.address = receiver.runtime.get_local_address(), .channel = announcement.get_channel()},
      {.timestamp = 7, .offset = 1000}, expected.size(), kPayloadSize, log));
  sender.receive_packets(0);
  receiver.receive_packets(1 + kPacketCount);

  EXPECT_EQ(receiver.bytes, expected);
  ASSERT_LE(receiver.headers.size(), 3);
  EXPECT_EQ(receiver.headers.back().timestamp, 7 + kPacketCount - 1);
  EXPECT_EQ(receiver.headers.front().offset, 1000);
  EXPECT_EQ(sender.runtime.get_counters().at("packets_sent"), 1 + kPacketCount);
}

TEST(NodeRuntime, JoinsOnlyPacketsThatContinueEachOther) {
  const ReceiverKey key = generate_receiver_key();
  RecordingNode sender({key});
  RecordingNode receiver({key});
  PatternLog log;
  const std::vector<DataHeader> headers{{.timestamp = 1, .offset = 0},
                                        {.timestamp = 2, .offset = 10},
                                        {.timestamp = 3, .offset = 30},
                                        {.timestamp = 5, .offset = 40},
                                        {.path_tag = 1, .timestamp = 6, .offset = 50}};
  sender.send_message(receiver, 0);
  for (const DataHeader& header : headers) {
    ASSERT_TRUE(sender.runtime.get_environment().transport.send_data({.address = receiver.runtime.get_local_address()},
                                                                     header, 10, 10, log));
  }
  sender.receive_packets(0);
  receiver.receive_packets(1 + headers.size());
  EXPECT_THAT(receiver.headers, testing::ElementsAre(DataHeader{.timestamp = 2}, headers[2], headers[3], headers[4]));
  EXPECT_EQ(receiver.bytes.size(), 50);
}

TEST(NodeRuntime, KeptPayloadsStayIntactAndTransfersShareNoBuffer) {
  constexpr uint32_t kPayloadSize = 9000;
  constexpr uint32_t kPacketCount = 200;
  const ReceiverKey key = generate_receiver_key();
  RecordingNode sender({key});
  RecordingNode receiver({key});
  PatternLog log;
  sender.send_message(receiver, 0);
  for (uint32_t index = 0; index < kPacketCount; ++index) {
    const DataHeader header{
        .transfer_tag = index * index / 700 % 7, .timestamp = index, .offset = index * kPayloadSize};
    ASSERT_TRUE(sender.runtime.get_environment().transport.send_data({.address = receiver.runtime.get_local_address()},
                                                                     header, kPayloadSize, kPayloadSize, log));
    sender.receive_packets(0);
    if (index % 5 == 4) receiver.receive_packets(2 + index);
  }

  EXPECT_EQ(receiver.bytes.size(), kPacketCount * kPayloadSize);
  std::map<const void*, uint32_t> tags_by_owner;
  for (size_t index = 0; index < receiver.payloads.size(); ++index) {
    const DataHeader& header = receiver.headers[index];
    const SharedBytes& piece = receiver.payloads[index].pieces.at(0);
    Bytes expected(piece.bytes.size());
    log.read(header.offset, expected);
    EXPECT_TRUE(std::ranges::equal(piece.bytes, expected)) << index;
    EXPECT_EQ(tags_by_owner.emplace(piece.owner.get(), header.transfer_tag).first->second, header.transfer_tag);
  }
}

TEST(NodeRuntime, CollectedPacketKeepsItsOwnArrivalTime) {
  const ReceiverKey key = generate_receiver_key();
  RecordingNode sender({key});
  RecordingNode receiver({key});
  PatternLog log;
  // The kernel enables timestamps asynchronously.
  std::this_thread::sleep_for(100ms);
  sender.send_message(receiver, 0);
  const TimePoint start_time = TimePoint::clock::now();
  ASSERT_TRUE(sender.runtime.get_environment().transport.send_data({.address = receiver.runtime.get_local_address()},
                                                                   {}, 10, 10, log));
  sender.receive_packets(0);
  const TimePoint end_time = TimePoint::clock::now();
  std::this_thread::sleep_for(200ms);
  sender.send_message(receiver, 0);
  receiver.receive_packets(3);
  EXPECT_THAT(receiver.arrival_times,
              testing::ElementsAre(testing::AllOf(testing::Ge(start_time), testing::Lt(end_time + 100ms))));
}

/// Returns how many of kBacklogSize waiting messages, each taking `delay`, are handled between a pause and a poll.
size_t count_drained_messages(Duration delay) {
  const ReceiverKey key = generate_receiver_key();
  RecordingNode sender({key});
  RecordingNode receiver({key});
  receiver.on_message = [&] { std::this_thread::sleep_for(delay); };
  for (size_t count = 0; count < kBacklogSize; ++count) sender.send_message(receiver, 1);
  bool has_paused = false;
  receiver.runtime.run_until(StopEvent(), [&](TimePoint now) -> std::optional<TimePoint> {
    if (has_paused) return std::nullopt;
    has_paused = true;
    std::this_thread::sleep_for(150ms);
    return now;
  });
  return receiver.message_count;
}

TEST(NodeRuntime, DrainsTheSocketAfterAPause) { EXPECT_EQ(count_drained_messages(0us), kBacklogSize); }

TEST(NodeRuntime, StarvedProcessPollsAfterTwoReadsOf16Datagrams) { EXPECT_LE(count_drained_messages(10ms), 32); }

TEST(NodeRuntime, WarnsAboutWrongKeyForTenMinutes) {
  RecordingNode sender({ReceiverKey{{1}, generate_receiver_key().public_key}});
  RecordingNode receiver({ReceiverKey{{2}, generate_receiver_key().public_key}});
  sender.send_message(receiver, 1);
  receiver.receive_packets(1);

  const auto has_warning = testing::Contains(testing::HasSubstr("wrong key"));
  EXPECT_EQ(receiver.message_count, 0);
  EXPECT_THAT(receiver.runtime.get_warnings(TimePoint::clock::now()), has_warning);
  EXPECT_THAT(receiver.runtime.get_warnings(TimePoint::clock::now() + 11min), testing::Not(has_warning));
}

TEST(NodeRuntime, SealsEachTransferUnderTheKeyOfItsSigner) {
  const std::array keys{generate_sender_key(), generate_sender_key()};
  RecordingNode node({derive_receiver_key(keys[0]), derive_receiver_key(keys[1])});
  for (const TransferId id : {0, 1}) {
    node.runtime.get_key_ring().assign_key(Signed<Announcement>::create(
        {.transfer = {.id = id, .name = std::to_string(id)}}, Signer(keys[id].signing_seed)));
  }
  for (const TransferId id : {0, 1}) {
    RecordingNode peer({derive_receiver_key(keys[id])});
    node.send_message(peer, id);
    peer.receive_packets(1);
    EXPECT_EQ(peer.message_count, 1) << "transfer " << id;
  }
}

}  // namespace
}  // namespace treecast
