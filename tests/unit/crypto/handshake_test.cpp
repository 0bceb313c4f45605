#include "crypto/handshake.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace treecast {
namespace {

HandshakeKey fill_key(uint8_t value) {
  HandshakeKey key{};
  key.fill(value);
  return key;
}

std::string format_hex(ByteView bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

class HandshakeTest : public testing::Test {
 protected:
  Handshake initiator_{HandshakeRole::kInitiator, fill_key(1), as_bytes("prologue"), fill_key(2)};
  Handshake responder_{HandshakeRole::kResponder, fill_key(1), as_bytes("prologue"), fill_key(3)};
};

// The expected values were computed with the Python library dissononce 0.34.3.
TEST_F(HandshakeTest, MatchesAnIndependentNoiseImplementation) {
  const Bytes first = initiator_.write_message(as_bytes("first"));
  EXPECT_EQ(format_hex(first),
            "ce8d3ad1ccb633ec7b70c17814a5c76ecd029685050d344745ba05870e587d59"
            "65f8d3c087a35ec781857ec5697550ca671f949d0e");
  EXPECT_EQ(as_text(responder_.read_message(first).value()), "first");
  const Bytes second = responder_.write_message(as_bytes("second"));
  EXPECT_EQ(format_hex(second),
            "5dfedd3b6bd47f6fa28ee15d969d5bb0ea53774d488bdaf9df1c6e0124b3ef22"
            "2019a6de7ce6ce57ddcfbc61f3e83d4ea1d89969b792");
  EXPECT_EQ(as_text(initiator_.read_message(second).value()), "second");

  const SessionSecrets secrets = initiator_.derive_session_secrets();
  EXPECT_EQ(format_hex(secrets.send_secret), "e66a29962049d203063631fb83e1eb716ea99350cead2bcdec5d72a21eb3bafd");
  EXPECT_EQ(format_hex(secrets.receive_secret), "f9ac3e3fb375d35e4409f3af96c200bb84bd6fe06027671dbe1f35cfa08deeae");
  EXPECT_EQ(responder_.derive_session_secrets().receive_secret, secrets.send_secret);
  EXPECT_EQ(responder_.derive_session_secrets().send_secret, secrets.receive_secret);
}

TEST_F(HandshakeTest, RejectsAnotherClusterKeyOrPrologue) {
  const Bytes first = initiator_.write_message({});
  EXPECT_FALSE(Handshake(HandshakeRole::kResponder, fill_key(9), as_bytes("prologue")).read_message(first));
  EXPECT_FALSE(Handshake(HandshakeRole::kResponder, fill_key(1), as_bytes("other")).read_message(first));
}

TEST_F(HandshakeTest, DamagedMessageIsRejectedAndChangesNothing) {
  for (const auto& [writer, reader] : {std::pair(&initiator_, &responder_), std::pair(&responder_, &initiator_)}) {
    const Bytes message = writer->write_message(as_bytes("payload"));
    for (size_t index = 0; index < message.size(); ++index) {
      Bytes damaged = message;
      damaged[index] ^= 1;
      EXPECT_FALSE(reader->read_message(damaged));
      EXPECT_FALSE(reader->read_message(ByteView(message).first(index)));
    }
    EXPECT_FALSE(writer->read_message(message));
    EXPECT_TRUE(reader->read_message(message));
    EXPECT_FALSE(reader->read_message(message));
  }
  EXPECT_TRUE(initiator_.is_complete() && responder_.is_complete());
}

TEST_F(HandshakeTest, ReplayedFirstMessageYieldsOtherSecrets) {
  const Bytes first = initiator_.write_message({});
  Handshake second_responder(HandshakeRole::kResponder, fill_key(1), as_bytes("prologue"));
  for (Handshake* responder : {&responder_, &second_responder}) {
    ASSERT_TRUE(responder->read_message(first));
    responder->write_message({});
  }
  EXPECT_NE(responder_.derive_session_secrets().receive_secret,
            second_responder.derive_session_secrets().receive_secret);
}

}  // namespace
}  // namespace treecast
