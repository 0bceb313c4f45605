#pragma once

#include "base/executor.h"
#include "net/event_loop.h"
#include "protocol/log_store.h"
#include "runtime/sender/send_archive.h"
#include "treecast/sender.h"

namespace treecast {

/// What differs between sending a dataset and sending a stream.
class SendInput {
 public:
  virtual ~SendInput() = default;

  virtual const TransferIdentity& get_identity() const = 0;
  virtual bool is_resumed() const = 0;
  virtual LogSource& get_source() const = 0;
  virtual MembershipJournal& get_journal() const = 0;
  /// Returns the number of content bytes below `log_offset`.
  virtual uint64_t get_content_offset(Offset log_offset) const = 0;
  /// Feeds the source and returns the next deadline. Throws Error if the input cannot be read.
  virtual TimePoint poll(TimePoint now) = 0;
  /// A dataset's size, or a stream's spooled offset.
  virtual uint64_t get_content_size() const = 0;
  virtual std::vector<ReportedFile> list_files() const = 0;
};

struct InputContext {
  EventLoop& loop;
  SendArchive& archive;
  Executors executors;
  const Roster& roster;
  PlanParameters plan;
  const Signer& signer;
};

/// Resume or start a transfer. They block, and throw UsageError or Error.
std::unique_ptr<SendInput> open_dataset_input(const DatasetInput& input, const InputContext& context);
std::unique_ptr<SendInput> open_stream_input(const StreamInput& input, const InputContext& context);

}  // namespace treecast
