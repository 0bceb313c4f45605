#include "storage/replica/disk_replica.h"

#include <fmt/core.h>

#include <utility>

#include "protocol/backoff.h"

namespace treecast {
namespace {

constexpr uint64_t kReadCacheSize = 32 * kMiB;
constexpr uint64_t kReadBlockSize = kMiB;
constexpr Duration kMemoryCheckInterval = 500ms;
/// A read error may be transient, so a stream's released bytes are offered again after this interval.
constexpr Duration kReadRetryInterval = 30s;
constexpr Duration kMinLabelRetryInterval = 1s;
/// If files keep changing, the replica fails, so that the operator gets the path.
constexpr size_t kMaxChangeRestartCount = 3;

/// With `is_fenced`, missing bytes are served as zeros. A take-over verifies each frame, and cannot tell an unserved
/// one from a timeout.
ReadCache::Loader create_loader(std::shared_ptr<FrameSink> frame_sink, bool is_fenced) {
  return [sink = std::move(frame_sink), is_fenced](Offset offset, MutableByteView output) {
    const RangeSet missing = sink->read(offset, output);
    if (!missing.empty() && !is_fenced) {
      throw Error(fmt::format("cannot read {} bytes at log offset {}", output.size(), offset));
    }
    for (const Range range : missing.get_ranges())
      std::ranges::fill(output.subspan(range.begin - offset, range.size()), 0);
  };
}

}  // namespace

DiskReplica::DiskReplica(PipelineContext context, const Signed<Announcement>& announcement,
                         std::optional<TransferRecords> records, Verifier announcement_verifier)
    : context_(std::move(context)),
      records_(std::move(records)),
      announcement_verifier_(std::move(announcement_verifier)),
      // A dataset's reads are direct, so several must be in flight. A stream's must not queue behind a dataset's jobs.
      read_cache_(context_.transfer.kind == TransferKind::kDataset ? context_.executors.pool : context_.executors.read,
                  kReadCacheSize, create_loader(context_.sink, announcement.value.is_fenced),
                  [this](Range range, const std::string&) { handle_read_error(range); }),
      jobs_([this](const std::exception_ptr& error) { handle_job_error(error); }),
      self_(this, [](DiskReplica*) {}) {
  read_label(announcement.value);
  save_announcement(announcement);
  open_sink();
}

TimePoint DiskReplica::poll(TimePoint now) {
  if (pipeline_ && (context_.status.published_digest || context_.status.withheld_digest)) {
    pipeline_.reset();
    change_restart_count_ = 0;
    collect_garbage();
  }
  if (is_damage_check_deferred_) check_damage_mark();
  if (std::exchange(has_new_read_error_, false)) read_retry_time_ = now + kReadRetryInterval;
  if (now >= read_retry_time_) {
    context_.window.restore_unreadable();
    read_retry_time_ = kInfiniteFuture;
  }
  poll_label_retry(now);
  if (now >= memory_check_time_) free_idle_memory(now);
  may_hold_memory_ = may_hold_memory_ || pipeline_ || is_read_cache_used_;
  context_.status.is_publishable = pipeline_ && pipeline_->get_checksum() && may_publish();
  const bool publishes = context_.status.is_publishable && !is_publication_blocked_;
  return std::min({pipeline_ ? pipeline_->poll(now, release_offset_, publishes) : kInfiniteFuture,
                   may_hold_memory_ ? memory_check_time_ : kInfiniteFuture, read_retry_time_, label_retry_time_});
}

void DiskReplica::check_damage_mark() {
  // A running verification may have passed the damage already, so it leaves a later mark in place.
  is_damage_check_deferred_ = !is_verification_finished();
  if (is_damage_check_deferred_) return;
  jobs_.submit(
      context_.executors.background, [sink = context_.sink] { return sink->has_damage_mark(); },
      [this](bool has_damage_mark) {
        if (!has_damage_mark) return;
        is_damage_check_deferred_ = !is_verification_finished();
        if (!is_damage_check_deferred_) restart_verification();
      });
}

void DiskReplica::check_files() {
  if (context_.status.published_digest && pending_file_check_count_ == 0) start_file_check();
}

bool DiskReplica::is_publishing(const TransferIdentity& transfer) const {
  // Without a commit, a verified log may wait forever.
  if (pipeline_ && pipeline_->get_checksum() && !may_publish()) return false;
  return transfer == context_.transfer && !context_.status.is_aborted(announcement_.value.phase) && !is_stalled();
}

bool DiskReplica::is_stalled() const {
  return is_stopped_ && pipeline_ && !pipeline_->has_unloaded_bytes() &&
         (!context_.status.is_publishable || is_publication_blocked_);
}

void DiskReplica::set_stopped(bool is_stopped) {
  // An audit may have reopened the version's gate, so the pipeline must not continue its repair.
  if (!is_stopped && is_stalled() && context_.transfer.kind == TransferKind::kDataset) restart_verification();
  is_stopped_ = is_stopped;
}

bool DiskReplica::may_publish() const {
  const std::optional<LabelState>& label = context_.status.label;
  // An earlier commit may have been revoked since, so a version becomes current only with this run's.
  const bool is_committed = announcement_.value.is_label_committed();
  return !context_.status.is_aborted(announcement_.value.phase) && (is_committed || context_.status.was_current) &&
         ((is_committed && !announcement_.value.log_key) ||
          (label && label->is_final && label->checksum == pipeline_->get_checksum()));
}

bool DiskReplica::yields_space_to(const Announcement& other) const {
  const TransferIdentity& transfer = get_transfer();
  if (!records_ || transfer.kind != TransferKind::kDataset) return false;
  if (transfer.get_slot_name() == other.transfer.get_slot_name()) return false;
  // The order keeps two failed replicas from deleting each other's files at every retry.
  const bool has_lower_priority =
      other.transfer.kind == TransferKind::kStream || other.generation > announcement_.value.generation;
  return context_.status.is_aborted(announcement_.value.phase) || (context_.status.failure && has_lower_priority);
}

void DiskReplica::start_file_check() {
  ++pending_file_check_count_;
  jobs_.submit(
      context_.executors.background, [sink = context_.sink] { return sink->has_changed_files(); },
      [this](bool has_changed_files) {
        --pending_file_check_count_;
        if (has_changed_files && (context_.status.published_digest || context_.status.withheld_digest))
          restart_verification();
        if (context_.status.withheld_digest && pending_file_check_count_ == 0) {
          context_.status.published_digest = std::exchange(context_.status.withheld_digest, std::nullopt);
        }
      });
}

bool DiskReplica::prefetch(Range range) {
  const auto find_loadable = [&window = context_.window](Range block) {
    return window.get_available().find_first_overlap(window.get_absent().find_first_overlap(block));
  };
  bool is_cached = true;
  for (Range gap; !(gap = context_.window.get_absent().find_first_overlap(range)).empty(); range.begin = gap.end) {
    is_read_cache_used_ = true;
    is_cached = read_cache_.prefetch_blocks(gap, kReadBlockSize, find_loadable) && is_cached;
  }
  return is_cached;
}

void DiskReplica::read(Offset offset, MutableByteView output) {
  copy_pieces(list_pieces(share_payload({offset, offset + output.size()})), output);
}

Payload DiskReplica::share_payload(Range range) {
  Payload payload;
  for (Range gap; !(gap = context_.window.get_absent().find_first_overlap(range)).empty(); range.begin = gap.end) {
    append_payload(context_.window.share_range({range.begin, gap.begin}), payload);
    append_payload(read_cache_.share_range(gap), payload);
  }
  append_payload(context_.window.share_range(range), payload);
  return payload;
}

void DiskReplica::skip(Range range) {
  if (pipeline_) pipeline_->skip(range);
}

std::optional<uint64_t> DiskReplica::skip_to_frame(Offset offset, ByteView header) {
  const auto verified = verify_frame_header(header, context_.transfer.id, offset, context_.verifier);
  if (!verified || !pipeline_) return std::nullopt;
  const uint64_t durable_content_size = context_.status.durable_content_size;
  context_.sink->request_skip(*verified, durable_content_size, context_.status.durable_run_id);
  restart_verification();
  context_.status.durable_content_size = durable_content_size;  // No stored byte is in doubt.
  return verified->content_offset;
}

std::optional<Offset> DiskReplica::find_intact_frame(Offset offset, ByteView bytes) const {
  const std::optional<FrameHeader> header = find_intact_header(bytes, context_.transfer.id, offset, context_.verifier);
  return header ? std::optional(header->log_offset) : std::nullopt;
}

void DiskReplica::finish_catch_up() {
  if (std::exchange(has_caught_up_, true)) return;
  jobs_.submit(
      context_.executors.sync, [sink = context_.sink] { sink->finish_catch_up(); }, [] {});
}

void DiskReplica::record_release(uint64_t content_offset, bool is_end) {
  if (std::pair(content_offset, is_end) <= recorded_release_) return;
  recorded_release_ = {content_offset, is_end};
  jobs_.submit(
      context_.executors.sync, [=, sink = context_.sink] { sink->record_release(content_offset, is_end); }, [] {});
}

void DiskReplica::set_live_cursor(std::optional<Offset> frame_begin) {
  if (pipeline_) pipeline_->set_live_cursor(frame_begin);
}

void DiskReplica::save_announcement(const Signed<Announcement>& announcement) {
  if (announcement.value.verification_generation > verification_generation_) {
    verification_generation_ = announcement.value.verification_generation;
    // A sink that is still being opened has verified nothing yet.
    if (pipeline_ || context_.status.published_digest || context_.status.withheld_digest) restart_verification();
  }
  // A new run of the sender reports what the disk holds now, so the publication is claimed only after a check.
  if (context_.transfer.kind == TransferKind::kDataset &&
      announcement.value.generation != announcement_.value.generation) {
    if (context_.status.published_digest)
      context_.status.withheld_digest = std::exchange(context_.status.published_digest, {});
    if (context_.status.withheld_digest) start_file_check();
  }
  const bool adds_only_proposal = announcement.value.generation == announcement_.value.generation &&
                                  announcement.value.needs_label_votes() && !announcement.value.has_failed;
  announcement_ = announcement;
  context_.status.predecessor.reset();
  if (!records_) return load_label(context_.transfer.name);  // A standby's sink needs the generation, too.
  apply_announcement(announcement.value);
  if (adds_only_proposal) return;
  const auto save = [records = *records_, announcement] {
    records.save_announcement(announcement);
    return records.load_predecessor(announcement.value.transfer);
  };
  jobs_.submit(context_.executors.sync, save, [this, revision = announcement.value.get_revision()](auto predecessor) {
    // After the retirement of its key, re-verification would mistake its signatures for damage.
    if (!predecessor || !predecessor->verify(announcement_verifier_)) return;
    if (revision == announcement_.value.get_revision()) context_.status.predecessor = std::move(predecessor);
  });
}

void DiskReplica::load_label(const std::string& dataset) {
  if (context_.transfer.name == dataset) read_label(announcement_.value);
}

void DiskReplica::read_label(Announcement announcement) {
  announcement.binding.reset();
  apply_announcement(announcement);
}

void DiskReplica::apply_announcement(const Announcement& announcement) {
  jobs_.submit(
      context_.executors.sync, [sink = context_.sink, announcement] { return sink->apply_announcement(announcement); },
      [this](std::optional<LabelState> label) {
        is_label_unreadable_ = !label && context_.transfer.kind == TransferKind::kDataset;
        context_.status.label = std::move(label);
      });
}

void DiskReplica::poll_label_retry(TimePoint now) {
  const bool is_finished = context_.status.published_digest && announcement_.value.is_label_committed();
  if (!is_label_unreadable_ || is_finished) {
    label_retry_time_ = kInfiniteFuture;
  } else if (label_retry_time_ == kInfiniteFuture) {
    label_retry_time_ = now + compute_backoff(kMinLabelRetryInterval, kReadRetryInterval, label_retry_count_++);
  } else if (now >= label_retry_time_) {
    is_label_unreadable_ = false;
    label_retry_time_ = kInfiniteFuture;
    read_label(announcement_.value);
  }
}

void DiskReplica::save_notice(const Signed<Notice>& notice) {
  if (!records_) return;
  const StoredTransfer transfer{announcement_, notice};
  const auto save = [records = *records_, transfer] { records.save_transfer(transfer); };
  jobs_.submit(context_.executors.sync, save, [] {});
}

void DiskReplica::save_neighbour_notices(const std::vector<Signed<Notice>>& notices) {
  if (!records_) return;
  const auto save = [records = *records_, transfer = context_.transfer, notices] {
    try {
      records.save_neighbour_notices(transfer, notices);
    } catch (const Error&) {
      // Other neighbours store copies too, so a full disk must not fail this replica.
    }
  };
  jobs_.submit(context_.executors.sync, save, [] {});
}

void DiskReplica::await_writes(std::function<void()> completion) {
  const auto do_nothing = [] {};
  jobs_.submit(context_.content_executor, do_nothing, [=, this, complete = std::move(completion)] {
    jobs_.submit(context_.executors.write, do_nothing, complete);
  });
}

// After the writes, passing through the sync executor waits for all jobs of earlier pipelines that change the disk.
// Only the latest call starts a pipeline, whose jobs would otherwise run during the next open().
void DiskReplica::open_sink() {
  const auto do_nothing = [] {};
  const auto submit_open = [this, do_nothing, open_count = ++open_count_] {
    const auto open = [sink = context_.sink, records = records_, transfer = context_.transfer, open_count] {
      // Opening adds a stream to the history, and readers take it for a replaced one while the record names another.
      if (open_count == 1 && transfer.kind == TransferKind::kStream && records && records->has_other_transfer(transfer))
        throw Error(fmt::format("cannot store the transfer record of stream {}", transfer.name));
      return sink->open();
    };
    jobs_.submit(context_.executors.sync, open, [this, open_count](const StoredLog& log) {
      context_.status.stored_end = std::max(log.stored.get_upper_bound(), log.trimmed.end);
      if (open_count == open_count_) start_pipeline(log);
    });
    jobs_.submit(context_.executors.sync, do_nothing,
                 [this] { context_.status.stored_end = context_.status.stored_end.value_or(0); });
  };
  await_writes(submit_open);
}

void DiskReplica::start_pipeline(const StoredLog& log) {
  if (context_.status.failure) return;
  pipeline_ = std::make_unique<ReplicaPipeline>(context_, log,
                                                [this](const std::exception_ptr& error) { handle_job_error(error); });
  context_.status.first_offset = log.first_offset;
  context_.status.has_base = log.has_base;
  context_.status.was_current = log.is_current;
  context_.status.is_open = true;
  collect_garbage();
}

bool DiskReplica::is_verification_finished() const {
  if (context_.status.published_digest) return true;
  return context_.transfer.kind == TransferKind::kStream && pipeline_ && !pipeline_->has_unloaded_bytes();
}

void DiskReplica::restart_verification() {
  pipeline_.reset();
  read_cache_.clear();
  context_.window.mark_unavailable({0, kMaxOffset});
  context_.status.durable_end = 0;
  context_.status.durable_content_size = 0;
  context_.status.durable_run_id = 0;
  context_.status.published_digest.reset();
  context_.status.withheld_digest.reset();
  if (!context_.status.failure) open_sink();
}

void DiskReplica::handle_read_error(Range range) {
  // A concurrent write may have trimmed released bytes, which is no damage.
  const Offset released_end = std::max(release_offset_, context_.window.get_trimmed().end);
  const Range released = range.intersect({0, released_end});
  if (context_.transfer.kind == TransferKind::kStream && !released.empty()) {
    context_.window.mark_unreadable(released);
    has_new_read_error_ = true;
  } else {
    restart_verification();
  }
}

void DiskReplica::handle_job_error(const std::exception_ptr& error) {
  if (!error || context_.status.failure) return;
  try {
    std::rethrow_exception(error);
  } catch (const ReverificationRequest&) {
    return restart_verification();
  } catch (const VersionConflictError& conflict) {
    context_.status.failure = {EjectionReason::kVersionConflict, conflict.what()};
    // A stream's last frame proves the fork to the sender, and its re-verification may not have finished.
    const LogExtent extent = get_extent(0);
    context_.window.expose_stored({extent.last_frame_offset, extent.retained.end});
  } catch (const std::exception& cause) {
    const bool is_data_changed = dynamic_cast<const StoredDataChangedError*>(&cause) != nullptr;
    if (is_data_changed && ++change_restart_count_ <= kMaxChangeRestartCount) return restart_verification();
    context_.status.failure = {EjectionReason::kStorageError, cause.what()};
  }
  pipeline_.reset();
  if (context_.transfer.kind == TransferKind::kDataset) start_fingerprint();
}

// The pending writes and syncs may still change files.
void DiskReplica::start_fingerprint() {
  const auto do_nothing = [] {};
  const auto submit_fingerprint = [this] {
    jobs_.submit(
        context_.executors.background, [sink = context_.sink] { return sink->compute_change_fingerprint(); },
        [this](std::optional<uint64_t> fingerprint) { context_.status.change_fingerprint = fingerprint; });
  };
  await_writes([=, this] { jobs_.submit(context_.executors.sync, do_nothing, submit_fingerprint); });
}

void DiskReplica::collect_garbage() {
  jobs_.submit(
      context_.executors.background, [sink = context_.sink] { return sink->collect_garbage(); },
      [this](bool has_more) {
        if (has_more) collect_garbage();
      });
}

void DiskReplica::free_idle_memory(TimePoint now) {
  memory_check_time_ = now + kMemoryCheckInterval;
  if (!is_read_cache_used_) read_cache_.clear();
  const bool held_memory = may_hold_memory_;
  context_.window.evict_cache(now);
  may_hold_memory_ = context_.window.has_resident_bytes() || is_read_cache_used_;
  is_read_cache_used_ = read_cache_.has_pending_loads();
  if (may_hold_memory_ || !held_memory || !context_.status.published_digest) return;
  const auto release_memory = [sink = context_.sink] { sink->release_memory(); };
  jobs_.submit(context_.executors.background, release_memory, [] {});
}

}  // namespace treecast
