#include <utility>

#include "runtime/sender/descriptor_reader.h"
#include "runtime/sender/stored_send_input.h"
#include "storage/stream/stream_transfer.h"

namespace treecast {
namespace {

/// SIGINT or SIGTERM for a whole pipeline can end the producer first. Its end of file must not become the stream's
/// normal end, which cannot be undone, before this process has seen the same signal.
constexpr Duration kEndOfFileDelay = 20ms;

class StreamSendInput final : public StoredSendInput<StreamSource> {
 public:
  StreamSendInput(const StreamInput& input, const InputContext& context)
      : StoredSendInput(context, StreamRequest{input.buffer_size, input.input_offset}),
        reader_(context.loop, input.descriptor) {}

  TimePoint poll(TimePoint now) override {
    const ByteView pending_bytes = reader_.get_pending_bytes();
    reader_.consume(pending_bytes.empty() ? 0 : get_source().append(pending_bytes));
    if (reader_.is_finished() && !std::exchange(has_input_ended_, true)) finish_time_ = now + kEndOfFileDelay;
    if (now >= finish_time_) {
      get_source().finish();
      finish_time_ = kInfiniteFuture;
    }
    return std::min(get_source().poll(now), finish_time_);
  }

  uint64_t get_content_size() const override { return get_source().get_spooled_offset(); }
  std::vector<ReportedFile> list_files() const override { return {}; }

 private:
  DescriptorReader reader_;
  bool has_input_ended_ = false;
  TimePoint finish_time_ = kInfiniteFuture;
};

}  // namespace

std::unique_ptr<SendInput> open_stream_input(const StreamInput& input, const InputContext& context) {
  return std::make_unique<StreamSendInput>(input, context);
}

}  // namespace treecast
