#include "sim/fuzz/stream_workload.h"

#include <utility>

#include "sim/fuzz/violation.h"
#include "sim/fuzz/virtual_executors.h"
#include "storage/stream/stream_importer.h"
#include "storage/stream/stream_sink.h"

namespace treecast::sim {

/// `stream --take-over`, up to the point where it resumes the stream.
class StreamWorkload::TakeOverProcess final : public Process {
 public:
  TakeOverProcess(Node& node, StreamWorkload& owner)
      : node_(node),
        owner_(owner),
        cluster_(owner.context_.cluster),
        executors_(node, owner.get_sender_machine()),
        state_(owner.get_sender_machine().file_system, kStateDirectory, TransferKind::kStream, owner.name_),
        quorum_(node.get_environment(), {{{TransferKind::kStream, owner.name_}},
                                         owner.get_topology(),
                                         cluster_.get_signer(),
                                         cluster_.list_earlier_keys()}) {
    quorum_.start_vote("", nullptr);
  }

  void handle_message(const Message& message, const Address& source_address, TimePoint now) override {
    if (finish) return;
    quorum_.handle_message(message, source_address, now);
    if (session_) session_->handle_message(message, now);
  }

  TimePoint poll(TimePoint now) override {
    PollTimer timer(now);
    Machine& machine = owner_.get_sender_machine();
    try {
      if (!finish && !session_) read_record(timer);
      if (finish || !session_ || !session_->poll(timer)) return timer.get_next_deadline();
      const TransferId id = state_.get_transfer()->identity.id;
      const FrameHeader header =
          find_last_header({machine.file_system, get_transfer_directory(state_.get_directory(), id), id}, {}).value();
      node_.write_log(LogLevel::kInfo, fmt::format("took over at offset {}", header.get_content_end()));
      finish = std::bind_front(&StreamWorkload::finish_take_over, &owner_, header);
    } catch (const UsageError& error) {
      node_.write_log(LogLevel::kWarning, error.what());
      finish = std::bind_front(&StreamWorkload::abandon_stream, &owner_);
    } catch (const Error& error) {
      node_.write_log(LogLevel::kWarning, error.what());
      finish = std::bind_front(&StreamWorkload::delay_next_run, &owner_, 1s);
    }
    return kInfiniteFuture;
  }

  Callback finish;  ///< Set once the process has ended. Call it after the process is destroyed.

 private:
  void read_record(PollTimer& timer) {
    const Duration timeout = owner_.context_.options.policy.eject_after;
    quorum_.poll(timer);
    if (quorum_.has_read_majority(timer.now)) roster_ = quorum_.find_stream_roster();
    if (!roster_ && timer.is_due(start_time_ + timeout)) throw Error("--take-over needs a majority of the members");
    if (!roster_) return;
    const uint64_t generation_floor = owner_.get_sender_machine().get_wall_time();
    importer_.emplace(state_,
                      TransferRequest{executors_.get_executors(), cluster_.get_signer(), 0,
                                      owner_.context_.options.frames, cluster_.list_earlier_keys()},
                      StreamRequest{owner_.context_.options.stream_buffer_size}, *roster_);
    session_.emplace(node_.get_environment(),
                     TakeOverSession::Inputs{owner_.name_,
                                             *roster_,
                                             cluster_.get_signer(),
                                             *importer_,
                                             node_.get_address(),
                                             timeout,
                                             generation_floor,
                                             {},
                                             cluster_.list_earlier_keys(),
                                             quorum_.find_assumed_roster()},
                     timer.now);
  }

  Node& node_;
  StreamWorkload& owner_;
  Cluster& cluster_;
  VirtualExecutors executors_;
  SenderStore state_;
  std::optional<StreamImporter> importer_;
  RosterQuorum quorum_;
  const TimePoint start_time_ = node_.get_local_time();
  std::optional<Roster> roster_;
  std::optional<TakeOverSession> session_;
};

StreamWorkload::StreamWorkload(const WorkloadContext& context)
    : Workload(context, TransferKind::kStream, "stream", 1),
      branches_{context.random.draw_bytes(context.options.stream_size)} {
  for (Machine& machine : context.receivers) consumers_.emplace_back(machine, name_, branches_, take_over_offsets_);
}

std::string StreamWorkload::describe_pending_work() {
  if (is_stream_lost_) return "";
  if (has_data_to_send()) return is_blocked_by_ejection_limit() ? "" : describe_sender();
  const std::vector<MemberRecord>& records = get_deliveries().back();
  bool is_end_retained = false;
  for (MemberIndex member = 0; member < consumers_.size(); ++member) {
    if (records[member].is_ejected()) continue;
    const uint64_t data_loss_count = context_.receivers[member].get_data_loss_count();
    is_end_retained |= data_loss_count == 0;
    if (records[member].first_offset == 0 && late_members_.contains(member) &&
        late_members_[member] == data_loss_count) {
      throw Violation("verdict: member {} joined late, but counts as delivered", member);
    }
  }
  for (MemberIndex member = 0; is_end_retained && member < consumers_.size(); ++member) {
    const StreamConsumer& consumer = consumers_[member];
    if (is_omitted(get_deliveries().back()[member])) continue;
    // Without the sender or its verdict, a member has no evidence on which to skip trimmed bytes.
    const std::optional<TransferSnapshot> snapshot = find_snapshot(member);
    const bool cannot_join = snapshot && snapshot->announcement.phase == TransferPhase::kActive &&
                             context_.options.stream_spool_size <= 10 * branches_.back().size() + kMiB &&
                             (records[member].is_ejected() || context_.receivers[member].get_data_loss_count() > 0);
    if (consumer.has_finished() || cannot_join) continue;
    return fmt::format("the stream is delivered, but the reader is in state {} at offset {} on {}",
                       static_cast<int>(consumer.get_state()), consumer.get_offset(), describe_receiver(member));
  }
  return "";
}

bool StreamWorkload::is_blocked_by_ejection_limit() const {
  const SenderSession* session = get_session();
  if (!session) return false;
  uint32_t expired_count = 0;
  for (MemberIndex member = 0; member < consumers_.size(); ++member) {
    const MemberRecord& record = get_record(member);
    expired_count += record.confirmed_end < session->get_progress().release_offset &&
                     (record.is_ejected() || context_.receivers[member].get_data_loss_count() > 0);
  }
  return expired_count > context_.options.policy.max_ejected_count;
}

std::unique_ptr<FrameSink> StreamWorkload::create_sink(FileSystem& disk, const TransferIdentity& transfer) const {
  return std::make_unique<StreamSink>(disk, kDataDirectory, transfer, context_.cluster.get_verifier(),
                                      context_.options.stream_spool_size);
}

bool StreamWorkload::is_published(MemoryFileSystem& disk, const TransferIdentity&) const {
  SpoolReader reader(disk, kDataDirectory, name_, {});
  const std::optional<StoredTransfer> current = reader.load_current_transfer();
  SpoolReadOptions options{.offset = branches_.back().size(),
                           .consumer_term = current ? get_latest_term(current->announcement.value.take_overs) : 0};
  options.transfer_id = selected_transfer_id_;
  return SpoolReader(disk, kDataDirectory, name_, options).read().state == SpoolReadState::kEnded;
}

bool StreamWorkload::holds_other_branch(MemoryFileSystem& disk, const TransferIdentity& transfer) const {
  const std::optional<FrameHeader> header =
      find_last_header({disk, get_spool_directory(kDataDirectory, name_), transfer.id}, {});
  if (!header) return false;
  RunOrigin origin{latest_run_id_, kMaxOffset};
  while (origin.run_id != header->run_id && run_origins_.contains(origin.run_id))
    origin = run_origins_.at(origin.run_id);
  return origin.run_id != header->run_id || header->get_log_end() > origin.end;
}

void StreamWorkload::record_run(uint64_t run_id, const SenderStore& state, TransferId transfer_id,
                                Offset produced_end) {
  MemoryFileSystem image(get_sender_machine().file_system);  // A copy has no read errors.
  const std::optional<FrameHeader> header = find_header_before(
      {image, get_transfer_directory(state.get_directory(), transfer_id), transfer_id}, produced_end);
  run_origins_[run_id] = {header ? header->run_id : latest_run_id_, produced_end};
  latest_run_id_ = run_id;
}

SenderTransfer<SenderSource> StreamWorkload::open_transfer(SenderStore& state, const TransferRequest& request) {
  if (get_sender_machine().get_data_loss_count() > 0) spooled_offset_ = 0;  // The spool may be an older one.
  appended_offset_ = spooled_offset_ - context_.random.draw_integer(0, std::min<uint64_t>(spooled_offset_, 5000));
  is_input_closed_ = false;
  const bool has_only_failed_runs = opening_count_++ > 0 && run_origins_.empty();
  auto transfer = open_stream_transfer(state, request, {context_.options.stream_buffer_size, appended_offset_});
  // A failed start may have recorded another transfer of this name, so an offset alone is ambiguous.
  if (has_only_failed_runs && transfer.identity.name_reuse != NameReuse::kNone) {
    selected_transfer_id_ = transfer.identity.id;
    for (StreamConsumer& consumer : consumers_) consumer.select_transfer(transfer.identity.id);
  }
  record_run(request.new_transfer_id, state, transfer.identity.id, transfer.source->get_status().produced_end);
  if (is_restore_unchecked_) {
    const TransferId id = transfer.identity.id;
    restored_header_ =
        find_last_header({state.get_file_system(), get_transfer_directory(state.get_directory(), id), id}, {});
  }
  Announcement announcement;
  transfer.source->complete_announcement(announcement);
  if (!announcement.take_overs.empty())
    take_over_offsets_.try_emplace(get_latest_term(announcement.take_overs), take_over_offset_);
  return upcast_transfer(std::move(transfer));
}

TimePoint StreamWorkload::poll_source(SenderSource& source, TimePoint now) {
  const bool is_concluded = get_session() && get_session()->get_announcement().phase == TransferPhase::kConcluded;
  gate_checker_.record_release(is_concluded ? branches_.back().size() : source.get_stream_state().released_offset);
  auto& stream = static_cast<StreamSource&>(source);
  // The members have agreed. Unlike after a take-over, the producer replays the same bytes.
  if (is_restore_unchecked_) add_branch(restored_header_.value_or(FrameHeader{.kind = FrameKind::kTrailer}));
  if (appended_offset_ < produced_offset_) {
    appended_offset_ += stream.append(ByteView(branches_.back()).first(produced_offset_).subspan(appended_offset_));
  }
  if (appended_offset_ == branches_.back().size() && !std::exchange(is_input_closed_, true)) stream.finish();
  spooled_offset_ = std::max(spooled_offset_, stream.get_spooled_offset());
  record_confirmed_offset(stream);
  return stream.poll(now);
}

void StreamWorkload::record_confirmed_offset(const SenderSource& source) {
  if (const uint64_t count = count_data_losses(); std::exchange(data_loss_count_, count) != count)
    confirmed_offset_ = 0;
  std::vector<Offset> ends;
  for (NodeIndex node = 0; node < consumers_.size(); ++node) {
    if (context_.receivers[node].get_data_loss_count() == 0) ends.push_back(get_record(node).confirmed_end);
  }
  std::ranges::sort(ends, std::greater());
  const size_t median_index = consumers_.size() / 2;
  if (get_session()->get_members().size() < consumers_.size())
    confirmed_offset_ = 0;
  else if (median_index < ends.size())
    confirmed_offset_ = std::max(confirmed_offset_, source.get_content_offset(ends[median_index]));
}

uint64_t StreamWorkload::count_data_losses() const {
  uint64_t count = 0;
  for (const Machine& machine : context_.receivers) count += machine.get_data_loss_count();
  return count;
}

void StreamWorkload::run_applications() {
  run_producer();
  for (MemberIndex member = 0; member < consumers_.size(); ++member) {
    if (!context_.random.draw_boolean(0.05)) continue;
    consumers_[member].read_available_bytes();
    if (consumers_[member].has_met_gap() && produced_offset_ < branches_.back().size()) {
      late_members_[member] = context_.receivers[member].get_data_loss_count();
    }
    if (const std::optional<TransferSnapshot> snapshot = find_snapshot(member)) {
      // A take-over can abandon released bytes only after disks were lost, or with another roster.
      const bool keeps_released_bytes = count_data_losses() == 0 && !has_restored_sender_ && confirmed_offset_ > 0;
      gate_checker_.check_member(member, context_.receivers[member], snapshot->announcement.transfer,
                                 keeps_released_bytes ? &branches_.back() : nullptr);
    }
    reset_forked_member(member);
  }
  Node& node = get_sender_machine().get_node();
  if (auto* process = node.get_process<TakeOverProcess>(); process && process->finish && !node.is_paused()) {
    const Callback finish = process->finish;
    node.kill();
    finish();
  }
}

void StreamWorkload::run_producer() {
  const TimePoint now = context_.cluster.get_time();
  if (now < next_burst_time_ || produced_offset_ == branches_.back().size()) return;
  const Duration interval = context_.random.draw_duration(5ms, 1s);
  next_burst_time_ = now + interval;
  produced_offset_ = std::min<uint64_t>(produced_offset_ + context_.options.stream_rate.get_byte_count(interval) + 1,
                                        branches_.back().size());
  if (Node& node = get_sender_machine().get_node(); node.is_started()) node.schedule(now, [] {});
}

void StreamWorkload::reset_forked_member(MemberIndex member) {
  Machine& machine = context_.receivers[member];
  const std::optional<TransferSnapshot> snapshot = find_snapshot(member);
  if (!machine.can_run_applications() || !snapshot || !snapshot->replica.failure ||
      snapshot->replica.failure->reason != EjectionReason::kVersionConflict) {
    return;
  }
  MemoryFileSystem image(machine.file_system);
  const bool is_on_lost_branch = has_restored_sender_ && holds_other_branch(image, snapshot->announcement.transfer);
  if (branches_.size() == 1 || (machine.unhealthy_until == kInfinitePast && !is_on_lost_branch)) {
    throw Violation("fork: {} is on another branch", describe_receiver(member));
  }
  machine.replace_disk({});
  machine.start();
}

bool StreamWorkload::is_mid_stream() const {
  const SenderSession* session = get_session();
  return session != nullptr && session->get_progress().confirmed_end > 0 && spooled_offset_ < branches_.back().size();
}

std::optional<MemoryFileSystem> StreamWorkload::back_up_sender() const {
  return is_mid_stream() ? Workload::back_up_sender() : std::nullopt;
}

void StreamWorkload::restore_sender(const MemoryFileSystem& backup) {
  if (!is_mid_stream()) return;
  Workload::restore_sender(backup);
  needs_take_over_ = context_.random.draw_boolean(0.4);
  failure_count_at_restore_ = get_failures().size();
  is_restore_unchecked_ = has_restored_sender_ = true;
}

void StreamWorkload::destroy_sender() {
  if (!is_mid_stream()) return;
  Machine& machine = get_sender_machine();
  machine.get_node().write_log(LogLevel::kWarning, "FAULT sender destroyed");
  needs_take_over_ = true;
  machine.replace_disk({});
  change_sender_address();
  machine.start();
}

void StreamWorkload::start_sender() {
  needs_take_over_ |= failure_count_at_restore_ && get_failures().size() > *failure_count_at_restore_;
  if (!needs_take_over_) return Workload::start_sender();
  if (!get_sender_machine().start_process<TakeOverProcess>(*this)) delay_next_run(1s);
}

void StreamWorkload::abandon_stream() {
  if (std::ranges::count(context_.receivers, kInfinitePast, &Machine::unhealthy_until) > 0) {
    throw Violation("take-over: no frame was found, although a member has had no fault");
  }
  is_stream_lost_ = true;
}

Bytes& StreamWorkload::add_branch(const FrameHeader& last_header) {
  const uint64_t offset = last_header.get_content_end();
  if (offset < confirmed_offset_ && data_loss_count_ == count_data_losses()) {
    throw Violation("take-over: it continues at offset {}, but a majority had confirmed {}", offset, confirmed_offset_);
  }
  is_restore_unchecked_ = false;
  // A take-over that no majority has learned of may be undone by the next one.
  const auto imported = std::find_if(branches_.rbegin(), branches_.rend(), [&](const Bytes& branch) {
    return last_header.kind == FrameKind::kTrailer ||
           verify_frame_payload(last_header, ByteView(branch).first(offset).subspan(last_header.content_offset));
  });
  if (imported == branches_.rend()) throw Violation("take-over: the frame that ends at {} is of no branch", offset);
  return branches_.emplace_back(Bytes(*imported));
}

void StreamWorkload::finish_take_over(const FrameHeader& last_header) {
  Bytes& input = add_branch(last_header);
  needs_take_over_ = false;
  failure_count_at_restore_.reset();
  spooled_offset_ = take_over_offset_ = last_header.get_content_end();
  for (size_t index = take_over_offset_; index < input.size(); ++index)
    input[index] = static_cast<uint8_t>(branches_[0][index] + branches_.size());
}

}  // namespace treecast::sim
