#pragma once

#include <atomic>

#include "storage/log/trailer.h"
#include "storage/source/chunk_list_hasher.h"
#include "storage/source/content_log.h"
#include "storage/source/reuse_index.h"
#include "storage/source/sender_transfer.h"

namespace treecast {

/// A signed content frame, without its payload.
struct ContentFrame {
  Bytes encoded_header;
  Range content;
  RangeSet base_ranges;      ///< The log ranges of the chunks that an earlier transfer has.
  RangeSet repeated_ranges;  ///< Those of the chunks that an earlier frame has.
};

struct FramedBlock {
  std::vector<ContentFrame> frames;      ///< Those that the block completes.
  std::vector<EntryDigest> chunk_lists;  ///< See ChunkListHasher.
};

/// The blocking work of producing and re-reading the log of the state's current transfer. index_bases(), frame_block()
/// and finish() are called one at a time, and the other functions from any thread. All throw Error.
class DatasetLog {
 public:
  DatasetLog(const SenderStore& state, const TransferRequest& request, SourceTree tree);

  /// Calls check_groups_resolve() for each complete log of `base_ids`.
  void check_base_groups(const std::vector<TransferId>& base_ids) const;
  /// Indexes the chunks of the transfers that the receivers are expected to hold, and returns their files.
  KnownFiles index_bases(const std::vector<TransferId>& base_ids);
  ContentReader create_reader() const { return {file_system_, tree_}; }
  /// Aligns the next block, and signs and stores the headers of the frames that it completes.
  FramedBlock frame_block(ContentBlock& block);
  /// Checks that the source is unchanged since the scan. Returns the ranges that also need reread_content().
  RangeSet check_entries() const;
  /// Reads produced content again, and checks that it is unchanged.
  Bytes reread_content(Range content);
  /// Durably binds the version label to the checksum, and builds the trailer. Call it after the last frame_block().
  void finish(std::vector<Digest> file_digests, const ContentHashes& content_hashes);

  /// Reads produced bytes.
  void read(Offset offset, MutableByteView output);

  const SourceTree& get_tree() const { return tree_; }
  /// The end of the manifest frames.
  Offset get_content_begin() const { return leading_frames_.size(); }
  uint64_t get_content_offset(Offset log_offset) const { return content_.get_content_offset(log_offset); }
  Offset find_frame_begin(Offset offset) const { return content_.find_frame_begin(offset); }
  // Valid after finish():
  const Trailer& get_trailer() const { return trailer_; }
  const Bytes& get_trailer_frames() const { return trailer_frames_; }

 private:
  ContentFrame sign_next_frame();
  /// Runs `comparison`. If it throws SourceChangedError, keeps later runs from resuming this transfer.
  void record_source_change(const std::function<void()>& comparison) const;

  FileSystem& file_system_;
  const Path state_directory_;
  const TransferRecord record_;
  const FrameParameters parameters_;
  const SourceTree tree_;
  const FrameBuilder builder_;
  const Bytes leading_frames_;
  ChunkLocator base_locator_;
  ContentLog content_;
  FrameHeader next_header_;    ///< Has the chunks that are not yet in a frame.
  uint64_t chunked_size_ = 0;  ///< The content offset at which they end.
  ChunkListHasher chunk_list_hasher_;
  Trailer trailer_;
  Bytes trailer_frames_;
  std::atomic<Offset> trailer_offset_ = kMaxOffset;  ///< Set after trailer_frames_.
};

}  // namespace treecast
