#pragma once

#include <functional>

#include "protocol/standby/standby_command.h"

namespace treecast {

/// What a StandbyRunner and one of its runs tell each other.
struct LeaderRun {
  StandbyDecision decision;
  std::function<void()> stop_lease_renewal;  ///< The run calls it once it has announced itself.
  LeaderOutcome outcome;

  /// True if the run continues the transfer of `decision.latest`.
  bool is_successor() const { return decision.action != StandbyAction::kStart; }
};

}  // namespace treecast
