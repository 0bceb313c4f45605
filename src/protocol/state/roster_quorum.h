#pragma once

#include "protocol/state/sender_record.h"
#include "protocol/state/vote_poller.h"

namespace treecast {

/// Reads and writes a DesiredState at the members, for one run of a sender, and counts majorities in the run's roster
/// and in every roster that the record names. A vote counts only once its record has been merged.
///
/// It also changes the record's roster, by joint consensus:
///
///   read from all majorities --> propose the roster --> all majorities store the whole record --> the roster is final
class RosterQuorum {
 public:
  /// The minimum time that a read waits for the last members, if its majority may have lost its disks.
  static constexpr Duration kAbsentVoterTimeout = 5s;

  struct Inputs {
    StoredSenderRecord stored;                 ///< Its state has the kind and the name.
    std::shared_ptr<const Topology> topology;  ///< Of the whole roster.
    const Signer& signer;
    std::vector<PublicKey> earlier_keys;
    bool is_forced = false;  ///< --force-roster.
    uint8_t dscp = 0;
    /// Only called for a roster whose members are polled.
    std::function<NeighbourBudget(const Roster&)> find_neighbour_budget = [](const Roster&) {
      return NeighbourBudget();
    };
    Duration eject_after{};                  ///< See has_read_majority().
    TimePoint start_time = kInfiniteFuture;  ///< When the run's generation was chosen. The default is the first poll().
    std::optional<Signature> own_proposal;   ///< An earlier run's get_own_proposal().
  };

  RosterQuorum(Environment& environment, const Inputs& inputs);
  RosterQuorum(const RosterQuorum&) = delete;
  RosterQuorum& operator=(const RosterQuorum&) = delete;

  /// Forgets all votes. The members of `reporting`, if it is set, vote in their reports, and the others are polled.
  /// Voter indexes equal the member indexes of `reporting`, or else of the whole roster.
  void start_vote(const std::string& label, const Topology* reporting);
  /// Makes `topology` the run's roster, and starts the change to it.
  void set_roster(std::shared_ptr<const Topology> topology);
  /// Takes the next step of that change. `generation` is the run's.
  void advance_roster_change(uint64_t generation, PollTimer& timer);
  /// Adds the entries that the reporting members learn from `announcement` itself.
  void add_announcement(const Signed<Announcement>& announcement, TimePoint now);
  /// Also polls the reporting members, whose reports end with the verdict or soon after it.
  void poll_remaining_voters();
  /// Offers the record without first reading a majority.
  void start_offers() { may_offer_record_ = true; }
  /// Asks the polled voters again. See has_repeated_read().
  void repeat_read(TimePoint now);
  /// A read no longer waits for `voter`, which an operator has ejected.
  void skip_voter(MemberIndex voter) { skipped_voters_.insert_value(voter); }
  void record_votes(std::span<const Vote> votes, TimePoint now);
  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  void poll(PollTimer& timer);
  /// The time since Inputs::start_time, which spans all sessions of the sender's run.
  Duration get_run_time(TimePoint now) const { return now - std::min(start_time_, now); }

  NeighbourBudget find_neighbour_budget(const Roster& roster) const { return find_neighbour_budget_(roster); }
  const Roster& get_whole_roster() const { return topology_->roster; }
  SenderRecord& get_record() { return record_; }
  const SenderRecord& get_record() const { return record_; }
  const DesiredState& get_state() const { return record_.get_state(); }
  /// Increases whenever the record or get_votes() changes.
  uint64_t get_revision() const { return counted_revision_; }
  /// The votes that count, with voter indexes. A vote is durable only if its record has all entries of the sender's.
  const std::vector<Vote>& get_votes() const { return counted_votes_; }
  const std::vector<VotePoller::Answer>& get_answers() const { return poller_->get_answers(); }
  RangeSet find_voters(const std::function<bool(const Vote&)>& predicate) const;
  bool is_majority(const RangeSet& voters) const;
  /// During a reload, also counts in the roster of start_vote(), which the record may not name yet.
  bool is_commit_majority(const RangeSet& voters) const {
    return is_majority(voters) && voters_.is_majority(vote_roster_, voters);
  }
  bool contains_all(const RangeSet& voters) const;
  /// Names the first roster of which `voters` is no majority.
  std::string describe_shortfall(const RangeSet& voters, std::string_view purpose) const;
  /// The voters of which a record has been merged since set_roster().
  const RangeSet& get_answered_voters() const { return answered_voters_; }
  /// True once the merged records hold every entry that a majority has stored. A member without a dataset's record may
  /// have lost it, so it counts only once all members have answered or Inputs::eject_after has passed.
  bool has_read_majority(TimePoint now) const;
  /// True once a majority has answered since repeat_read().
  bool has_repeated_read() const;
  /// The members that have confirmed a stream's latest bytes, at their newest addresses. Returns nullopt while that
  /// roster is unknown. With --force-roster, or without a stream, returns the run's roster.
  std::optional<Roster> find_stream_roster() const;
  bool is_forced() const { return is_forced_; }
  /// The run's roster, if find_stream_roster() returns it only because the record names none.
  std::optional<ObjectReference> find_assumed_roster() const {
    if (is_forced_ || get_state().find_fleet_announcement() || !get_state().list_voting_rosters().empty()) return {};
    return roster_;
  }
  /// True once a majority has stored the record.
  bool is_stored_by_majority() const { return is_majority(find_voters(&Vote::is_durable)); }
  /// Identifies a reload's proposal that this sender has not made final. A later run may withdraw it, so a change of
  /// the result must be durable before the next poll().
  const std::optional<Signature>& get_own_proposal() const { return proposal_signature_; }
  bool is_roster_final() const { return !is_changing_roster_; }
  /// True while the record names another roster, which this run has yet to replace.
  bool awaits_other_roster() const { return is_changing_roster_ && required_rosters_.size() > 1; }
  /// True for at most a second after a step of the roster change, while a majority lacks it.
  bool is_writing_roster(TimePoint now) const { return now < roster_write_deadline_; }

 private:
  void restart_poller(const RangeSet& added_voters);
  /// Returns the proposal of this sender's reload, or nullptr if there is none or another entry has replaced it.
  const Decision* find_own_proposal() const;
  void propose_roster(uint64_t generation);
  void count_votes(TimePoint now);
  void exchange_records(TimePoint now);
  const Address& select_address(const RangeSet& voters) const;

  Environment& environment_;
  const std::function<NeighbourBudget(const Roster&)> find_neighbour_budget_;
  const Signer& signer_;
  const Duration eject_after_;
  TimePoint start_time_;
  SenderRecord record_;
  std::shared_ptr<const Topology> topology_;
  ObjectReference roster_;
  bool is_forced_;
  bool is_changing_roster_ = true;
  bool may_offer_record_ = false;
  std::optional<Signature> proposal_signature_;  ///< See find_own_proposal().
  TimePoint roster_write_deadline_ = kInfinitePast;

  std::string label_;
  ObjectReference vote_roster_;
  VoterList voters_;
  RangeSet polled_voters_;
  RangeSet stale_voters_;  ///< Have not answered since repeat_read().
  RangeSet skipped_voters_;
  std::optional<VotePoller> poller_;
  std::vector<Vote> votes_;  ///< Partitions the voters by their latest vote.
  RangeSet empty_voters_;    ///< Have reported a record that is empty or unconfirmed.
  uint64_t vote_revision_ = 0;

  // The results of count_votes().
  uint64_t counted_revision_ = 0;
  std::vector<ObjectReference> required_rosters_;
  std::vector<Vote> counted_votes_;
  RangeSet answered_voters_;
  TimePoint majority_time_ = kInfiniteFuture;

  uint64_t exchanged_revision_ = 0;
  uint32_t exchange_count_ = 0;
  TimePoint exchange_time_ = kInfinitePast;
  TimePoint report_deadline_ = kInfinitePast;  ///< Until then, reporting members need no offer.
};

}  // namespace treecast
