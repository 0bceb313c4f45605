#pragma once

// A report's last field, `signature`, covers the SHA-256 of all bytes of the JSON text before that field. A later
// release thus verifies it without knowing which fields the signer had.

#include "crypto/signature.h"
#include "treecast/report.h"

namespace treecast {

/// Sets report.signature, and returns format_json(report).
std::string sign_report(SendReport& report, const Signer& signer);

/// Returns why `text`, which parses as `report`, is not as a sender of `verifier` has signed it, or has a false
/// receipt.
std::optional<std::string> find_report_defect(std::string_view text, const SendReport& report,
                                              const Verifier& verifier);

/// Adds the field to the JSON `text` of a report.
void append_signature_field(std::string& text, const std::string& signature);

}  // namespace treecast
