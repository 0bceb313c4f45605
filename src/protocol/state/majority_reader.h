#pragma once

#include <list>

#include "protocol/state/shared_read.h"

namespace treecast {

/// A member's part in all majority reads of one record: its own, and those that it serves for other members.
///
///   requests:  readers --MajorityQuery--> delegates --> the leader, usually the roster's first member
///   the read:  the leader --BlockQuery--> the relays of ever smaller blocks --> every member
///
/// Replies take the same paths back. A member passes one on only once it has merged the records that it names, so each
/// member exchanges messages and records only with its neighbours in the tree. See journal/majority-read.md.
class MajorityReader {
 public:
  struct Callbacks {
    /// Returns nullptr for an unknown roster.
    std::function<std::shared_ptr<const Topology>(const ObjectReference&)> find_topology;
    std::function<bool(const ObjectReference&)> is_merged;
    std::function<void(const ObjectReference&, const Address& supplier, TimePoint now)> start_fetch;
  };

  MajorityReader(const ReadContext& context, Callbacks callbacks)
      : context_(context), callbacks_(std::move(callbacks)) {}
  MajorityReader(const MajorityReader&) = delete;
  MajorityReader& operator=(const MajorityReader&) = delete;

  /// Returns true once the records are merged that a majority of `roster` held after the first such call since
  /// cancel_own_reads(). See BlockRead::has_majority() for `counts_unconfirmed`.
  bool poll_own_read(const ReadRoster& roster, bool counts_unconfirmed, PollTimer& timer);
  void cancel_own_reads();
  /// Forgets all progress. Call it when merged entries are removed.
  void clear();
  /// A query must be for this record. Ignores the replies of other records' reads, and other messages.
  void handle_message(const Message& message, const Address& source_address, TimePoint now);
  void poll(PollTimer& timer);

 private:
  /// A block that this member reads for others.
  struct Relay {
    BlockRead read;
    std::map<Address, TimePoint> query_times;
    TimePoint reply_time = kInfiniteFuture;

    void schedule_reply(TimePoint now);
  };

  /// Returns nullopt unless this member has the roster, and the recipient is in it.
  std::optional<ReadRoster> find_roster(const ReadScope& scope) const;
  SharedRead& open_shared_read(const ReadRoster& roster, bool counts_unconfirmed);
  void handle_block_query(const BlockQuery& query, const Address& source_address, TimePoint now);
  bool is_awaited(const Message& reply) const;
  /// Returns false if a record that `reply` names is not merged yet.
  bool record_reply(const Message& reply, TimePoint now);

  ReadContext context_;
  const Callbacks callbacks_;
  std::list<SharedRead> shared_reads_;
  std::list<Relay> relays_;
  std::list<Message> unmerged_replies_;
};

/// Returns the scope of a BlockQuery or MajorityQuery, and nullptr for other messages.
const ReadScope* find_read_scope(const Message& message);
bool is_read_reply(const Message& message);

}  // namespace treecast
