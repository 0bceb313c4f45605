#include "cli/status_text.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/units.h"
#include "treecast/logging.h"

namespace treecast {
namespace {

std::string format_title(const std::string& kind, const std::string& name, const std::string& version) {
  return fmt::format("{} {}{}", kind, name, version.empty() ? "" : " version " + version);
}

std::string describe_limit(const SendLimit& limit) {
  return "limited by " + describe_limit_cause(limit.cause) + (limit.member ? " at " + escape_text(*limit.member) : "");
}

std::string format_member_counts(const SendStatus& status) {
  const bool shows_joined = status.kind == "stream" || status.complete_count == 0;
  return fmt::format("{}/{} {}{}", shows_joined ? status.joined_count : status.complete_count, status.member_count,
                     shows_joined ? "joined" : "complete",
                     status.ejected_count > 0 ? fmt::format(", {} ejected", status.ejected_count) : "");
}

std::string format_byte_counts(const CounterValues& counters) {
  const uint64_t reused_bytes = counters.at("reused_bytes");
  return format_size(counters.at("data_bytes_sent")) + " sent" +
         (reused_bytes > 0 ? ", " + format_size(reused_bytes) + " reused" : "");
}

/// Names the slowest member if it is further behind the sender than the delay of a confirmation explains.
std::optional<std::string> format_lag(const SendStatus& status) {
  const uint64_t lag_size = status.sent_offset - std::min(status.confirmed_offset, status.sent_offset);
  if (status.slowest.empty() || lag_size <= Rate{status.sent_rate_bps}.get_byte_count(5s)) return std::nullopt;
  return fmt::format("{} is {} behind", escape_text(status.slowest.front()), format_size(lag_size));
}

std::string format_slowest_members(const SendStatus& status) {
  std::vector<std::string> entries;
  for (const std::string& name : status.slowest) {
    const auto member = std::ranges::find(status.members, name, &MemberStatus::name);
    if (member == status.members.end()) continue;
    const std::string position = member->state == "not_seen" ? "not seen" : format_size(member->confirmed_offset);
    entries.push_back(fmt::format("{} ({})", name, position));
  }
  return format_names(entries);
}

std::string format_transfer(const TransferStatus& transfer) {
  std::string text = fmt::format("{}: {}, {} durable\n", format_title(transfer.kind, transfer.name, transfer.version),
                                 transfer.state, format_size(transfer.durable_offset));
  if (transfer.base) text += "  base: " + escape_text(*transfer.base) + "\n";
  if (const std::optional<StreamGap> gap = transfer.stream ? transfer.stream->gap : std::nullopt)
    text += fmt::format("  gap: from offset {} to {}\n", gap->begin_offset, gap->end_offset);
  if (transfer.ejection_reason) text += "  ejection reason: " + *transfer.ejection_reason + "\n";
  if (!transfer.detail.empty()) text += "  " + escape_text(transfer.detail) + "\n";
  if (transfer.state != "receiving") return text;
  return text + fmt::format("  {}, {}{}; {} stripes by relay\n  parents: {}\n  children: {}\n",
                            format_rate({transfer.rate_bps}), describe_limit({transfer.limit_cause}),
                            transfer.lagging ? ", catching up" : "", transfer.relayed_stripes,
                            format_names(transfer.parents), format_names(transfer.children));
}

std::string format_audit(const ReceiverStatus& status) {
  const AuditStatus& audit = status.audit;
  const auto format_time = [](uint64_t time_s) {
    return fmt::format("{:%F %R} UTC", fmt::gmtime(static_cast<time_t>(time_s)));
  };
  std::string text = "audit: " + (status.rehashing ? "hashing the versions again" : escape_text(audit.state));
  if (audit.due_at_s) text += ", next at " + format_time(*audit.due_at_s);
  if (audit.finished_at_s) text += ", last finished at " + format_time(*audit.finished_at_s);
  if (audit.damage_count > 0) text += fmt::format(", has found {} damaged version(s)", audit.damage_count);
  return text + "\n";
}

}  // namespace

std::string format_names(std::span<const std::string> names) {
  constexpr size_t kMaxListedCount = 10;
  if (names.empty()) return "none";
  const size_t listed_count = std::min(names.size(), kMaxListedCount);
  const std::string text = escape_text(fmt::to_string(fmt::join(names.first(listed_count), ", ")));
  return listed_count == names.size() ? text : fmt::format("{} and {} more", text, names.size() - listed_count);
}

std::string format_progress(const SendStatus& status) {
  std::vector<std::string> parts;
  const bool is_stream = status.kind == "stream";
  const uint64_t remaining_bytes = status.bytes - std::min(status.sent_offset, status.bytes);
  if (is_stream) {
    parts.push_back(
        fmt::format("{} spooled, {} confirmed", format_size(status.bytes), format_size(status.confirmed_offset)));
  } else {
    const uint64_t percentage = status.bytes == 0 ? 100 : status.sent_offset * 100 / status.bytes;
    parts.push_back(fmt::format("{}% of {}", percentage, format_size(status.bytes)));
  }
  if (status.buffer && !status.finished_at) {
    parts.push_back(fmt::format("buffer {} of {}", format_size(status.buffer->used_bytes),
                                format_size(status.buffer->total_bytes)));
  }
  const bool is_transmitting = status.state == "sending" && (is_stream || remaining_bytes > 0);
  if (is_transmitting) parts.push_back(format_rate({status.sent_rate_bps}));
  if (is_transmitting && status.remaining_s) {
    const int64_t seconds = std::llround(std::ceil(*status.remaining_s));
    parts.push_back(fmt::format("ETA {}:{:02}", seconds / 60, seconds % 60));
  }
  parts.push_back(format_member_counts(status));
  if (!is_stream) parts.push_back(format_byte_counts(status.counters));
  if (status.state == "sending" && status.limit.cause == "majority") {
    parts.push_back(describe_limit_cause(status.limit.cause));
  } else if (is_transmitting) {
    parts.push_back(describe_limit(status.limit));
    if (const auto lag = format_lag(status)) parts.push_back(*lag);
  } else if (status.state == "sending" && !status.slowest.empty()) {
    parts.push_back("waiting for " + escape_text(status.slowest.front()));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string format_status_text(const SendStatus& status) {
  std::string text = fmt::format("{}: {}\n", format_title(status.kind, status.name, status.version), status.state);
  if (status.member_count > 0) text += "  " + format_progress(status) + "\n";
  if (status.spooled_offset) text += fmt::format("  spooled offset: {}\n", *status.spooled_offset);
  if (!status.slowest.empty()) text += "  slowest: " + format_slowest_members(status) + "\n";
  if (!status.racks_in_relay.empty()) text += "  racks in relay: " + format_names(status.racks_in_relay) + "\n";
  std::map<std::string, std::vector<std::string>> groups;
  for (const MemberStatus& member : status.members) {
    if (member.ejection_reason) groups["ejected as " + *member.ejection_reason].push_back(member.name);
    for (const std::string& condition : member.conditions) groups[condition].push_back(member.name);
  }
  for (const auto& [label, names] : groups) text += fmt::format("  {}: {}\n", label, format_names(names));
  return text;
}

std::string format_status_text(const ReceiverStatus& status) {
  std::string text = fmt::format("receiver {}: {}\n", escape_text(status.name),
                                 status.running ? "running" : "not running; showing the stored state");
  for (const std::string& warning : status.warnings) text += "warning: " + escape_text(warning) + "\n";
  for (const WithdrawalEjection& ejection : status.withdrawal_ejections) {
    text += escape_text(fmt::format("ejected from `{}` of dataset {}{}: {}", ejection.operation, ejection.name,
                                    ejection.version.empty() ? "" : " version " + ejection.version, ejection.reason)) +
            "\n";
  }
  for (const FailedHook& hook : status.failed_hooks) {
    text += fmt::format("warning: the hook of {} {}{}\n", format_title("dataset", hook.dataset, hook.version),
                        escape_text(hook.detail), hook.will_rerun ? "; it will run again" : "");
  }
  for (const TransferStatus& transfer : status.transfers) text += format_transfer(transfer);
  return text + (status.transfers.empty() ? "no transfers\n" : format_audit(status));
}

std::string format_result_line(const SendReport& report) {
  if (report.leader) {
    return fmt::format("{}: {}, by the leader at {}, whose report lists the members\n", to_string(report.result),
                       format_title(report.kind, report.dataset, report.version), *report.leader);
  }
  return fmt::format(
      "{}: {}, {} to {} of {} members in {} ({}){}\n", to_string(report.result),
      format_title(report.kind, report.dataset, report.version),
      report.operation == "revoke"   ? "revocation"
      : report.operation == "retire" ? "retirement"
                                     : format_size(report.bytes),
      report.delivered.size(),
      report.delivered.size() + report.joined_late.size() + report.ejected.size() + report.unconfirmed.size(),
      format_duration(from_seconds(report.duration_s)), format_byte_counts(report.counters),
      report.checksum && report.kind == "dataset" ? ", checksum " + *report.checksum : "");
}

std::string format_problems(const SendReport& report) {
  std::map<std::string, std::vector<std::string>> groups = report.conditions;
  for (const ReportedEjection& member : report.ejected) groups["ejected as " + member.reason].push_back(member.name);
  for (const ReportedLateJoin& member : report.joined_late) groups["joined late"].push_back(member.name);
  if (!report.missed_previous_end.empty()) groups["missed the previous stream's end"] = report.missed_previous_end;
  if (!report.unconfirmed.empty() && !report.leader) groups["unconfirmed"] = report.unconfirmed;
  std::string text;
  for (const auto& [label, names] : groups) text += fmt::format("{}: {}\n", label, format_names(names));
  return report.error ? text + "treecast: " + escape_text(*report.error) + "\n" : text;
}

}  // namespace treecast
