#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <csignal>
#include <utility>

#include "runtime/log.h"
#include "runtime/node/neighbour_budget.h"
#include "runtime/sender/descriptor_reader.h"
#include "runtime/sender/producer_process.h"
#include "runtime/sender/send_input.h"
#include "storage/fs/file_operations.h"
#include "storage/stream/final_input.h"
#include "storage/stream/standby_replay.h"
#include "storage/stream/stream_importer.h"

namespace treecast {
namespace {

/// SIGINT or SIGTERM for a whole pipeline can end the producer first. Its end of file must not become the stream's
/// normal end, which cannot be undone, before this process has seen the same signal.
constexpr Duration kEndOfFileDelay = 20ms;
constexpr Duration kProducerPollInterval = 50ms;
/// A failed producer's last output is spooled in this time. Its children may keep the pipe open for ever.
constexpr Duration kFailedProducerDrainTime = 500ms;
/// A stopping sender takes this much input before it kills the producer, and as much again afterwards, if a writer
/// remains.
constexpr uint64_t kMaxDrainSize = 64 * kMiB;
/// A stopped producer is killed after this time, which is below systemd's default TimeoutStopSec of 90 s.
constexpr Duration kProducerStopTimeout = 60s;
constexpr Duration kForeignWriterTimeout = 5s;
/// A filter may ignore the end of its input, so it gets SIGTERM too this long after that end.
constexpr Duration kFilterStopTimeout = 30s;
/// Allows one retransmission.
constexpr Duration kHistoryTimeout = 500ms;

/// Sets name_reuse and earlier_stream of `stream`, which has the id `transfer_id`.
void query_history(const InputContext& context, TransferId transfer_id, StreamRequest& stream) {
  const TransferIdentity transfer{.id = transfer_id, .base = stream.base};
  StreamSurvey survey(context.exchange.get_environment(), {}, context.exchange.get_roster(),
                      {.stream_name = context.store.get_name(), .transfer = transfer}, {}, kHistorySampleSize);
  context.exchange.run_session(survey, TimePoint::clock::now() + kHistoryTimeout);
  std::vector<EarlierStream> votes;
  for (const StreamSurvey::Respondent& member : survey.get_respondents()) {
    if (member.spool) stream.name_reuse = std::max(stream.name_reuse, member.spool->name_reuse);
    if (const std::optional<Announcement>& held = member.announcement) {
      const bool is_earlier = held->transfer.id != transfer_id && !held->take_overs.empty();
      votes.push_back(is_earlier ? EarlierStream{held->transfer.id, held->take_overs} : held->earlier_stream);
    }
  }
  // The announcements may have a key that this sender lacks, so they need half of the votes instead of a signature.
  for (const EarlierStream& vote : votes) {
    if (!vote.take_overs.empty() && vote.take_overs.size() <= kMaxAnnouncedTakeOverCount &&
        vote.transfer_id != transfer_id && 2 * std::ranges::count(votes, vote) >= std::ssize(votes)) {
      stream.earlier_stream = vote;
    }
  }
}

/// Reads the record from its majorities, and the roster of the stream's latest sender.
struct RecordReader {
  RosterQuorum& quorum;

  void handle_message(const Message&, TimePoint) const {}
  bool poll(PollTimer& timer) const {
    quorum.poll(timer);
    return is_finished(timer.now);
  }
  bool is_finished(TimePoint now) const { return quorum.has_read_majority(now) && quorum.find_stream_roster(); }
};

void take_stream_over(const StreamRequest& stream, const InputContext& context) {
  MemberExchange& exchange = context.exchange;
  write_log(LogSeverity::kInfo, fmt::format("asking the members for the state of stream {}", context.store.get_name()));
  const RecordReader reader{context.quorum};
  context.quorum.start_vote("", nullptr);
  exchange.wait_for_session(reader, TimePoint::clock::now() + context.eject_after, "; repeat --take-over");
  if (!reader.is_finished(TimePoint::clock::now())) {
    throw Error(fmt::format("--take-over needs a majority of the members to answer within --eject-after ({:g} s): {}",
                            to_seconds(context.eject_after),
                            context.quorum.describe_shortfall(context.quorum.get_answered_voters(), "it")));
  }
  const Roster roster = context.quorum.find_stream_roster().value();
  context.save_record();  // A later resume must know the roster, also if this run ends after the import.
  // With --force-roster, `roster` is the new one.
  const Announcement* latest = context.quorum.get_state().find_fleet_announcement();
  const std::optional<Roster> announced =
      latest ? context.quorum.get_record().find_roster(latest->roster) : std::nullopt;
  StreamImporter importer(context.store, context.request, stream, announced.value_or(roster));
  const std::optional<Announcement> lost_run = context.leader_run ? context.leader_run->decision.latest : std::nullopt;
  const LeaderEjections* ejections =
      lost_run ? context.quorum.get_state().find_leader_ejections(lost_run->transfer) : nullptr;
  TakeOverSession session(
      exchange.get_environment(),
      {context.store.get_name(), roster, context.request.signer, importer, exchange.get_sender_address(),
       context.eject_after, static_cast<uint64_t>(std::chrono::system_clock::now().time_since_epoch() / 1us),
       find_neighbour_budget(roster), context.request.earlier_keys, context.quorum.find_assumed_roster(),
       /*requires_released_bytes=*/!context.quorum.is_forced(), lost_run,
       ejections ? ejections->entries : std::vector<LeaderEjections::Entry>()},
      TimePoint::clock::now());
  exchange.wait_for_session(session, kInfiniteFuture, "; repeat --take-over");
  if (!importer.get_unsent_directory()) return;
  // A standby's producer replays those bytes.
  if (lost_run) return remove_recursively(context.store.get_file_system(), *importer.get_unsent_directory());
  write_log(
      LogSeverity::kWarning,
      fmt::format("the previous spool has input that the members lack; read it with `treecast tail {} --data-dir {} "
                  "--transfer {:016x} --from-offset earliest`, and then delete that directory",
                  context.store.get_name(), importer.get_unsent_directory()->string(),
                  context.store.get_transfer()->identity.id));
}

class StreamSendInput final : public SendInput {
 public:
  StreamSendInput(const StreamInput& input, StreamSuccession succession, const StreamRequest& stream,
                  const InputContext& context)
      : source_(adopt_transfer(open_stream_transfer(context.store, context.request, stream))),
        buffer_size_(input.buffer_size),
        only_ends_(input.only_ends),
        is_standby_(input.is_standby),
        reads_file_(input.command.empty() && lseek(input.descriptor, 0, SEEK_CUR) >= 0),
        succession_(std::move(succession)),
        command_(input.command),
        input_offset_(input.input_offset.value_or(source_.get_spooled_offset())),
        loop_(context.loop),
        file_system_(context.store.get_file_system()),
        final_input_path_(
            FinalInput::get_path(get_transfer_directory(context.store.get_directory(), get_transfer().identity.id))) {
    if (command_.empty()) reader_.emplace(loop_, input.descriptor);
    // The members may refuse a resume, so its producer starts at the first poll().
    if (!get_transfer().is_resumed) start_input();
    if (!only_ends_) return;
    FinalInput stored = load_final_input();
    unspooled_final_input_ = final_input_ = std::move(stored.content);
    if (stored.loss.empty()) return;
    write_log(LogSeverity::kWarning, fmt::format("stream {} ends without the last output of its stopped producer: {}",
                                                 input.name, stored.loss));
  }

  TimePoint poll(TimePoint now) override {
    start_input();
    PollTimer timer(now);
    const ByteView pending_bytes = reader_->get_pending_bytes();
    if (!only_ends_) reader_->consume(pending_bytes.empty() ? 0 : source_.append(pending_bytes));
    if (!unspooled_final_input_.empty())
      unspooled_final_input_ = unspooled_final_input_.subspan(source_.append(unspooled_final_input_));
    const bool may_end = !producer_ || check_producer(timer);
    const bool is_at_end = only_ends_ ? unspooled_final_input_.empty() : may_end && reader_->is_finished();
    if (is_at_end && !std::exchange(has_input_ended_, true)) finish_time_ = now + kEndOfFileDelay;
    if (hang_up_ != HangUp::kUndecided && timer.is_due(finish_time_)) {
      if (hang_up_ == HangUp::kSuspected) {
        throw Error(
            "the input ended after a SIGHUP, which may have killed its producer, so the stream is unfinished; resume "
            "it with --input-offset, or end it with --end");
      }
      source_.finish();
      is_source_finished_ = true;
      finish_time_ = kInfiniteFuture;
    }
    return std::min(poll_source(now), timer.get_next_deadline());
  }

  bool drain_input(TimePoint now) override {
    if (only_ends_ || reads_file_ || !reader_) return true;
    if (const std::optional<std::string>& error = source_.get_status().error) {
      // A filter's early end differs from the spool, and nothing beyond the spool was taken.
      if (max_spooled_drain_size_ != kMaxOffset && !source_.is_input_compared()) return true;
      throw Error(*error);
    }
    if (!drain_begin_time_) begin_drain(now);
    if (reader_->is_finished() || !producer_ || poll_producer_stop(now))
      drain_end_time_ = std::min(drain_end_time_, now + kFailedProducerDrainTime);
    const bool is_last_stage = drain_end_time_ != kInfiniteFuture;
    const bool is_at_limit = drained_size_ >= (is_last_stage ? 2 : 1) * kMaxDrainSize;
    const ByteView pending_bytes = reader_->get_pending_bytes();
    is_drained_ |=
        reader_->is_finished() || (is_last_stage && is_at_limit) || (now >= drain_end_time_ && pending_bytes.empty());
    if (!is_drained_ && !is_at_limit) reader_->consume(pending_bytes.empty() ? 0 : store_drained_bytes(pending_bytes));
    poll_source(now);
    if (!is_drained_ || !source_.is_input_spooled() || !source_.is_input_compared()) return false;
    const std::string loss = save_final_input();
    if (!loss.empty()) throw Error(loss);
    return true;
  }

  void set_hang_up(HangUp hang_up) override {
    if (command_.empty() && !only_ends_ && !reads_file_) hang_up_ = hang_up;
  }

  bool complete_report(SendReport& report) const override {
    report.missed_previous_end = succession_.missed_previous_end;
    // Each repetition would take the stream from the other standbys again.
    report.is_failure_permanent |= is_standby_ && source_.get_status().error && !source_.is_input_compared();
    if (report.result == SendResult::kFailed) return true;
    if (!report.missed_previous_end.empty()) report.result = SendResult::kDeliveredWithEjections;
    return !succession_.is_previous;
  }

  uint64_t get_end_offset() const { return source_.get_spooled_offset() + unspooled_final_input_.size(); }
  uint64_t get_content_size() const override { return source_.get_spooled_offset(); }
  std::vector<ReportedFile> list_files() const override { return {}; }

  std::optional<StreamBuffer> get_buffer() const override {
    const double used_size = source_.get_status().buffer_usage * static_cast<double>(buffer_size_);
    return StreamBuffer{static_cast<uint64_t>(used_size), buffer_size_};
  }

 private:
  void start_input() {
    if (only_ends_ || std::exchange(is_started_, true)) return;
    if (!command_.empty()) {
      producer_ = std::make_unique<ProducerProcess>(command_, input_offset_, get_transfer().identity.base);
      reader_.emplace(loop_, producer_->get_output_descriptor());
    }
  }

  /// Discards the earlier final input just before `source_` stores a resumed run's first new byte or its end.
  TimePoint poll_source(TimePoint now) {
    const bool has_new_input = is_source_finished_ || !source_.is_input_spooled();
    if (has_new_input && source_.is_input_compared() && !source_.get_status().error) discard_final_input();
    return source_.poll(now);
  }

  void discard_final_input() {
    if (only_ends_ || std::exchange(has_discarded_final_input_, true)) return;
    if (!file_system_.get_status(final_input_path_)) return;
    write_log(LogSeverity::kInfo,
              "discarding what the stopped pipeline flushed, because a resumed producer repeats it");
    file_system_.remove(final_input_path_);
    file_system_.sync_directory(final_input_path_.parent_path());
  }

  /// Returns the stored final input, without the prefix that an interrupted end has spooled.
  FinalInput load_final_input() const {
    const LoadedRecord<FinalInput> record = read_record<FinalInput>(file_system_, final_input_path_);
    if (record.is_damaged && only_ends_) {
      throw Error(fmt::format("the producer's last output in {:?} is damaged; delete it to end the stream without it",
                              final_input_path_.string()));
    }
    if (!record.value || record.value->offset > source_.get_spooled_offset()) return {};
    const Range unspooled{source_.get_spooled_offset(), record.value->offset + record.value->content.size()};
    const ByteView content = ByteView(record.value->content).last(unspooled.size());
    return {source_.get_spooled_offset(), {content.begin(), content.end()}, record.value->loss};
  }

  /// Saves the flushed bytes that are shown to continue the spool, unless an earlier stop at this offset has saved as
  /// many. Returns FinalInput::loss of this stop.
  std::string save_final_input() {
    const uint64_t offset = source_.get_spooled_offset();
    const uint64_t kept_size = reader_->get_consumed_size() - discarded_size_;
    const uint64_t size = Range{offset, input_offset_ + kept_size}.size();
    ByteView content = ByteView(final_input_).last(std::min<uint64_t>(size, final_input_.size()));
    std::vector<std::string> losses = list_signal_losses();
    const uint64_t flush_size = std::min<uint64_t>(Range{unflushed_size_, kept_size}.size(), content.size());
    if (flush_size > 0 && !producer_->verify_flush()) {
      content = content.first(content.size() - flush_size);
      losses.push_back(fmt::format(
          "a filter may have continued with another input or command after its source was stopped, so the {} bytes "
          "that followed could leave a gap, and --end omits them; resume the stream to repeat them",
          flush_size));
    } else if (flush_size > 0 && producer_->may_have_completed_record()) {
      content = content.first(content.size() - flush_size);
      losses.push_back(fmt::format(
          "its source may have died inside a line, which a filter takes for a whole record, so --end omits the {} "
          "bytes that the filters flushed; resume the stream to repeat them",
          flush_size));
    }
    const Bytes earlier = content.empty() && losses.empty() ? Bytes() : load_final_input().content;
    const size_t common_size = std::min(earlier.size(), content.size());
    const bool matches_earlier =
        common_size > 0 && std::ranges::equal(content.first(common_size), ByteView(earlier).first(common_size));
    if (may_skip_replay_ && !content.empty() && !matches_earlier) {
      losses.push_back(fmt::format(
          "its pipeline flushed {} bytes before it had written any at --input-offset, so they may stem from an "
          "incomplete replay, and --end omits them; resume the stream to repeat them",
          std::exchange(content, {}).size()));
    }
    std::string loss = fmt::format("{}", fmt::join(losses, "; "));
    if (content.size() > earlier.size() || !loss.empty()) {
      if (content.size() <= earlier.size()) content = earlier;
      save_record(file_system_, final_input_path_, FinalInput{offset, {content.begin(), content.end()}, loss});
    }
    return loss;
  }

  std::vector<std::string> list_signal_losses() const {
    std::vector<std::string> losses;
    if (kill_cause_)
      losses.push_back(fmt::format("the producer was killed, because it {} after the stop", *kill_cause_));
    if (discarded_size_ > 0) {
      losses.push_back(fmt::format(
          "a process that handles SIGTERM wrote {} bytes after its command was stopped, which could leave a gap",
          discarded_size_));
    }
    if (!producer_) return losses;
    for (const std::string& name : producer_->get_pipe_reader_names()) {
      losses.push_back(
          fmt::format("its process ({}) reads a pipe, but is not recognized as a filter, so SIGTERM may have discarded "
                      "buffered output",
                      name));
    }
    return losses;
  }

  void begin_drain(TimePoint now) {
    drain_begin_time_ = now;
    source_.extend_buffer(3 * kMaxDrainSize);  // Frames add headers.
    if (producer_) terminate_sources(now);
  }

  void terminate_sources(TimePoint now) {
    // A process whose input pipe is closed may also be a source, such as one that reads a here-document.
    const bool is_overdue = now >= *drain_begin_time_ + kFilterStopTimeout || drained_size_ >= kMaxDrainSize / 2;
    if (is_overdue) {
      kill_cause_ = fmt::format("had a process with a closed input pipe that still ran {:g} s or {} MiB",
                                to_seconds(kFilterStopTimeout), kMaxDrainSize / 2 / kMiB);
    }
    const uint64_t written_size = reader_->count_unconsumed_bytes();
    stop_state_ = producer_->terminate_sources(!is_overdue);
    if (stop_state_ != ProducerProcess::StopState::kFiltersSpared) return;
    may_skip_replay_ = input_offset_ > 0 && reader_->get_consumed_size() + written_size == 0;
    // Flushed bytes that repeat the spool are compared with it, because the rest is useless if they differ.
    const Range unrepeated{input_offset_ + reader_->get_consumed_size(), source_.get_spooled_offset()};
    max_spooled_drain_size_ = drained_size_ + std::max(written_size, unrepeated.size());
    filter_stop_time_ = now + kFilterStopTimeout;
    unflushed_size_ = reader_->get_consumed_size() + written_size;
  }

  /// Returns the size of the prefix of `bytes` that it has taken.
  size_t store_drained_bytes(ByteView bytes) {
    const uint64_t kept_size = Range{reader_->get_consumed_size(), max_kept_size_}.size();
    size_t size = kept_size == 0 ? bytes.size() : std::min<uint64_t>(bytes.size(), kept_size);
    bytes = bytes.first(size);
    if (kept_size == 0) {
      discarded_size_ += size;
    } else if (drained_size_ < max_spooled_drain_size_) {
      size = source_.append(bytes.first(std::min<uint64_t>(size, max_spooled_drain_size_ - drained_size_)));
    } else {
      final_input_.insert(final_input_.end(), bytes.begin(), bytes.end());
    }
    drained_size_ += size;
    return size;
  }

  /// Returns true once the producer's session has exited or is killed.
  bool poll_producer_stop(TimePoint now) {
    if (drain_end_time_ != kInfiniteFuture) return true;
    if (!PollTimer(now).renew_if_due(producer_poll_time_, kProducerPollInterval)) return false;
    if (stop_state_ == ProducerProcess::StopState::kPending) {
      terminate_sources(now);
      return false;
    }
    const std::vector<GroupProcess> processes = producer_->list_processes();
    // After the listing, so that it includes the output of the processes that have exited.
    const uint64_t written_size = reader_->get_consumed_size() + reader_->count_unconsumed_bytes();
    if (!producer_->has_closed_filter_input()) unflushed_size_ = written_size;
    producer_->poll_filters(processes, now);
    if (producer_->has_resumed_shell()) max_kept_size_ = std::min(max_kept_size_, written_size);
    if (now >= filter_stop_time_) {
      filter_stop_time_ = kInfiniteFuture;
      producer_->signal_group(SIGTERM);
      kill_cause_ = fmt::format("had a filter that still ran {:g} s", to_seconds(kFilterStopTimeout));
    }
    // A process outside the session may still write to the pipe, or only keep it open.
    if (!producer_->is_group_running()) return now >= *drain_begin_time_ + kForeignWriterTimeout;
    if (drained_size_ >= kMaxDrainSize) {
      kill_cause_ = fmt::format("wrote over {} MiB", kMaxDrainSize / kMiB);
    } else if (now >= *drain_begin_time_ + kProducerStopTimeout) {
      kill_cause_ = fmt::format("still ran {:g} s", to_seconds(kProducerStopTimeout));
    } else {
      return false;
    }
    producer_->signal_group(SIGKILL);
    return true;
  }

  /// Returns true once the producer has exited with code 0. Throws Error if it has failed.
  bool check_producer(PollTimer& timer) {
    if (!exit_code_ && timer.renew_if_due(producer_poll_time_, kProducerPollInterval)) {
      exit_code_ = producer_->poll_exit_code();
    }
    if (exit_code_ > 0 && timer.is_due(producer_poll_time_ + kFailedProducerDrainTime)) {
      throw Error(
          fmt::format("the producer exited with code {}, so the stream is unfinished; resume it with --input-offset, "
                      "at most {}",
                      *exit_code_, source_.get_spooled_offset()));
    }
    return exit_code_ == 0;
  }

  StreamSource& source_;
  const uint64_t buffer_size_;
  const bool only_ends_;
  const bool is_standby_;
  const bool reads_file_;  ///< Its unread bytes are not lost, and its end is no producer's death.
  const StreamSuccession succession_;
  const std::vector<std::string> command_;
  const uint64_t input_offset_;
  EventLoop& loop_;
  FileSystem& file_system_;
  const Path final_input_path_;
  bool is_started_ = false;
  bool has_discarded_final_input_ = false;
  bool is_source_finished_ = false;
  std::unique_ptr<ProducerProcess> producer_;  ///< Null if the input is a descriptor, and until the producer starts.
  std::optional<DescriptorReader> reader_;     ///< Unset until the producer starts.
  std::optional<int> exit_code_;
  TimePoint producer_poll_time_ = kInfinitePast;
  bool has_input_ended_ = false;
  TimePoint finish_time_ = kInfiniteFuture;
  HangUp hang_up_ = HangUp::kNone;
  Bytes final_input_;  ///< See FinalInput.
  ByteView unspooled_final_input_;
  std::optional<TimePoint> drain_begin_time_;
  ProducerProcess::StopState stop_state_ = ProducerProcess::StopState::kPending;
  /// The pipeline had written nothing at the stop, so a stage such as `tail -c` may still have skipped a replay.
  bool may_skip_replay_ = false;
  uint64_t unflushed_size_ = 0;  ///< A lower bound on this run's output before any filter's input ended.
  TimePoint filter_stop_time_ = kInfiniteFuture;
  std::optional<std::string> kill_cause_;
  uint64_t max_spooled_drain_size_ = kMaxOffset;  ///< Later bytes go to final_input_.
  uint64_t max_kept_size_ = kMaxOffset;  ///< Of this run's output. Later bytes may stem from a shell's next command.
  uint64_t discarded_size_ = 0;
  bool is_drained_ = false;
  uint64_t drained_size_ = 0;
  TimePoint drain_end_time_ = kInfiniteFuture;
};

}  // namespace

void check_stream_input(const StreamInput& input) {
  check_stream_base(input.base);
  if (input.is_standby && (input.only_ends || input.takes_over || input.input_offset)) {
    throw UsageError("--standby excludes --end, --take-over and a numeric --input-offset; pass --no-standby with them");
  }
  if (input.is_standby && input.command.empty()) {
    throw UsageError("--standby needs a COMMAND that replays the stream from $TREECAST_INPUT_OFFSET");
  }
  if (input.starts_at_spooled_offset && input.command.empty()) {
    throw UsageError("--input-offset spooled needs a COMMAND that starts at $TREECAST_INPUT_OFFSET");
  }
  if (input.only_ends && (!input.command.empty() || input.input_offset)) {
    throw UsageError("--end reads no input, so it takes neither a COMMAND nor --input-offset");
  }
  if (input.ends_previous && (input.only_ends || input.takes_over || input.input_offset > 0)) {
    throw UsageError(
        "--end-previous may start a new stream, so it excludes --end, --take-over and an --input-offset above 0");
  }
}

std::unique_ptr<SendInput> open_stream_input(StreamInput input, const StreamSuccession& succession,
                                             const InputContext& context) {
  const LeaderRun* leader_run = context.leader_run;
  if (leader_run) abandon_replaced_stream(context.store, leader_run->decision);
  StreamRequest stream{input.buffer_size, input.input_offset, input.starts_at_spooled_offset || input.only_ends,
                       input.base};
  const std::optional<TransferRecord>& stored = context.store.get_transfer();
  if (input.takes_over || (leader_run && leader_run->is_successor())) {
    take_stream_over(stream, context);
    query_history(context, context.store.get_transfer()->identity.id, stream);
  } else if (!stored || stored->outcome != TransferOutcome::kUnfinished) {
    if (input.only_ends) throw UsageError(fmt::format("--end: --state-dir holds no unfinished stream {}", input.name));
    query_history(context, context.request.new_transfer_id, stream);
  }
  if (leader_run && !input.only_ends) {
    // A stream whose end the members hold needs no producer, which might continue beyond an operator's --end.
    stream.input_offset = input.input_offset = find_replay_offset(context.store);
    stream.starts_at_spooled_offset = true;
    input.only_ends = !input.input_offset;
    if (input.only_ends) input.command.clear();
  }
  auto result = std::make_unique<StreamSendInput>(input, succession, stream, context);
  if (input.only_ends) {
    write_log(LogSeverity::kInfo,
              fmt::format("stream {} ends at offset {}; if its sender crashed, the producer may have written more",
                          input.name, result->get_end_offset()));
  } else if (result->get_transfer().is_resumed) {
    write_log(LogSeverity::kInfo,
              fmt::format("stream {} continues at offset {}", input.name, result->get_content_size()));
  }
  return result;
}

}  // namespace treecast
