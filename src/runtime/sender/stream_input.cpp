#include <utility>

#include "runtime/sender/descriptor_reader.h"
#include "runtime/sender/send_input.h"
#include "storage/stream/stream_transfer.h"

namespace treecast {
namespace {

/// SIGINT or SIGTERM for a whole pipeline can end the producer first. Its end of file must not become the stream's
/// normal end, which cannot be undone, before this process has seen the same signal.
constexpr Duration kEndOfFileDelay = 20ms;

class StreamSendInput final : public SendInput {
 public:
  StreamSendInput(const StreamInput& input, const InputContext& context)
      : source_(adopt_transfer(
            open_stream_transfer(context.store, context.request, {input.buffer_size, input.input_offset}))),
        reader_(context.loop, input.descriptor) {}

  TimePoint poll(TimePoint now) override {
    const ByteView pending_bytes = reader_.get_pending_bytes();
    reader_.consume(pending_bytes.empty() ? 0 : source_.append(pending_bytes));
    if (reader_.is_finished() && !std::exchange(has_input_ended_, true)) finish_time_ = now + kEndOfFileDelay;
    if (now >= finish_time_) {
      source_.finish();
      finish_time_ = kInfiniteFuture;
    }
    return std::min(source_.poll(now), finish_time_);
  }

  uint64_t get_content_size() const override { return source_.get_spooled_offset(); }
  std::vector<ReportedFile> list_files() const override { return {}; }

 private:
  StreamSource& source_;
  DescriptorReader reader_;
  bool has_input_ended_ = false;
  TimePoint finish_time_ = kInfiniteFuture;
};

}  // namespace

std::unique_ptr<SendInput> open_stream_input(const StreamInput& input, const InputContext& context) {
  return std::make_unique<StreamSendInput>(input, context);
}

}  // namespace treecast
