#include "runtime/naming.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

namespace treecast {

std::string get_kind_name(TransferKind kind) { return kind == TransferKind::kDataset ? "dataset" : "stream"; }

std::string get_member_name(const Roster& roster, MemberIndex member) {
  return member == kSenderIndex ? "(sender)" : roster.members.at(member).name;
}

std::optional<std::string> get_reason_name(std::optional<EjectionReason> reason) {
  return reason ? std::optional<std::string>(to_string(*reason)) : std::nullopt;
}

std::string format_timestamp(std::chrono::system_clock::time_point time) {
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(time), time.time_since_epoch() % 1s / 1ms);
}

std::string format_digest(const Digest& digest) { return fmt::format("{:02x}", fmt::join(digest, "")); }

}  // namespace treecast
