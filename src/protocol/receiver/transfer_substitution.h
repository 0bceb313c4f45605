#pragma once

#include "protocol/receiver/held_transfer.h"

namespace treecast {

/// True if the two announcements deliver one label with one checksum, but as different logs.
bool is_equivalent_transfer(const Announcement& first, const Announcement& second);

/// Selects the transfer from which a member fetches the version of its newest entry. Senders with different state
/// directories can deliver one label as different transfers, and the selected members may hold only the other one.
/// While no byte arrives, the member therefore tries the equivalent entries of its record in turn.
class TransferSubstitution {
 public:
  /// `target` is an entry of `state` that selects this member, or null.
  void set_target(const Signed<Announcement>* target, const DesiredState& state);
  /// Returns true if the result of find_substitute() has changed.
  bool poll(const std::list<HeldTransfer>& transfers, PollTimer& timer);

  /// Returns the entry that must run instead of get_target(), or nullptr.
  const Signed<Announcement>* find_substitute() const { return index_ > 0 ? &entries_[index_] : nullptr; }
  const Announcement& get_target() const { return entries_.front().value; }

 private:
  std::vector<Signed<Announcement>> entries_;  ///< The target, followed by its equivalents.
  size_t index_ = 0;
  uint32_t pass_count_ = 0;
  ConditionTimer stall_timer_;
};

}  // namespace treecast
