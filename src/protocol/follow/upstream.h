#pragma once

#include <map>

#include "protocol/follow/follow_link.h"

namespace treecast {

/// What a follower is given for one name.
struct UpstreamOptions {
  std::vector<Address> seeds;     ///< The members of --follow.
  std::vector<Service> services;  ///< One for each key.
  /// Returns where other followers can reach this one, given the address of its member.
  std::function<std::optional<Address>(const Address& member)> find_peer_address;
};

/// Selects the member that a follower queries, and replaces it when it fails.
///
/// A member that answers may still be cut off from the fleet, or lack the bytes. The follower therefore *probes* one
/// other member at a time, merges its record too, and moves there if that member is of more use.
class Upstream {
 public:
  using RecordHandler = std::function<void(const Bytes& record)>;

  /// `members` are those that an earlier process knew. Log lines start with `name`.
  Upstream(Environment& environment, const UpstreamOptions& options, std::string name, std::vector<Address> members);

  /// Repeats `request`, whose `state` is the follower's own record. Returns true if get_status() is new.
  bool poll(const FollowRequest& request, const RecordHandler& handle_record, PollTimer& timer);
  /// Moves to another member. `cause` completes a sentence about this one.
  void abandon_member(const std::string& cause, TimePoint now);

  /// Both are null until a member has accepted the follower.
  const FollowStatus* get_status() const { return status_ ? &*status_ : nullptr; }
  const FollowLink* get_link() const { return status_ ? &*link_ : nullptr; }
  /// True if the member has trimmed the needed byte, and every other has been probed since.
  bool is_need_trimmed_everywhere() const;
  const std::vector<Address>& get_members() const { return members_; }
  /// Why the latest attempt failed, while no member has accepted the follower.
  const std::optional<std::string>& get_failure() const { return failure_; }

 private:
  struct Failures {
    uint32_t count = 0;
    TimePoint retry_time = kInfinitePast;
    std::string cause;  ///< The latest one that was logged.
  };

  std::vector<Address> list_addresses() const;
  bool is_seed(const Address& address) const { return std::ranges::count(options_.seeds, address) > 0; }
  void connect(const ObjectReference& known_state, PollTimer& timer);
  bool poll_link(FollowRequest request, const RecordHandler& handle_record, PollTimer& timer);
  void poll_probe(const FollowRequest& request, const RecordHandler& handle_record, PollTimer& timer);
  void start_probe(const FollowRequest& request, PollTimer& timer);
  void accept_status(FollowStatus status);
  void adopt_members(std::vector<Address> members);

  Environment& environment_;
  const UpstreamOptions& options_;
  const std::string name_;
  std::vector<Address> members_;
  std::map<Address, Failures> failures_;
  std::optional<std::string> failure_;
  std::optional<FollowLink> link_;
  std::optional<Address> peer_address_;  ///< For link_.
  FollowRequest request_;                ///< The latest on link_.
  std::optional<FollowStatus> status_;
  FollowRequest answered_request_;  ///< By status_.
  std::optional<FollowLink> probe_;
  TimePoint probe_time_;
  size_t probe_count_ = 0;
  size_t trimmed_probe_count_ = 0;  ///< Those that have ended since the member has trimmed the needed byte.
};

}  // namespace treecast
