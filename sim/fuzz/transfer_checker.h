#pragma once

#include "sim/core/roster_subset.h"
#include "sim/fuzz/log_inspector.h"
#include "sim/fuzz/machine.h"

namespace treecast::sim {

/// How a workload's data is found on a receiver's disk.
class DiskReader {
 public:
  virtual ~DiskReader() = default;

  virtual std::unique_ptr<FrameSink> create_sink(FileSystem& disk, const TransferIdentity& transfer) const = 0;
  /// True if applications see the transfer as complete. Throws Violation if they would get wrong data.
  virtual bool is_published(MemoryFileSystem& disk, const TransferIdentity& transfer) const = 0;
  /// True if the last frame on `disk` is not part of the latest sender's log.
  virtual bool holds_other_branch(MemoryFileSystem& /*disk*/, const TransferIdentity& /*transfer*/) const {
    return false;
  }
};

/// Compares what the nodes of one transfer say with what the receivers' disks would hold after a power loss.
/// Its functions throw Violation.
class TransferChecker {
 public:
  TransferChecker(const TransferIdentity& transfer, std::deque<Machine>& receivers, const DiskReader& disk_reader,
                  const Verifier& verifier);

  /// Call for each message of the transfer, when it is sent.
  void check_message(const Message& message);
  /// Call when a generation starts. `data_loss_count` is that of the sender's machine.
  void check_sender_start(const SenderSession& session, const NodeMap& nodes, uint64_t data_loss_count,
                          bool has_source_error);
  /// Call after each poll of the sender.
  void check_sender(const SenderSession& session);
  /// Call when the sender decides on an ejection.
  void check_ejection(MemberIndex member, const Notice& notice, Duration eject_after) const;
  /// Call when the sender decides on a readmission.
  void check_readmission(MemberIndex member, const SenderSession& session);

 private:
  struct Holding {
    Offset end = 0;
    bool is_published = false;

    bool covers(Holding other) const { return end >= other.end && (is_published || !other.is_published); }
    void extend(Holding other) { *this = {std::max(end, other.end), is_published || other.is_published}; }
    std::string to_string() const { return std::to_string(end) + (is_published ? " (published)" : ""); }
  };

  struct MemberState {
    Holding proven;   ///< Found on the disk since the latest power cut.
    Holding claimed;  ///< The highest true claim since the latest data loss.
    Holding excused;  ///< Claimed before a data loss of which the sender cannot know yet.
    std::set<uint64_t> incarnations;
    std::set<uint64_t> incarnations_before_loss;
    uint64_t power_cut_count = 0;
    uint64_t data_loss_count = 0;
    uint64_t notice_number = 0;  ///< Of the latest notice on which a sender acted.
    bool is_readmission_pending = false;
  };

  /// Returns the member's state, updated for its machine's faults.
  MemberState& update_member(MemberIndex member);
  const MemberRecord& get_record(const SenderSession& session, NodeIndex node) const {
    return node_maps_.at(session.get_announcement().generation).get_record(session, node);
  }
  bool is_durable(MemberIndex member, Holding holding);
  /// True if a member has lost data, and no disk has an intact copy of the frame that ends at `end`.
  bool is_damaged_everywhere(Offset end);
  void check_report(NodeIndex node, MemberIndex member, const Summary& summary);
  void check_release(const SenderSession& session);
  static void check_delivery(const SenderSession& session);

  TransferIdentity transfer_;
  std::deque<Machine>& receivers_;
  const DiskReader& disk_reader_;
  LogInspector inspector_;
  std::vector<MemberState> members_;       ///< By node index.
  std::map<uint64_t, NodeMap> node_maps_;  ///< By generation.
  std::vector<TakeOver> take_overs_;
  uint64_t sender_data_loss_count_ = 0;
  bool has_restored_sender_ = false;  ///< A sender has continued from a backup, without a take-over.
  Offset max_confirmed_end_ = 0;
  Offset release_offset_ = 0;
  Offset confirmed_end_ = 0;  ///< The running sender's release point, announced or pending.
};

}  // namespace treecast::sim
