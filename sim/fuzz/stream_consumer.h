#pragma once

#include "sim/fuzz/machine.h"
#include "storage/stream/spool_reader.h"

namespace treecast::sim {

/// A reader at one receiver. It resumes at its offset, or at the one that an error names, and checks every byte.
class StreamConsumer {
 public:
  /// `branches` has the producer's input before the first take-over, and after each one.
  /// `take_over_offsets` has the content offset of each take-over, by term.
  StreamConsumer(Machine& machine, std::string stream_name, const std::vector<Bytes>& branches,
                 const std::map<uint64_t, uint64_t>& take_over_offsets)
      : machine_(machine),
        stream_name_(std::move(stream_name)),
        branches_(branches),
        take_over_offsets_(take_over_offsets) {}

  /// Passes `transfer_id` from now on, as with `tail --transfer`.
  void select_transfer(TransferId transfer_id) { transfer_id_ = transfer_id; }
  /// Throws Violation.
  void read_available_bytes();

  uint64_t get_offset() const { return offset_; }
  SpoolReadState get_state() const { return state_; }
  bool has_finished() const { return state_ == SpoolReadState::kEnded && continues_into(branches_.size() - 1); }
  /// True if the receiver's present disk lacked bytes that this reader needed.
  bool has_met_gap() const { return gap_data_loss_count_ == machine_.get_data_loss_count(); }

 private:
  void check_data(ByteView data);
  void handle_stop(const SpoolReadResult& result);
  /// True if a take-over at `offset` is later than the reader's term, and precedes the offset at which it resumed.
  bool has_missed_take_over(uint64_t offset) const;
  /// True if the bytes that were read are also those of this branch.
  bool continues_into(size_t branch_index) const;

  Machine& machine_;
  std::string stream_name_;
  const std::vector<Bytes>& branches_;
  const std::map<uint64_t, uint64_t>& take_over_offsets_;
  std::unique_ptr<SpoolReader> spool_;
  SpoolReadOptions spool_options_;  ///< With which spool_ was opened.
  std::optional<TransferId> transfer_id_;
  uint64_t offset_ = 0;
  uint64_t term_ = 0;                   ///< See SpoolReadOptions::consumer_term.
  std::optional<size_t> branch_index_;  ///< Of the bytes that were read since the last gap.
  uint64_t power_cut_count_ = 0;
  std::optional<uint64_t> gap_data_loss_count_;
  SpoolReadState state_ = SpoolReadState::kNotBegun;
};

}  // namespace treecast::sim
