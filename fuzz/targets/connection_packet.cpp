// Passes a peer's packets to one end of a datagram connection. The peer holds the keys, so the input is plaintext:
// each packet's size in one byte, then its header and contents.

#include "../harness.h"
#include "protocol/connection/datagram_session.h"
#include "protocol/connection/packet_sealer.h"

namespace treecast::fuzz {
namespace {

class CheckingPath final : public PacketPath {
 public:
  Bytes get_hello() const override { return {}; }
  bool accept_hello(ByteView /*hello*/) override { return true; }
  CapabilitySet get_capabilities() const override { return {}; }
  void send_control(const ConnectionPackets& packets) override {
    TREECAST_CHECK(packets.header.number == next_number_ && packets.compute_datagram_size() <= kMaxBatchByteCount);
    next_number_ += packets.count;
  }
  bool send_data(const ConnectionPackets& packets) override {
    send_control(packets);
    return true;
  }

 private:
  PacketNumber next_number_ = 0;
};

void append_packet(const ConnectionPackets& packet, Bytes& input) {
  Bytes datagram(packet.compute_datagram_size());
  PacketSealer({}).seal_packets(packet, datagram);
  const MutableByteView bytes(datagram);
  TREECAST_CHECK(
      SessionCipher({})
          .open_in_place(packet.header.number, bytes.first(kPacketHeaderSize), bytes.subspan(kPacketHeaderSize))
          .has_value());
  input.push_back(datagram.size() - kGcmTagSize);
  input.insert(input.end(), datagram.begin(), datagram.end() - kGcmTagSize);
}

}  // namespace

std::vector<Bytes> generate_seeds() {
  const Bytes stream{1, 0, 0, 0, 3, 0, 0, 0, 'm', 'a', 'b', 'c'};
  const StreamPiece piece{stream.size(), {nullptr, stream}};
  Bytes input;
  append_packet({{1, 1, 10, true}, 1, 2, 2, {piece.slice({10, 12})}}, input);
  append_packet({{1, 0, 0}, 1, 10, 10, {piece.slice({0, 10})}}, input);
  append_packet({.header = {1, 2}, .feedback = Feedback{{{0, 3}, {9, 12}}, 5, 7, 100, 9 * kMiB}}, input);
  append_packet({.header = {1, 3, 0, true}, .padding_size = 9}, input);
  return {input};
}

void check_input(ByteView input) {
  CheckingPath path;
  DatagramSession session(path, {}, 28);
  PacketSealer sealer({});
  SessionCipher peer_cipher({});
  TimePoint now(1s);
  session.start(ConnectionEnd::kAcceptor, 1, 1ms, now);
  session.send_record({{}, {kMaxRecordPayloadSize}});
  uint64_t record_size = 0;
  for (; !input.empty() && input[0] < input.size(); input = input.subspan(1 + input[0]), now += 1ms) {
    session.poll(now);
    while (session.send_batch(now) == SendResult::kSent) continue;
    Bytes datagram(input.begin() + 1, input.begin() + 1 + input[0]);
    datagram.resize(datagram.size() + kGcmTagSize);
    const std::optional<SealedPacket> packet = parse_sealed_packet(datagram);
    if (!packet) continue;
    peer_cipher.seal_in_place(packet->header.number, packet->datagram.first(kPacketHeaderSize),
                              packet->datagram.subspan(kPacketHeaderSize));
    const MutableByteView target = session.find_receive_buffer(packet->header.stream_offset, packet->get_direct_size());
    ConnectionPackets opened;
    if (sealer.open_packet(*packet, target, opened) == PacketStatus::kOk) session.handle_packets(opened, now, now);
    while (const std::optional<Record> record = session.receive_record()) {
      record_size += kRecordHeaderSize + record->message.size() + record->payload.size;
    }
    TREECAST_CHECK(record_size <= session.get_received_size());
  }
}

}  // namespace treecast::fuzz
