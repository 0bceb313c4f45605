#pragma once

// What a subtree tells the sender. Heads merge their children's summaries with their own, in stripe 0.

#include <tuple>

#include "crypto/mac.h"
#include "wire/announcement.h"
#include "wire/time_account.h"

namespace treecast {

/// "Every member in `members` has verified and durably stored the log below `durable_end`."
struct Claim {
  RangeSet members;
  Offset durable_end = 0;
  /// The lowest sender epoch under which any of the members made the claim.
  uint64_t epoch = 0;
  /// If set, the members have also published the whole log, with this checksum.
  std::optional<Digest> published_digest;
  /// The sender run that produced the stream frame that ends at `durable_end`, or 0 if there is none or it is unknown.
  uint64_t run_id = 0;
  uint64_t first_offset = 0;  ///< With `mac`: that of the members' Registration, which has no MAC.
  /// Set if the members have host keys: the aggregate of their MACs for the sender. No head can change such a claim.
  std::optional<Mac> mac;

  void visit_fields(auto& visit) { visit(members, durable_end, epoch, published_digest, run_id, first_offset, mac); }
};

/// A receiver takes a new random incarnation whenever it may hold less than it has claimed. It makes no claim until
/// the sender has acknowledged that incarnation.
struct Registration {
  MemberIndex member = 0;
  uint64_t incarnation = 0;
  uint64_t first_offset = 0;  ///< The content offset at which it joined a stream late. Its claims cover no byte below.
  /// If not empty, a head registers all these members, of which `member` is the first. See RegistrationBundler.
  /// An Admission omits them.
  RangeSet bundled_members;

  using Key = std::tuple<MemberIndex, uint64_t, uint64_t>;
  Key get_key() const { return {member, incarnation, first_offset}; }
  RangeSet get_members() const {
    return bundled_members.empty() ? RangeSet{Range::from_value(member)} : bundled_members;
  }
  bool operator==(const Registration&) const = default;
  void visit_fields(auto& visit) { visit(member, Fixed{incarnation}, first_offset, bundled_members); }
};

constexpr size_t kMaxDetailSize = 160;

/// Shortens `detail` to kMaxDetailSize bytes by removing its middle: an error ends with a file's name and the cause.
std::string abbreviate_detail(std::string detail);

/// A reason to eject a member, observed by the member or by its parent. Only the sender ejects.
struct Fault {
  MemberIndex member = 0;
  EjectionReason reason = EjectionReason::kStorageError;
  std::string detail;  ///< At most kMaxDetailSize bytes, not necessarily valid UTF-8.

  void visit_fields(auto& visit) { visit(member, reason, detail); }
};

enum class RateLimitCause : uint8_t {
  kProbing,   ///< No limit found yet; the rate is rising.
  kQueueing,  ///< A link or the receiver's CPU is saturated.
  kLoss,
  kStorage,   ///< The receiver's hashing or disk.
  kUpstream,  ///< The receiver's parents deliver too slowly.
  kMaxRate,   ///< This and the following causes arise at the sender only.
  kMinRate,
  kSource,
  kBufferFull,
  kNoFeedback,
  kSpoolWindow,  ///< Stream spools are full of unreleased data. Also arises at a receiver.
  kMajority,     ///< Publication waits for a majority of the roster to accept the label.
  kLocalNetwork,
  kSpoolUnread,  ///< A stream spool is full of data that no reader has read. Also arises at a receiver.
  kMaxSiteRate,
  kUnknown,  ///< A cause that only a later release knows.
  kMaxValue = kUnknown
};

constexpr bool is_rate_cap(RateLimitCause cause) {
  return cause == RateLimitCause::kMaxRate || cause == RateLimitCause::kMaxSiteRate;
}
/// The name used in status output, such as "max_rate".
std::string_view to_string(RateLimitCause cause);

/// `member_count` members can receive at `rate` or somewhat more.
struct RateBucket {
  Rate rate;
  uint32_t member_count = 0;
  MemberIndex slowest_member = 0;
  RateLimitCause cause = RateLimitCause::kProbing;

  void visit_fields(auto& visit) { visit(rate, member_count, slowest_member, cause); }
};

/// The stream spools of `member_count` members can hold `size` bytes above the release point, or more.
struct SpoolWindowBucket {
  uint64_t size = 0;
  uint32_t member_count = 0;

  void visit_fields(auto& visit) { visit(size, member_count); }
};

/// Returns the bucket of the member at `quantile` of those in `buckets`, which is ascending and not empty.
const auto& find_quantile(const auto& buckets, double quantile) {
  uint64_t member_count = 0;
  for (const auto& bucket : buckets) member_count += bucket.member_count;
  auto rank = static_cast<uint64_t>(static_cast<double>(member_count) * quantile);
  for (const auto& bucket : buckets) {
    if (rank < bucket.member_count) return bucket;
    rank -= bucket.member_count;
  }
  return buckets.back();
}

/// Advisory figures. Release and the verdict never depend on them.
struct SubtreeStatistics {
  std::vector<RateBucket> rates;                 ///< Ascending.
  std::vector<SpoolWindowBucket> spool_windows;  ///< Ascending.
  uint32_t min_packet_size = kMaxPacketSize;
  uint32_t baseless_member_count = 0;  ///< Members that hold no chunks of another version.
  uint64_t repair_bytes_sent = 0;
  uint64_t relay_bytes_sent = 0;
  bool is_budget_limited = false;  ///< A member waits for its site's ingress rate.

  void visit_fields(auto& visit) {
    visit(rates, spool_windows, min_packet_size, baseless_member_count, repair_bytes_sent, relay_bytes_sent,
          is_budget_limited);
  }
};

enum class Condition : uint8_t {
  kNoGroupData,      ///< A group is configured, but the member receives nothing from it.
  kLagging,          ///< The member is slower than the sender and catches up at its own rate.
  kSmallPackets,     ///< A path to the member carries less than the transfer's packet size.
  kDuplicateName,    ///< A host at another address also uses the member's name.
  kAwaitingRelease,  ///< The member's stream spool is full of unreleased data.
  kSpoolUnread,      ///< The member's stream spool is full of data that no reader has read.
  kUnknown,          ///< A condition that only a later release knows.
  kMaxValue = kUnknown
};

/// The name used in status output, such as "no_group_data".
std::string_view to_string(Condition condition);

struct ConditionSet {
  RangeSet members;
  Condition condition = Condition::kNoGroupData;

  void visit_fields(auto& visit) { visit(members, condition); }
};

/// What each of `members` holds: its desired-state record, and its durable binding of the run's label.
struct Vote {
  RangeSet members;
  ObjectReference state;
  bool is_durable = false;                      ///< The record is stored and has taken effect.
  bool has_label_vote = false;                  ///< False if the members abstain, or the label needs no vote.
  std::optional<Digest> checksum;               ///< Unset if the label is free.
  std::optional<Signed<LabelBinding>> binding;  ///< The highest in rank that the members hold. Not yet verified.
  bool is_unconfirmed = false;                  ///< The members started without a record, so they may have lost one.
  std::optional<Mac> mac;                       ///< As in a Claim.

  /// Votes with equal keys can be merged.
  auto get_key() const { return std::tuple(state, is_durable, has_label_vote, checksum, is_unconfirmed); }
  void visit_fields(auto& visit) {
    visit(members, state, is_durable, has_label_vote, checksum, binding, is_unconfirmed, mac);
  }
};

/// A keyed member's signature of a ReceiptStatement, from its publication of a dataset until the sender acknowledges
/// it.
struct Receipt {
  MemberIndex member = 0;
  Signature signature{};

  auto operator<=>(const Receipt&) const = default;
  void visit_fields(auto& visit) { visit(member, signature); }
};

struct Summary {
  std::optional<SubtreeStatistics> statistics;  ///< Present in the first datagram of a summary.
  std::vector<Claim> claims;
  std::vector<Registration> registrations;
  std::vector<Fault> faults;
  std::vector<ConditionSet> conditions;
  std::vector<Vote> votes;  ///< Those without a MAC have distinct keys.
  std::vector<Receipt> receipts;
  std::vector<MemberAccount> member_accounts;
  std::vector<SiteAccount> site_accounts;  ///< Not merged: see AccountReader.

  void visit_fields(auto& visit) {
    visit(statistics, claims, registrations, faults, conditions, votes, receipts, member_accounts, site_accounts);
  }
};

}  // namespace treecast
