#pragma once

// A follower's key file has one line for each sender key, and a member admits it by a line in its receiver.key:
//
//   treecast-follower-key-v1 <follower secret> <sender's public key> <Ed25519 seed> [<sender's pattern>...]
//   treecast-admit-follower-v1 <Ed25519 public key> [<pattern>...]
//
// The follower secret is a one-way function of the cluster key, so a follower can neither read nor send the fleet's
// datagrams. A member holds only the public key, so its files do not admit a follower.

#include "crypto/keys.h"

namespace treecast {

struct FollowerKey {
  ReceiverKey sender;  ///< Its cluster_key is the follower secret.
  SigningSeed seed{};

  bool operator==(const FollowerKey&) const = default;
};

/// Returns the key of a follower that runs with `key` itself. Its seed is derived from the cluster key too.
FollowerKey derive_follower_key(const ReceiverKey& key);

/// These return one line, with its line feed.
std::string format_follower_key(const FollowerKey& key);
std::string format_follower_admission(const ScopedKey& admission);

/// Takes a follower's key file or a receiver's. Returns at least one key, or throws like parse_receiver_keys().
std::vector<FollowerKey> parse_follower_keys(std::string_view text);
/// Takes a receiver's key file, and ignores its other lines. Throws UsageError.
std::vector<ScopedKey> parse_follower_admissions(std::string_view text);

}  // namespace treecast
