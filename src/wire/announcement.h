#pragma once

// The records that only the sender may create. Receivers store them and pass them on.

#include <string>

#include "base/address.h"
#include "base/rate.h"
#include "topology/plan.h"
#include "wire/signed.h"
#include "wire/take_over.h"

namespace treecast {

/// Random. Names one log: equal identifiers mean equal bytes at equal offsets.
using TransferId = uint64_t;

constexpr size_t kMaxLabelSize = 64;
constexpr uint32_t kMinPacketSize = 576;
constexpr uint32_t kStandardPacketSize = 1500;
constexpr uint32_t kMaxPacketSize = 65'000;

/// True for a dataset name, stream name or version label: 1 to kMaxLabelSize characters of [A-Za-z0-9._:+-],
/// the first alphanumeric. A valid label is safe as a file name.
bool is_valid_label(std::string_view label);
/// Throws UsageError, naming `parameter`, unless is_valid_label(label).
void check_label(std::string_view parameter, std::string_view label);
/// Throws UsageError unless `base` is empty or "DATASET@LABEL".
void check_stream_base(std::string_view base);

enum class TransferKind : uint8_t { kDataset, kStream, kMaxValue = kStream };

/// Whether other streams have had a stream's name, so that an offset alone may refer to one of them.
enum class NameReuse : uint8_t { kNone, kOtherBase, kSameBase, kMaxValue = kSameBase };

/// The part of an announcement that is fixed for a TransferId.
struct TransferIdentity {
  TransferId id = 0;
  TransferKind kind = TransferKind::kDataset;
  std::string name;
  std::string version;
  /// The offset of the first frame. Nonzero only in logs of release 0.1.0, which began with their roster.
  Offset log_begin = 0;
  bool has_generated_label = false;  ///< The sender chose the version label.
  std::string base;                  ///< "DATASET@LABEL", the version that a stream updates, or empty.
  NameReuse name_reuse = NameReuse::kNone;

  /// A sender's state and its reports describe `retire` as a dataset transfer without a label.
  bool is_retirement() const { return kind == TransferKind::kDataset && version.empty(); }
  /// A receiver has one current transfer for each slot name, which is safe as a file name.
  std::string get_slot_name() const;
  /// Identifies the name and the version label.
  uint64_t compute_label_hash() const;
  bool operator==(const TransferIdentity&) const = default;
  void visit_fields(auto& visit) {
    visit(Fixed{id}, kind, name, version, log_begin, has_generated_label, base, name_reuse, kRetiredField);
  }
};

enum class GroupKind : uint8_t { kNone, kMulticast, kSourceSpecificMulticast, kFanout, kMaxValue = kFanout };

struct Group {
  GroupKind kind = GroupKind::kNone;
  Address address;  ///< Unused for kFanout, where the TransferId names the group.
  uint8_t ttl = 1;

  bool is_ip_multicast() const { return kind == GroupKind::kMulticast || kind == GroupKind::kSourceSpecificMulticast; }
  bool operator==(const Group&) const = default;
  void visit_fields(auto& visit) { visit(kind, address, ttl); }
};

/// What the network needs to know of a transfer, or of a run of `doctor`.
struct Channel {
  TransferId id = 0;
  Address sender_address;
  Group group;
  uint8_t dscp = 0;

  void visit_fields(auto& visit) { visit(Fixed{id}, sender_address, group, dscp); }
};

enum class TransferPhase : uint8_t {
  kActive,
  kConcluded,  ///< The verdict: members that lack data catch up from their neighbours.
  kCancelled,  ///< Members that have not published stop.
  kMaxValue = kCancelled
};

/// Explain a difference between two datasets' checksums, or show it before all bytes are read. Zero if unknown.
struct ContentHashes {
  uint64_t layout = 0;  ///< Of the manifest without its modification times.
  uint64_t data = 0;    ///< Of the files' bytes.

  bool operator==(const ContentHashes&) const = default;
  void visit_fields(auto& visit) { visit(Fixed{layout}, Fixed{data}); }
};

enum class BindingState : uint8_t { kProposed, kCommitted, kRevoked, kMaxValue = kRevoked };

/// "This label names the contents with this checksum." See LabelElection.
struct LabelBinding {
  static constexpr std::string_view kSignatureContext = "treecast label binding 1";

  uint64_t label_hash = 0;  ///< TransferIdentity::compute_label_hash().
  BindingState state = BindingState::kProposed;
  uint64_t generation = 0;
  Digest checksum{};  ///< A revocation has all zeros unless it also bars these contents under other labels.
  ContentHashes content_hashes;
  /// Keeps what the binding that this one replaces has shown; see may_be_dropped_fleet_version().
  bool precedes_canaries = false;

  /// Also true if only modification times differ.
  bool has_contents(const Digest& other_checksum, const ContentHashes& other_hashes) const {
    return checksum == other_checksum || (content_hashes.data != 0 && content_hashes == other_hashes);
  }
  bool is_final() const { return state != BindingState::kProposed; }
  void visit_fields(auto& visit) {
    visit(Fixed{label_hash}, state, generation, checksum, content_hashes, precedes_canaries);
  }
};

/// Orders the bindings of one label by state and then by generation. A missing binding has the lowest rank.
bool outranks(const std::optional<Signed<LabelBinding>>& binding, const std::optional<Signed<LabelBinding>>& other);

constexpr uint64_t kMaxEncodedRosterSize = 64 * kMiB;

/// Names an encoded roster or DesiredState, which nodes fetch from each other.
struct ObjectReference {
  Digest digest{};
  uint64_t size = 0;  ///< Zero in an announcement of release 0.1.0.

  static ObjectReference compute(ByteView bytes);
  /// A nonzero abbreviation of the digest.
  uint64_t get_tag() const { return load_little_endian<uint64_t>(digest.data()) | 1; }
  auto operator<=>(const ObjectReference&) const = default;
  void visit_fields(auto& visit) { visit(digest, size); }
};

enum class TransferScope : uint8_t {
  kUnspecified,  ///< Signed by a release before 0.3.0.
  kPartial,      ///< The roster is the part that --only selects.
  kFleet,
  kMaxValue = kFleet
};

struct Announcement {
  static constexpr uint64_t kRevisionsPerGeneration = 4;
  static constexpr std::string_view kSignatureContext = "treecast announcement 2";
  static constexpr std::string_view kVersion1SignatureContext = "treecast announcement 1";

  TransferIdentity transfer;
  /// Increases with every run of a sender for this name, resumed or new. A higher generation fences lower ones.
  uint64_t generation = 0;
  TransferPhase phase = TransferPhase::kActive;
  Address sender_address;
  Group group;
  uint8_t dscp = 0;
  uint32_t max_packet_size = kStandardPacketSize;  ///< IP packet size. Each path uses the largest that it carries.
  uint32_t run_size = 0;                           ///< Consecutive log bytes per stripe; see compute_run_size().
  Rate max_rate = kUnlimitedRate;
  Rate max_site_rate = kUnlimitedRate;  ///< The default of ingress_rates.
  Rate catch_up_rate = kUnlimitedRate;  ///< Cap for each receiver after the verdict.
  Rate min_rate;                        ///< The rate floor; zero for none.
  uint32_t rate_window_ms = 10'000;
  std::optional<Signed<LabelBinding>> binding;  ///< Of a dataset's label, from its proposal on.
  /// These may change between generations. A MemberIndex has a meaning only within one generation.
  ObjectReference roster;
  PlanParameters plan;
  std::vector<TakeOver> take_overs;  ///< Of a stream, the latest last.
  bool is_fenced = false;            ///< A take-over has begun. Members accept no data until it announces its offset.
  std::vector<RetiredKey> retired_keys;  ///< Of a stream that was resumed under another key.
  /// The earlier sender key that signed a dataset's frames. Only a commit then authenticates their checksum.
  std::optional<PublicKey> log_key;
  TransferScope scope = TransferScope::kUnspecified;
  bool is_label_reused = false;          ///< An earlier run generated the label, so it may have been revoked since.
  bool allows_revoked = false;           ///< Members may publish contents that were revoked under another label.
  RangeSet suppliers;                    ///< Members that only serve their kept copy, in a rollback with --only.
  bool requires_label_vote = false;      ///< A generated label needs a commit too.
  uint64_t notice_floor = 0;             ///< Notices up to this sequence number are those of earlier runs.
  uint64_t verification_generation = 0;  ///< Members re-hash a kept copy once for each such value.
  Offset dropped_key_end = 0;    ///< A stream's frames below this offset have keys that retired_keys no longer lists.
  bool has_failed = false;       ///< The run of a push has ended without a delivery. Its phase stays kActive.
  Offset release_offset = 0;     ///< Of a stream, when this run announced its roster.
  EarlierStream earlier_stream;  ///< For members that have missed its take-overs.
  uint64_t final_run_id = 0;     ///< Of a concluded stream's trailer. See StreamState::released_run_id.
  /// By site, in bits per second. Zero selects max_site_rate. Empty if no site has a rate of its own.
  std::vector<uint64_t> ingress_rates;
  bool is_sender_remote = false;  ///< --only omits the sender's site, so plan.sender_site is another one.

  /// Returns a copy with the roster and the plan of `topology`.
  Announcement with_topology(const Topology& topology) const;
  /// True if every field is in its valid range.
  bool is_valid() const;
  /// Orders the announcements of one name: by generation, and then start, proposal, commit and end of the run.
  uint64_t get_revision() const;
  /// True if members may publish what the log holds.
  bool is_label_committed() const;
  bool is_fleet_wide() const { return scope == TransferScope::kFleet || transfer.kind == TransferKind::kStream; }
  bool needs_label_votes() const { return phase == TransferPhase::kActive && !is_label_committed(); }
  Channel get_channel() const { return {transfer.id, sender_address, group, dscp}; }
  /// Orders the branches of one stream: the generation of its latest fence. A run's own generation may exceed the fence
  /// of a concurrent take-over.
  uint64_t get_branch_generation() const { return is_fenced ? generation : get_fence_generation(take_overs); }
  /// DataHeader::transfer_tag. A take-over changes it, so that members ignore the data of the abandoned branch.
  uint32_t get_data_tag() const {
    return take_overs.empty() ? static_cast<uint32_t>(transfer.id) : take_overs.back().get_branch_tag();
  }
  /// Notices up to this sequence number are those of a sender that was taken over, and void.
  uint64_t get_notice_floor() const { return take_overs.empty() ? 0 : take_overs.back().generation; }
  /// The cap on the data that enters `site` from another.
  Rate get_ingress_rate(uint32_t site) const;
  Duration get_rate_window() const { return std::chrono::milliseconds(rate_window_ms); }

  bool decode_version1(ByteView bytes);
  void visit_fields(auto& visit) {
    visit(transfer, generation, phase, sender_address, group, dscp, max_packet_size, run_size, max_rate, max_site_rate,
          catch_up_rate, min_rate, rate_window_ms, binding, roster, plan, take_overs, is_fenced, retired_keys, log_key,
          scope, is_label_reused, suppliers, allows_revoked, requires_label_vote, notice_floor, verification_generation,
          dropped_key_end, has_failed, release_offset, earlier_stream, Fixed{final_run_id}, ingress_rates,
          is_sender_remote);
  }
};

enum class EjectionReason : uint8_t {
  kBelowRateFloor,
  kUnreachable,
  kNeverSeen,
  kStorageError,
  kSpoolFull,
  kDataExpired,
  kVersionConflict,  ///< The receiver holds different contents under the same version label.
  kWrongName,        ///< The roster address answers with another name.
  kOperator,
  kRemoved,       ///< The roster no longer lists the member.
  kWrongVersion,  ///< The member runs a release with another wire version.
  kOutOfScope,    ///< The member's key file excludes the name from the scope of the sender's key.
  kUnknown,       ///< A reason that only a later release knows.
  kMaxValue = kUnknown
};

constexpr char kOutOfScopeDetail[] = "its key file excludes this name from the key's scope";

/// The name used in reports, such as "below_rate_floor".
std::string_view to_string(EjectionReason reason);
/// True for the reasons of a member that was ejected because none of its reports arrived.
bool is_absence(EjectionReason reason);

/// A change of membership.
struct Notice {
  static constexpr std::string_view kSignatureContext = "treecast notice 2";
  static constexpr std::string_view kVersion1SignatureContext = "treecast notice 1";

  TransferId transfer_id = 0;
  std::string member_name;
  uint64_t sequence_number = 0;          ///< Increases within a transfer, from 1. The member's highest notice holds.
  std::optional<EjectionReason> reason;  ///< nullopt readmits the member.
  Offset durable_offset = 0;             ///< The member's confirmed log offset at the decision.
  std::string detail;
  uint64_t generation = 0;         ///< For kRemoved: the first one without the member.
  std::optional<Address> address;  ///< For kRemoved: the member's last one.
  bool is_deselection = false;     ///< For kRemoved: the roster still lists the member, but --only omits it.
  bool is_replacement = false;     ///< For kRemoved: the member has joined from another address.

  /// True for a notice of an earlier run, unless it is a removal. A run repeats the ejections that still hold.
  bool is_void_under(const Announcement& announcement) const {
    return sequence_number <= announcement.get_notice_floor() ||
           (sequence_number <= announcement.notice_floor && reason != EjectionReason::kRemoved);
  }
  bool decode_version1(ByteView bytes);
  void visit_fields(auto& visit) {
    visit(Fixed{transfer_id}, member_name, sequence_number, reason, durable_offset, detail, generation, address,
          is_deselection, is_replacement);
  }
};

}  // namespace treecast
