#pragma once

#include "sender_fixture.h"
#include "storage/fs/file_operations.h"
#include "storage/stream/spool_reader.h"
#include "storage/stream/stream_sink.h"

namespace treecast::sender_test {

class StreamSpoolTest : public testing::Test {
 protected:
  static constexpr uint64_t kSmallSpoolSize = 8000;

  StreamSpoolTest() { start_transfer(); }
  void start_transfer() {
    receiver_.reset();
    if (sender_) sender_->store.record_outcome(TransferOutcome::kCancelled);
    source_ = &sender_.emplace(sender_file_system_, TransferKind::kStream).open_stream();
  }
  void restart_receiver(uint64_t spool_size = 50'000) { receiver_.emplace(file_system_, *sender_, spool_size); }
  /// Sends more content, and releases it.
  void send_content(size_t size) {
    sender_->feed(ByteView(content_).subspan(source_->get_spooled_offset(), size));
    receiver_->replica->release(source_->get_status().produced_end);
    receiver_->fetch_missing();
  }
  void end_stream() {
    source_->finish();
    sender_->run_until_idle();
    receiver_->fetch_missing();
  }
  SpoolReader create_reader(uint64_t offset = 0, std::optional<TransferId> transfer_id = std::nullopt) {
    return {file_system_, "/data", "genome", {offset, transfer_id}};
  }
  /// Reads and checks all available bytes.
  SpoolReadState drain_reader(SpoolReader& reader) {
    while (true) {
      const uint64_t offset = reader.get_offset();
      const SpoolReadResult result = reader.read();
      if (result.state != SpoolReadState::kData) return result.state;
      EXPECT_EQ(as_text(result.data), as_text(content_).substr(offset, reader.get_offset() - offset));
    }
  }
  SpoolFiles get_files() { return {file_system_, get_spool_directory("/data", "genome"), sender_->identity.id}; }
  Path get_segment_path(size_t index) { return get_files().get_segment_path(get_files().list_segments().at(index)); }
  const ReplicaStatus& get_status() const { return receiver_->replica->get_status(); }

  MemoryFileSystem sender_file_system_;
  MemoryFileSystem file_system_;
  Bytes content_ = generate_bytes(30'000, 1);
  std::optional<SenderProcess> sender_;
  StreamSource* source_ = nullptr;
  std::optional<ReceiverProcess> receiver_;
  SpoolReader reader_ = create_reader();
};

}  // namespace treecast::sender_test
