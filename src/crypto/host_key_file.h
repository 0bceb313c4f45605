#pragma once

// A host key file has one line:
//
//   treecast-host-key-v1 <Ed25519 seed>
//
// The value is 64 hexadecimal digits. Empty lines and lines that start with '#' are ignored.

#include <string>

#include "crypto/signature.h"

namespace treecast {

/// Returns the file's text, with the public key in a comment.
std::string format_host_key(const SigningSeed& seed);
/// Throws UsageError with the line number and the cause, never with key material; the caller adds the path.
SigningSeed parse_host_key(std::string_view text);

}  // namespace treecast
