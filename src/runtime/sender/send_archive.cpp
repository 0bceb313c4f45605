#include "runtime/sender/send_archive.h"

#include "runtime/json_codec.h"
#include "runtime/log.h"
#include "runtime/naming.h"
#include "runtime/node/counter_table.h"
#include "storage/fs/file_operations.h"
#include "storage/fs/posix_file_system.h"
#include "storage/source/dataset_transfer.h"
#include "storage/source/sender_state.h"
#include "storage/stream/stream_transfer.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr char kStatusFileName[] = "status.json";

}  // namespace

struct SendArchive::Implementation {
  SenderStore state;
  uint64_t generation = 0;
};

SendArchive::SendArchive(const Path& state_directory, TransferKind kind, const std::string& name)
    : implementation_(new Implementation{{get_posix_file_system(), state_directory, kind, name}}) {}

SendArchive::~SendArchive() = default;

const Path& SendArchive::get_directory() const { return implementation_->state.get_directory(); }

SenderTransfer<DatasetSource> SendArchive::open_transfer(const TransferRequest& request,
                                                         const DatasetRequest& dataset) {
  return open_dataset_transfer(implementation_->state, request, dataset);
}

SenderTransfer<StreamSource> SendArchive::open_transfer(const TransferRequest& request, const StreamRequest& stream) {
  return open_stream_transfer(implementation_->state, request, stream);
}

uint64_t SendArchive::begin_run(uint64_t generation_floor) {
  get_posix_file_system().remove(get_directory() / kStatusFileName);
  implementation_->generation = implementation_->state.advance_generation(generation_floor);
  return implementation_->generation;
}

void SendArchive::end_run(SendResult result, bool is_cancelled, const std::string& report_text, SendStatus status) {
  status.running = false;
  status.rate_bps = 0;
  try {
    if (result != SendResult::kFailed) {
      implementation_->state.record_outcome(TransferOutcome::kDelivered);
    } else if (is_cancelled) {
      implementation_->state.record_outcome(TransferOutcome::kCancelled);
    }
    implementation_->state.save_report(implementation_->generation, report_text);
    replace_file(get_posix_file_system(), get_directory() / kStatusFileName, as_bytes(format_json(status)));
  } catch (const Error& error) {
    write_log(LogSeverity::kWarning, std::string("cannot store the result in the state directory: ") + error.what());
  }
}

SendStatus load_final_status(const SenderStateSummary& summary) {
  FileSystem& file_system = get_posix_file_system();
  const TransferIdentity& transfer = summary.record.identity;
  SendStatus status{.kind = get_kind_name(transfer.kind),
                    .name = transfer.name,
                    .version = transfer.version,
                    .state = "interrupted",
                    .counters = collect_counters({}, {}, {})};
  if (const std::optional<Bytes> contents = read_file(file_system, summary.directory / kStatusFileName)) {
    status = parse_send_status(as_text(*contents));
  }
  if (transfer.kind == TransferKind::kStream && summary.record.outcome == TransferOutcome::kUnfinished) {
    status.spooled_offset = status.bytes = read_spooled_offset(file_system, summary);
  }
  return status;
}

}  // namespace treecast
