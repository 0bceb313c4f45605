#include <gmock/gmock.h>

#include "runtime/json_codec.h"
#include "runtime/metrics/prometheus_format.h"
#include "runtime/naming.h"
#include "runtime/node/counter_table.h"
#include "treecast/error.h"
#include "treecast/logging.h"

namespace treecast {
namespace {

using testing::HasSubstr;

TEST(EscapeText, EscapesControlCharactersAndKeepsOtherText) {
  EXPECT_EQ(escape_text("a\nb\x1b[2J\t"), "a\\nb\\x1b[2J\\t");
  EXPECT_EQ(escape_text("größe \"x\" 'y' {} \\"), "größe \"x\" 'y' {} \\");
  EXPECT_EQ(escape_text(""), "");
}

TEST(EscapeText, EscapesAnyInvalidByteAndKeepsItsNeighbours) {
  for (int value = 0x80; value <= 0xff; ++value) {
    const std::string byte(1, static_cast<char>(value));
    const std::string escaped_byte = (testing::Message() << "\\x" << std::hex << value).GetString();
    EXPECT_EQ(escape_text(byte), escaped_byte);
    EXPECT_EQ(escape_text("a" + byte + "\nbcdef"), "a" + escaped_byte + "\\nbcdef");
  }
}

TEST(Json, ReplacesInvalidUtf8) {
  const SendReport report{.result = SendResult::kDeliveredWithEjections, .files = {{"a\xff\"\n", 7}}};
  const SendReport parsed = parse_send_report(format_json(report));
  EXPECT_EQ(parsed.result, SendResult::kDeliveredWithEjections);
  EXPECT_EQ(parsed.files.at(0).path, "a\uFFFD\"\n");
  EXPECT_EQ(parsed.files.at(0).sha256, std::nullopt);
}

TEST(Json, WrapsSendStatusesInAnObject) { EXPECT_EQ(format_json(std::vector<SendStatus>{}), R"({"transfers":[]})"); }

TEST(Json, MalformedInputThrowsError) {
  EXPECT_THROW(parse_send_report("{}"), Error);
  EXPECT_THROW(parse_control_request("status"), Error);
  EXPECT_THROW(parse_control_request(R"({"command": 1})"), Error);
}

TEST(Metrics, LabelValuesStayText) {
  const ReceiverStatus status{.name = "a\"b\\\nc",
                              .transfers = {{.kind = "dataset", .name = "d", .state = "ejected"}},
                              .counters = collect_counters({}, {.packets_sent = 5}, {})};
  const std::string text = format_metrics(status);
  EXPECT_THAT(text, HasSubstr(R"(treecast_packets_sent_total{receiver="a\"b\\\nc"} 5)"));
  EXPECT_THAT(text, HasSubstr(R"(name="d",state="ejected"} 1)"));
  EXPECT_THAT(text, HasSubstr(R"(name="d",state="complete"} 0)"));
}

TEST(Timestamp, IsRfc3339WithMilliseconds) {
  EXPECT_EQ(format_timestamp(std::chrono::system_clock::time_point(86'461'007ms)), "1970-01-02T00:01:01.007Z");
}

}  // namespace
}  // namespace treecast
