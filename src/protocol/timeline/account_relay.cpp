#include "protocol/timeline/account_relay.h"

#include <algorithm>
#include <utility>

namespace treecast {
namespace {

/// Far longer than a binding outlives its last report.
constexpr Duration kBindingRetention = 10min;
/// With the last members' accounts, they take less than half of a datagram.
constexpr size_t kMaxReportedSiteCount = 6;

/// Ignores a decrease, which only a faulty child reports.
SiteAccount compute_growth(const SiteAccount& earlier, const SiteAccount& later) {
  SiteAccount growth{.site = later.site,
                     .received_size = Range{earlier.received_size, later.received_size}.size(),
                     .ingress_size = Range{earlier.ingress_size, later.ingress_size}.size(),
                     .remote_group_size = Range{earlier.remote_group_size, later.remote_group_size}.size()};
  TimeAccount later_time;
  later_time.add_account(later.time);
  for (size_t index = 0; index < later_time.durations_ms.size(); ++index) {
    const auto cause = static_cast<TimeCause>(index);
    growth.time.add_duration_ms(cause,
                                Range{earlier.time.get_duration_ms(cause), later_time.get_duration_ms(cause)}.size());
  }
  return growth;
}

}  // namespace

std::vector<SiteAccount> AccountReader::read_increments(const Report& report, size_t site_count, TimePoint now) {
  if (!bindings_.contains(report.parent_token))
    std::erase_if(bindings_, [&](const auto& entry) { return now - entry.second.report_time > kBindingRetention; });
  Binding& binding = bindings_[report.parent_token];
  binding.report_time = now;
  std::vector<SiteAccount> increments;
  for (const SiteAccount& account : report.summary.site_accounts) {
    if (account.site >= site_count) continue;
    SiteAccount& sum = binding.sums[account.site];
    sum.add_account(increments.emplace_back(compute_growth(sum, account)));
  }
  return increments;
}

void AccountWriter::add_increment(const SiteAccount& increment) {
  sites_[increment.site].unsent.add_account(increment);
}

std::vector<SiteAccount> AccountWriter::write_accounts(Token parent_token) {
  if (std::exchange(parent_token_, parent_token) != parent_token) {
    for (auto& entry : sites_) entry.second.sent = {};
  }
  std::vector<SiteAccount> accounts;
  for (auto entry = sites_.lower_bound(next_site_); accounts.size() < std::min(sites_.size(), kMaxReportedSiteCount);
       ++entry) {
    if (entry == sites_.end()) entry = sites_.begin();
    auto& [index, site] = *entry;
    site.sent.add_account(std::exchange(site.unsent, {}));
    accounts.emplace_back(site.sent).site = index;
    next_site_ = index + 1;
  }
  return accounts;
}

}  // namespace treecast
