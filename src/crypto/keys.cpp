#include "crypto/keys.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <map>

#include "crypto/key_lines.h"
#include "crypto/random.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// A receiver tries every key on each datagram of an unknown session.
constexpr size_t kMaxKeyCount = 64;

using KeyValue = std::array<uint8_t, 32>;

struct KeyKind {
  std::string_view role;
  std::string_view label;
  std::string_view scoped_label;
};

struct KeyLine {
  KeyValue first{};
  KeyValue second{};
  KeyScope scope;
};

constexpr KeyKind kSenderKind{"sender", "treecast-sender-key-v1", "treecast-scoped-sender-key-v1"};
constexpr KeyKind kReceiverKind{"receiver", "treecast-receiver-key-v1", "treecast-scoped-receiver-key-v1"};

std::string format_key(const KeyKind& kind, const KeyLine& key) {
  std::string line = fmt::format("{} {:02x} {:02x}", key.scope.is_limited() ? kind.scoped_label : kind.label,
                                 fmt::join(key.first, ""), fmt::join(key.second, ""));
  for (const std::string& pattern : key.scope.patterns) line += " " + pattern;
  return line + "\n";
}

bool parse_value(const std::string& text, KeyValue& value) {
  size_t size = 0;
  return OPENSSL_hexstr2buf_ex(value.data(), value.size(), &size, text.c_str(), '\0') == 1 && size == value.size();
}

KeyLine parse_line(const std::vector<std::string>& fields, const KeyKind& kind, const KeyKind& other_kind) {
  if (fields[0] == other_kind.label || fields[0] == other_kind.scoped_label) {
    throw UsageError(fmt::format("found a {0} key, but a {1} needs the file {1}.key", other_kind.role, kind.role));
  }
  if (fields[0] == kFollowerKeyLabel) throw UsageError("found a follower key, which only `receive --follow` takes");
  const bool is_scoped = fields[0] == kind.scoped_label;
  const bool has_valid_fields = is_scoped ? fields.size() > 3 : fields.size() == 3 && fields[0] == kind.label;
  KeyLine key;
  if (!has_valid_fields || !parse_value(fields[1], key.first) || !parse_value(fields[2], key.second)) {
    throw UsageError(fmt::format(
        "expected '{}' and two values of 64 hexadecimal digits, or '{}', two such values and at least one pattern",
        kind.label, kind.scoped_label));
  }
  key.scope = parse_key_scope({fields.begin() + 3, fields.end()});
  return key;
}

template <typename Key>
std::vector<Key> parse_keys(std::string_view text, const KeyKind& kind, const KeyKind& other_kind) {
  std::vector<Key> keys;
  std::map<KeyValue, KeyScope> scopes;
  visit_key_lines(text, [&](const std::vector<std::string>& fields) {
    if (fields[0] == kFollowerAdmissionLabel && &kind == &kReceiverKind) return;
    KeyLine key = parse_line(fields, kind, other_kind);
    // The wider scope would silently win.
    if (scopes.try_emplace(key.second, key.scope).first->second != key.scope)
      throw UsageError("an earlier line has the same key with another scope");
    keys.push_back({key.first, key.second, std::move(key.scope)});
  });
  if (keys.size() > kMaxKeyCount) throw UsageError(fmt::format("{} keys; the limit is {}", keys.size(), kMaxKeyCount));
  if (keys.empty()) throw UsageError(fmt::format("no {} key found; 'treecast keygen' creates one", kind.role));
  return keys;
}

}  // namespace

SenderKey generate_sender_key(KeyScope scope) {
  return {generate_random<ClusterKey>(), generate_random<SigningSeed>(), std::move(scope)};
}

ReceiverKey derive_receiver_key(const SenderKey& key) {
  return {key.cluster_key, Signer(key.signing_seed).get_public_key(), key.scope};
}

Verifier create_verifier(const std::vector<ReceiverKey>& keys) {
  std::vector<ScopedKey> scoped_keys;
  scoped_keys.reserve(keys.size());
  for (const ReceiverKey& key : keys) scoped_keys.push_back({key.public_key, key.scope});
  return Verifier::create_scoped(std::move(scoped_keys));
}

std::string format_sender_key(const SenderKey& key) {
  return format_key(kSenderKind, {key.cluster_key, key.signing_seed, key.scope});
}

std::string format_receiver_key(const ReceiverKey& key) {
  return format_key(kReceiverKind, {key.cluster_key, key.public_key, key.scope});
}

std::vector<SenderKey> parse_sender_keys(std::string_view text) {
  return parse_keys<SenderKey>(text, kSenderKind, kReceiverKind);
}

std::vector<ReceiverKey> parse_receiver_keys(std::string_view text) {
  return parse_keys<ReceiverKey>(text, kReceiverKind, kSenderKind);
}

std::vector<ReceiverKey> parse_keys_of_either_kind(std::string_view text) {
  if (text.find(kSenderKind.label) == std::string_view::npos &&
      text.find(kSenderKind.scoped_label) == std::string_view::npos)
    return parse_receiver_keys(text);
  std::vector<ReceiverKey> keys;
  for (const SenderKey& key : parse_sender_keys(text)) keys.push_back(derive_receiver_key(key));
  return keys;
}

}  // namespace treecast
