#pragma once

// The inverses of the public format_json() functions, and the control socket's messages.
// The parsers throw Error for malformed input.

#include <string_view>

#include "treecast/report.h"

namespace treecast {

struct ControlRequest {
  std::string command;
  std::string member;
};

constexpr char kEmptyControlReply[] = "{}";

std::string format_json(const FailedHook& hook);
std::string format_json(const SendStatus& status);
std::string format_json(const ControlRequest& request);
std::string format_control_error(const std::string& message);

ControlRequest parse_control_request(std::string_view text);
/// Throws Error if `text` was produced by format_control_error().
void check_control_reply(std::string_view text);
ReceiverStatus parse_receiver_status(std::string_view text);
FailedHook parse_failed_hook(std::string_view text);
SendStatus parse_send_status(std::string_view text);
SendReport parse_send_report(std::string_view text);

}  // namespace treecast
