#include "runtime/json_codec.h"

#include <nlohmann/json.hpp>

#include "runtime/report_signature.h"
#include "treecast/doctor.h"
#include "treecast/error.h"
#include "treecast/inventory.h"

template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& document, const std::optional<T>& value) { document = value ? json(*value) : json(); }
  static void from_json(const json& document, std::optional<T>& value) {
    value = document.is_null() ? std::nullopt : std::optional(document.get<T>());
  }
};

namespace treecast {

using nlohmann::json;

NLOHMANN_JSON_SERIALIZE_ENUM(SendResult, {{SendResult::kFailed, "failed"},
                                          {SendResult::kDelivered, "delivered"},
                                          {SendResult::kDeliveredWithEjections, "delivered_with_ejections"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamGap, begin_offset, end_offset)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StreamProgress, transfer_id, sender_offset, sender_offset_age_s,
                                                released_offset, lag_s, gap)
// A status that an earlier release stored lacks the later fields, which get their defaults.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TransferStatus, kind, name, version, state, durable_offset,
                                                reused_bytes, parents, children, ejection_reason, detail,
                                                relayed_stripes, rate_bps, limit_cause, lagging, base, cancelled,
                                                generation, partial, will_retry, stream)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FailedHook, dataset, version, detail, will_rerun)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(WithdrawalEjection, name, operation, version, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(AuditStatus, state, finished_at_s, due_at_s, damage_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ReceiverStatus, name, running, transfers, warnings, counters,
                                                failed_hooks, withdrawal_ejections, rehashing, audit)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemberStatus, name, site, rack, state, confirmed_offset, completion_s,
                                                ejection_reason, conditions, address, silent_s, first_offset)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamBuffer, used_bytes, total_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FinishTimes, half_s, ninety_s, all_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TimelinePhase, name, start_s, finish)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SiteInterval, rate_bps, ingress_bps, cause)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SiteTimeline, name, member_count, finish, rate_bps, ingress_bytes,
                                                cause, limit_s, intervals)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LastMember, name, site, rack, finish_s, ejection_reason, cause, limit_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Timeline, phases, cause, limit_s, interval_s, sites, last_members,
                                                descriptions)

static void to_json(json& document, const SendLimit& limit) {
  document = {{"cause", limit.cause}, {"description", describe_limit_cause(limit.cause)}, {"member", limit.member}};
}
static void from_json(const json& document, SendLimit& limit) {
  document.at("cause").get_to(limit.cause);
  document.at("member").get_to(limit.member);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SendStatus, kind, name, version, state, running, elapsed_s, bytes,
                                                sent_offset, confirmed_offset, spooled_offset, rate_bps, limit,
                                                member_count, joined_count, complete_count, ejected_count, slowest,
                                                racks_in_relay, members, counters, sent_rate_bps, remaining_s, buffer,
                                                finished_at, error, operation, generation, cancelled, timeline)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReportedFile, path, bytes, sha256)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReportedEjection, name, reason, detail, durable_offset, notice_acknowledged)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RepairOrigins, sender_repair_bytes, head_repair_bytes, head_relay_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReportedLateJoin, name, first_offset)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReportedReceipt, name, public_key, signature)
// format_json() and parse_send_report() add `files` and `signature`.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SendReport, result, error, kind, dataset, version, bytes, checksum,
                                                started_at, finished_at, duration_s, delivered, ejected, unconfirmed,
                                                completion_s, conditions, repair_origins, counters, operation,
                                                not_selected, joined_late, base, removed, forced_roster,
                                                missed_previous_end, leader, receipts, timeline)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SendEvent, time, event, dataset, version, member, reason, elapsed_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VersionInventory, version, checksum, gate_open)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DatasetInventory, name, current, checksum, gate_open, versions, transfer_version,
                                   transfer_state, transfer_generation, transfer_partial, fleet_version,
                                   fleet_generation, predecessor_generation, predecessor_partial)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StreamInventory, name, state, durable_offset, base, generation, gap, lag_s,
                                   lag_bytes, lagging, ended_bases)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyInventory, public_key, scope)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberInventory, name, address, site, rack, reachable, error, software_version,
                                   datasets, streams, retired_datasets, audit, keys, capabilities)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FleetInventory, duration_s, members)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DoctorFinding, problem, detail)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberDiagnosis, name, address, site, rack, findings, software_version, round_trip_s,
                                   path_mtu, receives_multicast, receive_buffer_bytes, free_bytes, disk_rate_bps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DoctorReport, software_version, mtu, has_group, duration_s, members, remedies)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ControlRequest, command, member)

namespace {

struct ReportDocument {
  SendReport report;
};

void from_json(const json& document, ReportDocument& result) {
  document.get_to(result.report);
  result.report.files = document.value("files", std::vector<ReportedFile>());
  result.report.signature = document.value("signature", "");
}

std::string format_document(const json& document) {
  return document.dump(-1, ' ', false, json::error_handler_t::replace);
}

template <typename T>
T parse_document(std::string_view text, const char* required_field = nullptr) {
  try {
    const json document = json::parse(text);
    if (required_field != nullptr) static_cast<void>(document.at(required_field));
    return document.get<T>();
  } catch (const json::exception& error) {
    throw Error(error.what());
  }
}

/// Refuses a document of another type, such as an error reply, for which every field would get its default.
template <typename T>
T parse_status(std::string_view text) {
  T status = parse_document<T>(text);
  if (status.name.empty()) throw Error("expected a status, but got " + std::string(text.substr(0, 200)));
  return status;
}

}  // namespace

std::string to_string(SendResult result) { return json(result).get<std::string>(); }

std::string format_json(const ReceiverStatus& status) { return format_document(status); }
std::string format_json(const FailedHook& hook) { return format_document(hook); }
std::string format_json(const SendStatus& status) { return format_document(status); }
std::string format_json(const std::vector<SendStatus>& statuses) { return format_document({{"transfers", statuses}}); }
std::string format_json(const SendEvent& event) { return format_document(event); }
std::string format_json(const FleetInventory& inventory) { return format_document(inventory); }
std::string format_json(const DoctorReport& report) { return format_document(report); }
std::string format_json(const ControlRequest& request) { return format_document(request); }
std::string format_control_error(const std::string& message) { return format_document({{"error", message}}); }

ControlRequest parse_control_request(std::string_view text) { return parse_document<ControlRequest>(text); }
ReceiverStatus parse_receiver_status(std::string_view text) { return parse_status<ReceiverStatus>(text); }
FailedHook parse_failed_hook(std::string_view text) { return parse_document<FailedHook>(text); }
SendStatus parse_send_status(std::string_view text) { return parse_status<SendStatus>(text); }
SendReport parse_send_report(std::string_view text) {
  ReportDocument document = parse_document<ReportDocument>(text, "result");
  return std::move(document.report);
}

// A document of millions of files would take ten times the memory of its text.
std::string format_json(const SendReport& report) {
  std::string text = format_document(report);
  constexpr size_t kMaxAttributeSize = 128;
  size_t size = text.size() + 2 * kMaxAttributeSize;
  for (const ReportedFile& file : report.files) size += file.path.size() + kMaxAttributeSize;
  text.reserve(size);
  text.pop_back();
  text += R"(,"files":[)";
  for (const ReportedFile& file : report.files) {
    if (&file != &report.files.front()) text += ',';
    text += format_document(file);
  }
  text += "]}";
  if (!report.signature.empty()) append_signature_field(text, report.signature);
  return text;
}

void check_control_reply(std::string_view text) {
  const auto reply = parse_document<std::map<std::string, std::string>>(text);
  if (reply.contains("error")) throw Error(reply.at("error"));
}

}  // namespace treecast
