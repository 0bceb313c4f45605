#pragma once

#ifdef __x86_64__

#include <intel-ipsec-mb.h>

#include <memory>

#include "base/check.h"

namespace treecast {

using IpsecMbManager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

/// False on a processor without the instructions of the library's oldest code path, such as QEMU's default model.
inline bool is_ipsec_mb_supported() {
  return __builtin_cpu_supports("sse4.2") && __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul");
}

/// Returns a job manager whose function table suits this processor. Requires is_ipsec_mb_supported().
inline IpsecMbManager create_ipsec_mb_manager() {
  IpsecMbManager manager(alloc_mb_mgr(0), free_mb_mgr);
  TREECAST_CHECK(manager != nullptr);
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  TREECAST_CHECK(architecture != IMB_ARCH_NONE);
  return manager;
}

/// Without AVX-512, IPsec-MB 1.3 selects eight AVX2 lanes, which are slower than the SHA instructions. Only its SSE
/// functions use those, in two lanes (journal/roofline.md).
inline IpsecMbManager select_hash_functions(IpsecMbManager manager) {
  if (manager->used_arch < IMB_ARCH_AVX512 && (manager->features & IMB_FEATURE_SHANI) != 0) {
    init_mb_mgr_sse(manager.get());
  }
  return manager;
}

/// Returns the manager that compute_sha256_batch() uses in this thread.
inline IpsecMbManager& get_hash_manager() {
  thread_local IpsecMbManager manager = select_hash_functions(create_ipsec_mb_manager());
  return manager;
}

}  // namespace treecast

#endif
