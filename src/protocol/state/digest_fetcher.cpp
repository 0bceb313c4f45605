#include "protocol/state/digest_fetcher.h"

#include "protocol/objects/object_responder.h"
#include "protocol/objects/packed_roster.h"

namespace treecast {
namespace {

constexpr size_t kMaxFetchCount = 8;

ObjectFetcher::Inputs describe_fetch(const ObjectReference& reference, const Address& supplier, uint8_t dscp) {
  // No announcement tells the path's packet size.
  return {.object = ObjectId::from_reference(reference),
          .range = {0, reference.size},
          .supplier = supplier,
          .channel = {.dscp = dscp},
          .max_packet_size = kMinPacketSize};
}

}  // namespace

bool DigestFetcher::can_start_fetch(const ObjectReference& reference) const {
  return reference.size > 0 && reference.size <= kMaxEncodedRosterSize && fetches_.size() < kMaxFetchCount &&
         std::ranges::none_of(fetches_, [&](const auto& fetch) { return fetch.object.reference == reference; });
}

void DigestFetcher::start_fetch(const ObjectReference& reference, const Address& supplier, uint8_t dscp,
                                TimePoint now) {
  if (!can_start_fetch(reference)) return;
  Fetch& fetch = fetches_.emplace_back();
  fetch.object = {reference, supplier};
  fetch.fetcher.emplace(environment_, describe_fetch(reference, supplier, dscp), now);
}

void DigestFetcher::start_roster_fetch(const ObjectReference& reference, std::shared_ptr<const Topology> base,
                                       uint64_t base_tag, const Address& supplier, uint8_t dscp, TimePoint now) {
  if (!can_start_fetch(reference)) return;
  ObjectFetcher::Inputs inputs = describe_fetch(reference, supplier, dscp);
  select_roster(inputs, reference, base_tag);
  Fetch& fetch = fetches_.emplace_back();
  fetch.object = {reference, supplier};
  fetch.fetcher.emplace(environment_, std::move(inputs), now);
  fetch.is_roster = true;
  fetch.base = std::move(base);
}

std::vector<FetchedObject> DigestFetcher::poll(PollTimer& timer) {
  std::vector<FetchedObject> objects;
  fetches_.remove_if([&](Fetch& fetch) {
    if (!fetch.fetcher->poll(timer)) return false;
    fetch.object.bytes = fetch.fetcher->take_bytes();
    if (fetch.is_roster) {
      fetch.object.bytes = unpack_roster(std::move(fetch.object.bytes), fetch.object.reference,
                                         fetch.base ? ByteView(fetch.base->encoded_roster) : ByteView());
    }
    if (ObjectReference::compute(fetch.object.bytes) == fetch.object.reference)
      objects.push_back(std::move(fetch.object));
    return true;
  });
  return objects;
}

bool supply_object(Environment& environment, const Bytes* object, const Message& message,
                   const Address& source_address) {
  if (object == nullptr) return false;
  if (auto responder = ObjectResponder::accept_query(environment, message, source_address))
    responder->send_bytes(*object);
  return true;
}

}  // namespace treecast
