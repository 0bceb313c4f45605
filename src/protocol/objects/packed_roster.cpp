#include "protocol/objects/packed_roster.h"

#include <list>

#include "base/packing.h"

namespace treecast {
namespace {

constexpr size_t kMaxCachedCount = 4;

bool is_packed(const ObjectReference& roster) { return roster.size > kStandardPacketSize; }

}  // namespace

void select_roster(ObjectFetcher::Inputs& inputs, const ObjectReference& roster, uint64_t base_tag) {
  inputs.object = ObjectId::from_reference(roster);
  inputs.range = {0, roster.size};
  if (!is_packed(roster)) return;
  inputs.object.kind = ObjectKind::kPackedRoster;
  inputs.object.base_tag = base_tag;
  inputs.range.end = compute_packed_size_bound(roster.size);
}

Bytes unpack_roster(Bytes fetched, const ObjectReference& roster, ByteView base) {
  if (!is_packed(roster)) return fetched;
  return unpack_bytes(fetched, base, roster.size).value_or(Bytes());
}

const Bytes& pack_roster(const Digest& digest, ByteView encoded_roster, const RosterBase& base) {
  struct Entry {
    std::pair<Digest, uint64_t> key;
    Bytes packed;
  };
  thread_local std::list<Entry> entries;  // The most recently used comes first.
  const std::pair key(digest, base.tag);
  if (const auto entry = std::ranges::find(entries, key, &Entry::key); entry != entries.end()) {
    entries.splice(entries.begin(), entries, entry);
  } else {
    entries.push_front({key, pack_bytes(encoded_roster, base.bytes)});
    if (entries.size() > kMaxCachedCount) entries.pop_back();
  }
  return entries.front().packed;
}

}  // namespace treecast
