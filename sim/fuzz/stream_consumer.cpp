#include "sim/fuzz/stream_consumer.h"

#include <utility>

#include "sim/fuzz/violation.h"

namespace treecast::sim {

void StreamConsumer::read_available_bytes() {
  if (machine_.reader_absence_count > 0) return spool_.reset();
  if (!machine_.can_run_readers()) return;
  const bool has_lost_power =
      std::exchange(power_cut_count_, machine_.get_power_cut_count()) != machine_.get_power_cut_count();
  try {
    if (!spool_ || has_lost_power || state_ == SpoolReadState::kEjected || state_ == SpoolReadState::kEnded) {
      // After a data loss, the receiver fetches segments again that the reader has already passed.
      spool_options_ = {
          .offset = offset_, .marks_skipped_as_read = machine_.get_data_loss_count() > 0, .consumer_term = term_};
      spool_options_.transfer_id = transfer_id_;
      spool_ = std::make_unique<SpoolReader>(machine_.file_system, kDataDirectory, stream_name_, spool_options_);
    }
    // After a power cut inside the sync of a read mark, read() would never have returned.
    for (SpoolReadResult result = spool_->read(); machine_.can_run_readers(); result = spool_->read()) {
      state_ = result.state;
      if (state_ != SpoolReadState::kData) return handle_stop(result);
      check_data(result.data);
      term_ = get_latest_term(spool_->get_take_overs());
    }
  } catch (const Error& error) {
    const bool names_unreadable_record =
        machine_.has_unreadable_record() &&
        std::string_view(error.what()).find(machine_.get_unreadable_path().native()) != std::string_view::npos;
    if (machine_.get_data_loss_count() == 0 && !names_unreadable_record) {
      throw Violation("reader: member {} failed: {}", machine_.get_node().get_index(), error.what());
    }
    machine_.get_node().write_log(LogLevel::kDebug, error.what());
    spool_.reset();
  }
}

void StreamConsumer::check_data(ByteView data) {
  for (size_t index = 0; index < branches_.size(); ++index) {
    if (!as_text(branches_[index]).substr(offset_).starts_with(as_text(data)) || !continues_into(index)) continue;
    branch_index_ = index;
    offset_ += data.size();
    return;
  }
  throw Violation("reader: member {} read wrong bytes at offset {}", machine_.get_node().get_index(), offset_);
}

void StreamConsumer::handle_stop(const SpoolReadResult& result) {
  if (state_ == SpoolReadState::kUnknownBranch) {
    if (!has_missed_take_over(result.resume_offset)) {
      throw Violation("reader: member {} refuses offset {} of term {}, but no later take-over is at offset {}",
                      machine_.get_node().get_index(), spool_options_.offset, spool_options_.consumer_term,
                      result.resume_offset);
    }
    spool_.reset();
    offset_ = result.resume_offset;
    return;
  }
  const bool is_interrupted = state_ == SpoolReadState::kTrimmed || state_ == SpoolReadState::kAbandoned;
  const std::vector<SpoolFiles> spools = list_spools(machine_.file_system, spool_->get_watch_directory());
  const bool was_trimmed_unread =
      state_ == SpoolReadState::kTrimmed && spools.at(0).load_checkpoint().first_offset <= offset_;
  const bool has_left_lost_branch =
      state_ == SpoolReadState::kTrimmed && std::exchange(machine_.was_on_lost_branch, false);
  if (state_ == SpoolReadState::kReplaced || was_trimmed_unread ||
      (is_interrupted && machine_.unhealthy_until == kInfinitePast && !has_left_lost_branch) ||
      (state_ == SpoolReadState::kDamaged && machine_.get_data_loss_count() == 0 &&
       !machine_.has_failed_segment_read()) ||
      (state_ == SpoolReadState::kEnded && offset_ != branches_.back().size())) {
    throw Violation("reader: member {} stopped in state {} at offset {}", machine_.get_node().get_index(),
                    static_cast<int>(state_), offset_);
  }
  if (!is_interrupted) return;
  if (state_ == SpoolReadState::kTrimmed) term_ = get_latest_term(spool_->get_take_overs());
  spool_.reset();
  if (state_ == SpoolReadState::kAbandoned) {
    offset_ = std::min(offset_, result.resume_offset);
    return;
  }
  offset_ = result.resume_offset;
  branch_index_.reset();
  gap_data_loss_count_ = machine_.get_data_loss_count();
}

bool StreamConsumer::has_missed_take_over(uint64_t offset) const {
  return offset < spool_options_.offset &&
         std::any_of(take_over_offsets_.upper_bound(spool_options_.consumer_term), take_over_offsets_.end(),
                     [&](const auto& entry) { return entry.second == offset; });
}

bool StreamConsumer::continues_into(size_t branch_index) const {
  return !branch_index_ ||
         as_text(branches_[branch_index]).starts_with(as_text(branches_[*branch_index_]).substr(0, offset_));
}

}  // namespace treecast::sim
