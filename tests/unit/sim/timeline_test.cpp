#include <gtest/gtest.h>

#include "sim/scale/scenario.h"
#include "sim/scale/scenario_options.h"

namespace treecast::sim {
namespace {

constexpr double kContentSize = 30e6;

/// Pushes to three sites, whose trees are deep enough that few members fetch from another site. Returns the sum of
/// each site, the sender's first.
std::vector<SiteAccount> sum_site_accounts(const std::string& options) {
  const Scenario scenario =
      parse_scenario("--receivers 48 --rack-size 4 --sites 3 --size 30MB --min-rate 0 --no-chain-sites " + options);
  VirtualTransfer transfer(scenario.transfer);
  const Json result = run_scenario(scenario, transfer);
  EXPECT_EQ(result["is_delivered"], true) << result["failure"];
  const Topology& topology = *transfer.cluster.get_topology();
  std::vector<SiteAccount> sums;
  for (const std::string& name : topology.roster.site_names) {
    sums.emplace_back();
    for (const SiteAccount& interval : transfer.get_sender()->get_timeline().sites.at(name))
      sums.back().add_account(interval);
  }
  std::swap(sums.front(), sums.at(transfer.get_sender()->get_session().get_announcement().plan.sender_site));
  return sums;
}

double compute_share(const SiteAccount& account, TimeCause cause) {
  return static_cast<double>(account.time.get_duration_ms(cause)) /
         static_cast<double>(account.time.sum_durations_ms());
}

TEST(Timeline, WholeSiteNamesTheLinkThatItsImportersUse) {
  const auto sums = sum_site_accounts("--data-path relay --site-rate 12mbit");
  for (const size_t site : {1, 2}) {
    EXPECT_GT(compute_share(sums.at(site), TimeCause::kSiteLink), 0.4) << site;
    EXPECT_NEAR(sums.at(site).ingress_size / kContentSize, 1.2, 0.25) << site;
  }
  EXPECT_LT(compute_share(sums.front(), TimeCause::kSiteLink), 0.1);
}

TEST(Timeline, WholeSiteNamesItsCap) {
  const auto sums = sum_site_accounts("--data-path relay --max-site-rate 12mbit");
  for (const size_t site : {1, 2}) EXPECT_GT(compute_share(sums.at(site), TimeCause::kSiteRate), 0.5);
}

TEST(Timeline, AllSitesNameTheSendersLink) {
  for (const SiteAccount& sum : sum_site_accounts("--data-path relay --sender-rate 16mbit"))
    EXPECT_GT(compute_share(sum, TimeCause::kSender), 0.7);
}

TEST(Timeline, OneCopyOfTheGroupsDataEntersASite) {
  const auto sums = sum_site_accounts("--max-rate 16mbit");
  for (const size_t site : {0, 1, 2}) {
    EXPECT_GT(compute_share(sums.at(site), TimeCause::kMaxRate), 0.7) << site;
    EXPECT_NEAR(sums.at(site).ingress_size / kContentSize, site == 0 ? 0 : 1, 0.05) << site;
  }
}

TEST(Timeline, LossAndFailedHeadsCountNoByteTwice) {
  double received_size = 0;
  for (const SiteAccount& sum :
       sum_site_accounts("--data-path relay --max-rate 16mbit --loss 2% --fault 4s:pause:rack=0 8s:resume:rack=0"))
    received_size += static_cast<double>(sum.received_size);
  EXPECT_GT(received_size / kContentSize / 48, 0.85);
  EXPECT_LT(received_size / kContentSize / 48, 1.01);
}

}  // namespace
}  // namespace treecast::sim
