#include "runtime/node/message_bundler.h"

#include <gmock/gmock.h>

#include "wire/message_bundle.h"

namespace treecast {
namespace {

using testing::ElementsAre;

class MessageBundlerTest : public testing::Test {
 protected:
  const Destination peer_{.address = Address::from_ipv4(0x7f000001, 1)};
  std::vector<Bytes> outputs_;
  MessageBundler bundler_{[this](const Destination&, TransferId, ByteView plaintext) {
    outputs_.emplace_back(plaintext.begin(), plaintext.end());
  }};
};

TEST_F(MessageBundlerTest, JoinsOnlyMessagesOfOnePeerAndTransfer) {
  bundler_.add_message(peer_, 1, Bytes{7});
  bundler_.add_message(peer_, 2, Bytes{8});
  bundler_.add_message({.address = Address::from_ipv4(0x7f000001, 2)}, 1, Bytes{9});
  bundler_.add_message(peer_, 1, Bytes{5, 6});
  bundler_.flush_peer(peer_.address, 2);
  bundler_.flush_all();
  EXPECT_THAT(outputs_, ElementsAre(Bytes{8}, Bytes{0, 1, 0, 7, 2, 0, 5, 6}, Bytes{9}));
}

TEST_F(MessageBundlerTest, KeepsTheOrderAndSendsTheSmallestProbeAlone) {
  const size_t max_size = kMinPacketSize - peer_.address.get_header_size() - kDatagramOverhead;
  std::vector<Bytes> messages;
  for (uint8_t index = 1; index < 40; ++index) messages.emplace_back(index == 20 ? max_size : 50, index);
  for (const Bytes& message : messages) bundler_.add_message(peer_, 1, message);
  bundler_.flush_all();

  std::vector<Bytes> received;
  for (const Bytes& output : outputs_) {
    EXPECT_LE(output.size(), max_size);
    for (const ByteView message : is_bundle(output) ? split_bundle(output) : std::vector<ByteView>{output}) {
      received.emplace_back(message.begin(), message.end());
    }
  }
  EXPECT_EQ(received, messages);
  EXPECT_EQ(outputs_.size(), 7);
  EXPECT_THAT(outputs_, testing::Contains(messages[19]));
}

TEST(MessageBundle, TruncatedBundleHasNoMessages) {
  EXPECT_TRUE(split_bundle(Bytes{0, 1, 0, 7, 2}).empty());
  EXPECT_TRUE(split_bundle(Bytes{0, 1, 0, 7, 2, 0, 5}).empty());
}

}  // namespace
}  // namespace treecast
