#pragma once

// Conversions between internal values and the text of the public API.

#include "wire/announcement.h"

namespace treecast {

/// "dataset" or "stream".
std::string get_kind_name(TransferKind kind);

/// Returns "(sender)" for kSenderIndex.
std::string get_member_name(const Roster& roster, MemberIndex member);

std::optional<std::string> get_reason_name(std::optional<EjectionReason> reason);

/// RFC 3339 in UTC, with milliseconds.
std::string format_timestamp(std::chrono::system_clock::time_point time);

/// Lower-case hexadecimal, as sha256sum prints it.
std::string format_digest(const Digest& digest);

}  // namespace treecast
