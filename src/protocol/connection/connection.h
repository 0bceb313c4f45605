#pragma once

// Reliable, ordered, congestion-controlled and encrypted delivery between two nodes. Every call is made on the event
// loop, returns without blocking and calls nothing back. The event loop polls the protocol after a listener has a new
// connection, and after a connection has received a record, become writable or changed its state.

#include <memory>
#include <optional>

#include "base/payload.h"
#include "crypto/identity.h"
#include "crypto/keys.h"
#include "wire/announcement.h"
#include "wire/capabilities.h"

namespace treecast {

constexpr size_t kMaxRecordMessageSize = 64 * kKiB;
constexpr uint64_t kMaxRecordPayloadSize = kMiB;

/// The unit of delivery. A received payload has memory of its own, which the replica adopts without a copy.
struct Record {
  Bytes message;
  Payload payload;
};

enum class ConnectionState : uint8_t {
  kConnecting,
  kOpen,
  kClosed,  ///< Refused, closed by the peer or failed. Final. Records that have arrived can still be received.
};

/// Destroying a connection discards its queued records, and tells the peer if the path works. An idle connection sends
/// nothing, so its user detects a silent peer.
class Connection {
 public:
  virtual ~Connection() = default;

  virtual ConnectionState get_state() const = 0;
  /// Those that both ends have. Empty until the connection has opened.
  virtual CapabilitySet get_capabilities() const = 0;
  /// Queues `record` in any state, and whether or not is_writable(). Sends it once the protocol's poll has returned.
  virtual void send_record(Record record) = 0;
  /// True while the queue is too short to keep the path busy. A queued record cannot be withdrawn or overtaken, so the
  /// queue holds little more than that.
  virtual bool is_writable() const = 0;
  virtual std::optional<Record> receive_record() = 0;
  /// The bytes that have arrived, those of incomplete records included.
  virtual uint64_t get_received_size() const = 0;
  /// The bytes of the records sent that are still queued or in flight.
  virtual uint64_t get_undelivered_size() const = 0;
  /// For an accepted connection: the peer's Service::member, which it has proved if that member has a host key. Unset
  /// if the connection has no handshake, as in the simulator.
  virtual std::optional<MemberIndex> get_peer_member() const { return std::nullopt; }
  /// For an accepted connection of a follower: the key whose possession it has proved.
  virtual std::optional<PublicKey> get_follower_key() const { return std::nullopt; }
  /// False only while the connection is open, and nothing has arrived since receive_record() last returned nullopt.
  /// A poll skips an idle connection without touching its state.
  bool may_have_input() const { return may_have_input_; }

 protected:
  bool may_have_input_ = true;
};

/// What a connection is for. The channel selects the cluster key and the DSCP value.
struct Service {
  Channel channel;
  uint64_t session_tag = 0;  ///< Both ends must agree on it and on channel.id.
  uint32_t max_packet_size = kStandardPacketSize;
  uint32_t sibling_count = 1;  ///< About so many connections share a link. Together they should compete like one.
  MemberIndex member = 0;      ///< This node.
  std::shared_ptr<const Identity> identity;  ///< Set if the roster has a public key for `member`.
  std::shared_ptr<const Topology> topology;  ///< A listener requires the host keys of this roster, if it is set.
  /// Set for the followers' service, which uses only TCP. These replace the cluster keys: a listener accepts any of
  /// them, and a connection uses the first.
  std::vector<ClusterKey> follower_secrets;
};

/// Connections to a service are refused unless its listener exists.
class Listener {
 public:
  virtual ~Listener() = default;

  /// Returns an open connection whose peer has proved that it holds the cluster key, or nullptr.
  virtual std::unique_ptr<Connection> accept_connection() = 0;
};

/// Outlives its connections and listeners.
class Connector {
 public:
  virtual ~Connector() = default;

  /// `address` is the peer's roster address, or the sender's.
  virtual std::unique_ptr<Connection> open_connection(const Address& address, const Service& service) = 0;
  /// If a service has several listeners, the latest gets the connections.
  virtual std::unique_ptr<Listener> open_listener(const Service& service) = 0;
};

}  // namespace treecast
