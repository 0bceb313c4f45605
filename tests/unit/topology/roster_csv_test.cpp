#include "topology/roster_csv.h"

#include <atomic>
#include <future>

#include "../base/usage_error_matcher.h"

namespace treecast {
namespace {

Roster parse_without_resolver(const std::string& text) {
  return parse_roster_csv(
      text, [](const HostPort& host_port) -> Address { throw UsageError("unknown host " + host_port.host); });
}

TEST(RosterCsv, ReadsTheFormsThatSpreadsheetsAndEditorsSave) {
  const Bytes expected = encode_roster(build_roster(
      {{"a", resolve_address("127.0.0.1:7400"), "east", "r1"}, {"b", resolve_address("127.0.0.2:9"), "", "r2"}}));
  for (const char* text : {
           "name,address,site,rack\na,127.0.0.1,east,r1\nb,127.0.0.2:9,,r2",
           "\xef\xbb\xbfName;ADDRESS;Site;Rack\r\na;127.0.0.1;east;r1\r\nb;127.0.0.2:9;;r2\r\n;;;\r\n",
           "name\taddress\tsite\track\ra\t127.0.0.1\teast\tr1\r\"b\"\t127.0.0.2:9\t\tr2\r",
           "sep=|\nname|address|site|rack\na|127.0.0.1|east|r1\nb|127.0.0.2:9||r2\n",
           "19\" racks, all sites\n\nname,address,site,rack,\n\na,127.0.0.1,east,r1,,\n \nb,127.0.0.2:9,,r2\n",
           "rack,note,address,name,site\nr2,\"x,\ny\",127.0.0.2:9,b\nr1,\xe9,127.0.0.1,a,east\n",
           "\"name\";\"address\";\"site\";\"rack\"\n a\xc2\xa0; \" 127.0.0.1 \" ;east ;r1\nb;127.0.0.2:9;\"\";\"r2\"",
           "name,address,site,rack\na,127.0.0.1,east,r1\nname,address,site,rack\nb,127.0.0.2:9,,r2\n",
       }) {
    SCOPED_TRACE(text);
    EXPECT_EQ(encode_roster(parse_without_resolver(text)), expected);
  }
}

TEST(RosterCsv, RoleMarksArchives) {
  const Roster roster = parse_without_resolver(
      "name,address,Role\na,::1,archive\nb,::2,compute\nc,::3\nd,::4, ARCHIVE \ne,::5,\"login, archive\"\n");
  using enum MemberRole;
  std::vector<MemberRole> roles;
  for (const RosterRow& row : decode_roster(encode_roster(roster)).value().list_rows()) roles.push_back(row.role);
  EXPECT_THAT(roles, testing::ElementsAre(kArchive, kOrdinary, kOrdinary, kArchive, kArchive));
  EXPECT_USAGE_ERROR(parse_without_resolver("name,address,role\na,::1,archives"), "line 2: the role \"archives\"");
}

TEST(RosterCsv, OtherRolesDoNotChangeTheEncoding) {
  EXPECT_EQ(encode_roster(parse_without_resolver("name,address,role\na,::1,compute\nb,::2,\n")),
            encode_roster(parse_without_resolver("name,address\na,::1\nb,::2\n")));
}

TEST(RosterCsv, NamesAreArbitraryText) {
  const std::string longest(kMaxMemberNameSize, 'x');
  const Roster roster =
      parse_without_resolver("name,address\n\"#\xc3\xbc, \"\"$(x)\"\"\n/..\",::1\n" + longest + ",::2");
  EXPECT_EQ(roster.members.at(0).name, "#\xc3\xbc, \"$(x)\"\n/..");
  EXPECT_EQ(roster.members.at(1).name, longest);
}

TEST(RosterCsv, ReportsTheLineAndCauseOfABadRow) {
  const std::string prefix = "Title\r\nname,address\r\n\"two\r\nlines\",::9\r\n\r\nz,::5\r\n";
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + "z,::2"), "line 7: duplicate name: 'z'");
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + "b,[::5]:7400"), "line 7: duplicate address");
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + ",::2"), "line 7: the name of [::2]:7400 is empty");
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + "b"), "line 7: invalid address ''");
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + "b,[::2]:0"), "line 7: the port of 'b' is 0");
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + "b,::2,x"), "line 7: the row has 3 fields");
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + "\"b,::2\nc,::3\n"), "line 7: unbalanced quotation mark");
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + "b\"c,::2\n"), "line 7: unbalanced quotation mark");
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + "\xfc,::2"), "line 7: the name is not UTF-8");
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + std::string(129, 'x') + ",::2"), "line 7: the name has 129 bytes");
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + std::string(65'537, ',')), "line 7: the row exceeds the limit");
}

TEST(RosterCsv, FaultOfTheNameServiceAffectsOnlyItsMembers) {
  const auto resolve_host = [](const HostPort& host_port) {
    if (host_port.host.starts_with("missing")) throw UsageError("unknown host " + host_port.host);
    const std::map<std::string, std::string> records{{"good", "127.0.0.2"}, {"stale", "127.0.0.1"}, {"six", "::1"}};
    return *Address::parse_ip(records.at(host_port.host), host_port.port);
  };
  const Roster roster =
      parse_roster_csv("name,address\na,127.0.0.1\nb,good\nc,missing1\nd,missing2\ne,stale\nf,six\n", resolve_host);
  std::map<std::string, std::string> errors;
  for (const auto& [member, error] : roster.address_errors) errors[roster.members[member].name] = error;
  using testing::HasSubstr;
  using testing::Pair;
  EXPECT_THAT(errors, ElementsAre(Pair("c", "unknown host missing1"), Pair("d", "unknown host missing2"),
                                  Pair("e", HasSubstr("address of another member")), Pair("f", HasSubstr("is IPv4"))));
  EXPECT_EQ(std::ranges::count_if(decode_roster(encode_roster(roster)).value().members, &Member::has_address), 2);
  EXPECT_USAGE_ERROR(parse_roster_csv("name,address\na,good\nb,good\n", resolve_host), "line 3: duplicate address");
  EXPECT_USAGE_ERROR(parse_without_resolver("name,address\nb,first\nc,second"), "line 2: unknown host first");
}

TEST(RosterCsv, RefusesMixedIpVersions) {
  EXPECT_USAGE_ERROR(parse_without_resolver("name,address\na,127.0.0.1\nb,::1\n"),
                     "line 3: ::1 and 127.0.0.1 of line 2 are of different IP versions");
}

TEST(RosterCsv, RefusesTwoUnicodeSpellingsOfOneSite) {
  const std::string prefix = "name,address,site\na,::1,z\u00fcrich\nb,::2,";
  for (const char* site : {"z\u00dcrich", "z\u00fc\u00a0rich"}) {
    EXPECT_USAGE_ERROR(parse_without_resolver(prefix + site), "only in letter case, Unicode normalization");
  }
  EXPECT_EQ(parse_without_resolver(prefix + "zu\u0308rich").site_names.size(), 1);
  EXPECT_EQ(parse_without_resolver(prefix + "zurich").site_names.size(), 2);
  EXPECT_USAGE_ERROR(parse_without_resolver(prefix + "\xe4\nc,::3,\xf6"), "is not UTF-8");
}

TEST(RosterCsv, RefusesTwoSpellingsOfOneSiteOrRack) {
  const std::string prefix = "name,address,site,rack\na,::1,us-east,r1-11\nb,::2,";
  for (const std::string site : {"US-East", "us east", "us_east", "useast"}) {
    EXPECT_USAGE_ERROR(parse_without_resolver(prefix + site),
                       "line 3: site '" + site + "' differs from 'us-east' of line 2");
  }
  const std::string rack_prefix = prefix + "us-east,";
  for (const std::string rack : {"R1-11", "r01-11", "r-1.11"}) {
    EXPECT_USAGE_ERROR(parse_without_resolver(rack_prefix + rack), "line 3: rack '" + rack + "'");
  }
  for (const char* labels : {"us-east,r11-1", "us-east,r111", "us-east,r10-11", "us-west,R1-11"}) {
    EXPECT_EQ(parse_without_resolver(prefix + labels).rack_names.size(), 2);
  }
}

TEST(RosterCsv, ReportsABadHeaderOrEncoding) {
  EXPECT_USAGE_ERROR(parse_without_resolver(""), "expected a header");
  EXPECT_USAGE_ERROR(parse_without_resolver("a,127.0.0.1\n"), "expected a header");
  EXPECT_USAGE_ERROR(parse_without_resolver("name,address,site,Site\n"), "line 1: duplicate column 'site'");
  EXPECT_USAGE_ERROR(parse_without_resolver("name,address\n"), "no members");
  EXPECT_USAGE_ERROR(parse_without_resolver(std::string("\xff\xfen\0a\0", 6)), "UTF-16");
}

TEST(RosterCsv, ReadsPublicKeysInAnyCaseAndEncodesAnEmptyColumnAsNone) {
  const std::string rows = "\r\na,10.0.0.1,\r\nb,10.0.0.2, " + std::string(64, 'A') + " \r\n";
  for (const std::string header : {"name,address,public_key", "name,address,Public Key", "name,address,PUBLIC-KEY"}) {
    const Bytes encoded = encode_roster(parse_roster_csv(header + rows));
    const Roster roster = decode_roster(encoded).value();
    EXPECT_EQ(roster.list_keyed_members(), (RangeSet{{1, 2}}));
    EXPECT_EQ(roster.find_public_key(1).value().at(31), 0xaa);
  }
  EXPECT_EQ(encode_roster(parse_roster_csv("name,address,public_key\na,10.0.0.1,\n")),
            encode_roster(parse_roster_csv("name,address\na,10.0.0.1\n")));
}

TEST(RosterCsv, ResolvesEachHostNameOnceAndConcurrently) {
  std::promise<void> second_lookup_started;
  std::atomic<int> lookup_count = 0;
  const auto resolve_host = [&](const HostPort& host_port) {
    ++lookup_count;
    if (host_port.host == "first") {
      EXPECT_EQ(second_lookup_started.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
      return Address::from_ipv4(0x7f000001, host_port.port);
    }
    second_lookup_started.set_value();
    return Address::from_ipv4(0x7f000002, host_port.port);
  };
  const Roster roster = parse_roster_csv("name,address\na,first:1\nb,first:2\nc,second\n", resolve_host);
  EXPECT_EQ(lookup_count, 2);
  EXPECT_EQ(roster.members.at(1).address.to_string(), "127.0.0.1:2");
  EXPECT_EQ(roster.members.at(2).address.to_string(), "127.0.0.2:7400");
}

}  // namespace
}  // namespace treecast
