#include "protocol/identity/group_key_holder.h"

#include <utility>

#include "protocol/backoff.h"

namespace treecast {
namespace {

constexpr Duration kMinRequestInterval = 25ms;

}  // namespace

GroupKeyHolder::GroupKeyHolder(const TransferContext& context, const Signer& signer) : context_(context) {
  if (!is_required_) return;
  const Announcement& announcement = context.get_announcement();
  install_key(Signed<GroupKey>::create(
      {announcement.transfer.id, announcement.generation, context.environment.generate_secret()}, signer));
}

GroupKeyHolder::~GroupKeyHolder() {
  if (key_) context_.environment.transport.remove_group_key(key_->value.key);
}

void GroupKeyHolder::handle_message(const Message& message) {
  if (const auto* grant = std::get_if<GroupKeyGrant>(&message.body); grant && is_missing()) return handle_grant(*grant);
  const auto* request = std::get_if<GroupKeyRequest>(&message.body);
  if (!request || !is_required_ || request->generation != context_.get_announcement().generation ||
      message.origin >= context_.get_member_count())
    return;
  if (key_) return send_grant(message.origin);
  waiting_members_.insert_value(message.origin);
}

void GroupKeyHolder::poll(MemberIndex parent, PollTimer& timer) {
  if (!is_missing() || !context_.is_active()) return;
  if (std::exchange(asked_parent_, parent) != parent) {
    request_count_ = 0;
    request_time_ = kInfinitePast;
  }
  if (!timer.renew_if_due(request_time_, compute_backoff(kMinRequestInterval, kDormantInterval, request_count_)))
    return;
  ++request_count_;
  context_.send(parent, GroupKeyRequest{context_.get_announcement().generation});
}

void GroupKeyHolder::handle_grant(const GroupKeyGrant& grant) {
  const Announcement& announcement = context_.get_announcement();
  const std::optional<Bytes> plaintext =
      sender_key_ ? context_.environment.identity->open_box(grant.box) : std::nullopt;
  std::optional<Signed<GroupKey>> key = plaintext ? decode_tagged<Signed<GroupKey>>(*plaintext) : std::nullopt;
  if (!key || key->value.transfer_id != announcement.transfer.id || key->value.generation != announcement.generation ||
      !key->verify(Verifier({*sender_key_}))) {
    ++context_.environment.counters.invalid_messages;
    return;
  }
  install_key(std::move(*key));
  for (const Range range : waiting_members_.get_ranges()) {
    for (auto member = static_cast<MemberIndex>(range.begin); member < range.end; ++member) send_grant(member);
  }
  waiting_members_.clear();
}

void GroupKeyHolder::install_key(Signed<GroupKey> key) {
  context_.environment.transport.add_group_key(key.value.transfer_id, key.value.key);
  key_ = std::move(key);
}

void GroupKeyHolder::send_grant(MemberIndex member) const {
  const PublicKey& public_key = context_.topology->roster.public_keys[member].value();
  context_.send(member, GroupKeyGrant{seal_box(public_key, encode_tagged(*key_))});
}

}  // namespace treecast
