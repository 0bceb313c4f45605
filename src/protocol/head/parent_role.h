#pragma once

#include "protocol/head/announcer.h"
#include "protocol/head/report_collector.h"
#include "protocol/pull/pull_server.h"

namespace treecast {

/// The components that face a node's children. The sender and every receiver have the same ones.
struct ParentRole {
  ParentRole(const TransferContext& context, ReportHead::StateProvider get_state, PullServer::RouteProvider get_route)
      : head(context, std::move(get_state)),
        collector(context, head),
        announcer(context, head),
        server(context, std::move(get_route)) {}

  /// Handles the messages that a child sends, except reports. message.origin must be a roster member.
  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  void poll(const ServedLog& log, PollTimer& timer);
  /// Like poll(), without offers to other members.
  void serve_children(const ServedLog& log, PollTimer& timer);
  /// Merges the children's summaries, and this node's observations of other members, into `summary`.
  void collect_summaries(Summary& summary, TimePoint now);

  ReportHead head;
  ReportCollector collector;
  Announcer announcer;
  PullServer server;
};

}  // namespace treecast
