#pragma once

#include "protocol/budget/grant_queue.h"
#include "protocol/budget/holder_selector.h"

namespace treecast {

class BudgetAccount;

/// A receiver's part in keeping the data that enters its site within the site's ingress rate, over all transfers.
///
/// A member requests bytes from another site only against *grants*, which one receiver of the site, the *holder*,
/// issues at that rate. All state is soft, and any receiver can be the holder. See journal/site-budgets.md.
class SiteBudget {
 public:
  explicit SiteBudget(Environment& environment);
  SiteBudget(const SiteBudget&) = delete;

  /// Returns false for a message of another kind.
  bool handle_message(const Message& message, const Address& source_address, TimePoint now);
  /// Call after the transfers' polls.
  void poll(PollTimer& timer);

 private:
  friend class BudgetAccount;

  struct AnnouncedRate {
    Rate rate;
    TimePoint expiry_time;
  };

  /// Records the rate that the transfer announces, and returns the one that applies to it: the lowest that a running
  /// sender announces for this site, or without such a sender the transfer's own.
  Rate update_rate(const TransferContext& context, TimePoint contact_time, TimePoint now);
  void poll_accounts(PollTimer& timer);
  void send_reply(const BudgetRequest& request, const Address& address, TimePoint now) const;
  /// Returns false if no account awaits `token`.
  bool credit_grant(Token token);

  Environment& environment_;
  std::map<TransferId, AnnouncedRate> announced_rates_;  ///< Outlast the sessions, which a reload replaces.
  std::vector<BudgetAccount*> accounts_;
  bool are_rosters_stale_ = false;
  std::optional<HolderSelector> selector_;  ///< Unset until this node has needed a grant.
  TimePoint demand_time_ = kInfinitePast;
  GrantQueue queue_;
};

/// The grants that one transfer at one receiver has obtained and awaits.
class BudgetAccount {
 public:
  BudgetAccount(SiteBudget& budget, const TransferContext& context, TimePoint now);
  BudgetAccount(const BudgetAccount&) = delete;
  ~BudgetAccount();

  /// Call at the start of each poll. `payload_share` is the part of an IP packet that is payload.
  void update(double payload_share, TimePoint now);

  /// The payload rate of the whole site, or kUnlimitedRate.
  Rate get_rate() const { return rate_; }
  /// True if the bytes that `node` sends to this one need a grant.
  bool is_charged(MemberIndex node) const;
  /// The largest request of one lane.
  uint64_t get_quantum() const;
  bool has_balance() const { return balance_ > 0; }
  /// A grant of several rounds is spent in the time that the holder has reserved for it, and not at once.
  TimePoint get_ready_time() const { return pacer_.get_ready_time(); }
  /// Requires has_balance(), which `size` may exceed.
  void charge_request(uint64_t size, TimePoint now);
  /// A lane waits for a grant. Lasts until the next update().
  void add_demand();
  /// True if the transfer has recently waited for grants most of the time.
  bool is_limiting() const { return waiting_share_ > 0.5; }

 private:
  friend class SiteBudget;

  struct PendingRequest {
    BudgetRequest request;
    Address holder_address;
    TimePoint renewal_time = kInfinitePast;
  };

  SiteBudget& budget_;
  const TransferContext& context_;
  const TimePoint start_time_;
  TimePoint update_time_;
  Rate ingress_rate_ = kUnlimitedRate;
  Rate rate_ = kUnlimitedRate;
  int64_t balance_ = 0;
  Pacer pacer_;
  uint64_t demand_size_ = 0;
  std::optional<PendingRequest> pending_;
  double waiting_share_ = 0;
};

}  // namespace treecast
