#pragma once

#ifdef __x86_64__

#include <intel-ipsec-mb.h>

#include <memory>

#include "base/check.h"

namespace treecast {

using IpsecMbManager = std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)>;

/// Returns a job manager whose function table suits this processor.
inline IpsecMbManager create_ipsec_mb_manager() {
  IpsecMbManager manager(alloc_mb_mgr(0), free_mb_mgr);
  TREECAST_CHECK(manager != nullptr);
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  const bool is_processor_supported_by_ipsec_mb = architecture != IMB_ARCH_NONE;
  TREECAST_CHECK(is_processor_supported_by_ipsec_mb);
  return manager;
}

}  // namespace treecast

#endif
