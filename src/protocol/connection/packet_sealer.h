#pragma once

// A sealed packet of a datagram connection (AES-256-GCM; integers are little-endian):
//
//   64 + flags (1) | connection id (4) | packet number (4) | stream offset (4) | ciphertext | tag (16)
//
// The header is authenticated. It is in the clear, so that the recipient can decrypt stream bytes into their record.

#include "crypto/handshake.h"
#include "crypto/session_cipher.h"
#include "protocol/connection/packet.h"

namespace treecast {

/// A received packet that is not yet authenticated.
struct SealedPacket {
  PacketHeader header;  ///< Its number is truncated to 32 bits.
  bool has_feedback = false;
  bool is_padding = false;
  MutableByteView datagram;

  /// The size of the plaintext if that holds only stream bytes, or else 0.
  uint32_t get_direct_size() const { return has_feedback || is_padding ? 0 : datagram.size() - kPacketOverhead; }
};

/// Returns nullopt if `datagram` is of another kind.
[[nodiscard]] std::optional<SealedPacket> parse_sealed_packet(MutableByteView datagram);

enum class PacketStatus : uint8_t { kOk, kAuthenticationFailed, kMalformed };

/// Seals and opens the packets of one connection.
class PacketSealer {
 public:
  explicit PacketSealer(const SessionSecrets& secrets)
      : send_cipher_(secrets.send_secret), receive_cipher_(secrets.receive_secret) {}

  /// Writes the datagrams back to back. `output` has packets.compute_datagram_size() bytes, and no piece is virtual.
  void seal_packets(const ConnectionPackets& packets, MutableByteView output);
  /// Decrypts into `target`, which has packet.get_direct_size() bytes, or in place if `target` is empty. A failure
  /// leaves garbage there. With kOk, `output` describes the packet and refers to that memory.
  [[nodiscard]] PacketStatus open_packet(const SealedPacket& packet, MutableByteView target, ConnectionPackets& output);

 private:
  SessionCipher send_cipher_;
  SessionCipher receive_cipher_;
  PacketNumber highest_number_ = 0;  ///< Of the opened packets.
  std::vector<GcmPiece> pieces_;     ///< Reused for each packet.
  Bytes prefix_;                     ///< Reused for each feedback or padding.
};

}  // namespace treecast
