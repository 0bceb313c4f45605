#pragma once

#include "base/check.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// A receiver's own claim, and its vote.
///
///   start, or damage found --> registering (new incarnation) --admission--> claiming
class Claimant {
 public:
  Claimant(const TransferContext& context, const Vote& state_vote)
      : context_(context), state_vote_(state_vote), incarnation_(context.environment.generate_random()) {}

  /// Call after raising context.sender.epoch to the admission's. Returns true if it admits this receiver.
  bool handle_admission(const Admission& admission) {
    const auto& registrations = admission.registrations;
    const Registration own{context_.self, incarnation_, first_offset_};
    if (is_admitted_ || std::find(registrations.begin(), registrations.end(), own) == registrations.end()) return false;
    is_admitted_ = true;
    return true;
  }

  bool is_admitted() const { return is_admitted_; }

  /// Call at every poll. Returns true if the sender should learn of the change at once.
  bool update(const ReplicaStatus& status) {
    TREECAST_CHECK(status.is_open || (status.durable_end == 0 && !status.published_digest));
    const bool has_regressed = status.durable_end < durable_end_ || status.first_offset != first_offset_ ||
                               (published_digest_ && !status.published_digest);
    const bool has_published = !published_digest_ && status.published_digest;
    if (has_regressed) {
      incarnation_ = context_.environment.generate_random();
      is_admitted_ = false;
    }
    first_offset_ = status.first_offset;
    durable_end_ = status.durable_end;
    run_id_ = status.durable_run_id;
    published_digest_ = status.published_digest;
    return update_vote(status.label) || has_regressed || has_published;
  }

  /// A vote is true for any incarnation, so it needs no admission.
  void add_vote(Summary& summary) const {
    Vote& vote = summary.votes.emplace_back(state_vote_);
    vote.members = {Range::from_value(context_.self)};
    if (context_.get_announcement().needs_label_votes()) add_label_vote(vote, label_);
  }

  /// Appends the claim or the registration.
  void add_to_summary(Summary& summary) const {
    if (is_admitted_) {
      summary.claims.push_back(
          {{Range::from_value(context_.self)}, durable_end_, context_.sender.epoch, published_digest_, run_id_});
    } else {
      summary.registrations.push_back({context_.self, incarnation_, first_offset_});
    }
  }

 private:
  bool update_vote(const std::optional<LabelState>& label) {
    const bool has_new_state = state_vote_.is_durable && durable_state_ != state_vote_.state;
    if (has_new_state) durable_state_ = state_vote_.state;
    const bool has_new_label = context_.get_announcement().needs_label_votes() &&
                               (label_ && label ? label_->checksum != label->checksum : label_ || label);
    if (has_new_label) label_ = label;
    return has_new_state || has_new_label;
  }

  const TransferContext& context_;
  const Vote& state_vote_;
  ObjectReference durable_state_;
  uint64_t incarnation_;
  bool is_admitted_ = false;
  uint64_t first_offset_ = 0;
  Offset durable_end_ = 0;
  uint64_t run_id_ = 0;
  std::optional<Digest> published_digest_;
  std::optional<LabelState> label_;
};

}  // namespace treecast
