#pragma once

#include <map>

#include "protocol/state/state_copy.h"
#include "protocol/timing.h"
#include "topology/plan.h"

namespace treecast {

/// The state of a member's part in a read ends once nobody has asked for it for this long.
constexpr Duration kReadExpiry = 4s;

/// A member's position in the roster that a read covers.
struct ReadRoster {
  ObjectReference reference;
  std::shared_ptr<const Topology> topology;
  MemberIndex self = 0;

  Range get_members() const { return {0, topology->roster.members.size()}; }
  bool operator==(const ReadRoster& other) const { return reference == other.reference && self == other.self; }
};

/// What the reads of one record share at a member.
class ReadContext {
 public:
  /// See ReadResult for `unverified`.
  ReadContext(Environment& environment, const StateCopy& record, const StateCopy& unverified)
      : environment_(environment), record_(record), unverified_(unverified) {}

  bool is_unconfirmed() const { return record_.is_unconfirmed; }
  ReadResult get_result() const { return {record_.get_reference(), unverified_.get_reference()}; }
  uint64_t generate_random() const { return environment_.generate_random(); }

  /// Sets the scope of `query`, and sends it.
  void send_query(const ReadRoster& roster, MemberIndex recipient, auto query) const {
    const Member& member = roster.topology->roster.members[recipient];
    query.scope = {record_.get_state().kind, record_.get_state().name, roster.reference, recipient, record_.dscp};
    if (member.has_address()) send_message(member.address, roster.self, std::move(query));
  }
  void send_message(const Address& address, MemberIndex origin, MessageBody body) const {
    environment_.transport.send_message({.address = address, .channel = {.dscp = record_.dscp}},
                                        {std::move(body), 0, origin});
  }
  /// Returns true if one more query may go to a member that replaces a neighbour in the tree.
  bool take_search_credit(TimePoint now) {
    search_time_ = std::max(search_time_, now - kSearchBurstSize * kSearchInterval);
    if (search_time_ > now) return false;
    search_time_ += kSearchInterval;
    return true;
  }
  /// Returns the member that has last replaced the relay of `block`, or else the block's first member.
  MemberIndex find_relay(Range block) const {
    const auto entry = relays_.find({block.begin, block.end});
    return entry != relays_.end() ? entry->second : static_cast<MemberIndex>(block.begin);
  }
  void record_relay(Range block, MemberIndex member) {
    if (relays_.size() == kMaxRelayCount) relays_.clear();
    relays_[{block.begin, block.end}] = member;
  }

 private:
  /// An entry stays in the kernel's neighbour table for up to 45 s, so searches occupy 440 of the default 1,024.
  static constexpr Duration kSearchInterval = 120ms;
  static constexpr int kSearchBurstSize = 64;
  static constexpr size_t kMaxRelayCount = 256;

  Environment& environment_;
  const StateCopy& record_;
  const StateCopy& unverified_;
  TimePoint search_time_ = kInfinitePast;
  std::map<std::pair<uint64_t, uint64_t>, MemberIndex> relays_;  ///< Spare later reads the search, in any roster.
};

}  // namespace treecast
