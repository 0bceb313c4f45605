#pragma once

#include "protocol/objects/object_fetcher.h"
#include "protocol/stream/stream_survey.h"

namespace treecast {

/// The state of a sender that takes a stream over. No transfer runs yet, so the functions may block. They throw Error.
class TakeOverStore {
 public:
  virtual ~TakeOverStore() = default;

  /// Prepares an empty log for the transfer of `latest`. Returns false, and changes nothing, if the state can resume
  /// it.
  virtual bool begin_import(const Announcement& latest) = 0;
  /// Stores the whole, valid frames at the start of `bytes` that continue the log, and returns their size.
  virtual uint64_t append_frames(Offset offset, ByteView bytes) = 0;
  /// Durably makes the imported log, which is not empty, the state's unfinished stream.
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
  };

  TakeOverSession(Environment& environment, Inputs inputs, TimePoint now);

  void handle_message(const Message& message, TimePoint now);
  /// Returns true once the store can resume the stream. Throws Error, or UsageError if there is no unfinished stream.
  bool poll(PollTimer& timer);

 private:
  void start_survey();
  /// Returns true once the survey has a majority and awaits no other member.
  bool poll_survey(PollTimer& timer);
  bool has_found_stream() const;
  /// Returns false if the store needs no import.
  bool start_fence(TimePoint now);
  bool poll_import(PollTimer& timer);
  bool start_fetch(TimePoint now);
  Offset select_import_begin() const;
  /// True if most of the roster has reported a log that is damaged or ends at or below `max_end`.
  bool has_majority(Offset max_end) const;

  Environment& environment_;
  const Inputs inputs_;
  std::optional<StreamSurvey> survey_;
  TimePoint survey_deadline_;
  std::optional<Announcement> fence_;
  bool is_importing_ = false;
  std::vector<StreamSurvey::Respondent> holders_;  ///< Those that have not failed a fetch, the preferred first.
  size_t supplier_index_ = 0;                      ///< In holders_.
  std::optional<ObjectFetcher> fetcher_;
  std::optional<Offset> imported_end_;
};

}  // namespace treecast
