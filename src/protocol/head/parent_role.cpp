#include "protocol/head/parent_role.h"

#include "protocol/head/aggregation.h"

namespace treecast {

void ParentRole::handle_message(const Message& message, const Address& source_address, TimePoint now) {
  if (const auto* request = std::get_if<Request>(&message.body)) {
    head.handle_request(*request, message.origin, source_address, now);
    announcer.repeat_notice(message.origin, now);
  } else if (const auto* probe = std::get_if<Probe>(&message.body)) {
    head.handle_probe(*probe, message.origin, now);
    announcer.repeat_notice(message.origin, now);
  } else if (const auto* query = std::get_if<HoldingsQuery>(&message.body)) {
    server.handle_query(*query, message.origin, now);
    announcer.record_holdings_query(*query, message.origin, now);
  } else if (const auto* unbind = std::get_if<Unbind>(&message.body)) {
    head.handle_unbind(*unbind);
  } else if (std::holds_alternative<ObjectQuery>(message.body)) {
    announcer.record_object_query(message.origin, now);
  } else if (const auto* refusal = std::get_if<Refusal>(&message.body)) {
    announcer.handle_refusal(*refusal, message.origin, now);
  } else if (const auto* acknowledgment = std::get_if<NoticeAcknowledgment>(&message.body)) {
    announcer.handle_acknowledgment(*acknowledgment, message.origin);
  }
}

void ParentRole::poll(const ServedLog& log, PollTimer& timer) {
  serve_children(log, timer);
  announcer.poll(timer);
}

void ParentRole::serve_children(const ServedLog& log, PollTimer& timer) {
  head.poll(timer);
  server.poll(log, timer);
}

void ParentRole::collect_summaries(Summary& summary, TimePoint now) {
  collector.collect_summaries(summary, now);
  announcer.collect_faults(summary, now);
  if (RangeSet members = head.find_duplicate_names(now); !members.empty()) {
    merge_summary(summary, {.conditions = {{std::move(members), Condition::kDuplicateName}}});
  }
}

}  // namespace treecast
