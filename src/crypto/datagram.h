#pragma once

// A sealed datagram (AES-256-GCM; integers are little-endian):
//
//   version (1) | key id (2) | session id (12) | counter (4) | ciphertext | tag (16)
//
// The header is authenticated, and its last 12 bytes are the nonce. The session key is HKDF-SHA-256 of the cluster key
// and the session id. A sealer's first session id is random, and each later session increments the id's last 4 bytes,
// the short id. journal/design-review.md derives the size of the session id. Replays are not detected at this layer.
//
// A short header omits what the recipient knows from an earlier datagram of the same or the previous session:
//
//   version + 128 (1) | short id (4) | counter (4) | ciphertext | tag (16)

#include <memory>

#include "base/bytes.h"
#include "crypto/keys.h"

namespace treecast {

constexpr uint8_t kWireVersion = 5;
constexpr uint8_t kEnvelopeVersion = 126;
constexpr uint8_t kInventoryVersion = 127;
constexpr size_t kDatagramHeaderSize = 19;
constexpr size_t kDatagramTagSize = 16;
constexpr uint32_t kDatagramOverhead = kDatagramHeaderSize + kDatagramTagSize;
constexpr uint8_t kShortHeaderFlag = 0x80;
constexpr size_t kShortDatagramHeaderSize = 9;
constexpr uint32_t kShortDatagramOverhead = kShortDatagramHeaderSize + kDatagramTagSize;

enum class HeaderForm : uint8_t {
  kLong,
  kShort,
  kInventory,  ///< A long header with kInventoryVersion, which every release seals and opens in this way.
  kEnvelope,   ///< A long header with kEnvelopeVersion. See wire/tunnel_envelope.h.
};

constexpr size_t get_header_size(HeaderForm form) {
  return form == HeaderForm::kShort ? kShortDatagramHeaderSize : kDatagramHeaderSize;
}

inline bool has_short_header(ByteView datagram) {
  return !datagram.empty() && datagram[0] == (kWireVersion | kShortHeaderFlag);
}

/// 2^32 AES blocks per key keep the distinguishing advantage below 2^-60.
constexpr uint64_t kMaxSessionByteCount = uint64_t{1} << 36;
/// A cached session takes about 1.2 KiB.
constexpr size_t kDefaultSessionCacheCapacity = 1024;

enum class KeyRole : uint8_t {
  kCluster,
  kGroup,  ///< All group keys have one key id, by which a node without the key tells them from a foreign cluster key.
};

/// Encrypts datagrams under a session of its own. Movable; not thread-safe.
class DatagramSealer {
 public:
  /// A new session starts whenever the datagrams of the current one exceed `max_session_byte_count`.
  explicit DatagramSealer(const ClusterKey& key, uint64_t max_session_byte_count = kMaxSessionByteCount,
                          KeyRole role = KeyRole::kCluster);
  DatagramSealer(DatagramSealer&&) noexcept;
  DatagramSealer& operator=(DatagramSealer&&) noexcept;
  ~DatagramSealer();

  /// `datagram` is get_header_size(`form`) free bytes, the plaintext, and kDatagramTagSize free bytes.
  /// Seals it in place. Allocates only when a session starts.
  void seal(MutableByteView datagram, HeaderForm form = HeaderForm::kLong);

 private:
  struct Session;

  ClusterKey key_;
  uint16_t key_id_;
  uint64_t max_session_byte_count_;
  std::unique_ptr<Session> session_;
};

enum class OpenStatus : uint8_t {
  kOk,
  kTruncated,
  kUnknownVersion,  ///< The first byte is another wire version, and the key id is one of the key ring's.
  kUnknownKey,
  kUnknownSession,  ///< Also for an unknown group key.
  kAuthenticationFailed
};

struct OpenResult {
  OpenStatus status = OpenStatus::kOk;
  size_t key_index = 0;       ///< With kOk: the index in the key ring of the key that opened the datagram.
  MutableByteView plaintext;  ///< With kOk: a view into the datagram.
};

/// Decrypts datagrams of any session under any key of a key ring. Movable; not thread-safe.
class DatagramOpener {
 public:
  /// Keeps the keys of the `cache_capacity` most recently used sessions. Only authenticated sessions enter the cache.
  explicit DatagramOpener(const std::vector<ClusterKey>& keys, size_t cache_capacity = kDefaultSessionCacheCapacity,
                          KeyRole role = KeyRole::kCluster);
  DatagramOpener(DatagramOpener&&) noexcept;
  DatagramOpener& operator=(DatagramOpener&&) noexcept;
  ~DatagramOpener();

  /// Opens `datagram` in place. A failure leaves it unchanged. Allocates only for an uncached session.
  [[nodiscard]] OpenResult open(MutableByteView datagram);

  /// Opens a datagram with a short header. The first bytes of its plaintext go to `prefix`, and the others to `rest`.
  /// Their sizes must add up to the plaintext's. A failure leaves garbage in them.
  [[nodiscard]] OpenResult open_short(ByteView datagram, MutableByteView prefix, MutableByteView rest);

  size_t get_cached_session_count() const;

 private:
  class SessionCache;

  OpenResult open_long(MutableByteView datagram);
  /// `decrypt` takes a session's cipher and id, and returns whether the datagram is authentic.
  OpenResult find_short_session(ByteView datagram, const auto& decrypt);

  std::vector<ClusterKey> keys_;
  std::vector<uint16_t> key_ids_;
  std::unique_ptr<SessionCache> cache_;
};

}  // namespace treecast
