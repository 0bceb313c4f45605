#include "crypto/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "base/check.h"

namespace treecast {

OpensslAesGcm::OpensslAesGcm(const AesKey& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  TREECAST_CHECK(context_ != nullptr);
  TREECAST_CHECK(EVP_EncryptInit_ex2(context_.get(), EVP_aes_256_gcm(), key.data(), nullptr, nullptr) == 1);
}

void OpensslAesGcm::encrypt(const GcmMessage& message) {
  TREECAST_CHECK(transform_payload(message, true));
  TREECAST_CHECK(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kGcmTagSize, message.tag.data()) == 1);
}

bool OpensslAesGcm::decrypt(const GcmMessage& message) { return transform_payload(message, false); }

bool OpensslAesGcm::transform_payload(const GcmMessage& message, bool is_encryption) {
  EVP_CIPHER_CTX* const context = context_.get();
  int output_size = 0;
  const auto update_cipher = [&](uint8_t* output, ByteView input) {
    TREECAST_CHECK(EVP_CipherUpdate(context, output, &output_size, input.data(), static_cast<int>(input.size())) == 1);
  };
  TREECAST_CHECK(EVP_CipherInit_ex2(context, nullptr, nullptr, message.nonce.data(), is_encryption, nullptr) == 1);
  update_cipher(nullptr, message.associated_data);
  update_cipher(message.payload.data(), message.payload);
  if (!is_encryption) {
    TREECAST_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kGcmTagSize, message.tag.data()) == 1);
  }
  return EVP_CipherFinal_ex(context, nullptr, &output_size) == 1;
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

void IpsecMbAesGcm::encrypt(const GcmMessage& message) {
  gcm_context_data context;
  IMB_AES256_GCM_ENC(get_manager(), &key_data_, &context, message.payload.data(), message.payload.data(),
                     message.payload.size(), message.nonce.data(), message.associated_data.data(),
                     message.associated_data.size(), message.tag.data(), kGcmTagSize);
}

bool IpsecMbAesGcm::decrypt(const GcmMessage& message) {
  gcm_context_data context;
  std::array<uint8_t, kGcmTagSize> expected_tag{};
  IMB_AES256_GCM_DEC(get_manager(), &key_data_, &context, message.payload.data(), message.payload.data(),
                     message.payload.size(), message.nonce.data(), message.associated_data.data(),
                     message.associated_data.size(), expected_tag.data(), kGcmTagSize);
  return CRYPTO_memcmp(expected_tag.data(), message.tag.data(), kGcmTagSize) == 0;
}

#endif

}  // namespace treecast
