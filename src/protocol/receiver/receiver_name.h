#pragma once

#include "topology/roster.h"
#include "wire/name_hash.h"

namespace treecast {

/// Decides which roster name is a receiver's. A configured name must match exactly. A host name also matches in another
/// letter case, and if only one of the two has a domain.
class ReceiverName {
 public:
  ReceiverName(std::string name, bool is_host_name)
      : name_(std::move(name)), hash_(NameHash::compute(name_)), is_host_name_(is_host_name) {}

  const std::string& get_text() const { return name_; }
  /// True if find_member() could select a member with this name.
  bool may_match(const NameHash& roster_name) const;
  /// Returns the member with exactly this name, or else the only one that matches.
  std::optional<MemberIndex> find_member(const Roster& roster) const;

 private:
  std::string name_;
  NameHash hash_;
  bool is_host_name_;
};

}  // namespace treecast
