#pragma once

#include <cstdint>

#include "net/descriptor.h"

namespace treecast {

/// A Unix socket in the abstract namespace that passes descriptors between processes. No call blocks.
class DescriptorMailbox {
 public:
  /// Throws Error.
  DescriptorMailbox();

  /// Random. Any process on the machine can find it.
  uint64_t get_id() const { return id_; }
  /// Does nothing if the mailbox `recipient_id` is full or does not exist.
  void send_descriptor(uint64_t recipient_id, uint64_t token, int descriptor) const;
  /// Returns the first waiting descriptor that was sent with `token`, which the caller then owns, or -1.
  int receive_descriptor(uint64_t token) const;

 private:
  uint64_t id_;
  Descriptor socket_;
};

}  // namespace treecast
