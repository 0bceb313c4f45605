#pragma once

// The records on a follower's connection. It sends one FollowRequest at a time, and gets a FollowStatus for each. After
// a status that accepts a fetch, the connection carries the records of wire/pull_records.h instead.

#include "wire/stream_messages.h"

namespace treecast {

/// The first byte of a log that the follower lacks.
struct FollowerNeed {
  TransferId transfer_id = 0;
  uint64_t generation = 0;  ///< A stream's supplier must run the same one, because a take-over replaces bytes.
  Offset offset = 0;
  uint64_t entry_margin = 0;  ///< See ExtentQuery.

  void visit_fields(auto& visit) { visit(Fixed{transfer_id}, generation, offset, entry_margin); }
};

enum class FollowPurpose : uint8_t {
  kQuery,  ///< Only a member answers it.
  kFetch,  ///< Requires a need.
  kMaxValue = kFetch
};

struct FollowRequest {
  FollowPurpose purpose = FollowPurpose::kQuery;
  TransferKind kind = TransferKind::kDataset;
  std::string name;
  std::optional<FollowerNeed> need;
  /// The follower has the first `state_offset` bytes of this encoded DesiredState.
  ObjectReference state;
  uint64_t state_offset = 0;
  uint64_t refresh_token = 0;           ///< If nonzero, the member reads the records of a majority.
  uint64_t query_time_us = 0;           ///< See QueryEcho.
  std::optional<Address> peer_address;  ///< Where this follower supplies others.

  void visit_fields(auto& visit) {
    visit(purpose, kind, name, need, state, state_offset, Fixed{refresh_token}, query_time_us, peer_address);
  }
};

enum class FollowRefusal : uint8_t {
  kNone,
  kNotAdmitted,
  kOutOfScope,
  kNotMember,
  kFull,
  kNoLog,    ///< For a fetch. The node may open the log soon.
  kTrimmed,  ///< For a fetch.
  kUnknown,
  kMaxValue = kUnknown
};

/// A member's copy of the log that a FollowerNeed names.
struct FollowedLogStatus {
  FollowerNeed need;
  bool is_held = false;       ///< The member can serve the needed byte.
  Offset retained_begin = 0;  ///< Zero unless it has trimmed that byte.
  /// After trimming, a frame at which the follower can join, and that frame's header once it is read from the disk.
  Offset entry_offset = 0;
  Bytes entry_header;
  bool hears_sender = false;
  Offset release_offset = 0;
  StreamState stream;
  uint64_t answered_query_time_us = 0;  ///< See QueryEcho.

  void visit_fields(auto& visit) {
    visit(need, is_held, retained_begin, entry_offset, entry_header, hears_sender, release_offset, stream,
          answered_query_time_us);
  }
};

/// Its record's payload is the part of `state` from `state_offset` on, or as much of that as fits.
struct FollowStatus {
  FollowRefusal refusal = FollowRefusal::kNone;
  ObjectReference state;
  uint64_t state_offset = 0;
  uint64_t refresh_token = 0;    ///< `state` has what a majority held after the first request with this token.
  std::vector<Address> members;  ///< Replace this one if it is lost, the nearest first.
  std::vector<Address> peers;    ///< Followers that should supply this one, the best first.
  std::optional<FollowedLogStatus> log;
  bool is_busy = false;  ///< The roster's members have kept the node's uplink busy for some time.

  void visit_fields(auto& visit) {
    visit(refusal, state, state_offset, Fixed{refresh_token}, members, peers, log, is_busy);
  }
};

}  // namespace treecast
