#include "cli/config_file.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "cli/sender_options.h"

namespace treecast {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// Parses `send --config FILE ARGUMENTS`, in an application whose `receive` has only --data-dir.
SenderOptions parse_send_options(const std::string& config, const std::string& arguments = "--roster r --key k") {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::tmpfile(), std::fclose);
  const std::string path = "/proc/self/fd/" + std::to_string(fileno(file.get()));
  std::ofstream(path) << config;

  SenderOptions options;
  CLI::App application;
  application.add_subcommand("receive")->add_option("--data-dir");
  CLI::App& command = *application.add_subcommand("send");
  add_sender_options(command, options);
  add_config_option(command);
  application.parse("send --config " + path + " " + arguments);
  return options;
}

TEST(ConfigFile, CommandLineOverridesSectionOverridesTopLevel) {
  const SenderOptions options = parse_send_options(
      "data-dir = 'd'\nroster = 'top.csv'\nkey = 'top.key'\nttl = 1\n[send]\nkey = 'section.key'\nttl = 2\n",
      "--ttl 3");
  EXPECT_EQ(options.roster_file, "top.csv");
  EXPECT_EQ(options.key_file, "section.key");
  EXPECT_EQ(options.ttl, 3);
}

TEST(ConfigFile, CommandLineOverridesAnOptionThatItExcludes) {
  const SenderOptions options = parse_send_options("multicast = 'group'", "--roster r --key k --fanout daemon");
  EXPECT_EQ(options.multicast_group, "");
  EXPECT_EQ(options.fanout_address, "daemon");
  EXPECT_THROW(parse_send_options("multicast = 'group'\nfanout = 'daemon'"), CLI::ExcludesError);
}

TEST(ConfigFile, AcceptsBomCrlfKeyCaseAndUnderscores) {
  const SenderOptions options =
      parse_send_options("\xef\xbb\xbf[Send]\r\nMAX_RATE = \"1gbit\"\r\nSource_Specific = true\r\n");
  EXPECT_EQ(options.max_rate, 1'000'000'000);
  EXPECT_TRUE(options.is_source_specific);
}

TEST(ConfigFile, ConvertsValuesAsTheCommandLineDoes) {
  EXPECT_FALSE(parse_send_options("source-specific = false").is_source_specific);
  EXPECT_EQ(parse_send_options("min-rate = 0").min_rate, 0);
  EXPECT_EQ(parse_send_options("").min_rate, std::nullopt);
  EXPECT_EQ(parse_send_options("max-ejected = 3").max_ejected_count, 3);
  EXPECT_EQ(parse_send_options("max-ejected = '25%'").max_ejected_fraction, 0.25);
}

TEST(ConfigFile, FalseTurnsOffAFlagWhoseDefaultIsAutomatic) {
  EXPECT_TRUE(parse_send_options("chain-sites = false").has_independent_sites);
  EXPECT_FALSE(parse_send_options("chain-sites = false", "--roster r --key k --chain-sites").has_independent_sites);
  EXPECT_TRUE(parse_send_options("chain-sites = true").chains_sites);
}

TEST(ConfigFile, ErrorsNameTheLine) {
  const std::map<std::string, std::string> expected_messages{
      {"\nmax-rat = 1", "line 2: unknown key 'max-rat'"},
      {"\n\n[sned]", "line 3: unknown section 'sned'"},
      {"[receive]\nttl = 1", "line 2: unknown key 'ttl' in section [receive]"},
      {"config = 'other.toml'", "line 1: unknown key 'config'"},
      {"\nmax-rate = 'fast'", "line 2: --max-rate"},
      {"\nttl = -1", "line 2: "},
      {"site = 1.10", "line 1: the value must be a quoted string"},
      {"TTL = 1\nttl = 2", "line 2: 'ttl' is set twice"},
      {"\nmax-rate = 1gbit", "line 2: "}};
  for (const auto& entry : expected_messages) {
    EXPECT_THAT([&] { parse_send_options(entry.first); }, ThrowsMessage<UsageError>(HasSubstr(entry.second)));
  }
}

}  // namespace
}  // namespace treecast
