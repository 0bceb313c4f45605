#include "sender_fixture.h"
#include "storage/log/frame_builder.h"

namespace treecast::sender_test {
namespace {

class FrameTest : public testing::Test {
 protected:
  static constexpr LogPosition kBegin{(uint64_t{1} << 33) + 5, uint64_t{1} << 32};

  bool is_valid(ByteView frame, TransferId transfer_id = 9, Offset offset = kBegin.log_offset) const {
    const auto header = verify_frame_header(frame, transfer_id, offset, verifier_);
    return header && verify_frame_payload(*header, frame.subspan(header->get_header_size()));
  }

  Verifier verifier_{{get_signer().get_public_key()}};
  const FrameBuilder builder_{9, get_signer(), 40};
  LogPosition end_ = kBegin;
  Bytes frame_ = builder_.build_frames(FrameKind::kContent, generate_bytes(40, 1), end_);
};

TEST_F(FrameTest, OffsetsAbove32BitsRoundTrip) {
  const FrameHeader header = decode_frame_header(frame_).value();
  EXPECT_EQ(get_begin_position(header), kBegin);
  EXPECT_EQ(end_, (LogPosition{kBegin.log_offset + frame_.size(), kBegin.content_offset + 40}));
  EXPECT_EQ(decode_header_size(ByteView(frame_).first(kFramePrefixSize)), frame_.size() - 40);
}

TEST_F(FrameTest, SignatureBindsTransferOffsetAndKey) {
  EXPECT_TRUE(is_valid(frame_));
  EXPECT_FALSE(is_valid(frame_, 10));
  EXPECT_FALSE(is_valid(frame_, 9, 5));
  verifier_ = Verifier({Signer(SigningSeed{4}).get_public_key()});
  EXPECT_FALSE(is_valid(frame_));
}

TEST_F(FrameTest, EveryBitFlipAndTruncationIsRejected) {
  for (size_t index = 0; index < frame_.size(); ++index) {
    EXPECT_FALSE(is_valid(ByteView(frame_).first(index)));
    for (int bit = 0; bit < 8; ++bit) {
      Bytes damaged = frame_;
      damaged[index] ^= 1 << bit;
      EXPECT_FALSE(is_valid(damaged)) << index;
    }
  }
}

TEST_F(FrameTest, LargeStreamFramesAreSplitIntoChunks) {
  const FrameBuilder builder{9, get_signer()};
  for (const auto& [size, chunk_count] : {std::pair(32'767u, 1u), {250'001, 16}, {kMaxFramePayloadSize, 32}}) {
    LogPosition position = kBegin;
    Digest checksum{};
    Bytes frame = builder.build_frames(FrameKind::kContent, generate_bytes(size, 1), position, &checksum);
    EXPECT_EQ(decode_frame_header(frame).value().chunks.size(), chunk_count);
    EXPECT_LE(frame.size(), builder.get_max_chained_frame_size());
    EXPECT_TRUE(is_valid(frame));
    frame.back() ^= 1;
    EXPECT_FALSE(is_valid(frame));
  }
}

TEST_F(FrameTest, SignedHeadersBeyondTheLimitsAreRejected) {
  for (const FrameHeader& header : std::vector<FrameHeader>{{.chunks = {{0}}},
                                                            {.chunks = {{kMaxFramePayloadSize}, {1}}},
                                                            {.log_offset = kMaxOffset, .chunks = {{1}}},
                                                            {.content_offset = 1, .chunks = {{1}}}}) {
    EXPECT_FALSE(decode_frame_header(sign_frame_header(header, 9, get_signer())));
  }
}

TEST_F(FrameTest, OnlyTheLastFrameEndsASection) {
  for (const size_t size : {1, 39, 40, 41, 120}) {
    LogPosition position;
    const Bytes log = builder_.build_frames(FrameKind::kRoster, generate_bytes(size, 1), position);
    EXPECT_EQ(log.size(), size + (size + 39) / 40 * compute_header_size(1));
    EXPECT_EQ(extract_section(log, FrameKind::kRoster), generate_bytes(size, 1));
    for (const FrameHeader& header : verify_log(log, 9)) {
      EXPECT_EQ(header.is_section_end, header.get_log_end() == log.size());
    }
  }
}

}  // namespace
}  // namespace treecast::sender_test
