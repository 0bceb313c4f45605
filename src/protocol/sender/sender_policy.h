#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "base/range_set.h"
#include "base/time.h"
#include "wire/announcement.h"

namespace treecast {

/// The least that a member gets to report after its absence from the previous push.
constexpr Duration kAbsentMemberTimeout = 5s;

/// The sender's options that receivers need not know. The others are in the Announcement.
struct SenderPolicy {
  Duration eject_after = 60s;
  uint32_t max_ejected_count = 0;
  std::optional<Duration> deadline;
  Duration elapsed_time{};  ///< Has passed before the session, and counts toward `deadline`.
  /// Streams: eject a small minority that falls a whole buffer behind. True unless --min-rate is given.
  bool ejects_lagging_members = true;
  /// Streams: a silent member may block a full buffer until eject_after. True with --min-rate 0.
  bool awaits_silent_members = false;
  /// Datasets: the members that the previous push could not reach. If they stay silent, they are ejected as soon as all
  /// others are done.
  std::set<std::string, std::less<>> absent_member_names;
  bool allows_revoked_contents = false;
  /// Datasets: the generations of the commands that began between a push's first attempt and this repetition.
  Range superseding_generations;
  /// The checksum and the content hashes that the sender's state has for a label, or zeros.
  std::function<LabelBinding(const std::string& label)> find_sent_contents = [](const std::string&) {
    return LabelBinding();
  };
  /// The release of the silent member at an address, if that is known to have another wire version.
  std::function<std::optional<std::string>(const Address&)> find_incompatible_release = [](const Address&) {
    return std::nullopt;
  };
};

}  // namespace treecast
