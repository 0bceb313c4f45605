#pragma once

#include <vector>

#include "base/address.h"

namespace treecast {

struct NetworkInterface {
  std::string name;
  bool is_up = false;
  bool has_carrier = false;
};

/// A snapshot of this host's interfaces and their addresses.
class InterfaceTable {
 public:
  /// Throws Error.
  InterfaceTable();

  /// Returns the interface that holds the IP address of `address`, or nullptr.
  const NetworkInterface* find_by_address(const Address& address) const;
  const NetworkInterface* find_by_name(const std::string& name) const;

 private:
  struct Entry {
    NetworkInterface interface;
    bool is_loopback = false;
    std::optional<Address> address;  ///< Each interface also has one entry without.
  };

  std::vector<Entry> entries_;
};

}  // namespace treecast
