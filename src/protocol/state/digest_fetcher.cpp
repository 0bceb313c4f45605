#include "protocol/state/digest_fetcher.h"

#include "protocol/objects/object_responder.h"

namespace treecast {
namespace {

constexpr size_t kMaxFetchCount = 8;

}  // namespace

void DigestFetcher::start_fetch(const ObjectReference& reference, const Address& supplier, uint8_t dscp,
                                TimePoint now) {
  if (reference.size == 0 || reference.size > kMaxEncodedRosterSize || fetches_.size() == kMaxFetchCount ||
      std::ranges::any_of(fetches_, [&](const auto& fetch) { return fetch.object.reference == reference; })) {
    return;
  }
  Fetch& fetch = fetches_.emplace_back();
  fetch.object = {reference, supplier};
  // No announcement tells the path's packet size.
  fetch.fetcher.emplace(environment_,
                        ObjectFetcher::Inputs{.object = ObjectId::from_reference(reference),
                                              .range = {0, reference.size},
                                              .supplier = supplier,
                                              .channel = {.dscp = dscp},
                                              .max_packet_size = kMinPacketSize},
                        now);
}

std::vector<FetchedObject> DigestFetcher::poll(PollTimer& timer) {
  std::vector<FetchedObject> objects;
  fetches_.remove_if([&](Fetch& fetch) {
    if (!fetch.fetcher->poll(timer)) return false;
    fetch.object.bytes = fetch.fetcher->take_bytes();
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
