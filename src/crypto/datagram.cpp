#include "crypto/datagram.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <list>
#include <unordered_map>

#include "base/check.h"
#include "base/codec.h"
#include "crypto/aes_gcm.h"
#include "crypto/random.h"

namespace treecast {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kKeyIdOffset = 1;
constexpr size_t kSessionIdOffset = 3;
constexpr size_t kCounterOffset = 15;

using SessionId = std::array<uint8_t, kCounterOffset - kSessionIdOffset>;

/// The cache holds only authenticated ids, whose bytes are random.
struct SessionIdHash {
  size_t operator()(const SessionId& id) const { return load_little_endian<uint64_t>(id.data()); }
};

static_assert(kCounterOffset + sizeof(uint32_t) == kDatagramHeaderSize && kGcmTagSize == kDatagramTagSize);
static_assert(kMaxSessionByteCount / kDatagramOverhead < std::numeric_limits<uint32_t>::max(),
              "the byte limit must end a session before a counter value repeats");

/// HKDF-SHA-256 without a salt. The arguments are copies because OSSL_PARAM takes mutable pointers.
AesKey derive_key(ClusterKey key, Bytes info) {
  static EVP_KDF* const algorithm = EVP_KDF_fetch(nullptr, "HKDF", nullptr);
  const std::unique_ptr<EVP_KDF_CTX, decltype(&EVP_KDF_CTX_free)> context(EVP_KDF_CTX_new(algorithm), EVP_KDF_CTX_free);
  std::string digest_name = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest_name.data(), 0),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, key.data(), key.size()),
                              OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, info.data(), info.size()),
                              OSSL_PARAM_construct_end()};
  AesKey output{};
  TREECAST_CHECK(EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data()) == 1);
  return output;
}

uint16_t derive_key_id(const ClusterKey& key) {
  return load_little_endian<uint16_t>(derive_key(key, encode(std::string("treecast v1 key id"))).data());
}

AesKey derive_session_key(const ClusterKey& key, const SessionId& session_id) {
  Bytes info;
  Encoder{info}(std::string("treecast v1 session key"), session_id);
  return derive_key(key, std::move(info));
}

GcmMessage split_datagram(MutableByteView datagram) {
  return {.nonce = datagram.subspan<kDatagramHeaderSize - kGcmNonceSize, kGcmNonceSize>(),
          .associated_data = datagram.first(kDatagramHeaderSize),
          .payload = datagram.subspan(kDatagramHeaderSize, datagram.size() - kDatagramOverhead),
          .tag = datagram.last<kGcmTagSize>()};
}

}  // namespace

struct DatagramSealer::Session {
  explicit Session(const ClusterKey& key) : key_id(derive_key_id(key)), cipher(derive_session_key(key, id)) {}

  SessionId id = generate_random<SessionId>();
  uint64_t byte_count = 0;
  /// A random start, with wrap-around, makes nonce reuse unlikely even if two session ids collide.
  uint32_t counter = generate_random<uint32_t>();
  uint16_t key_id;
  AesGcm cipher;
};

DatagramSealer::DatagramSealer(const ClusterKey& key, uint64_t max_session_byte_count)
    : key_(key), max_session_byte_count_(max_session_byte_count), session_(std::make_unique<Session>(key)) {
  TREECAST_CHECK(max_session_byte_count <= kMaxSessionByteCount);
}

DatagramSealer::DatagramSealer(DatagramSealer&&) noexcept = default;
DatagramSealer& DatagramSealer::operator=(DatagramSealer&&) noexcept = default;
DatagramSealer::~DatagramSealer() = default;

void DatagramSealer::seal(MutableByteView datagram) {
  TREECAST_CHECK(datagram.size() >= kDatagramOverhead);
  if (session_->byte_count + datagram.size() > max_session_byte_count_) session_ = std::make_unique<Session>(key_);
  session_->byte_count += datagram.size();
  datagram[0] = kVersion;
  store_little_endian(session_->key_id, &datagram[kKeyIdOffset]);
  std::copy(session_->id.begin(), session_->id.end(), &datagram[kSessionIdOffset]);
  store_little_endian(session_->counter++, &datagram[kCounterOffset]);
  session_->cipher.encrypt(split_datagram(datagram));
}

/// Evicts the least recently used session.
class DatagramOpener::SessionCache {
 public:
  struct Entry {
    AesGcm cipher;
    SessionId session_id;
    size_t key_index;
  };

  SessionCache(size_t key_count, size_t capacity) : capacity_(capacity), positions_by_key_(key_count) {}

  AesGcm* find_cipher(size_t key_index, const SessionId& session_id) {
    if (!entries_.empty() && entries_.front().session_id == session_id && entries_.front().key_index == key_index) {
      return &entries_.front().cipher;
    }
    const auto& positions = positions_by_key_[key_index];
    const auto position = positions.find(session_id);
    if (position == positions.end()) return nullptr;
    entries_.splice(entries_.begin(), entries_, position->second);
    return &entries_.front().cipher;
  }

  void insert(Entry entry) {
    const Entry& newest = entries_.emplace_front(std::move(entry));
    positions_by_key_[newest.key_index].emplace(newest.session_id, entries_.begin());
    if (entries_.size() <= capacity_) return;
    positions_by_key_[entries_.back().key_index].erase(entries_.back().session_id);
    entries_.pop_back();
  }

  size_t size() const { return entries_.size(); }

 private:
  size_t capacity_;
  std::list<Entry> entries_;
  std::vector<std::unordered_map<SessionId, std::list<Entry>::iterator, SessionIdHash>> positions_by_key_;
};

DatagramOpener::DatagramOpener(const std::vector<ClusterKey>& keys, size_t cache_capacity)
    : keys_(keys), cache_(std::make_unique<SessionCache>(keys.size(), cache_capacity)) {
  for (const ClusterKey& key : keys) key_ids_.push_back(derive_key_id(key));
}

DatagramOpener::DatagramOpener(DatagramOpener&&) noexcept = default;
DatagramOpener& DatagramOpener::operator=(DatagramOpener&&) noexcept = default;
DatagramOpener::~DatagramOpener() = default;

OpenResult DatagramOpener::open(MutableByteView datagram) {
  if (datagram.size() < kDatagramOverhead) return {OpenStatus::kTruncated};
  if (datagram[0] != kVersion) return {OpenStatus::kUnknownVersion};
  const auto key_id = load_little_endian<uint16_t>(&datagram[kKeyIdOffset]);
  SessionId session_id;
  std::copy_n(&datagram[kSessionIdOffset], session_id.size(), session_id.begin());
  const GcmMessage message = split_datagram(datagram);

  OpenStatus failure = OpenStatus::kUnknownKey;
  for (size_t key_index = 0; key_index < keys_.size(); ++key_index) {
    if (key_ids_[key_index] != key_id) continue;
    std::optional<AesGcm> new_cipher;
    AesGcm* cipher = cache_->find_cipher(key_index, session_id);
    if (cipher == nullptr) cipher = &new_cipher.emplace(derive_session_key(keys_[key_index], session_id));
    if (cipher->decrypt(message)) {
      if (new_cipher) cache_->insert({std::move(*new_cipher), session_id, key_index});
      return {OpenStatus::kOk, key_index, message.payload};
    }
    // Another key of the ring may have the same 16-bit id. Encrypting again restores the ciphertext for it.
    std::array<uint8_t, kGcmTagSize> unused_tag{};
    cipher->encrypt({message.nonce, message.associated_data, message.payload, unused_tag});
    failure = OpenStatus::kAuthenticationFailed;
  }
  return {failure};
}

size_t DatagramOpener::get_cached_session_count() const { return cache_->size(); }

}  // namespace treecast
