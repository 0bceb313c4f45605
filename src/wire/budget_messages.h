#pragma once

// Datagrams between the members of one site, which divide its ingress rate. See protocol/budget/site_budget.h.

#include "base/codec.h"
#include "base/rate.h"
#include "wire/data_packet.h"

namespace treecast {

/// Asks the site's budget holder for the right to request `size` bytes from another site. Repeated until it is granted.
struct BudgetRequest {
  uint64_t token = 0;
  Timestamp timestamp = 0;
  uint64_t size = 0;  ///< Zero for a probe, which any receiver answers at once.
  Rate rate;          ///< The payload that the site's ingress rate allows.
  bool is_stream = false;
  uint8_t dscp = 0;  ///< For the reply.

  void visit_fields(auto& visit) { visit(Fixed{token}, Fixed{timestamp}, size, rate, is_stream, dscp); }
};

/// Grants a request, or answers a probe.
struct BudgetReply {
  uint64_t token = 0;
  Timestamp echoed_timestamp = 0;
  bool is_holder = false;  ///< The receiver has recently made a grant.

  void visit_fields(auto& visit) { visit(Fixed{token}, Fixed{echoed_timestamp}, is_holder); }
};

}  // namespace treecast
