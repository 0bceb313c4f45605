#include "runtime/report_signature.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/hex.h"
#include "crypto/sha256.h"
#include "protocol/identity/receipts.h"

namespace treecast {
namespace {

constexpr std::string_view kSignatureContext = "treecast report 1";

std::string format_ending(const std::string& signature) {
  return R"(,"signature":)" + nlohmann::json(signature).dump() + "}";
}

bool is_receipt_valid(const SendReport& report, const ReportedReceipt& receipt) {
  ReceiptStatement statement{report.dataset, report.version, {}, receipt.name};
  PublicKey public_key{};
  Signature signature{};
  return parse_hex(report.checksum.value_or(""), statement.checksum) && parse_hex(receipt.public_key, public_key) &&
         parse_hex(receipt.signature.value_or(""), signature) && statement.verify(public_key, signature);
}

}  // namespace

void append_signature_field(std::string& text, const std::string& signature) {
  text.pop_back();
  text += format_ending(signature);
}

std::string sign_report(SendReport& report, const Signer& signer) {
  report.signature.clear();
  std::string text = format_json(report);
  report.signature = format_hex(signer.sign(kSignatureContext, compute_sha256(as_bytes(text).first(text.size() - 1))));
  append_signature_field(text, report.signature);
  return text;
}

std::optional<std::string> find_report_defect(std::string_view text, const SendReport& report,
                                              const Verifier& verifier) {
  if (report.signature.empty()) return "it has no signature: it was edited, or written by a release before 0.5.0";
  text = text.substr(0, text.find_last_not_of("\r\n") + 1);
  const std::string ending = format_ending(report.signature);
  Signature signature{};
  if (!text.ends_with(ending) || !parse_hex(report.signature, signature) ||
      !verifier.with_name(report.dataset)
           .verify(kSignatureContext, compute_sha256(as_bytes(text).first(text.size() - ending.size())), signature)) {
    return "its signature is wrong: it was edited, or --key lacks its sender's key";
  }
  for (const ReportedReceipt& receipt : report.receipts) {
    if (receipt.signature && !is_receipt_valid(report, receipt))
      return fmt::format("the receipt of {:?} is not signed with that member's key", receipt.name);
  }
  return std::nullopt;
}

}  // namespace treecast
