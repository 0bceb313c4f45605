#pragma once

// What a dataset's and a stream's sender have in common. The order of calls is:
//
//   SenderStore state(file_system, state_directory, kind, name);
//   auto transfer = open_dataset_transfer(state, request, dataset_request);  // or open_stream_transfer
//   announcement.generation = state.advance_generation(floor);
//   ... run a SenderSession on *transfer.source and *transfer.journal ...
//   state.record_outcome(TransferOutcome::kDelivered);

#include "base/executor.h"
#include "protocol/log_store.h"
#include "storage/source/sender_state.h"

namespace treecast {

struct TransferRequest {
  Executors executors;
  const Signer& signer;
  /// Random for each run. The transfer's id unless a stored one is resumed, and the run id of new stream frames.
  TransferId new_transfer_id = 0;
  FrameParameters frame_parameters;
  std::vector<PublicKey> earlier_keys;  ///< A rollback accepts logs that these have signed.

  /// Returns the record that a new transfer for this request starts with.
  TransferRecord build_record(const SenderStore& state) const;
};

/// A LogSource that may be destroyed at any time, with work pending.
class SenderSource : public LogSource {
 public:
  /// Returns the number of content bytes below `log_offset`. A stream returns a lower bound for old offsets.
  virtual uint64_t get_content_offset(Offset log_offset) const = 0;
};

template <typename Source>
struct SenderTransfer {
  TransferIdentity identity;
  bool is_resumed = false;
  std::unique_ptr<Source> source;
  std::unique_ptr<MembershipJournal> journal;
  std::optional<Signed<LabelBinding>> known_binding;  ///< See SenderSession::Inputs.
  std::optional<PublicKey> log_key;                   ///< See Announcement.
  bool is_label_reused = false;                       ///< Likewise.
};

}  // namespace treecast
