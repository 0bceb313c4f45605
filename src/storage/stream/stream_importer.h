#pragma once

#include "protocol/stream/take_over_session.h"
#include "storage/stream/spool.h"
#include "storage/stream/stream_transfer.h"

namespace treecast {

/// Writes the frames that a take-over fetches into the sender's state, from which open_stream_transfer() then resumes.
class StreamImporter final : public TakeOverStore {
 public:
  /// The members of `stream_roster` that the resumed stream omits get a notice of their removal.
  StreamImporter(SenderStore& state, const TransferRequest& request, StreamRequest stream, Roster stream_roster)
      : state_(state),
        request_(request),
        verifier_({request.signer.get_public_key()}),
        stream_(std::move(stream)),
        stream_roster_(std::move(stream_roster)) {}

  bool can_resume(const Announcement& latest, std::span<const LogExtent> extents) const override;
  Offset load_release_offset(const TransferIdentity& transfer) const override;
  void begin_import(const Announcement& fence) override;
  std::optional<Offset> find_intact_frame(Offset offset, ByteView bytes) const override;
  uint64_t append_frames(Offset offset, ByteView bytes) override;
  bool contradicts_import(const LogExtent& extent) const override;
  void commit_import(const Announcement& fence) override;

  /// Set if the replaced spool had input that the members lack: the data directory in which it is kept.
  const std::optional<Path>& get_unsent_directory() const { return unsent_directory_; }

 private:
  /// Of the state's spool, if that is of the unfinished stream `transfer`.
  std::optional<SpoolCheckpoint> load_stored_checkpoint(const TransferIdentity& transfer) const;
  void keep_unsent_input(std::span<const TakeOver> take_overs);
  SpoolFiles get_files() const;
  SpoolFiles get_stored_files(TransferId transfer_id) const;
  void open_spool(LogPosition begin, const Digest& checksum);

  SenderStore& state_;
  const TransferRequest request_;
  Verifier verifier_;
  const StreamRequest stream_;
  const Roster stream_roster_;
  std::optional<Path> unsent_directory_;
  TransferIdentity transfer_;
  std::optional<Spool> spool_;
  LogPosition end_;
  std::optional<Digest> checksum_;  ///< Of the frames below end_.
};

}  // namespace treecast
