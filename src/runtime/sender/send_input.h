#pragma once

#include "net/event_loop.h"
#include "storage/source/sender_transfer.h"
#include "treecast/sender.h"

namespace treecast {

/// What differs between sending a dataset and sending a stream.
class SendInput {
 public:
  virtual ~SendInput() = default;

  const SenderTransfer<SenderSource>& get_transfer() const { return transfer_; }
  /// Feeds the source and returns the next deadline. Throws Error if the input cannot be read.
  virtual TimePoint poll(TimePoint now) = 0;
  /// A dataset's size, or a stream's spooled offset.
  virtual uint64_t get_content_size() const = 0;
  virtual std::vector<ReportedFile> list_files() const = 0;

 protected:
  /// Takes ownership of `transfer`, and returns its source.
  template <typename Source>
  Source& adopt_transfer(SenderTransfer<Source> transfer) {
    Source& source = *transfer.source;
    transfer_ = {transfer.identity, transfer.is_resumed, std::move(transfer.source), std::move(transfer.journal)};
    return source;
  }

 private:
  SenderTransfer<SenderSource> transfer_;
};

struct InputContext {
  EventLoop& loop;
  SenderStore& store;
  TransferRequest request;
};

/// Resume or start a transfer. They block, and throw UsageError or Error.
std::unique_ptr<SendInput> open_dataset_input(const DatasetInput& input, const InputContext& context);
std::unique_ptr<SendInput> open_stream_input(const StreamInput& input, const InputContext& context);

}  // namespace treecast
