#pragma once

#include <list>

#include "protocol/follow/subscription.h"

namespace treecast {

/// Keeps the members that a follower knows across restarts, in case those of --follow are gone by then.
class MemberListStore {
 public:
  virtual ~MemberListStore() = default;

  /// Called at start-up; may block.
  virtual std::vector<Address> load_members(const std::string& slot_name) = 0;
  virtual void save_members(const std::string& slot_name, const std::vector<Address>& members) = 0;
};

/// A receiver without a roster row. It only opens connections, and sends no datagram. See docs/followers.md.
class FollowerNode final : public ResidentNode {
 public:
  struct Inputs {
    std::vector<std::pair<TransferKind, std::string>> names;
    const UpstreamOptions& upstream_options;  ///< After a change, call stop_untrusted_transfers().
    const Verifier& verifier;
    ReplicaStore& replicas;
    StateStore& states;
    MemberListStore& member_lists;
  };

  FollowerNode(Environment& environment, const Inputs& inputs);

  TimePoint poll(TimePoint now) override;
  void stop_untrusted_transfers(TimePoint now) override;
  void apply_desired_states() override;
  std::vector<TransferSnapshot> get_snapshots(TimePoint now) const override;
  std::vector<std::string> list_warnings() const override;
  bool is_idle() const override;
  bool is_member() const override { return false; }
  std::optional<ResidentLog> find_log(TransferKind kind, const std::string& name, TransferId id) override;

 private:
  struct Entry : Subscription {
    using Subscription::Subscription;

    std::vector<Address> saved_members = get_upstream().get_members();
  };

  ReceiverName name_{"", /*is_host_name=*/false};  ///< Matches no row of any roster.
  const ReceiverContext context_;
  MemberListStore& member_lists_;
  std::list<Entry> entries_;
};

}  // namespace treecast
