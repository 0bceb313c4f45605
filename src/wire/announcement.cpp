#include "wire/announcement.h"

#include <fmt/format.h>
#include <algorithm>
#include "crypto/sha256.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr uint32_t kMaxRunSize = 16 * kMiB;

bool is_alphanumeric(char character) {
  return (character >= '0' && character <= '9') || (character >= 'a' && character <= 'z') ||
         (character >= 'A' && character <= 'Z');
}

bool is_valid_cap(Rate rate) { return !rate.is_zero() && rate <= kUnlimitedRate; }

}  // namespace

bool is_valid_label(std::string_view label) {
  return !label.empty() && label.size() <= kMaxLabelSize && is_alphanumeric(label.front()) &&
         std::all_of(label.begin(), label.end(), [](char character) {
           return is_alphanumeric(character) || std::string_view("._:+-").find(character) != std::string_view::npos;
         });
}

void check_label(std::string_view parameter, std::string_view label) {
  if (is_valid_label(label)) return;
  throw UsageError(
      fmt::format("invalid {} {:?}: expected 1 to {} characters of [A-Za-z0-9._:+-], the first alphanumeric", parameter,
                  label, kMaxLabelSize));
}

std::string TransferIdentity::get_slot_name() const {
  return (kind == TransferKind::kDataset ? "dataset-" : "stream-") + name;
}

uint64_t TransferIdentity::compute_label_hash() const {
  return load_little_endian<uint64_t>(compute_sha256(as_bytes(name + "/" + version)).data());
}

bool outranks(const std::optional<Signed<LabelBinding>>& binding, const std::optional<Signed<LabelBinding>>& other) {
  return binding && (!other || std::pair(binding->value.state, binding->value.generation) >
                                   std::pair(other->value.state, other->value.generation));
}

uint64_t Announcement::get_revision() const {
  const uint64_t binding_step = binding ? 1 + uint64_t{binding->value.is_final()} : 0;
  return generation * kRevisionsPerGeneration + (phase == TransferPhase::kActive && !has_failed ? binding_step : 3);
}

bool Announcement::is_label_committed() const {
  return transfer.kind != TransferKind::kDataset ||
         (transfer.has_generated_label && !requires_label_vote && !is_label_reused && !log_key) ||
         phase == TransferPhase::kConcluded || (binding && binding->value.is_final());
}

ObjectReference ObjectReference::compute(ByteView encoded_roster) {
  return {compute_sha256(encoded_roster), encoded_roster.size()};
}

Announcement Announcement::with_topology(const Topology& topology) const {
  Announcement announcement = *this;
  announcement.roster = ObjectReference::compute(topology.encoded_roster);
  announcement.plan = topology.parameters;
  return announcement;
}

void check_stream_base(std::string_view base) {
  if (base.empty()) return;
  const size_t separator = base.find('@');
  if (separator == std::string_view::npos)
    throw UsageError(fmt::format("invalid --base {:?}: expected DATASET@LABEL", base));
  check_label("--base dataset", base.substr(0, separator));
  check_label("--base label", base.substr(separator + 1));
}

Rate Announcement::get_ingress_rate(uint32_t site) const {
  return site < ingress_rates.size() && ingress_rates[site] > 0 ? Rate{ingress_rates[site]} : max_site_rate;
}

bool Announcement::is_valid() const {
  const bool has_valid_labels =
      is_valid_label(transfer.name) &&
      (is_valid_label(transfer.version) || (transfer.kind == TransferKind::kStream && transfer.version.empty()));
  return has_valid_labels && plan.stripe_count >= 1 && plan.stripe_count <= kMaxStripeCount &&
         roster.size <= kMaxEncodedRosterSize && transfer.log_begin < kMaxOffset && generation < kMaxOffset &&
         max_packet_size >= kMinPacketSize && max_packet_size <= kMaxPacketSize && run_size >= 1 &&
         run_size <= kMaxRunSize && is_valid_cap(max_rate) && is_valid_cap(max_site_rate) &&
         is_valid_cap(catch_up_rate) && min_rate <= kUnlimitedRate && ingress_rates.size() <= kMaxSiteCount &&
         std::ranges::all_of(ingress_rates, [](uint64_t rate) { return Rate{rate} <= kUnlimitedRate; });
}

std::string_view to_string(EjectionReason reason) {
  constexpr std::array kNames{"below_rate_floor", "unreachable",      "never_seen", "storage_error", "spool_full",
                              "data_expired",     "version_conflict", "wrong_name", "operator",      "removed",
                              "wrong_version",    "out_of_scope",     "unknown"};
  static_assert(kNames.size() == static_cast<size_t>(EjectionReason::kMaxValue) + 1);
  return kNames.at(static_cast<size_t>(reason));
}

bool is_absence(EjectionReason reason) {
  return reason == EjectionReason::kUnreachable || reason == EjectionReason::kNeverSeen ||
         reason == EjectionReason::kWrongVersion;
}

}  // namespace treecast
