#pragma once

#include <deque>

#include "protocol/receiver/receiver_name.h"
#include "protocol/state/digest_fetcher.h"
#include "protocol/state/majority_reader.h"
#include "protocol/state/neighbour_read.h"
#include "protocol/state/state_copy.h"
#include "protocol/state/state_store.h"
#include "protocol/transfer_context.h"

namespace treecast {

/// A member's entry in an EjectionList.
struct WithdrawalNotice {
  std::string dataset;
  std::string label;  ///< Empty for `retire`.
  uint64_t generation = 0;
  EjectionReason reason = EjectionReason::kUnknown;

  const char* get_operation() const { return label.empty() ? "retire" : "revoke"; }
  bool operator==(const WithdrawalNotice&) const = default;
};

/// A member's copy of one DesiredState. Exchanges it with the member's neighbours, keeps the rosters that it names,
/// and has it applied to the disk and stored.
class StateFollower {
 public:
  struct Inputs {
    Environment& environment;
    ReceiverName& name;
    const Verifier& verifier;
    StateStore& store;
  };

  StateFollower(const Inputs& inputs, DesiredState stored);
  StateFollower(const StateFollower&) = delete;
  StateFollower& operator=(const StateFollower&) = delete;

  /// `announcement` must be verified.
  void add_announcement(const Signed<Announcement>& announcement);
  /// Merges the authentic entries of an encoded record that a follower has fetched. It fetches no roster.
  void merge_record(const Bytes& record);
  /// Keeps revocations, which outlive their key. Restores the announcements and decisions whose key is trusted again.
  void remove_untrusted_entries();
  void handle_offer(const StateOffer& offer, const Address& source_address, TimePoint now);
  /// See MajorityReader::handle_message().
  void handle_read_message(const Message& message, const Address& source_address, TimePoint now);
  /// Returns the encoded record or roster with this digest, or nullptr.
  const Bytes* find_object(const ObjectId& object) const;
  void send_offer(const Address& address) const { copy_.send_offer(address); }
  /// Returns true if the results of the functions below may have changed.
  bool poll(Duration offer_interval, PollTimer& timer);
  /// Completes `goal` with the record's labels and generations, applies it and stores the record.
  void save_state(VersionGoal goal);
  /// Starts or continues a refresh, which reads the neighbours' records and then those of a majority. It includes the
  /// neighbours in the roster of `transfer` unless that is null. Returns true once it has ended, and its result is
  /// applied.
  bool poll_refresh(const TransferContext* transfer, PollTimer& timer);
  void stop_refresh();
  /// Asks for a refresh on behalf of a follower, which repeats the call until get_refreshed_time() suffices.
  void request_refresh(TimePoint now) { refresh_request_time_ = now; }
  /// Returns true while it needs the refresh to continue.
  bool poll_requested_refresh(PollTimer& timer);
  /// When the latest requested refresh that has ended began.
  TimePoint get_refreshed_time() const { return refreshed_time_; }
  /// True while Vote::is_unconfirmed is set, and a refresh in the recorded roster could clear it.
  bool needs_confirmation() const { return copy_.is_unconfirmed && find_refresh_roster().has_value(); }
  /// Clears Vote::is_unconfirmed.
  void confirm_record() {
    if (std::exchange(copy_.is_unconfirmed, false)) request_save();
  }

  const DesiredState& get_state() const { return copy_.get_state(); }
  bool has_roster(const ObjectReference& roster) const;
  /// Returns nullptr unless has_roster().
  std::shared_ptr<const Topology> find_topology(const ObjectReference& roster) const;
  /// True until the rosters that the record names are looked up.
  bool is_loading() const { return is_loading_; }
  /// Returns nullopt while the roster is unknown, and if it lacks this member.
  std::optional<MemberIndex> find_own_index(const ObjectReference& roster) const;
  /// Requires has_roster(). The result has the stripes of `plan`, which may be that of another roster.
  std::shared_ptr<const Topology> build_topology(const ObjectReference& roster, const PlanParameters& plan) const;
  /// See treecast::find_fleet_entry().
  const Signed<Announcement>* find_fleet_entry() const;
  /// Returns the fleet-wide version of a key that is no longer trusted, unless a trusted entry replaces it, or nullptr.
  const Announcement* find_untrusted_fleet_version() const;
  /// Returns the latest retirement, even of a key that is no longer trusted, or nullptr if a version has followed it.
  const Signed<Decision>* find_final_retirement() const;
  /// Unset until the first save_state() has finished.
  const std::optional<StoredVersions>& get_stored_versions() const { return stored_versions_; }
  /// True once, if the record or a roster has changed or a retry is due, and no save is pending.
  bool take_save_request() { return !is_saving_ && !is_loading_ && std::exchange(needs_save_, false); }
  void request_save() { needs_save_ = has_changed_ = true; }
  const std::optional<WithdrawalNotice>& get_notice() const { return notice_; }
  /// Has no members and no label.
  Vote get_vote() const;

 private:
  struct KnownRoster {
    Announcement announcement;  ///< Names the roster and its plan.
    std::shared_ptr<const TopologyLoad> load;
    std::optional<MemberIndex> self;
  };

  /// Returns the recorded roster, unless it is unknown or lacks this member.
  std::optional<ReadRoster> find_refresh_roster() const;
  /// Forgets which records are merged, so that they are fetched again.
  void clear_merged_records();
  /// Returns the trusted announcements and decisions of `entries`, and adds the others to untrusted_records_.
  DesiredState separate_untrusted_entries(DesiredState entries);
  /// See DesiredState::fleet_labels.
  std::vector<std::string> list_fleet_labels() const;
  bool has_all_rosters() const;
  bool is_merged(const ObjectReference& reference) const;
  void record_change(const ObjectReference& previous);
  void record_merged(const ObjectReference& reference);
  /// Asks for the difference from the known roster that is closest in size.
  void fetch_roster(const ObjectReference& reference, TimePoint now);
  void accept_object(const FetchedObject& object);
  void finish_loading();
  void update_notice();

  const Inputs inputs_;
  std::vector<Bytes> untrusted_records_;  ///< See DesiredState.
  DesiredState untrusted_entries_;        ///< The union of those.
  StateCopy copy_;
  StateCopy unverified_;  ///< The rejected entries of the merged records. See ReadResult.
  DigestFetcher fetcher_{inputs_.environment};
  std::deque<ObjectReference> merged_references_;  ///< Recent records that have nothing new for this member.
  std::map<ObjectReference, KnownRoster> rosters_;
  /// Enter the record only with their rosters, because every sender must count a majority in those.
  DesiredState pending_proposals_;
  std::optional<Address> roster_supplier_;
  bool is_loading_ = false;

  std::vector<Address> neighbours_;
  size_t next_neighbour_index_ = inputs_.environment.generate_random();
  size_t urgent_offer_count_ = 3;  ///< A member that starts asks several neighbours, because some may be down.
  TimePoint offer_time_ = kInfinitePast;
  std::optional<NeighbourRead> refresh_;
  TimePoint refresh_start_time_;
  TimePoint refresh_request_time_ = kInfinitePast;
  TimePoint refreshed_time_ = kInfinitePast;
  MajorityReader reader_;

  std::optional<WithdrawalNotice> notice_;
  bool has_changed_ = true;
  bool needs_save_ = true;
  bool is_saving_ = false;
  ObjectReference durable_reference_;
  std::vector<Signature> applied_labels_;
  std::optional<StoredVersions> stored_versions_;
  TimePoint retry_time_ = kInfinitePast;
};

}  // namespace treecast
