#include "runtime/node/message_bundler.h"

#include "wire/message_bundle.h"

namespace treecast {

void MessageBundler::add_message(const Destination& destination, TransferId transfer_id, ByteView message) {
  if (destination.scope != Destination::Scope::kUnicast) return output_(destination, transfer_id, message);
  const auto [entry, is_new] = indexes_.try_emplace({destination.address, transfer_id}, bundles_.size());
  if (is_new) bundles_.push_back({destination, transfer_id});
  Bundle& bundle = bundles_[entry->second];
  const size_t max_size = kMinPacketSize - destination.address.get_header_size() - kDatagramOverhead;
  if (bundle.bytes.size() + kBundleEntryOverhead + message.size() > max_size) flush_bundle(bundle);
  append_to_bundle(message, bundle.bytes);
  ++bundle.message_count;
  if (bundle.bytes.size() >= max_size) flush_bundle(bundle);
}

void MessageBundler::flush_peer(const Address& peer, TransferId transfer_id) {
  const auto entry = indexes_.find({peer, transfer_id});
  if (entry != indexes_.end()) flush_bundle(bundles_[entry->second]);
}

void MessageBundler::flush_all() {
  for (Bundle& bundle : bundles_) flush_bundle(bundle);
  bundles_.clear();
  indexes_.clear();
}

void MessageBundler::flush_bundle(Bundle& bundle) {
  if (bundle.message_count == 0) return;
  const size_t omitted_size = bundle.message_count == 1 ? sizeof(kBundleMarker) + kBundleEntryOverhead : 0;
  output_(bundle.destination, bundle.transfer_id, ByteView(bundle.bytes).subspan(omitted_size));
  bundle.bytes.clear();
  bundle.message_count = 0;
}

}  // namespace treecast
