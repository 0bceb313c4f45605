#include "protocol/inventory/inventory_responder.h"

#include "crypto/datagram.h"

namespace treecast {
namespace {

constexpr size_t kMaxSnapshotCount = 16;
constexpr size_t kMaxPartSize = 1100;

}  // namespace

std::optional<InventoryMessage> InventoryResponder::handle_message(const InventoryMessage& message) {
  const auto* request = std::get_if<InventoryRequest>(&message.body);
  if (request == nullptr) return std::nullopt;
  InventoryReply reply{.software_version = inputs_.software_version, .wire_version = kWireVersion};
  const Snapshot* snapshot = request->max_size > 0 ? find_or_start_snapshot(message.query_id, request->name) : nullptr;
  if (snapshot != nullptr) {
    reply.snapshot_id = snapshot->id;
    reply.total_size = snapshot->bytes.size();
    const ByteView rest = ByteView(snapshot->bytes).subspan(std::min(request->offset, reply.total_size));
    const ByteView part = rest.first(std::min<size_t>({rest.size(), request->max_size, kMaxPartSize}));
    reply.part.assign(part.begin(), part.end());
  }
  return InventoryMessage{std::move(reply), message.query_id, message.member, message.sequence_number};
}

const InventoryResponder::Snapshot* InventoryResponder::find_or_start_snapshot(uint64_t query_id,
                                                                               const std::string& name) {
  const auto existing = std::ranges::find(snapshots_, query_id, &Snapshot::query_id);
  if (existing != snapshots_.end()) return &*existing;
  if (snapshots_.size() == kMaxSnapshotCount) {
    if (snapshots_.front().id == 0) return nullptr;
    snapshots_.pop_front();
  }
  Snapshot* const snapshot = &snapshots_.emplace_back(Snapshot{query_id});
  inputs_.collect_inventory(name, [this, snapshot](const Inventory& inventory) {
    snapshot->id = inputs_.generate_random() | 1;
    snapshot->bytes = encode_tagged(inventory);
  });
  return snapshot;
}

}  // namespace treecast
