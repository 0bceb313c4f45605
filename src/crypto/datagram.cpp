#include "crypto/datagram.h"

#include <boost/multi_index/hashed_index.hpp>
#include <boost/multi_index/key.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>
#include <functional>

#include "base/check.h"
#include "base/codec.h"
#include "crypto/aes_gcm.h"
#include "crypto/key_derivation.h"
#include "crypto/random.h"

namespace treecast {
namespace {

constexpr size_t kKeyIdOffset = 1;
constexpr size_t kSessionIdOffset = 3;
constexpr size_t kCounterOffset = 15;

using SessionId = std::array<uint8_t, kCounterOffset - kSessionIdOffset>;
using ShortId = uint32_t;
using Nonce = std::array<uint8_t, kGcmNonceSize>;

constexpr size_t kShortIdOffset = 1;                                   ///< In a short header.
constexpr size_t kShortIdIndex = sizeof(SessionId) - sizeof(ShortId);  ///< In a session id.

static_assert(kCounterOffset + sizeof(uint32_t) == kDatagramHeaderSize && kGcmTagSize == kDatagramTagSize);
static_assert(kMaxSessionByteCount / kShortDatagramOverhead < std::numeric_limits<uint32_t>::max(),
              "the byte limit must end a session before a counter value repeats");

constexpr uint16_t kGroupKeyId = 0;

uint16_t derive_key_id(const ClusterKey& key, KeyRole role) {
  if (role == KeyRole::kGroup) return kGroupKeyId;
  return load_little_endian<uint16_t>(derive_key(key, encode(std::string("treecast v1 key id"))).data());
}

AesKey derive_session_key(const ClusterKey& key, const SessionId& session_id) {
  Bytes info;
  Encoder{info}(std::string("treecast v1 session key"), session_id);
  return derive_key(key, info);
}

ShortId get_short_id(const SessionId& session_id) { return load_little_endian<ShortId>(&session_id[kShortIdIndex]); }

SessionId compute_next_session_id(SessionId session_id) {
  store_little_endian(get_short_id(session_id) + 1, &session_id[kShortIdIndex]);
  return session_id;
}

/// Both forms of the header end with the short id and the counter.
Nonce build_nonce(const SessionId& session_id, ByteView header) {
  constexpr size_t kExplicitSize = sizeof(ShortId) + sizeof(uint32_t);
  constexpr size_t kImplicitSize = kGcmNonceSize - kExplicitSize;
  Nonce nonce;
  std::copy_n(&session_id[kShortIdIndex - kImplicitSize], kImplicitSize, nonce.begin());
  std::copy_n(header.last<kExplicitSize>().begin(), kExplicitSize, &nonce[kImplicitSize]);
  return nonce;
}

MutableByteView get_payload(MutableByteView datagram, HeaderForm form) {
  return datagram.first(datagram.size() - kGcmTagSize).subspan(get_header_size(form));
}

GcmMessage split_datagram(MutableByteView datagram, HeaderForm form, const Nonce& nonce) {
  return {.nonce = nonce,
          .associated_data = datagram.first(get_header_size(form)),
          .payload = get_payload(datagram, form),
          .tag = datagram.last<kGcmTagSize>()};
}

bool decrypt_datagram(MutableByteView datagram, HeaderForm form, AesGcm& cipher, const SessionId& session_id) {
  const Nonce nonce = build_nonce(session_id, datagram.first(get_header_size(form)));
  const GcmMessage message = split_datagram(datagram, form, nonce);
  if (cipher.decrypt(message)) return true;
  // Another key may have the same key id, or another session the same short id. Encrypting restores the ciphertext.
  std::array<uint8_t, kGcmTagSize> unused_tag{};
  cipher.encrypt({message.nonce, message.associated_data, message.payload, unused_tag});
  return false;
}

}  // namespace

struct DatagramSealer::Session {
  Session(const ClusterKey& key, const SessionId& session_id) : id(session_id), cipher(derive_session_key(key, id)) {}

  SessionId id;
  uint64_t byte_count = 0;
  /// A random start, with wrap-around, makes nonce reuse unlikely even if two session ids collide.
  uint32_t counter = generate_random<uint32_t>();
  AesGcm cipher;
};

DatagramSealer::DatagramSealer(const ClusterKey& key, uint64_t max_session_byte_count, KeyRole role)
    : key_(key),
      key_id_(derive_key_id(key, role)),
      max_session_byte_count_(max_session_byte_count),
      session_(std::make_unique<Session>(key, generate_random<SessionId>())) {
  TREECAST_CHECK(max_session_byte_count <= kMaxSessionByteCount);
}

DatagramSealer::DatagramSealer(DatagramSealer&&) noexcept = default;
DatagramSealer& DatagramSealer::operator=(DatagramSealer&&) noexcept = default;
DatagramSealer::~DatagramSealer() = default;

void DatagramSealer::seal(MutableByteView datagram, HeaderForm form) {
  const size_t header_size = get_header_size(form);
  TREECAST_CHECK(datagram.size() >= header_size + kDatagramTagSize);
  if (session_->byte_count + datagram.size() > max_session_byte_count_) {
    session_ = std::make_unique<Session>(key_, compute_next_session_id(session_->id));
  }
  session_->byte_count += datagram.size();
  if (form != HeaderForm::kShort) {
    datagram[0] = form == HeaderForm::kLong       ? kWireVersion
                  : form == HeaderForm::kEnvelope ? kEnvelopeVersion
                                                  : kInventoryVersion;
    store_little_endian(key_id_, &datagram[kKeyIdOffset]);
    std::copy(session_->id.begin(), session_->id.end(), &datagram[kSessionIdOffset]);
  } else {
    datagram[0] = kWireVersion | kShortHeaderFlag;
    store_little_endian(get_short_id(session_->id), &datagram[kShortIdOffset]);
  }
  store_little_endian(session_->counter++, &datagram[header_size - sizeof(uint32_t)]);
  const Nonce nonce = build_nonce(session_->id, datagram.first(header_size));
  session_->cipher.encrypt(split_datagram(datagram, form, nonce));
}

/// Evicts the least recently used session.
class DatagramOpener::SessionCache {
 public:
  struct Session {
    SessionId id;
    size_t key_index;

    bool operator==(const Session&) const = default;
  };

  explicit SessionCache(size_t capacity) : capacity_(capacity) {}

  /// Makes `session` the most recently used if `decrypt` succeeds with its cipher and id.
  bool try_session(const ClusterKey& key, const Session& session, const auto& decrypt) {
    if (const auto position = find_entry(session); position != entries_.end()) {
      if (!decrypt(position->cipher, session.id)) return false;
      entries_.relocate(entries_.begin(), position);
      return true;
    }
    AesGcm cipher(derive_session_key(key, session.id));
    if (!decrypt(cipher, session.id)) return false;
    entries_.push_front({std::move(cipher), session, get_short_id(session.id)});
    if (entries_.size() > capacity_) entries_.pop_back();
    return true;
  }

  /// Returns the first session with `short_id` that satisfies `predicate`, which may change the cache only if it holds.
  std::optional<Session> find_session(ShortId short_id, const auto& predicate) {
    for (auto [candidate, end] = entries_.get<1>().equal_range(short_id); candidate != end; ++candidate) {
      if (const Session session = candidate->session; predicate(session)) return session;
    }
    return std::nullopt;
  }

  bool contains(ShortId short_id) const { return entries_.get<1>().count(short_id) > 0; }
  size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    mutable AesGcm cipher;
    Session session;
    ShortId short_id;
  };
  /// Index 0 starts with the most recently used entry.
  using Entries = boost::multi_index_container<
      Entry,
      boost::multi_index::indexed_by<boost::multi_index::sequenced<>,
                                     boost::multi_index::hashed_non_unique<boost::multi_index::key<&Entry::short_id>>>>;

  Entries::iterator find_entry(const Session& session) {
    if (entries_.empty() || entries_.front().session == session) return entries_.begin();
    for (auto [candidate, end] = entries_.get<1>().equal_range(get_short_id(session.id)); candidate != end;
         ++candidate) {
      if (candidate->session == session) return entries_.project<0>(candidate);
    }
    return entries_.end();
  }

  size_t capacity_;
  Entries entries_;
};

DatagramOpener::DatagramOpener(const std::vector<ClusterKey>& keys, size_t cache_capacity, KeyRole role)
    : keys_(keys), cache_(std::make_unique<SessionCache>(cache_capacity)) {
  for (const ClusterKey& key : keys) key_ids_.push_back(derive_key_id(key, role));
}

DatagramOpener::DatagramOpener(DatagramOpener&&) noexcept = default;
DatagramOpener& DatagramOpener::operator=(DatagramOpener&&) noexcept = default;
DatagramOpener::~DatagramOpener() = default;

OpenResult DatagramOpener::find_short_session(ByteView datagram, const auto& decrypt) {
  const auto decrypt_in_session = [&](const SessionCache::Session& session) {
    return cache_->try_session(keys_[session.key_index], session, decrypt);
  };
  const auto decrypt_in_next_session = [&](const SessionCache::Session& session) {
    return decrypt_in_session({compute_next_session_id(session.id), session.key_index});
  };
  const auto short_id = load_little_endian<ShortId>(&datagram[kShortIdOffset]);
  std::optional<SessionCache::Session> session = cache_->find_session(short_id, decrypt_in_session);
  if (!session) session = cache_->find_session(short_id - 1, decrypt_in_next_session);
  if (!session) return {cache_->contains(short_id) ? OpenStatus::kAuthenticationFailed : OpenStatus::kUnknownSession};
  return {OpenStatus::kOk, session->key_index};
}

OpenResult DatagramOpener::open(MutableByteView datagram) {
  const bool is_short = has_short_header(datagram);
  if (datagram.size() < (is_short ? kShortDatagramOverhead : kDatagramOverhead)) return {OpenStatus::kTruncated};
  if (is_short) {
    OpenResult result = find_short_session(datagram, std::bind_front(decrypt_datagram, datagram, HeaderForm::kShort));
    result.plaintext = get_payload(datagram, HeaderForm::kShort);
    return result;
  }
  if (datagram[0] == kWireVersion || datagram[0] == kInventoryVersion || datagram[0] == kEnvelopeVersion)
    return open_long(datagram);
  const bool has_known_key = std::ranges::count(key_ids_, load_little_endian<uint16_t>(&datagram[kKeyIdOffset])) > 0;
  return {has_known_key ? OpenStatus::kUnknownVersion : OpenStatus::kAuthenticationFailed};
}

OpenResult DatagramOpener::open_long(MutableByteView datagram) {
  const auto key_id = load_little_endian<uint16_t>(&datagram[kKeyIdOffset]);
  SessionId session_id;
  std::copy_n(&datagram[kSessionIdOffset], session_id.size(), session_id.begin());

  const auto decrypt = std::bind_front(decrypt_datagram, datagram, HeaderForm::kLong);
  OpenStatus failure = key_id == kGroupKeyId ? OpenStatus::kUnknownSession : OpenStatus::kUnknownKey;
  for (size_t key_index = 0; key_index < keys_.size(); ++key_index) {
    if (key_ids_[key_index] != key_id) continue;
    if (cache_->try_session(keys_[key_index], {session_id, key_index}, decrypt)) {
      return {OpenStatus::kOk, key_index, get_payload(datagram, HeaderForm::kLong)};
    }
    failure = OpenStatus::kAuthenticationFailed;
  }
  return {failure};
}

OpenResult DatagramOpener::open_short(ByteView datagram, MutableByteView prefix, MutableByteView rest) {
  TREECAST_CHECK(has_short_header(datagram) && datagram.size() == kShortDatagramOverhead + prefix.size() + rest.size());
  const ByteView header = datagram.first(kShortDatagramHeaderSize);
  const std::array pieces{GcmPiece{datagram.subspan(header.size(), prefix.size()), prefix.data()},
                          GcmPiece{datagram.subspan(header.size() + prefix.size(), rest.size()), rest.data()}};
  return find_short_session(datagram, [&](AesGcm& cipher, const SessionId& session_id) {
    return cipher.decrypt({build_nonce(session_id, header), header, pieces}, datagram.last<kGcmTagSize>());
  });
}

size_t DatagramOpener::get_cached_session_count() const { return cache_->size(); }

}  // namespace treecast
