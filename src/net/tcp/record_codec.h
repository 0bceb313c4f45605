#pragma once

// A record on a TCP connection is two consecutive messages of the direction's SessionCipher:
//
//   message size (4) | payload size (4) | tag (16) | message | payload | tag (16)
//
// The sizes are authenticated before any memory is allocated for them.

#include "crypto/session_cipher.h"
#include "protocol/connection/connection.h"

namespace treecast {

constexpr size_t kTcpRecordHeaderSize = 2 * sizeof(uint32_t) + kGcmTagSize;
constexpr size_t kTcpRecordOverhead = kTcpRecordHeaderSize + kGcmTagSize;
/// Message 0 belongs to the handshake.
constexpr uint64_t kFirstRecordMessageNumber = 1;

inline size_t get_sealed_size(const Record& record) {
  return kTcpRecordOverhead + record.message.size() + record.payload.size;
}

class RecordSealer {
 public:
  explicit RecordSealer(const AesKey& secret) : cipher_(secret) {}

  /// `output` has get_sealed_size(`record`) bytes.
  void seal_record(const Record& record, MutableByteView output);

 private:
  SessionCipher cipher_;
  uint64_t message_number_ = kFirstRecordMessageNumber;
  std::vector<GcmPiece> pieces_;
};

/// Parses the bytes of a connection. A payload is opened in the memory that it was received into. After a method has
/// returned false, the input was corrupted or forged, and the parser must not be used again.
class RecordParser {
 public:
  explicit RecordParser(const AesKey& secret) : cipher_(secret) { missing_parts_[0] = header_; }
  RecordParser(const RecordParser&) = delete;
  RecordParser& operator=(const RecordParser&) = delete;

  /// The memory for the next input bytes, up to the end of the current header or record. Some parts may be empty.
  const std::array<MutableByteView, 3>& get_missing_parts() const { return missing_parts_; }
  size_t get_missing_size() const;
  /// The first `size` bytes of the missing parts have been written. Appends a complete record to `records`.
  [[nodiscard]] bool commit_input(size_t size, std::vector<Record>& records);
  /// Copies and commits `input`, which may span several records.
  [[nodiscard]] bool append_input(ByteView input, std::vector<Record>& records);

 private:
  enum class Stage : uint8_t { kHeader, kBody };

  bool open_header();
  bool open_body(std::vector<Record>& records);

  SessionCipher cipher_;
  uint64_t message_number_ = kFirstRecordMessageNumber;
  Stage stage_ = Stage::kHeader;
  std::array<MutableByteView, 3> missing_parts_;
  std::array<uint8_t, kTcpRecordHeaderSize> header_{};
  Bytes message_;
  Buffer payload_;
  GcmTag tag_{};
};

}  // namespace treecast
