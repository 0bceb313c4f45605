#include "protocol/budget/site_budget.h"

#include <utility>

#include "base/check.h"
#include "protocol/rate/rate_estimator.h"

namespace treecast {
namespace {

/// The part of the ingress rate that is granted. The rest is for reports, queries and acknowledgments.
constexpr double kDataShare = 0.98;
/// One request of every stripe takes this much of the site's time.
constexpr Duration kRoundDuration = 40ms;
/// A member with a long round trip to the holder asks for up to this many rounds at once.
constexpr double kMaxScale = 8;
constexpr uint64_t kMinQuantum = 4 * kKiB;
/// The headers of the acknowledgment of a request, of its record, and of that record's last, partial packet.
constexpr uint64_t kRequestOverhead = 200;
/// A member that has needed no grant for this long stops probing.
constexpr Duration kIdleTimeout = 2s;
constexpr Duration kWaitingPeriod = 500ms;

/// No member asks for more, and a larger grant would stall the site.
bool is_valid_request(const BudgetRequest& request) {
  return !request.rate.is_zero() && request.rate <= kUnlimitedRate &&
         request.size <= std::max(request.rate.get_byte_count(4s), 16 * kMiB);
}

}  // namespace

SiteBudget::SiteBudget(Environment& environment) : environment_(environment) {}

bool SiteBudget::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (const auto* reply = std::get_if<BudgetReply>(&message.body)) {
    if (!credit_grant(reply->token) && selector_) selector_->handle_reply(*reply, now - environment_.input_delay);
    return true;
  }
  const auto* request = std::get_if<BudgetRequest>(&message.body);
  if (request == nullptr) return false;
  if (selector_ && selector_->is_resigned(now)) return true;
  if (request->size == 0) {
    send_reply(*request, source_address, now);
  } else if (is_valid_request(*request)) {
    queue_.add_request(*request, source_address, now);
  } else {
    ++environment_.counters.invalid_messages;
  }
  return true;
}

void SiteBudget::poll(PollTimer& timer) {
  poll_accounts(timer);
  while (const std::optional<GrantQueue::Entry> grant = queue_.take_grant(timer)) {
    if (grant->address) {
      send_reply(grant->request, *grant->address, timer.now);
    } else if (credit_grant(grant->request.token)) {
      timer.schedule(timer.now);
    }
  }
}

Rate SiteBudget::update_rate(const TransferContext& context, TimePoint contact_time, TimePoint now) {
  const Announcement& announcement = context.get_announcement();
  const Rate own_rate = announcement.get_ingress_rate(context.get_site(context.self));
  if (own_rate < kUnlimitedRate && context.is_active() && now - contact_time < kContactTimeout) {
    announced_rates_[announcement.transfer.id] = {own_rate, contact_time + kContactTimeout};
  } else {
    announced_rates_.erase(announcement.transfer.id);
  }
  std::erase_if(announced_rates_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  Rate rate = announced_rates_.empty() ? own_rate : kUnlimitedRate;
  for (const auto& [id, announced] : announced_rates_) rate = std::min(rate, announced.rate);
  return rate;
}

void SiteBudget::poll_accounts(PollTimer& timer) {
  const bool was_idle = timer.now - kIdleTimeout > demand_time_;
  const auto has_demand = [](const BudgetAccount* account) { return account->demand_size_ > 0; };
  // A holder probes too, and so notices whether its own link is congested.
  if (queue_.is_in_use(timer.now) || std::ranges::any_of(accounts_, has_demand)) demand_time_ = timer.now;
  if (timer.now - kIdleTimeout > demand_time_ || accounts_.empty()) return;

  if (!selector_) selector_.emplace(environment_.generate_random());
  if (was_idle) selector_->restart();
  if (std::exchange(are_rosters_stale_, false)) {
    std::vector<const TransferContext*> contexts;
    for (const BudgetAccount* account : accounts_) contexts.push_back(&account->context_);
    selector_->set_rosters(contexts);
  }
  selector_->poll(accounts_.back()->context_, queue_.is_in_use(timer.now), timer);
  const HolderSelector::Candidate* const holder = selector_->get_holder();
  if (holder == nullptr) return;

  for (BudgetAccount* account : accounts_) {
    auto& pending = account->pending_;
    if (pending && pending->holder_address != holder->address) pending.reset();
    if (!pending && account->demand_size_ > 0) {
      // The requests that are in the holder's queue must cover the time that the others need to return to it.
      const double scale =
          std::clamp(to_seconds(2 * holder->round_trip_time) / to_seconds(kRoundDuration), 1.0, kMaxScale);
      pending = {{.token = account->context_.generate_token(),
                  .size = static_cast<uint64_t>(static_cast<double>(account->demand_size_) * scale) +
                          static_cast<uint64_t>(-account->balance_),
                  .rate = account->rate_,
                  .is_stream = account->context_.is_stream(),
                  .dscp = account->context_.get_announcement().dscp},
                 holder->address};
    }
    if (!pending || !timer.renew_if_due(pending->renewal_time, kHeartbeatInterval)) continue;
    if (holder->is_self) {
      queue_.add_request(pending->request, std::nullopt, timer.now);
    } else {
      account->context_.send(holder->address, pending->request);
    }
  }
}

void SiteBudget::send_reply(const BudgetRequest& request, const Address& address, TimePoint now) const {
  environment_.transport.send_message({.address = address, .channel = {.dscp = request.dscp}},
                                      {BudgetReply{request.token, request.timestamp, queue_.is_in_use(now)}});
}

bool SiteBudget::credit_grant(Token token) {
  for (BudgetAccount* account : accounts_) {
    if (!account->pending_ || account->pending_->request.token != token) continue;
    account->balance_ += static_cast<int64_t>(account->pending_->request.size);
    account->demand_size_ = 0;
    account->pending_.reset();
    return true;
  }
  return false;
}

BudgetAccount::BudgetAccount(SiteBudget& budget, const TransferContext& context, TimePoint now)
    : budget_(budget), context_(context), start_time_(now), update_time_(now) {
  budget_.accounts_.push_back(this);
  budget_.are_rosters_stale_ = true;
}

BudgetAccount::~BudgetAccount() {
  std::erase(budget_.accounts_, this);
  budget_.are_rosters_stale_ = true;
}

void BudgetAccount::update(double payload_share, TimePoint now) {
  const Rate rate = budget_.update_rate(context_, std::max(start_time_, context_.tick_time), now);
  rate_ = rate < kUnlimitedRate ? std::max(rate * (payload_share * kDataShare), Rate{1}) : kUnlimitedRate;
  demand_size_ = 0;
  const Duration interval = now - std::exchange(update_time_, now);
  waiting_share_ = update_average(waiting_share_, pending_ ? 1.0 : 0.0, interval, kWaitingPeriod);
  if (std::exchange(ingress_rate_, rate) == rate) return;
  // The sizes of the grants follow the rate.
  pending_.reset();
  balance_ = 0;
  pacer_ = {};
}

bool BudgetAccount::is_charged(MemberIndex node) const { return rate_ < kUnlimitedRate && context_.is_remote(node); }

uint64_t BudgetAccount::get_quantum() const {
  return std::max(rate_.get_byte_count(kRoundDuration) / context_.layout.get_stripe_count(), kMinQuantum);
}

void BudgetAccount::charge_request(uint64_t size, TimePoint now) {
  TREECAST_CHECK(has_balance());
  pacer_.record_transmission(size + kRequestOverhead, rate_, now, kRoundDuration);
  balance_ -= static_cast<int64_t>(size + kRequestOverhead);
}

void BudgetAccount::add_demand() {
  TREECAST_CHECK(!has_balance());
  demand_size_ += get_quantum() + kRequestOverhead;
}

}  // namespace treecast
