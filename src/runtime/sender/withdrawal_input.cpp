#include "protocol/empty_log.h"
#include "runtime/sender/send_input.h"

namespace treecast {
namespace {

class EmptySource final : public EmptyLog<SenderSource> {
 public:
  const SourceStatus& get_status() const override { return status_; }
  void set_read_ahead_end(Offset) override {}
  uint64_t get_content_offset(Offset) const override { return 0; }

 private:
  const SourceStatus status_{};
};

class WithdrawalInput final : public SendInput {
 public:
  explicit WithdrawalInput(TransferIdentity identity) {
    adopt_transfer(
        SenderTransfer<SenderSource>{.identity = std::move(identity), .source = std::make_unique<EmptySource>()});
  }

  TimePoint poll(TimePoint) override { return kInfiniteFuture; }
  uint64_t get_content_size() const override { return 0; }
  std::vector<ReportedFile> list_files() const override { return {}; }
  std::string get_operation() const override { return get_transfer().identity.is_retirement() ? "retire" : "revoke"; }
};

}  // namespace

std::unique_ptr<SendInput> open_withdrawal_input(const std::string& version, const InputContext& context) {
  return std::make_unique<WithdrawalInput>(TransferIdentity{.name = context.store.get_name(), .version = version});
}

}  // namespace treecast
