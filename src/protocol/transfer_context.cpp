#include "protocol/transfer_context.h"

namespace treecast {

const Address& TransferContext::get_address(MemberIndex node) const {
  return node == kSenderIndex ? get_announcement().sender_address : topology->roster.members[node].address;
}

std::string_view TransferContext::get_name(MemberIndex node) const {
  return node == kSenderIndex ? std::string_view("the sender") : topology->roster.members[node].name;
}

uint32_t TransferContext::get_site(MemberIndex node) const {
  return node == kSenderIndex ? get_announcement().plan.sender_site : topology->roster.members[node].site;
}

void TransferContext::send(const Address& address, MessageBody body) const {
  if (address == Address{}) return;  // See Member::address.
  environment.transport.send_message({.address = address, .channel = get_announcement().get_channel()},
                                     {std::move(body), get_announcement().transfer.id, self});
}

void TransferContext::send_to_group(MessageBody body) const {
  environment.transport.send_message(get_group_destination(), {std::move(body), get_announcement().transfer.id, self});
}

void TransferContext::count_sent_bytes(uint64_t repair_size, uint64_t relay_size) const {
  counters.repair_bytes_sent += repair_size;
  counters.relay_bytes_sent += relay_size;
  environment.counters.repair_bytes_sent += repair_size;
  environment.counters.relay_bytes_sent += relay_size;
}

void TransferContext::send_offer(MemberIndex member, bool is_unreported) const {
  if (roster_tag != 0) return;  // An offer names its recipient by an index in the announcement's roster.
  send(member, Offer{signed_announcement, member, NameHash::compute(get_name(member)), is_unreported, sender.tick});
}

Destination TransferContext::get_group_destination() const {
  return {.scope = self == kSenderIndex ? Destination::Scope::kGroup : Destination::Scope::kSiteGroup,
          .channel = get_announcement().get_channel()};
}

}  // namespace treecast
