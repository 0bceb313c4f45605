#pragma once

#include "protocol/stream/take_over_session.h"
#include "storage/stream/spool.h"
#include "storage/stream/stream_transfer.h"

namespace treecast {

/// Writes the frames that a take-over fetches into the sender's state, from which open_stream_transfer() then resumes.
class StreamImporter final : public TakeOverStore {
 public:
  StreamImporter(SenderStore& state, const TransferRequest& request, StreamRequest stream)
      : state_(state), request_(request), verifier_({request.signer.get_public_key()}), stream_(std::move(stream)) {}

  bool begin_import(const Announcement& latest) override;
  uint64_t append_frames(Offset offset, ByteView bytes) override;
  void commit_import(const Announcement& fence) override;

 private:
  SpoolFiles get_files() const;
  void open_spool(LogPosition begin, const Digest& checksum);

  SenderStore& state_;
  const TransferRequest request_;
  Verifier verifier_;
  const StreamRequest stream_;
  TransferIdentity transfer_;
  std::optional<Spool> spool_;
  LogPosition end_;
  std::optional<Digest> checksum_;  ///< Of the frames below end_.
};

}  // namespace treecast
