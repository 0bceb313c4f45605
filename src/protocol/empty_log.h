#pragma once

#include "protocol/log_store.h"

namespace treecast {

/// The LogReader part of `Base` for a node that has no bytes to send.
template <typename Base>
class EmptyLog : public Base {
 public:
  const RangeSet& get_available() const override { return no_ranges_; }
  bool prefetch(Range) override { return true; }
  void read(Offset, MutableByteView) override {}
  void set_cache_begin(Offset) override {}
  void release(Offset) override {}

 private:
  const RangeSet no_ranges_{};
};

}  // namespace treecast
