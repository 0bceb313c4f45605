#pragma once

// Prepares the state directory of a standby for its run of a stream.

#include "protocol/standby/standby_command.h"
#include "storage/source/sender_state.h"

namespace treecast {

/// Marks the state's unfinished stream as cancelled if the run of `decision` neither continues nor resumes it.
void abandon_replaced_stream(SenderStore& state, const StandbyDecision& decision);

/// Returns the offset from which the producer replays: up to 1 MiB below the spool's end, so that the overlap is
/// compared, or 0 for a new stream. Returns nullopt if the spool has the stream's end. Blocks.
std::optional<uint64_t> find_replay_offset(const SenderStore& state);

}  // namespace treecast
