#include "net/tcp/tcp_handshake.h"

#include <algorithm>

#include "base/tagged_codec.h"
#include "crypto/datagram.h"
#include "crypto/session_cipher.h"
#include "protocol/connection/member_authentication.h"

namespace treecast {
namespace {

constexpr size_t kMessageSizeOffset = 1;
constexpr size_t kPaddingSizeOffset = 3;
constexpr size_t kHeaderSize = 5;
/// A jumbo packet. It bounds the memory of an unauthenticated connection.
constexpr size_t kMaxPaddedSize = 9000;

Bytes build_prologue() {
  Bytes prologue;
  Encoder{prologue}(std::string("treecast tcp"), kWireVersion);
  return prologue;
}

}  // namespace

TcpHandshake::TcpHandshake(EventLoop& loop, std::unique_ptr<TcpSocket> socket, const ClusterKey& key,
                           const Service& service, Completion completion)
    : loop_(loop),
      stage_(Stage::kConnecting),
      service_(service),
      completion_(std::move(completion)),
      session_{.socket = std::move(socket),
               .cluster_key = key,
               .parameters = {get_local_capabilities(), service.channel.id, service.session_tag, service.member}} {
  if (!service.follower_secrets.empty()) session_.parameters.follower_key = service.identity->get_public_key();
  loop_.watch_descriptor(session_.socket->get_descriptor(), [this] { handle_event(); });
  loop_.set_descriptor_interest(session_.socket->get_descriptor(), false, true);
}

TcpHandshake::TcpHandshake(EventLoop& loop, std::unique_ptr<TcpSocket> socket, std::vector<ClusterKey> keys,
                           ServiceFilter service_filter, Completion completion)
    : loop_(loop),
      stage_(Stage::kAwaitingRequest),
      keys_(std::move(keys)),
      service_filter_(std::move(service_filter)),
      completion_(std::move(completion)),
      session_{std::move(socket)} {
  loop_.watch_descriptor(session_.socket->get_descriptor(), [this] { handle_event(); });
}

TcpHandshake::~TcpHandshake() {
  if (session_.socket) loop_.unwatch_descriptor(session_.socket->get_descriptor());
}

void TcpHandshake::handle_event() {
  const Stage next_stage = advance_stage();
  if (std::exchange(stage_, next_stage) != next_stage) input_.clear();
  if (stage_ != Stage::kSucceeded && stage_ != Stage::kFailed) return;
  loop_.unwatch_descriptor(session_.socket->get_descriptor());
  std::optional<TcpSession> session = std::move(session_);
  if (stage_ == Stage::kFailed) session.reset();
  std::exchange(completion_, nullptr)(std::move(session));
}

TcpHandshake::Stage TcpHandshake::advance_stage() {
  if (stage_ == Stage::kConnecting) return send_request();
  if (!read_input()) return Stage::kFailed;
  if (input_.size() < get_expected_size()) return stage_;
  if (stage_ == Stage::kAwaitingProof) return handle_proof();
  const ByteView message =
      ByteView(input_).subspan(kHeaderSize, load_little_endian<uint16_t>(&input_[kMessageSizeOffset]));
  return stage_ == Stage::kAwaitingRequest ? handle_request(message) : handle_reply(message);
}

TcpHandshake::Stage TcpHandshake::send_request() {
  loop_.set_descriptor_interest(session_.socket->get_descriptor(), true, false);
  handshake_.emplace(HandshakeRole::kInitiator, session_.cluster_key, build_prologue());
  return send_message(session_.parameters) ? Stage::kAwaitingReply : Stage::kFailed;
}

TcpHandshake::Stage TcpHandshake::handle_request(ByteView message) {
  for (const ClusterKey& key : keys_) {
    const std::optional<Bytes> payload =
        handshake_.emplace(HandshakeRole::kResponder, key, build_prologue()).read_message(message);
    if (!payload) continue;
    const std::optional<HandshakePayload> request = decode_tagged<HandshakePayload>(*payload);
    const Service* const service = request ? service_filter_(*request) : nullptr;
    if (!service) return Stage::kFailed;
    session_.cluster_key = key;
    session_.parameters = *request;
    session_.parameters.capabilities = get_local_capabilities().intersect(request->capabilities);
    session_.socket->set_dscp(service->channel.dscp);
    if (!send_message({get_local_capabilities()}) || !require_member(*handshake_, *service, request->member))
      return Stage::kFailed;
    if (request->follower_key && !handshake_->mix_initiator_key(*request->follower_key)) return Stage::kFailed;
    session_.secrets = handshake_->derive_session_secrets();
    return Stage::kAwaitingProof;
  }
  return Stage::kFailed;
}

TcpHandshake::Stage TcpHandshake::handle_reply(ByteView message) {
  const std::optional<Bytes> payload = handshake_->read_message(message);
  const std::optional<HandshakePayload> reply = payload ? decode_tagged<HandshakePayload>(*payload) : std::nullopt;
  if (!reply || !prove_member(*handshake_, service_)) return Stage::kFailed;
  session_.parameters.capabilities = get_local_capabilities().intersect(reply->capabilities);
  session_.secrets = handshake_->derive_session_secrets();
  GcmTag proof{};
  SessionCipher(session_.secrets.send_secret).seal_in_place(0, {}, proof);
  return session_.socket->send_bytes(proof) == proof.size() ? Stage::kSucceeded : Stage::kFailed;
}

TcpHandshake::Stage TcpHandshake::handle_proof() {
  const bool is_valid = SessionCipher(session_.secrets.receive_secret).open_in_place(0, {}, input_).has_value();
  return is_valid ? Stage::kSucceeded : Stage::kFailed;
}

bool TcpHandshake::read_input() {
  for (size_t size = input_.size(); size < get_expected_size(); size = input_.size()) {
    const size_t expected_size = get_expected_size();
    if (expected_size > kMaxPaddedSize) return false;
    input_.resize(expected_size);
    const iovec buffer{&input_[size], expected_size - size};
    const std::optional<size_t> read_size = session_.socket->receive_bytes({&buffer, 1});
    input_.resize(size + read_size.value_or(0));
    if (input_.size() == size) return read_size.has_value();
    if (stage_ != Stage::kAwaitingProof && input_[0] != kWireVersion) return false;
  }
  return true;
}

size_t TcpHandshake::get_expected_size() const {
  if (stage_ == Stage::kAwaitingProof) return kGcmTagSize;
  if (input_.size() < kHeaderSize) return kHeaderSize;
  return kHeaderSize + load_little_endian<uint16_t>(&input_[kMessageSizeOffset]) +
         load_little_endian<uint16_t>(&input_[kPaddingSizeOffset]);
}

// The socket's buffer is empty, so it takes the whole message unless the connection has failed.
bool TcpHandshake::send_message(const HandshakePayload& payload) {
  const Bytes message = handshake_->write_message(encode_tagged(payload));
  const size_t size = kHeaderSize + message.size();
  Bytes output(std::clamp(session_.socket->get_segment_size(), size, kMaxPaddedSize));
  output[0] = kWireVersion;
  store_little_endian(static_cast<uint16_t>(message.size()), &output[kMessageSizeOffset]);
  store_little_endian(static_cast<uint16_t>(output.size() - size), &output[kPaddingSizeOffset]);
  std::ranges::copy(message, &output[kHeaderSize]);
  return session_.socket->send_bytes(output) == output.size();
}

}  // namespace treecast
