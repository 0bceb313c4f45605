#pragma once

// The start of a TCP connection. Each end sends one message of crypto/handshake.h, the initiator first:
//
//   wire version (1) | message size (2) | padding size (2) | message | padding
//
// The padding fills a packet, so that a path which silently drops large packets fails here and not during a transfer.
// The initiator then proves that it is no replay, with the tag of the session's empty message 0.

#include <functional>

#include "crypto/handshake.h"
#include "net/event_loop.h"
#include "net/tcp/tcp_socket.h"
#include "protocol/connection/connection.h"
#include "wire/capabilities.h"

namespace treecast {

/// An authenticated TCP connection, before its first record.
struct TcpSession {
  std::unique_ptr<TcpSocket> socket;
  SessionSecrets secrets;
  ClusterKey cluster_key{};
  /// The requested service, and the capabilities that both ends have.
  HandshakePayload parameters;
};

/// Runs one end of a handshake on an event loop. Destroying it aborts the handshake.
class TcpHandshake {
 public:
  /// Runs once, inside the loop, and may destroy the TcpHandshake. Gets nullopt after a failure or refusal.
  using Completion = std::function<void(std::optional<TcpSession>)>;
  /// Returns the requested service, or nullptr to refuse it.
  using ServiceFilter = std::function<const Service*(const HandshakePayload&)>;

  /// The initiator. `socket` may still be connecting.
  TcpHandshake(EventLoop& loop, std::unique_ptr<TcpSocket> socket, const ClusterKey& key, const Service& service,
               Completion completion);
  /// The responder, which accepts any of `keys`.
  TcpHandshake(EventLoop& loop, std::unique_ptr<TcpSocket> socket, std::vector<ClusterKey> keys,
               ServiceFilter service_filter, Completion completion);
  TcpHandshake(const TcpHandshake&) = delete;
  TcpHandshake& operator=(const TcpHandshake&) = delete;
  ~TcpHandshake();

 private:
  enum class Stage : uint8_t { kConnecting, kAwaitingRequest, kAwaitingReply, kAwaitingProof, kSucceeded, kFailed };

  void handle_event();
  /// Each of these returns the next stage.
  Stage advance_stage();
  Stage send_request();
  Stage handle_request(ByteView message);
  Stage handle_reply(ByteView message);
  Stage handle_proof();
  /// Reads up to the end of what the stage awaits. Returns false if the connection has ended or the input is invalid.
  bool read_input();
  size_t get_expected_size() const;
  bool send_message(const HandshakePayload& payload);

  EventLoop& loop_;
  Stage stage_;
  Service service_;  ///< The initiator's.
  std::vector<ClusterKey> keys_;
  ServiceFilter service_filter_;
  Completion completion_;
  TcpSession session_;
  std::optional<Handshake> handshake_;
  Bytes input_;
};

}  // namespace treecast
