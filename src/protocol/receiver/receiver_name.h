#pragma once

#include <set>

#include "topology/roster.h"
#include "wire/name_hash.h"

namespace treecast {

/// What a ReceiverName keeps across restarts.
struct Namesakes {
  std::string host_name;  ///< The names do not apply to a renamed or cloned host.
  std::vector<std::string> names;

  bool operator==(const Namesakes&) const = default;
  void visit_fields(auto& visit) { visit(host_name, names); }
};

/// Decides which roster name is a receiver's. A configured name must match exactly. A host name also matches in another
/// letter case, and if only one of the two has a domain, unless that name is a namesake: one that a roster has listed
/// beside this host's, as node1 beside node1.west. A part of that roster may have only the namesake.
class ReceiverName {
 public:
  ReceiverName(std::string name, bool is_host_name, const Namesakes& stored = {});

  const std::string& get_text() const { return name_; }
  /// True if find_member() could select a member with this name.
  bool may_match(const NameHash& roster_name) const;
  bool is_namesake(const std::string& roster_name) const { return namesakes_.contains(roster_name); }
  /// Returns the member with exactly this name, or else the only one that matches.
  std::optional<MemberIndex> find_member(const Roster& roster) const;

  /// Learns the namesakes in `roster`.
  void record_roster(const Roster& roster);
  /// Call it for the name under which a sender addresses this host, which is no namesake.
  void record_recipient_name(const NameHash& roster_name);
  Namesakes get_namesakes() const { return {name_, {namesakes_.begin(), namesakes_.end()}}; }

 private:
  std::vector<MemberIndex> list_matches(const Roster& roster) const;

  std::string name_;
  NameHash hash_;
  bool is_host_name_;
  std::set<std::string> namesakes_;
  std::optional<uint64_t> recipient_hash_;  ///< NameHash::whole_name of the latest record_recipient_name().
};

}  // namespace treecast
