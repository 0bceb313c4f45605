#include "crypto/keys.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include <boost/algorithm/string/erase.hpp>
#include <iterator>
#include <sstream>

#include "crypto/random.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// A receiver tries every key on each datagram of an unknown session.
constexpr size_t kMaxKeyCount = 64;
constexpr size_t kMaxKeyFileSize = 64 * kKiB;

using KeyValue = std::array<uint8_t, 32>;

struct KeyKind {
  std::string_view role;
  std::string_view label;
};

constexpr KeyKind kSenderKind{"sender", "treecast-sender-key-v1"};
constexpr KeyKind kReceiverKind{"receiver", "treecast-receiver-key-v1"};

std::string format_key(const KeyKind& kind, const KeyValue& first, const KeyValue& second) {
  return fmt::format("{} {:02x} {:02x}\n", kind.label, fmt::join(first, ""), fmt::join(second, ""));
}

bool parse_value(const std::string& text, KeyValue& value) {
  size_t size = 0;
  return OPENSSL_hexstr2buf_ex(value.data(), value.size(), &size, text.c_str(), '\0') == 1 && size == value.size();
}

template <typename Key>
std::vector<Key> parse_keys(std::string_view text, const KeyKind& kind, const KeyKind& other_kind) {
  if (text.size() > kMaxKeyFileSize) throw UsageError(fmt::format("larger than {} KiB", kMaxKeyFileSize / kKiB));
  std::vector<Key> keys;
  std::istringstream lines(boost::erase_all_copy(std::string(text), kUtf8ByteOrderMark));
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    std::istringstream line_stream(line);
    const std::vector<std::string> fields(std::istream_iterator<std::string>(line_stream), {});
    if (fields.empty() || fields[0].starts_with('#')) continue;
    if (fields[0] == other_kind.label) {
      throw UsageError(fmt::format("line {0}: found a {1} key, but a {2} needs the file {2}.key", line_number,
                                   other_kind.role, kind.role));
    }
    KeyValue first{};
    KeyValue second{};
    if (fields.size() != 3 || fields[0] != kind.label || !parse_value(fields[1], first) ||
        !parse_value(fields[2], second)) {
      throw UsageError(
          fmt::format("line {}: expected '{}' and two values of 64 hexadecimal digits", line_number, kind.label));
    }
    keys.push_back({first, second});
  }
  if (keys.size() > kMaxKeyCount) throw UsageError(fmt::format("{} keys; the limit is {}", keys.size(), kMaxKeyCount));
  if (keys.empty()) throw UsageError(fmt::format("no {} key found; 'treecast keygen' creates one", kind.role));
  return keys;
}

}  // namespace

SenderKey generate_sender_key() { return generate_random<SenderKey>(); }

ReceiverKey derive_receiver_key(const SenderKey& key) {
  return {key.cluster_key, Signer(key.signing_seed).get_public_key()};
}

std::string format_sender_key(const SenderKey& key) {
  return format_key(kSenderKind, key.cluster_key, key.signing_seed);
}

std::string format_receiver_key(const ReceiverKey& key) {
  return format_key(kReceiverKind, key.cluster_key, key.public_key);
}

std::vector<SenderKey> parse_sender_keys(std::string_view text) {
  return parse_keys<SenderKey>(text, kSenderKind, kReceiverKind);
}

std::vector<ReceiverKey> parse_receiver_keys(std::string_view text) {
  return parse_keys<ReceiverKey>(text, kReceiverKind, kSenderKind);
}

std::vector<ReceiverKey> parse_keys_of_either_kind(std::string_view text) {
  if (text.find(kSenderKind.label) == std::string_view::npos) return parse_receiver_keys(text);
  std::vector<ReceiverKey> keys;
  for (const SenderKey& key : parse_sender_keys(text)) keys.push_back(derive_receiver_key(key));
  return keys;
}

}  // namespace treecast
