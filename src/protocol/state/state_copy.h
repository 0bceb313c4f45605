#pragma once

#include <utility>

#include "protocol/environment.h"
#include "wire/desired_state.h"

namespace treecast {

/// One node's DesiredState, with the encoding that its peers fetch.
class StateCopy {
 public:
  StateCopy(Environment& environment, DesiredState state) : environment_(environment) { assign(std::move(state)); }

  const DesiredState& get_state() const { return state_; }
  /// Has size 0 for a record without entries.
  const ObjectReference& get_reference() const { return encodings_.back().first; }

  /// These return true if the record has changed.
  bool assign(DesiredState state) {
    state_ = std::move(state);
    Bytes bytes = state_.empty() ? Bytes() : encode_tagged(state_);
    if (bytes == encodings_.back().second) return false;
    const ObjectReference reference = bytes.empty() ? ObjectReference() : ObjectReference::compute(bytes);
    encodings_.front() = std::exchange(encodings_.back(), {reference, std::move(bytes)});
    return true;
  }
  bool merge(const DesiredState& other) {
    state_.merge(other);
    return assign(std::move(state_));
  }

  const Bytes* find_encoding(const Digest& digest) const {
    for (const auto& [reference, bytes] : encodings_) {
      if (reference.digest == digest) return &bytes;
    }
    return nullptr;
  }
  void send_offer(const Address& address) const {
    if (!state_.empty()) send_digest(address, /*is_reply=*/false, /*needs_reply=*/false);
  }
  void send_reply(const Address& address, uint64_t token) const {
    send_digest(address, /*is_reply=*/true, /*needs_reply=*/false, token);
  }
  void request_offer(const Address& address, uint64_t token) const {
    send_digest(address, /*is_reply=*/false, /*needs_reply=*/true, token);
  }

  uint8_t dscp = 0;             ///< For the messages about this record: that of the latest run.
  bool is_unconfirmed = false;  ///< See Vote.

 private:
  void send_digest(const Address& address, bool is_reply, bool needs_reply, uint64_t token = 0) const {
    if (address == Address{}) return;
    environment_.transport.send_message(
        {.address = address, .channel = {.dscp = dscp}},
        {StateOffer{state_.kind, state_.name, get_reference(), is_reply, dscp, needs_reply, is_unconfirmed, token}});
  }

  Environment& environment_;
  DesiredState state_;
  /// The previous one stays, for the fetches that are in progress.
  std::array<std::pair<ObjectReference, Bytes>, 2> encodings_;
};

}  // namespace treecast
