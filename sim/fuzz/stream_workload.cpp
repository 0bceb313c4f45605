#include "sim/fuzz/stream_workload.h"

#include <utility>

#include "sim/fuzz/violation.h"
#include "storage/stream/stream_sink.h"
#include "storage/stream/stream_transfer.h"

namespace treecast::sim {

StreamWorkload::StreamWorkload(const WorkloadContext& context)
    : Workload(context, TransferKind::kStream, "stream", 1),
      input_(context.random.draw_bytes(context.options.stream_size)),
      readers_(context.receivers.size()) {}

std::string StreamWorkload::describe_pending_work() {
  if (has_data_to_send()) return is_blocked_by_ejection_limit() ? "" : describe_sender();
  std::vector<bool> is_confirmed;
  for (MemberIndex member = 0; member < readers_.size(); ++member) {
    is_confirmed.push_back(!get_deliveries().back()[member].is_ejected() &&
                           context_.receivers[member].get_data_loss_count() == 0);
  }
  // The other members can catch up only from a spool that is too large to be trimmed.
  const bool is_retained = context_.options.stream_spool_size > 10 * input_.size() + kMiB &&
                           std::count(is_confirmed.begin(), is_confirmed.end(), true) > 0;
  for (MemberIndex member = 0; member < readers_.size(); ++member) {
    const Reader& reader = readers_[member];
    if (reader.state == SpoolReadState::kEnded || !(is_retained || is_confirmed[member])) continue;
    return fmt::format("the stream is delivered, but the reader is in state {} at offset {} on {}",
                       static_cast<int>(reader.state), reader.offset, describe_receiver(member));
  }
  return "";
}

bool StreamWorkload::is_blocked_by_ejection_limit() const {
  const SenderSession* session = get_session();
  if (!session) return false;
  uint32_t expired_count = 0;
  for (MemberIndex member = 0; member < readers_.size(); ++member) {
    const MemberRecord& record = session->get_members()[member];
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
  return SpoolReader(disk, kDataDirectory, name_, {input_.size()}).read().state == SpoolReadState::kEnded;
}

SenderTransfer<SenderSource> StreamWorkload::open_transfer(SenderStore& state, const TransferRequest& request) {
  if (get_sender_machine().get_data_loss_count() > 0) spooled_offset_ = 0;  // The spool may be an older one.
  appended_offset_ = spooled_offset_ - context_.random.draw_integer(0, std::min<uint64_t>(spooled_offset_, 5000));
  is_input_closed_ = false;
  auto transfer = open_stream_transfer(state, request, {context_.options.stream_buffer_size, appended_offset_});
  return {transfer.identity, transfer.is_resumed, std::move(transfer.source), std::move(transfer.journal)};
}

TimePoint StreamWorkload::poll_source(SenderSource& source, TimePoint now) {
  auto& stream = static_cast<StreamSource&>(source);
  if (appended_offset_ < produced_offset_) {
    appended_offset_ += stream.append(ByteView(input_).first(produced_offset_).subspan(appended_offset_));
  }
  if (appended_offset_ == input_.size() && !std::exchange(is_input_closed_, true)) stream.finish();
  spooled_offset_ = std::max(spooled_offset_, stream.get_spooled_offset());
  return stream.poll(now);
}

void StreamWorkload::run_applications() {
  run_producer();
  for (MemberIndex member = 0; member < readers_.size(); ++member) {
    if (context_.random.draw_boolean(0.05)) run_reader(member);
  }
}

void StreamWorkload::run_producer() {
  const TimePoint now = context_.cluster.get_time();
  if (now < next_burst_time_ || produced_offset_ == input_.size()) return;
  const Duration interval = context_.random.draw_duration(5ms, 1s);
  next_burst_time_ = now + interval;
  produced_offset_ =
      std::min<uint64_t>(produced_offset_ + context_.options.stream_rate.get_byte_count(interval) + 1, input_.size());
  if (Node& node = get_sender_machine().get_node(); node.is_started()) node.schedule(now, [] {});
}

void StreamWorkload::run_reader(MemberIndex member) {
  Reader& reader = readers_[member];
  Machine& machine = context_.receivers[member];
  if (!machine.can_run_applications()) return;
  // Segments that are fetched again after a data loss need a reader too, even if it had reached the end before.
  if (std::exchange(reader.data_loss_count, machine.get_data_loss_count()) != machine.get_data_loss_count() &&
      reader.state == SpoolReadState::kEnded) {
    reader.state = SpoolReadState::kNoData;
    reader.spool.reset();
  }
  if (reader.state == SpoolReadState::kEnded) return;
  const bool has_lost_power =
      std::exchange(reader.power_cut_count, machine.get_power_cut_count()) != machine.get_power_cut_count();
  try {
    if (!reader.spool || has_lost_power || reader.state == SpoolReadState::kEjected) {
      // After a data loss, the receiver fetches segments again that the reader has already passed.
      const SpoolReadOptions options{.offset = reader.offset,
                                     .marks_skipped_as_read = machine.get_data_loss_count() > 0};
      reader.spool = std::make_unique<SpoolReader>(machine.file_system, kDataDirectory, name_, options);
    }
    do {
      const SpoolReadResult result = reader.spool->read();
      // After a power cut inside the sync of a read mark, read() would never have returned.
      if (!machine.can_run_applications()) return;
      if (!as_text(input_).substr(reader.offset).starts_with(as_text(result.data))) {
        throw Violation("reader: member {} read wrong bytes at offset {}", member, reader.offset);
      }
      reader.offset += result.data.size();
      reader.state = result.state;
    } while (reader.state == SpoolReadState::kData);
  } catch (const Error& error) {
    if (machine.get_data_loss_count() == 0) throw Violation("reader: member {} failed: {}", member, error.what());
    machine.get_node().write_log(LogLevel::kDebug, error.what());
    reader.spool.reset();
  }
  const bool is_cut_off = reader.state == SpoolReadState::kTrimmed || reader.state == SpoolReadState::kReplaced ||
                          (reader.state == SpoolReadState::kDamaged && machine.get_data_loss_count() == 0);
  if (is_cut_off || (reader.state == SpoolReadState::kEnded && reader.offset != input_.size())) {
    throw Violation("reader: member {} stopped in state {} at offset {}", member, static_cast<int>(reader.state),
                    reader.offset);
  }
}

}  // namespace treecast::sim
