#include "crypto/follower_key.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hex.h"
#include "crypto/key_derivation.h"
#include "crypto/key_lines.h"
#include "treecast/error.h"

namespace treecast {
namespace {

std::string format_patterns(const KeyScope& scope) {
  return fmt::format("{}{}", scope.is_limited() ? " " : "", fmt::join(scope.patterns, " "));
}

}  // namespace

FollowerKey derive_follower_key(const ReceiverKey& key) {
  return {{derive_key(key.cluster_key, as_bytes("treecast v1 follower secret")), key.public_key, key.scope},
          derive_key(key.cluster_key, as_bytes("treecast v1 follower seed"))};
}

std::string format_follower_key(const FollowerKey& key) {
  return fmt::format("{} {} {} {}{}\n", kFollowerKeyLabel, format_hex(key.sender.cluster_key),
                     format_hex(key.sender.public_key), format_hex(key.seed), format_patterns(key.sender.scope));
}

std::string format_follower_admission(const ScopedKey& admission) {
  return fmt::format("{} {}{}\n", kFollowerAdmissionLabel, format_hex(admission.public_key),
                     format_patterns(admission.scope));
}

std::vector<FollowerKey> parse_follower_keys(std::string_view text) {
  std::vector<FollowerKey> keys;
  bool has_other_line = false;
  visit_key_lines(text, [&](const std::vector<std::string>& fields) {
    if (fields[0] == kFollowerKeyLabel) {
      FollowerKey& key = keys.emplace_back();
      if (fields.size() < 4 || !parse_hex(fields[1], key.sender.cluster_key) ||
          !parse_hex(fields[2], key.sender.public_key) || !parse_hex(fields[3], key.seed)) {
        throw UsageError(fmt::format("expected '{}' and three values of 64 hexadecimal digits", kFollowerKeyLabel));
      }
      key.sender.scope = parse_key_scope({fields.begin() + 4, fields.end()});
    } else {
      has_other_line = true;
    }
    if (has_other_line && !keys.empty()) throw UsageError("a file with a follower key must have no other kind of line");
  });
  if (!keys.empty()) return keys;
  for (const ReceiverKey& key : parse_receiver_keys(text)) keys.push_back(derive_follower_key(key));
  return keys;
}

std::vector<ScopedKey> parse_follower_admissions(std::string_view text) {
  std::vector<ScopedKey> admissions;
  visit_key_lines(text, [&](const std::vector<std::string>& fields) {
    if (fields[0] != kFollowerAdmissionLabel) return;
    ScopedKey admission;
    if (fields.size() < 2 || !parse_hex(fields[1], admission.public_key))
      throw UsageError(fmt::format("expected '{}' and a value of 64 hexadecimal digits", kFollowerAdmissionLabel));
    admission.scope = parse_key_scope({fields.begin() + 2, fields.end()});
    // The wider scope would silently win.
    const auto earlier = std::ranges::find(admissions, admission.public_key, &ScopedKey::public_key);
    if (earlier != admissions.end() && earlier->scope != admission.scope)
      throw UsageError("an earlier line admits the same follower key with another scope");
    admissions.push_back(std::move(admission));
  });
  return admissions;
}

}  // namespace treecast
