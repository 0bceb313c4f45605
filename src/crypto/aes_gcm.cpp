#include "crypto/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/check.h"

namespace treecast {

OpensslAesGcm::OpensslAesGcm(const AesKey& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  TREECAST_CHECK(context_ != nullptr);
  TREECAST_CHECK(EVP_EncryptInit_ex2(context_.get(), EVP_aes_256_gcm(), key.data(), nullptr, nullptr) == 1);
}

void OpensslAesGcm::encrypt(const ScatteredGcmMessage& message, MutableGcmTagView tag) {
  transform_pieces(message, true);
  int output_size = 0;
  TREECAST_CHECK(EVP_CipherFinal_ex(context_.get(), nullptr, &output_size) == 1);
  TREECAST_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kGcmTagSize, tag.data()) == 1);
}

bool OpensslAesGcm::decrypt(const ScatteredGcmMessage& message, GcmTagView tag) {
  transform_pieces(message, false);
  // OpenSSL only reads the tag.
  auto* const tag_data = const_cast<uint8_t*>(tag.data());
  TREECAST_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kGcmTagSize, tag_data) == 1);
  int output_size = 0;
  return EVP_CipherFinal_ex(context_.get(), nullptr, &output_size) == 1;
}

void OpensslAesGcm::transform_pieces(const ScatteredGcmMessage& message, bool is_encryption) {
  EVP_CIPHER_CTX* const context = context_.get();
  const auto update_cipher = [&](uint8_t* output, ByteView input) {
    if (input.empty()) return;  // A null input would finish the message.
    int output_size = 0;
    TREECAST_CHECK(EVP_CipherUpdate(context, output, &output_size, input.data(), static_cast<int>(input.size())) == 1);
  };
  TREECAST_CHECK(EVP_CipherInit_ex2(context, nullptr, nullptr, message.nonce.data(), is_encryption, nullptr) == 1);
  update_cipher(nullptr, message.associated_data);
  for (const GcmPiece& piece : message.pieces) update_cipher(piece.output, piece.input);
}

#ifdef __x86_64__

namespace {

// The direct GCM calls only read the manager's function table, so all threads share one manager.
const IMB_MGR* get_manager() {
  static const IMB_MGR* const manager = create_ipsec_mb_manager().release();
  return manager;
}

}  // namespace

IpsecMbAesGcm::IpsecMbAesGcm(const AesKey& key) { IMB_AES256_GCM_PRE(get_manager(), key.data(), &key_data_); }

void IpsecMbAesGcm::encrypt(const ScatteredGcmMessage& message, MutableGcmTagView tag) {
  const IMB_MGR* const manager = get_manager();
  const auto& [nonce, associated_data, pieces] = message;
  gcm_context_data context;
  if (pieces.size() == 1) {  // One call is faster than three.
    IMB_AES256_GCM_ENC(manager, &key_data_, &context, pieces[0].output, pieces[0].input.data(), pieces[0].input.size(),
                       nonce.data(), associated_data.data(), associated_data.size(), tag.data(), kGcmTagSize);
    return;
  }
  IMB_AES256_GCM_INIT(manager, &key_data_, &context, nonce.data(), associated_data.data(), associated_data.size());
  for (const GcmPiece& piece : pieces) {
    IMB_AES256_GCM_ENC_UPDATE(manager, &key_data_, &context, piece.output, piece.input.data(), piece.input.size());
  }
  IMB_AES256_GCM_ENC_FINALIZE(manager, &key_data_, &context, tag.data(), kGcmTagSize);
}

bool IpsecMbAesGcm::decrypt(const ScatteredGcmMessage& message, GcmTagView tag) {
  const IMB_MGR* const manager = get_manager();
  const auto& [nonce, associated_data, pieces] = message;
  gcm_context_data context;
  GcmTag expected_tag{};
  if (pieces.size() == 1) {
    IMB_AES256_GCM_DEC(manager, &key_data_, &context, pieces[0].output, pieces[0].input.data(), pieces[0].input.size(),
                       nonce.data(), associated_data.data(), associated_data.size(), expected_tag.data(), kGcmTagSize);
  } else {
    IMB_AES256_GCM_INIT(manager, &key_data_, &context, nonce.data(), associated_data.data(), associated_data.size());
    for (const GcmPiece& piece : pieces) {
      IMB_AES256_GCM_DEC_UPDATE(manager, &key_data_, &context, piece.output, piece.input.data(), piece.input.size());
    }
    IMB_AES256_GCM_DEC_FINALIZE(manager, &key_data_, &context, expected_tag.data(), kGcmTagSize);
  }
  return CRYPTO_memcmp(expected_tag.data(), tag.data(), kGcmTagSize) == 0;
}

#endif

AesGcm::AesGcm(const AesKey& key) : cipher_(select_cipher(key)) {}

AesGcm::Cipher AesGcm::select_cipher(const AesKey& key) {
#ifdef __x86_64__
  if (is_ipsec_mb_supported()) return IpsecMbAesGcm(key);
#endif
  return OpensslAesGcm(key);
}

}  // namespace treecast
