#pragma once

#include "base/tagged_codec.h"
#include "crypto/signature.h"

namespace treecast {

enum class SignedFormat : uint8_t {
  kTagged,
  kVersion1,  ///< Signed by release 0.1.0 and found on a disk; see wire/version1.h.
  kMaxValue = kVersion1
};

/// A record with the sender's signature. Nodes store and forward the bytes that were signed, so fields that they do
/// not know stay intact.
template <typename T>
struct Signed {
  T value;  ///< Decoded from `bytes`. Never modify it.
  Bytes bytes;
  Signature signature{};
  SignedFormat format = SignedFormat::kTagged;

  static Signed create(T record, const Signer& signer) {
    Bytes encoded = encode_tagged(record);
    const Signature record_signature = signer.sign(T::kSignatureContext, encoded);
    return {std::move(record), std::move(encoded), record_signature};
  }
  [[nodiscard]] bool verify(const Verifier& verifier) const {
    if constexpr (kHasVersion1) {
      if (format == SignedFormat::kVersion1) return verifier.verify(T::kVersion1SignatureContext, bytes, signature);
    }
    return verifier.verify(T::kSignatureContext, bytes, signature);
  }

  void visit_fields(auto& visit) { visit(bytes, signature, format); }
  /// The positional decoder would not set `value`.
  void visit_fields(Decoder&) = delete;
  DecodeStatus finish_decoding() {
    if (format == SignedFormat::kTagged) return decode_tagged(bytes, value);
    if constexpr (kHasVersion1) {
      if (value.decode_version1(bytes)) return DecodeStatus::kOk;
    }
    return DecodeStatus::kMalformed;
  }

 private:
  static constexpr bool kHasVersion1 = requires { T::kVersion1SignatureContext; };
};

}  // namespace treecast
