#pragma once

#include <list>

#include "protocol/objects/object_fetcher.h"

namespace treecast {

struct FetchedObject {
  ObjectReference reference;
  Address supplier;
  Bytes bytes;  ///< Match the reference.
};

/// Fetches the records and rosters that nodes name by their digests. A failed fetch is dropped silently.
class DigestFetcher {
 public:
  explicit DigestFetcher(Environment& environment) : environment_(environment) {}

  /// Does nothing if the object is being fetched, or too many are.
  void start_fetch(const ObjectReference& reference, const Address& supplier, uint8_t dscp, TimePoint now);
  /// The same for a roster in its packed form. `base` may be null, and `base_tag` is then 0. See RosterBase.
  void start_roster_fetch(const ObjectReference& reference, std::shared_ptr<const Topology> base, uint64_t base_tag,
                          const Address& supplier, uint8_t dscp, TimePoint now);
  std::vector<FetchedObject> poll(PollTimer& timer);
  bool is_idle() const { return fetches_.empty(); }

 private:
  struct Fetch {
    FetchedObject object;
    std::optional<ObjectFetcher> fetcher;
    bool is_roster = false;
    std::shared_ptr<const Topology> base;
  };

  bool can_start_fetch(const ObjectReference& reference) const;

  Environment& environment_;
  std::list<Fetch> fetches_;
};

/// Answers `message`, an ObjectQuery, with `object`. Returns false if that is null.
bool supply_object(Environment& environment, const Bytes* object, const Message& message,
                   const Address& source_address);

}  // namespace treecast
