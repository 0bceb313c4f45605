#include "wire/message.h"
#include "../harness.h"
#include "wire/inventory.h"

namespace treecast::fuzz {

std::vector<Bytes> generate_seeds() {
  const RangeSet ranges{{1, 5}, {300, 70'000}};
  const Announcement announcement{.transfer = {.name = "genome", .version = "v1"}, .run_size = 1000};
  const Summary summary{
      SubtreeStatistics{{RateBucket{}}}, {{ranges, 9, 1, Digest{}}}, {{3, 4}}, {{.detail = "disk"}}, {{ranges}}};
  std::vector<Bytes> seeds;
  for (const MessageBody& body : std::vector<MessageBody>{
           Offer{{announcement, encode_tagged(announcement)}, 1}, Refusal{1, Signed<Announcement>{announcement}, "n2"},
           Probe{}, Request{.received_end = 9}, Heartbeat{}, MtuProbe{.padding = Bytes(9)}, Unbind{},
           Report{.summary = summary}, Admission{.registrations = summary.registrations}, Beacon{}, Skip{ranges},
           Signed<Notice>{}, NoticeAcknowledgment{}, ScopeQuery{1, "genome"}, ScopeReply{1, true}, GroupKeyRequest{1},
           GroupKeyGrant{Bytes(9)},
           Report{.summary = {.claims = {{.members = ranges, .mac = Mac{1}}}, .receipts = {{3}}}}}) {
    seeds.push_back(encode_tagged(Message{body}));
  }
  return seeds;
}

void check_input(ByteView input) {
  check_round_trip<InventoryMessage>(input);
  check_round_trip<Inventory>(input);
  const std::optional<Message> message = check_round_trip<Message>(input);
  const auto* offer = message ? std::get_if<Offer>(&message->body) : nullptr;
  if (offer == nullptr || !offer->announcement.value.is_valid()) return;
  const std::string& name = offer->announcement.value.transfer.name;
  TREECAST_CHECK(!name.starts_with('.') && name.find('/') == std::string::npos);
}

}  // namespace treecast::fuzz
