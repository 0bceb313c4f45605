#include "runtime/node/datagram_connections.h"

#include <utility>

#include "base/tagged_codec.h"
#include "protocol/connection/member_authentication.h"
#include "protocol/connection/packet_sealer.h"
#include "wire/capabilities.h"

namespace treecast {
namespace {

constexpr std::string_view kPrologue = "treecast datagram connection";
/// Takes about a millisecond, during which the node reads no feedback.
constexpr uint64_t kMaxTurnSize = 2 * kMiB;

}  // namespace

class DatagramConnections::Path final : public PacketPath {
 public:
  Path(DatagramConnections& owner, const Destination& peer, const Service& service, ConnectionEnd end, ConnectionId id)
      : owner_(owner), peer_(peer), service_(service), id_(id) {
    owner_.paths_[id_] = this;
    if (end == ConnectionEnd::kAcceptor) return;
    const ClusterKey& key = owner_.key_ring_.select_cluster_key(peer_.channel.id, peer_.address);
    write_hello(initiator_.emplace(HandshakeRole::kInitiator, key, as_bytes(kPrologue)));
  }
  Path(const Path&) = delete;
  ~Path() override { owner_.paths_.erase(id_); }

  Bytes get_hello() const override { return hello_; }

  bool accept_hello(ByteView hello) override {
    if (initiator_) {
      if (read_hello(*initiator_, hello) && prove_member(*initiator_, service_))
        sealer_.emplace(initiator_->derive_session_secrets());
      initiator_.reset();
      return sealer_.has_value();
    }
    for (const ClusterKey& key : owner_.key_ring_.get_cluster_keys()) {
      Handshake responder(HandshakeRole::kResponder, key, as_bytes(kPrologue));
      const std::optional<HandshakePayload> request = read_hello(responder, hello);
      if (!request) continue;
      write_hello(responder);
      if (!require_member(responder, service_, request->member)) return false;
      peer_member_ = request->member;
      sealer_.emplace(responder.derive_session_secrets());
      return true;
    }
    return false;
  }

  CapabilitySet get_capabilities() const override { return capabilities_; }
  std::optional<MemberIndex> get_peer_member() const override { return peer_member_; }

  void send_control(const ConnectionPackets& packet) override {
    owner_.control_datagram_.resize(packet.compute_datagram_size());
    seal_packets(packet, owner_.control_datagram_);
    owner_.endpoint_.send_message(peer_, owner_.control_datagram_);
  }

  bool send_data(const ConnectionPackets& packets) override {
    const uint32_t size = packets.compute_datagram_size();
    const MutableByteView batch =
        owner_.turn_size_ < kMaxTurnSize
            ? owner_.endpoint_.allocate_data(peer_, size, packets.segment_size + kPacketOverhead)
            : MutableByteView();
    owner_.is_blocked_ |= batch.empty();
    if (batch.empty()) return false;
    seal_packets(packets, batch);
    owner_.turn_size_ += size;
    return true;
  }

  /// Returns nullptr before the handshake is complete.
  PacketSealer* get_sealer() { return sealer_ ? &*sealer_ : nullptr; }

 private:
  std::optional<HandshakePayload> read_hello(Handshake& handshake, ByteView hello) {
    const std::optional<Bytes> bytes = handshake.read_message(hello);
    const std::optional<HandshakePayload> payload = bytes ? decode_tagged<HandshakePayload>(*bytes) : std::nullopt;
    if (payload) capabilities_ = get_local_capabilities().intersect(payload->capabilities);
    return payload;
  }

  void write_hello(Handshake& handshake) {
    hello_ = handshake.write_message(encode_tagged(
        HandshakePayload{.capabilities = get_local_capabilities(), .member = initiator_ ? service_.member : 0}));
  }

  void seal_packets(const ConnectionPackets& packets, MutableByteView output) {
    get_sealer()->seal_packets(packets, output);
    owner_.counters_.packets_sent += packets.count;
  }

  DatagramConnections& owner_;
  Destination peer_;
  Service service_;
  ConnectionId id_;
  std::optional<Handshake> initiator_;
  Bytes hello_;
  CapabilitySet capabilities_;
  std::optional<MemberIndex> peer_member_;
  std::optional<PacketSealer> sealer_;
};

DatagramConnections::DatagramConnections(ForwardingEndpoint& endpoint, Transport& transport, const KeyRing& key_ring,
                                         RuntimeCounters& counters)
    : endpoint_(endpoint),
      key_ring_(key_ring),
      counters_(counters),
      connector_(transport, *this, generate_random<uint64_t>) {}

std::unique_ptr<PacketPath> DatagramConnections::create_path(const Destination& peer, const Service& service,
                                                             ConnectionEnd end, ConnectionId id) {
  return std::make_unique<Path>(*this, peer, service, end, id);
}

bool DatagramConnections::handle_datagram(MutableByteView datagram, TimePoint arrival_time, TimePoint now) {
  const std::optional<SealedPacket> packet = parse_sealed_packet(datagram);
  if (!packet) return false;
  ++counters_.packets_received;
  const auto path = paths_.find(packet->header.connection_id);
  PacketSealer* sealer = path == paths_.end() ? nullptr : path->second->get_sealer();
  if (!sealer) {
    ++counters_.unknown_session_packets;
    return true;
  }
  const MutableByteView target = connector_.find_receive_buffer(packet->header, packet->get_direct_size());
  const PacketStatus status = sealer->open_packet(*packet, target, opened_packet_);
  if (status == PacketStatus::kOk) {
    connector_.handle_packets(opened_packet_, arrival_time, now);
  } else {
    ++(status == PacketStatus::kMalformed ? counters_.malformed_packets : counters_.authentication_failures);
  }
  return true;
}

bool DatagramConnections::finish_turn() {
  turn_size_ = 0;
  return std::exchange(is_blocked_, false);
}

}  // namespace treecast
