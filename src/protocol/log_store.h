#pragma once

// The protocol's view of storage. Every call is made on the event loop and returns without blocking. State changes
// only inside these calls and inside executor completions, after which the event loop polls the protocol.
// All offsets are log offsets, which count frame headers and the manifest as well as content.

#include <memory>
#include <optional>

#include "base/payload.h"
#include "wire/stream_messages.h"
#include "wire/summary.h"

namespace treecast {

/// The bytes of a log that a node can send. The sender and the repair heads share this interface.
class LogReader {
 public:
  virtual ~LogReader() = default;

  /// Bytes in RAM, verified or not, and verified bytes on disk. Excludes trimmed bytes and, after a restart, stored
  /// bytes that are not yet re-verified.
  virtual const RangeSet& get_available() const = 0;
  /// Returns true if `range`, which is available and at most 1 MiB long, is in RAM. Otherwise starts to load it,
  /// unless it is being loaded or too many loads are pending; the caller asks again at its next poll.
  virtual bool prefetch(Range range) = 0;
  /// Copies bytes for which prefetch() has just returned true.
  virtual void read(Offset offset, MutableByteView output) = 0;
  /// Like read(), by reference.
  virtual Payload share_payload(Range range) {
    const Buffer buffer = allocate_buffer(range.size());
    read(range.begin, buffer.bytes);
    return {range.size(), {buffer.share()}};
  }
  /// Bytes at or above `offset` are likely to be requested soon; those below need not stay in RAM.
  virtual void set_cache_begin(Offset offset) = 0;
  /// Every member has confirmed the bytes below `offset`, so a stream spool may trim them. Never decreases.
  virtual void release(Offset offset) = 0;
};

struct SourceStatus {
  Offset produced_end = 0;  ///< The log is framed and signed, and for a stream durable, below this offset.
  /// A stream's release point, which survives a restart. Zero for a dataset, and the log's size for a rollback
  /// or if the source of a complete log can no longer be read.
  Offset release_offset = 0;
  std::optional<Digest> final_digest;  ///< Set once the log is complete; produced_end is then its size.
  double buffer_usage = 0;             ///< A stream's unreleased bytes as a fraction of its buffer; 1 if it is full.
  uint64_t max_frame_size = 0;         ///< Of a stream.
  std::optional<std::string> error;    ///< Fails the send, for example because the source changed.
  ContentHashes content_hashes;        ///< Of a dataset.
};

/// Whether a replica holds a prefix of the sender's log. A stream forks if the sender's state is restored from a
/// backup.
enum class BranchMatch : uint8_t {
  kSame,     ///< It does, or the offset is already released.
  kUnknown,  ///< The offset is an unreleased frame boundary, but the replica reports no run id.
  kForked,
};

/// The sender's log.
class LogSource : public LogReader {
 public:
  virtual const SourceStatus& get_status() const = 0;
  /// A dataset source produces frames until produced_end reaches `offset`. Never decreases.
  virtual void set_read_ahead_end(Offset offset) = 0;
  /// Most members hold the bytes below `offset`, which may exceed produced_end. A resumed dataset source then
  /// advances to it without reading the source first.
  virtual void set_resume_offset(Offset /*offset*/) {}
  /// The produced chunks that an earlier version, or an earlier frame, has too.
  virtual const RangeSet& get_reusable() const {
    static const RangeSet no_ranges;
    return no_ranges;
  }
  /// Unless most members hold an earlier version, only chunks that repeat within the log are reusable.
  virtual void set_has_base(bool /*has_base*/) {}
  /// Returns the start of a content frame at or shortly before `offset` <= produced_end, or 0 if none is known.
  virtual Offset find_frame_begin(Offset /*offset*/) const { return 0; }
  /// Compares a replica's durable_end and durable_run_id with a stream's unreleased frames.
  virtual BranchMatch match_branch(Offset /*offset*/, uint64_t /*run_id*/) const { return BranchMatch::kSame; }
  /// Returns the run id of `header` if it is signed for `offset` of this stream, but its frame is not in this log.
  virtual std::optional<uint64_t> find_forked_run(Offset /*offset*/, ByteView /*header*/) const { return std::nullopt; }
  virtual StreamState get_stream_state() const { return {}; }
  /// The run id of a stream's last frame.
  virtual uint64_t get_last_run_id() const { return 0; }
  /// Sets a stream's take_overs and retired_keys.
  virtual void complete_announcement(Announcement& /*announcement*/) const {}
};

/// The sender's durable record of membership decisions.
class MembershipJournal {
 public:
  virtual ~MembershipJournal() = default;

  virtual void append(const Notice& notice) = 0;
  /// The notices that would survive a power loss, in order, those of the transfer's earlier runs included.
  virtual const std::vector<Notice>& get_durable_notices() const = 0;
  /// Stores the encoded roster, after the notices that were appended so far.
  virtual void record_roster(const Bytes& encoded_roster) = 0;
  /// The latest one, durable or not. Empty at the start of a transfer, and after its delivery.
  virtual const Bytes& get_recorded_roster() const = 0;
  /// Set after a failed write or sync. Fails the send.
  virtual const std::optional<std::string>& get_error() const = 0;
};

struct ReplicaFailure {
  EjectionReason reason = EjectionReason::kStorageError;  ///< kStorageError or kVersionConflict.
  std::string detail;
};

/// Whether a stream's spool can take the next frame, or else why its oldest data cannot be trimmed.
enum class SpoolState : uint8_t { kWritable, kUnreleased, kUnread };

/// What a receiver's disk says about one label.
struct LabelState {
  std::optional<Digest> checksum;  ///< Unset if the label is free.
  std::optional<Signed<LabelBinding>> binding;
  bool is_final = false;  ///< The checksum was committed, or published here.
};

/// Without `label`, the member abstains.
inline void add_label_vote(Vote& vote, const std::optional<LabelState>& label) {
  vote.has_label_vote = label.has_value();
  if (!label) return;
  vote.checksum = label->checksum;
  vote.binding = label->binding;
}

struct ReplicaStatus {
  /// False until stored state is loaded and the announcement is durable. The protocol writes nothing before that.
  bool is_open = false;
  bool is_loading = false;  ///< Bytes that an earlier session stored are being read from the disk.
  /// The end of the unverified frames that opening found, even after a failure; 0 if it could not look.
  std::optional<Offset> stored_end;
  /// Set soon after a dataset's `failure`. Differs between two replicas if a stored file has changed meanwhile.
  std::optional<uint64_t> change_fingerprint;
  Offset retained_begin = 0;  ///< A stream's trim point.
  uint64_t first_offset = 0;  ///< See Registration.
  Offset consumed_end = 0;    ///< Bytes below this are written and need no RAM. The receive window starts here.
  /// From the live cursor's start to the end of what it has written; initially empty. Unset if the cursor was refused
  /// or closed, if its offset proved false, and once consumed_end reaches its begin, whereupon consumed_end jumps.
  std::optional<Range> live_range;
  /// Bytes from the network that wait in RAM for the CPU or the disk, and not for missing bytes.
  uint64_t backlog_size = 0;
  /// consumed_end waits for a job whose duration does not depend on the rate of arrivals: at the manifest for linking
  /// the files, and at the trailer for verifying the reused bytes.
  bool is_awaiting_local_job = false;
  Duration storage_stall_time{};  ///< For how long a storage worker has had jobs without completing any.
  /// Bytes below this were verified by this process, or trimmed, and would survive a power loss. A frame boundary.
  /// Decreases if damage is found.
  Offset durable_end = 0;
  /// The run id of the stream frame that ends at durable_end. 0 for a dataset, and for a frame that
  /// this process has not verified because it counts as trimmed.
  uint64_t durable_run_id = 0;
  uint64_t durable_content_size = 0;  ///< The content bytes below durable_end: the offset that users see.
  Offset literal_end = 0;             ///< The end of the highest skipped range that was not found locally.
  /// Spans the skipped bytes that were not found locally and are not yet written. They hold back neither cursor.
  Range rejected;
  uint64_t corrupt_frame_count = 0;  ///< Received frames that failed verification.
  uint64_t reused_byte_count = 0;
  uint64_t seeded_byte_count = 0;  ///< The size of the files that were examined for sharing with another version.
  bool has_base = false;           ///< The receiver holds chunks of another version of this dataset.
  SpoolState spool_state = SpoolState::kWritable;
  /// A stream's spool can hold this many bytes above the release point, if the released ones are read.
  std::optional<uint64_t> spool_window;
  /// The checksum of the whole log, set once a dataset is durably published or a stream's end is durable.
  /// Cleared if damage is found.
  std::optional<Digest> published_digest;
  std::optional<Digest>
      withheld_digest;              ///< Replaces published_digest while the files are checked for a new generation.
  bool is_publishable = false;      ///< The log is complete and committed, but not yet published.
  std::optional<LabelState> label;  ///< Of a dataset. Set once it is read intact, even after a failure.
  bool was_current = false;         ///< This transfer's version was the current one when its re-verification began.
  /// Set while the transfer is cancelled and an earlier transfer's version is current: that transfer's announcement.
  std::shared_ptr<const Signed<Announcement>> predecessor;
  std::optional<ReplicaFailure> failure;  ///< Final for this object; the protocol opens the replica again later.

  /// True if a cancellation came before the publication. The replica then neither fetches, serves nor publishes.
  bool is_aborted(TransferPhase phase) const {
    return phase == TransferPhase::kCancelled && !published_digest && !was_current;
  }
};

/// A receiver's copy of a log. Bytes arrive in any order, and each complete frame is verified and stored without
/// waiting for earlier ones. May be destroyed at any time, with work pending.
class Replica : public LogReader {
 public:
  static constexpr uint64_t kDefaultBufferCapacity = 112 * kMiB;

  virtual const ReplicaStatus& get_status() const = 0;
  /// Bytes that need not be fetched: buffered, stored (re-verified or not), trimmed or skipped. The replica erases a
  /// range that fails verification or is not found locally, and the protocol then fetches it again.
  virtual const RangeSet& get_received() const = 0;
  /// The bytes that take no window: stored, in any order and re-verified or not, or trimmed. A stored frame's skipped
  /// bytes count, even if they are rejected.
  virtual const RangeSet& get_stored() const = 0;
  /// Limits the RAM for all unstored bytes and the cache together.
  virtual void set_buffer_capacity(uint64_t /*size*/) {}
  /// Buffers the bytes of `range` that are not yet received, and returns their count. Bytes that do not fit
  /// the buffer stay missing. `payload` is empty only with the simulator's virtual payloads.
  virtual uint64_t write(Range range, ByteView payload) = 0;
  /// Like write(), and keeps a reference to the memory instead of a copy.
  virtual uint64_t adopt_payload(Offset offset, const Payload& payload) {
    if (payload.pieces.empty()) return write({offset, offset + payload.size}, {});
    uint64_t new_size = 0;
    for (const SharedBytes& piece : payload.pieces) {
      new_size += write({offset, offset + piece.bytes.size()}, piece.bytes);
      offset += piece.bytes.size();
    }
    return new_size;
  }
  /// Marks the missing bytes of `range` as received, to be filled from local chunks that have the signed digest.
  virtual void skip(Range range) = 0;
  /// Requires is_open. See ExtentQuery.
  virtual LogExtent get_extent(uint64_t /*entry_margin*/) const { return {}; }
  /// Gives up a stream's missing bytes below `offset`, and returns the new first_offset. Returns nullopt, and does
  /// nothing, unless `header` is signed for `offset`.
  virtual std::optional<uint64_t> skip_to_frame(Offset /*offset*/, ByteView /*header*/) { return std::nullopt; }
  /// Returns the offset of the first intact frame in `bytes`, which begin at `offset`.
  virtual std::optional<Offset> find_intact_frame(Offset offset, ByteView /*bytes*/) const { return offset; }
  /// Tells the job gate that a stream's durable frames below `content_offset` are released, and with `is_end` that the
  /// stream ends there. Repeated calls are cheap.
  virtual void record_release(uint64_t /*content_offset*/, bool /*is_end*/) {}
  /// See StreamReceipt::gap.
  virtual Range get_gap() const { return {}; }
  /// Durably clears LogExtent::is_catching_up. Requires is_open; repeated calls are cheap.
  virtual void finish_catch_up() {}
  /// From now on, a stream's spool trims its oldest released bytes, read or not, only when it is full.
  virtual void set_archive(bool /*is_archive*/) {}
  /// Starts ReplicaStatus::live_range at `frame_begin`, and looks for a header there. Moving the cursor, or closing it
  /// with nullopt, soon erases the incomplete frames that it leaves behind from get_received(). The call is
  /// refused until a dataset's manifest is stored. A `frame_begin` that is no frame boundary costs only time.
  virtual void set_live_cursor(std::optional<Offset> /*frame_begin*/) {}
  /// Stores a later announcement of the same transfer, and applies its binding. See ReplicaStatus::is_aborted().
  virtual void save_announcement(const Signed<Announcement>& announcement) = 0;
  /// A blocked replica stays at ReplicaStatus::is_publishable.
  virtual void set_publication_blocked(bool /*is_blocked*/) {}
  /// No bytes arrive for a stopped replica, so it leaves a version that it cannot publish to the store's audits.
  virtual void set_stopped(bool /*is_stopped*/) {}
  /// Stores this receiver's latest notice.
  virtual void save_notice(const Signed<Notice>& notice) = 0;
  /// Replaces StoredTransfer::neighbour_notices. A storage error is ignored.
  virtual void save_neighbour_notices(const std::vector<Signed<Notice>>& /*notices*/) {}
};

struct StoredTransfer {
  Signed<Announcement> announcement;
  std::optional<Signed<Notice>> notice;
  std::optional<Signed<Announcement>> predecessor;  ///< Of the version that was current when this transfer began.
  std::vector<Signed<Notice>> neighbour_notices;    ///< Other members' notices, which this receiver passes on.
};

struct TopologyLoad {
  bool is_pending = true;
  std::shared_ptr<const Topology> topology;  ///< Stays null if the roster is missing or is not the announced one.
};

/// A receiver's data directory. It has one current transfer for each kind and name.
class ReplicaStore {
 public:
  virtual ~ReplicaStore() = default;

  /// The current transfers of the trusted keys. Called at start-up and after a change of the keys; may block.
  virtual std::vector<StoredTransfer> load_transfers() = 0;
  /// Starts to build the announcement's topology from the cached roster, or from `fetched_roster`, which is then
  /// cached.
  virtual std::shared_ptr<const TopologyLoad> load_topology(const Signed<Announcement>& announcement,
                                                            std::optional<Bytes> fetched_roster) = 0;
  /// Resumes the transfer if it is the current one of its name, and otherwise makes it the current one.
  /// Any earlier Replica of that kind and name has been destroyed.
  virtual std::unique_ptr<Replica> open_replica(const Signed<Announcement>& announcement) = 0;
  /// Opens a dataset transfer beside the current one, to fetch, serve and repair its version. It never switches
  /// `current`.
  virtual std::unique_ptr<Replica> open_standby(const Signed<Announcement>& announcement) = 0;
};

}  // namespace treecast
