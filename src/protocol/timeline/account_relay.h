#pragma once

// Carries the sites' accounts up the report tree so that each increment arrives at most once. A report states sums
// since the start of its binding, and the parent takes their growth. A lost report thus loses nothing, and a change of
// the parent or a restart loses only the increments that were on their way.

#include <map>

#include "base/time.h"
#include "wire/message.h"

namespace treecast {

/// The parent's end of its children's bindings.
class AccountReader {
 public:
  /// Returns the growth of the accounts in `report`, without the sites from `site_count` on.
  std::vector<SiteAccount> read_increments(const Report& report, size_t site_count, TimePoint now);

 private:
  struct Binding {
    std::map<uint32_t, SiteAccount> sums;
    TimePoint report_time;
  };

  std::map<Token, Binding> bindings_;
};

/// The child's end of its binding.
class AccountWriter {
 public:
  void add_increment(const SiteAccount& increment);
  /// Returns the accounts for a report on the binding with `parent_token`. Many sites take turns.
  std::vector<SiteAccount> write_accounts(Token parent_token);

 private:
  struct Site {
    SiteAccount unsent;
    SiteAccount sent;  ///< On the present binding.
  };

  std::map<uint32_t, Site> sites_;
  Token parent_token_ = 0;
  uint32_t next_site_ = 0;
};

}  // namespace treecast
