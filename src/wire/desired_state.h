#pragma once

// The desired-state record of a dataset or stream. docs/desired-state.md explains it.

#include "wire/announcement.h"

namespace treecast {

enum class DecisionKind : uint8_t {
  kProposedRoster,  ///< Majorities are counted in `roster` as well.
  kRoster,          ///< `roster` replaces all rosters of lower generations.
  kRetirement,      ///< The members of `roster` remove the versions of lower generations.
  kMaxValue = kRetirement
};

struct Decision {
  static constexpr std::string_view kSignatureContext = "treecast decision 2";
  /// Release 0.2.0 signed a retirement as an announcement without a version label.
  static constexpr std::string_view kVersion1SignatureContext = Announcement::kSignatureContext;

  std::string slot_name;
  DecisionKind kind = DecisionKind::kProposedRoster;
  uint64_t generation = 0;
  ObjectReference roster;
  PlanParameters plan;           ///< Lets a member share the Topology of its transfer.
  bool is_withdrawable = false;  ///< A reload's proposal, which only its proposer may make final.
  /// A retirement of release 0.2.0, even if it was signed again. That release's later versions have no generation.
  bool is_from_version1 = false;

  bool decode_version1(ByteView bytes);
  void visit_fields(auto& visit) {
    visit(slot_name, kind, generation, roster, plan, is_withdrawable, is_from_version1);
  }
};

struct LabelEntry : Signed<LabelBinding> {
  std::string label;  ///< Unsigned; LabelBinding::label_hash authenticates it.

  bool is_revocation() const { return value.state == BindingState::kRevoked; }
  bool operator==(const LabelEntry& other) const { return signature == other.signature; }
  void visit_fields(auto& visit) { visit(bytes, signature, format, label); }
};

/// The last announcement of a cancelled push.
struct Cancellation : Signed<Announcement> {};

/// The first step of `revoke`. While it is open, no run that would make the label the fleet's version succeeds.
struct RevocationProposal {
  static constexpr std::string_view kSignatureContext = "treecast revocation proposal 1";

  std::string slot_name;
  std::string label;
  uint64_t generation = 0;
  bool is_abandoned = false;  ///< That run of `revoke` has ended without a revocation.

  void visit_fields(auto& visit) { visit(slot_name, label, generation, is_abandoned); }
};

/// The notices of a run of `revoke` or `retire`, which has no transfer to carry them.
struct EjectionList {
  static constexpr std::string_view kSignatureContext = "treecast ejection list 1";

  struct Entry {
    uint64_t name_hash = 0;  ///< NameHash::whole_name of the member's name in the roster.
    EjectionReason reason = EjectionReason::kUnknown;

    void visit_fields(auto& visit) { visit(Fixed{name_hash}, reason); }
  };

  std::string slot_name;
  std::string label;  ///< Empty for `retire`.
  uint64_t generation = 0;
  std::vector<Entry> entries;

  void visit_fields(auto& visit) { visit(slot_name, label, generation, entries); }
};

/// The ejections of a sender that has standbys, which its successor keeps. See EjectionRecorder.
struct LeaderEjections {
  static constexpr std::string_view kSignatureContext = "treecast leader ejections 1";

  struct Entry {
    std::string member_name;
    EjectionReason reason = EjectionReason::kUnknown;
    Offset durable_offset = 0;  ///< See Notice.

    bool operator==(const Entry&) const = default;
    void visit_fields(auto& visit) { visit(member_name, reason, durable_offset); }
  };

  std::string slot_name;
  std::string label;           ///< Of a dataset.
  TransferId transfer_id = 0;  ///< Of a stream.
  uint64_t generation = 0;
  uint64_t sequence_number = 0;  ///< Orders the lists of one generation.
  std::vector<Entry> entries;

  void visit_fields(auto& visit) { visit(slot_name, label, Fixed{transfer_id}, generation, sequence_number, entries); }
};

/// A set of entries, each signed by a sender. Merging takes the union and drops the entries that others replace, so its
/// result depends on neither order nor repetition. Each list is sorted, the newest entry first.
struct DesiredState {
  static constexpr size_t kMaxCancellationCount = 16;
  /// Members keep older bindings in their LabelRegister. Revocations have no limit.
  static constexpr size_t kMaxBindingCount = 64;

  TransferKind kind = TransferKind::kDataset;
  std::string name;
  /// A dataset's concluded canaries, followed by its fleet-wide version. A stream's latest announcement.
  std::vector<Signed<Announcement>> announcements;
  std::vector<Signed<Decision>> decisions;
  std::vector<LabelEntry> labels;
  std::vector<Cancellation> cancellations;
  bool is_unconfirmed = false;  ///< Set only in a member's stored copy; see Vote::is_unconfirmed.
  /// Only in a member's stored record: encoded records with the entries of keys that it no longer trusts.
  std::vector<Bytes> untrusted_records;
  /// Only in a member's stored record: the label of the fleet-wide version, even if no entry is marked as such. Has
  /// several while a roster that decides between them is unknown.
  std::vector<std::string> fleet_labels;
  std::vector<Signed<RevocationProposal>> revocation_proposals;  ///< Until their label is revoked.
  std::vector<Signed<EjectionList>> ejection_lists;  ///< The latest, until the next fleet-wide verdict or retirement.
  std::vector<Signed<LeaderEjections>> leader_ejections;  ///< The latest.

  /// Returns the entries that `announcement` implies, which may be none.
  static DesiredState from_announcement(const Signed<Announcement>& announcement);

  /// The entries of `other` must be authentic.
  void merge(const DesiredState& other);
  /// Returns the entries of `other` that this record neither has nor replaces, whichever key has signed them.
  DesiredState find_missing_entries(DesiredState other) const;
  /// Removes the entries of other names, and those that `verifier` does not accept.
  void remove_invalid_entries(const Verifier& verifier);

  bool empty() const {
    return announcements.empty() && decisions.empty() && labels.empty() && cancellations.empty() &&
           revocation_proposals.empty() && ejection_lists.empty() && leader_ejections.empty();
  }
  std::string get_slot_name() const { return TransferIdentity{.kind = kind, .name = name}.get_slot_name(); }
  const Announcement* find_fleet_announcement() const;
  const Signed<Decision>* find_retirement() const;
  /// The roster decision of the highest generation.
  const Decision* find_latest_roster() const;
  /// The rosters in each of which a majority is counted.
  std::vector<ObjectReference> list_voting_rosters() const;
  bool is_revoked(const std::string& label) const;
  bool has_open_revocation_proposal(const std::string& label) const;
  /// A dataset's announcements of lower generations are superseded for every member.
  uint64_t get_min_generation() const;
  /// True if the label of `announcement` was revoked, or was committed to other contents later.
  bool is_withdrawn(const Announcement& announcement) const;
  /// Returns the cancellation of the unfinished run `announcement`, or of a later run of its label, or nullptr.
  const Cancellation* find_cancellation(const Announcement& announcement) const;
  /// Returns the list of this stream, or of the label of this dataset, or nullptr.
  const LeaderEjections* find_leader_ejections(const TransferIdentity& transfer) const;

  void visit_fields(auto& visit) {
    visit(kind, name, announcements, decisions, labels, cancellations, is_unconfirmed, untrusted_records, fleet_labels,
          revocation_proposals, ejection_lists, leader_ejections);
  }
};

}  // namespace treecast
