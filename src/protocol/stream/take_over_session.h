#pragma once

#include "protocol/objects/object_fetcher.h"
#include "protocol/stream/stream_survey.h"

namespace treecast {

/// The state of a sender that takes a stream over. No transfer runs yet, so the functions may block. They throw Error.
class TakeOverStore {
 public:
  virtual ~TakeOverStore() = default;

  /// True if the state has the branch of `latest`, and the last frame of each of `extents` unless it is trimmed.
  virtual bool can_resume(const Announcement& latest, std::span<const LogExtent> extents) const = 0;
  /// The release point of the state's unfinished stream, or 0 if that is not `transfer`.
  virtual Offset load_release_offset(const TransferIdentity& transfer) const = 0;
  /// Prepares an empty log for the transfer of `fence`, in place of an earlier import.
  virtual void begin_import(const Announcement& fence) = 0;
  /// Returns the offset of the first intact frame in `bytes`, which begin at `offset`.
  virtual std::optional<Offset> find_intact_frame(Offset offset, ByteView bytes) const = 0;
  /// Stores the whole, valid frames at the start of `bytes` that continue the log, and returns their size.
  virtual uint64_t append_frames(Offset offset, ByteView bytes) = 0;
  /// True if the imported log has another frame in place of the last one of `extent`.
  virtual bool contradicts_import(const LogExtent& extent) const = 0;
  /// Durably makes the imported log the state's unfinished stream.
  virtual void commit_import(const Announcement& fence) = 0;
};

/// Rebuilds a lost sender's state from the members. docs/protocol.md explains the steps:
///
///   find the stream --> fence a majority, which then reports its ends --> copy the unreleased frames of the longest
///   log
class TakeOverSession {
 public:
  struct Inputs {
    std::string stream_name;
    const Roster& roster;
    const Signer& signer;
    TakeOverStore& store;
    Address sender_address;
    Duration timeout{};         ///< For each majority.
    uint64_t wall_time_us = 0;  ///< Puts the fence above that of an interrupted take-over that no respondent knows.
    NeighbourBudget neighbour_budget;
    std::vector<PublicKey> earlier_keys;
    std::optional<ObjectReference> assumed_roster;  ///< Identifies `roster` if no record has confirmed it.
    bool requires_released_bytes = false;           ///< False with --force-roster.
    /// For a standby: the run that the members have lost. The take-over fails if a later one exists. A standby's
    /// producer can replay any bytes, so it also continues a stream without data.
    std::optional<Announcement> lost_run;
    std::vector<LeaderEjections::Entry> ejections;  ///< Of `lost_run`.
  };

  TakeOverSession(Environment& environment, Inputs inputs, TimePoint now);

  void handle_message(const Message& message, TimePoint now);
  /// Returns true once the store can resume the stream. Throws Error, or UsageError if there is no unfinished stream.
  bool poll(PollTimer& timer);

 private:
  struct Holder {
    std::string name;
    Address address;
    LogExtent extent;
    Duration round_trip_time{};
    uint32_t timeout_count = 0;
    std::optional<Offset> damaged_offset;  ///< Of the latest invalid frame that it has supplied.
    std::optional<Offset> intact_offset;   ///< Of an intact frame after that one.
  };

  void start_survey(TimePoint now);
  /// Returns true once the survey has a majority and awaits no other member.
  bool poll_survey(PollTimer& timer);
  /// Throws Error if the replies show that another sender has continued or ended the stream.
  void check_other_senders() const;
  /// True if a majority has answered, and the others are ejected members that cannot have further confirmed bytes.
  bool lacks_only_ejected_members() const;
  bool has_found_stream() const;
  /// True for a standby's stream of which no announced run has confirmed a byte.
  bool may_be_empty() const;
  /// True if the store can continue the stream without a fence.
  bool can_resume() const;
  void start_fence(TimePoint now);
  void start_import();
  bool poll_import(PollTimer& timer);
  /// Restarts the import without the holders of the imported branch, if more hold another one. Returns true if so.
  bool switch_branch();
  void finish_fetch();
  bool start_fetch(TimePoint now);
  /// Restarts the import after a frame that no holder has intact, if later ones may be confirmed. Returns true if so.
  bool skip_damaged_frame();
  Offset select_import_begin() const;
  /// True if most of the roster has reported a log that ends at or below `max_end`.
  bool has_majority(Offset max_end) const;
  /// True if no respondent has all that was confirmed when the latest run announced its roster.
  bool lacks_released_bytes() const;
  bool is_unconfirmed(Offset offset) const { return offset >= max_release_offset_ && has_majority(offset); }
  std::string describe_uncounted_members() const;

  Environment& environment_;
  const Inputs inputs_;
  std::optional<StreamSurvey> survey_;
  TimePoint survey_deadline_;
  TimePoint ejected_member_deadline_;  ///< Until then, the survey also waits for ejected members.
  std::optional<Announcement> fence_;
  bool is_importing_ = false;
  Offset max_release_offset_ = 0;
  std::vector<Holder> holders_;  ///< The preferred first.
  size_t supplier_index_ = 0;    ///< In holders_.
  std::optional<ObjectFetcher> fetcher_;
  Range imported_;
};

}  // namespace treecast
