#include "topology/sites_file.h"

#include <gmock/gmock.h>

#include "topology/member_selector.h"
#include "topology/roster_change.h"
#include "topology/roster_csv.h"
#include "treecast/error.h"

namespace treecast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

constexpr std::string_view kSites = R"(
[site.north]
ingress-rate = "2gbit"
upstream = "east"
gateways = ["n3", "n1"]

[site.west]
Ingress_Rate = "5mbit"
)";

Roster build_three_sites() {
  return parse_roster_csv(
      "name,address,site,rack\n"
      "e1,10.0.0.1:1,east,a\nn1,10.0.1.1:1,north,a\nn2,10.0.1.2:1,north,a\nn3,10.0.1.3:1,north,b\n"
      "w1,10.0.2.1:1,west,a\n");
}

void expect_settings(const Roster& roster) {
  EXPECT_THAT(roster.upstream_sites, ElementsAre(std::nullopt, 0, std::nullopt));
  EXPECT_THAT(roster.gateways, ElementsAre(1, 3));
  EXPECT_EQ(roster.get_gateways(0).size(), 0);
  EXPECT_EQ(roster.get_gateways(1).size(), 2);
  EXPECT_EQ(roster.get_gateways(2).size(), 0);
  EXPECT_TRUE(roster.members[1].is_gateway);
  EXPECT_FALSE(roster.members[2].is_gateway);
}

TEST(SitesFileTest, ReadsAllKeys) {
  const SitesFile file = parse_sites_file(kSites, build_three_sites());
  EXPECT_THAT(file.ingress_rates, ElementsAre(std::nullopt, Rate::from_mbit(2000), Rate::from_mbit(5)));
  expect_settings(file.roster);
}

TEST(SitesFileTest, SettingsSurviveEncodingAndReload) {
  const Roster roster = parse_sites_file(kSites, build_three_sites()).roster;
  expect_settings(decode_roster(encode_roster(roster)).value());
  expect_settings(continue_roster(build_three_sites(), roster));
}

TEST(SitesFileTest, RatesDoNotChangeEncodedRoster) {
  EXPECT_EQ(encode_roster(parse_sites_file("site.west.ingress-rate = '1gbit'", build_three_sites()).roster),
            encode_roster(build_three_sites()));
}

TEST(SitesFileTest, SubsetDropsUnselectedUpstreamSite) {
  const auto whole = build_topology(parse_sites_file(kSites, build_three_sites()).roster, {});
  const auto subset = restrict_topology(*whole, select_members(whole->roster, {"site=north"}));
  EXPECT_THAT(subset->roster.upstream_sites, IsEmpty());
  EXPECT_THAT(subset->roster.gateways, ElementsAre(0, 2));
}

TEST(SitesFileTest, DecoderRejectsInvalidUpstreamSites) {
  Roster roster = build_three_sites();
  using Sites = std::vector<std::optional<uint32_t>>;
  for (const Sites& sites : {Sites{1, 0, {}}, Sites{{}, 3, {}}, Sites{{}, 0}, Sites{{}, {}, {}}}) {
    roster.upstream_sites = sites;
    EXPECT_FALSE(decode_roster(encode_roster(roster)));
  }
}

TEST(SitesFileTest, ErrorNamesLineAndCause) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases{
      {"\n[site.south]", R"(line 2: site "south" is not in the roster, whose sites are "east", "north", "west")"},
      {"\n[sites.north]", R"(line 2: unknown key "sites")"},
      {"\nsite = 3", "line 2: expected a table"},
      {"\n[[site.north]]", "line 2: expected a table"},
      {"[site.north]\nrate = '1gbit'", R"(line 2: unknown key "rate")"},
      {"[site.north]\ningress-rate = 2gbit", "line 2: "},
      {"[site.north]\ningress-rate = 2000", "line 2: ingress-rate: "},
      {"[site.north]\ningress-rate = 0", "line 2: ingress-rate: must be above 0"},
      {"[site.north]\ningress-rate = '1gbit'\ningress_rate = '2gbit'", R"(line 3: "ingress-rate" is set twice)"},
      {"[site.north]\nupstream = 'East'", R"(line 2: site "East" is not in the roster)"},
      {"[site.north]\nupstream = 'north'", R"(line 2: upstream forms a cycle: "north" <- "north")"},
      {"[site.north]\nupstream = 'west'\n[site.west]\nupstream = 'north'",
       R"(line 4: upstream forms a cycle: "west" <- "north" <- "west")"},
      {"[site.north]\ngateways = [\n'n1',\n'n9']", R"(line 4: gateway "n9" is not a member)"},
      {"[site.north]\ngateways = ['e1']", R"(line 2: gateway "e1" is in site "east", not in "north")"},
      {"[site.north]\ngateways = ['n1', 'n1']", R"(line 2: gateway "n1" is listed twice)"},
      {"[site.north]\ngateways = []", "line 2: gateways is empty"},
  };
  for (const auto& entry : cases) {
    EXPECT_THAT([&] { parse_sites_file(entry.first, build_three_sites()); },
                ThrowsMessage<UsageError>(HasSubstr(std::string(entry.second))));
  }
}

}  // namespace
}  // namespace treecast
