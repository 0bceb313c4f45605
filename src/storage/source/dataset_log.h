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
  Bytes encoded_header;  ///< Empty if the frame was restored.
  Offset log_end = 0;
  Range content;
  RangeSet base_ranges;      ///< The log ranges of the chunks that an earlier transfer has.
  RangeSet repeated_ranges;  ///< Those of the chunks that an earlier frame has.
};

/// The result of appending chunks to the log.
struct FramedChunks {
  Range content;                         ///< Of the chunks.
  std::vector<ContentFrame> frames;      ///< Those that the chunks complete.
  std::vector<EntryDigest> chunk_lists;  ///< See ChunkListHasher.
};

/// The blocking work of producing and re-reading the log of the state's current transfer. index_bases(), frame_block(),
/// restore_frames() and finish() are called one at a time, and the other functions from any thread. All throw Error.
class DatasetLog {
 public:
  DatasetLog(const SenderStore& state, const TransferRequest& request, SourceTree tree);

  /// Calls check_groups_resolve() for each complete log of `base_ids`.
  void check_base_groups(const std::vector<TransferId>& base_ids) const;
  /// Indexes the chunks of the transfers that the receivers are expected to hold. Adds their files to `known_files`,
  /// unless that is null.
  void index_bases(const std::vector<TransferId>& base_ids, KnownFiles* known_files);
  /// Returns the digests that an earlier run has stored for this log, or none.
  std::vector<Digest> load_file_digests() const;
  void save_file_digests(std::vector<Digest> digests) const;
  ContentReader create_reader() const { return {file_system_, tree_}; }
  /// Aligns the next block, and signs and stores the headers of the frames that it completes.
  FramedChunks frame_block(ContentBlock& block);
  /// Appends some of the frames that an earlier run has signed, up to the log offset `end`, without reading the
  /// source; none if no further one is stored. Their content needs reread_content() before finish().
  FramedChunks restore_frames(Offset end);
  /// Checks that the source is unchanged since the scan. Returns the ranges that also need reread_content().
  RangeSet check_entries() const;
  /// True if the file's status proves that nobody has written it since the scan.
  bool is_file_unwritten(size_t entry_index) const;
  /// Reads produced content again, and checks that it is unchanged.
  ContentPiece reread_content(Range content);
  /// Durably binds the version label to the checksum, and builds the trailer. Call it after the last frame.
  void finish();

  /// Reads produced bytes.
  void read(Offset offset, MutableByteView output);

  const SourceTree& get_tree() const { return tree_; }
  /// The end of the manifest frames.
  Offset get_content_begin() const { return leading_frames_.size(); }
  uint64_t get_content_offset(Offset log_offset) const { return content_.get_content_offset(log_offset); }
  Offset find_frame_begin(Offset offset) const { return content_.find_frame_begin(offset); }
  uint64_t get_layout_hash() const { return layout_hash_; }
  // Valid after finish():
  const Digest& get_checksum() const { return checksum_; }
  ContentHashes get_content_hashes() const { return {layout_hash_, data_hash_}; }
  const Bytes& get_trailer_frames() const { return trailer_frames_; }

 private:
  /// Extends the hashes, `result` and chunked_size_ by `chunks`.
  void hash_chunk_digests(std::span<const Chunk> chunks, FramedChunks& result);
  ContentFrame sign_next_frame();
  /// Starts the next frame after `header`.
  void advance_frame(const FrameHeader& header);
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
  Sha256 data_hasher_;  ///< Over the chunk digests, for ContentHashes::data.
  const uint64_t layout_hash_;
  uint64_t data_hash_ = 0;
  Digest checksum_{};
  mutable std::mutex mark_mutex_;  ///< For record_source_change(), whose calls share a temporary file.
  Bytes trailer_frames_;
  std::atomic<Offset> trailer_offset_ = kMaxOffset;  ///< Set after trailer_frames_.
};

}  // namespace treecast
