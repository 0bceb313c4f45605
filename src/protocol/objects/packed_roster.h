#pragma once

// A roster that exceeds one packet travels in the format of base/packing.h. If the fetcher names a base, an earlier
// roster that the supplier has too, only their difference does.

#include "protocol/objects/object_fetcher.h"

namespace treecast {

struct RosterBase {
  uint64_t tag = 0;  ///< ObjectReference::get_tag(), or 0 for no base.
  ByteView bytes;
};

/// Sets the object and the range of `inputs`.
void select_roster(ObjectFetcher::Inputs& inputs, const ObjectReference& roster, uint64_t base_tag = 0);
/// Turns the bytes of such a fetch into the encoded roster, which the caller must verify. Empty if they are malformed.
Bytes unpack_roster(Bytes fetched, const ObjectReference& roster, ByteView base = {});

/// `digest` is that of `encoded_roster`. The thread keeps its latest results, since all children ask for the same one.
/// The reference is valid until the next call.
const Bytes& pack_roster(const Digest& digest, ByteView encoded_roster, const RosterBase& base = {});
/// The form of `encoded_roster` that `object` names, valid like the result of pack_roster().
inline const Bytes& get_roster_object(const ObjectId& object, const Bytes& encoded_roster,
                                      const RosterBase& base = {}) {
  return object.kind == ObjectKind::kPackedRoster ? pack_roster(object.digest, encoded_roster, base) : encoded_roster;
}

}  // namespace treecast
