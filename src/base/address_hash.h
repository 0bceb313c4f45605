#pragma once

#include <functional>

#include "base/address.h"
#include "base/bytes.h"

namespace treecast {

/// Consecutive ports have consecutive hashes, so the receivers of one IP address divide evenly among threads.
struct AddressHash {
  size_t operator()(const Address& address) const {
    return std::hash<std::string_view>()(as_text(address.ip)) + address.port;
  }
};

}  // namespace treecast
