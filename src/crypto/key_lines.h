#pragma once

#include <functional>
#include <string>
#include <vector>

namespace treecast {

/// The first field of the two kinds of lines in crypto/follower_key.h.
constexpr std::string_view kFollowerKeyLabel = "treecast-follower-key-v1";
constexpr std::string_view kFollowerAdmissionLabel = "treecast-admit-follower-v1";

/// Calls `visit` with the fields of each line of a key file that is neither empty nor a comment. Throws UsageError if
/// `text` is too long, and adds the line number to a UsageError from `visit`.
void visit_key_lines(std::string_view text, const std::function<void(const std::vector<std::string>& fields)>& visit);

}  // namespace treecast
