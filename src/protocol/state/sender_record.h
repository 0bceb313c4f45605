#pragma once

#include "protocol/state/digest_fetcher.h"
#include "protocol/state/state_copy.h"

namespace treecast {

/// What a sender keeps of a DesiredState between its runs.
struct StoredSenderRecord {
  DesiredState state;
  std::vector<Bytes> encoded_rosters;
  PublicKey key{};                                          ///< Has signed every entry of `state`.
  std::vector<Signed<Announcement>> earlier_announcements;  ///< Of earlier keys, until `key` has a fleet-wide one.

  void visit_fields(auto& visit) { visit(state, encoded_rosters, key, earlier_announcements); }
};

/// A sender's copy of a DesiredState, with the rosters that it names and the members' records that it has merged.
/// Entries of an earlier key are signed again, so that revocations and rosters survive a key rotation.
class SenderRecord {
 public:
  SenderRecord(Environment& environment, const Signer& signer, std::vector<PublicKey> earlier_keys,
               const StoredSenderRecord& stored);

  void set_dscp(uint8_t dscp) { copy_.dscp = dscp; }
  uint8_t get_dscp() const { return copy_.dscp; }
  /// The current key, followed by the earlier ones.
  const std::vector<PublicKey>& get_trusted_keys() const { return trusted_keys_; }
  void add_entries(const DesiredState& entries);
  void add_decision(DecisionKind kind, uint64_t generation, const ObjectReference& roster, const PlanParameters& plan);
  ObjectReference add_roster(const Bytes& encoded_roster);
  /// Fetches a member's record unless it is merged, and the missing rosters that the record names.
  void fetch_record(const ObjectReference& reference, const Address& address, TimePoint now);
  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  void poll(PollTimer& timer);
  bool is_fetching() const { return !fetcher_.is_idle(); }
  void send_offer(const Address& address) const { copy_.send_offer(address); }

  const DesiredState& get_state() const { return copy_.get_state(); }
  /// The announcement of a dataset's fleet-wide version, even if an earlier key or release has signed it, or nullptr.
  const Announcement* find_fleet_version() const;
  /// Increases whenever the results of the other functions change.
  uint64_t get_revision() const { return revision_; }
  /// Returns nullptr unless that record has been merged.
  const DesiredState* find_merged_record(const ObjectReference& reference) const;
  std::optional<Roster> find_roster(const ObjectReference& reference) const;
  /// The voting rosters, and those of a stream's latest sender, of a retirement and of the entries that
  /// find_fleet_entry() compares.
  std::vector<ObjectReference> list_needed_rosters() const;
  StoredSenderRecord build_stored_record() const;

 private:
  /// Adds `entries`, which are authentic but may have the signature of an earlier key.
  void import_entries(const DesiredState& entries);
  DesiredState sign_with_current_key(DesiredState entries) const;

  Environment& environment_;
  const Signer& signer_;
  std::vector<PublicKey> trusted_keys_;
  StateCopy copy_;
  DesiredState earlier_;  ///< Has only StoredSenderRecord::earlier_announcements.
  DigestFetcher fetcher_;
  std::map<ObjectReference, DesiredState> merged_records_{{ObjectReference(), DesiredState()}};
  std::map<ObjectReference, Bytes> encoded_rosters_;
  uint64_t revision_ = 1;
};

}  // namespace treecast
