#include "storage/source/directive_transfer.h"

#include "protocol/empty_log.h"

namespace treecast {
namespace {

class DirectiveSource final : public EmptyLog<SenderSource> {
 public:
  const SourceStatus& get_status() const override { return status_; }
  void set_read_ahead_end(Offset) override {}
  uint64_t get_content_offset(Offset) const override { return 0; }

 private:
  const SourceStatus status_{.final_digest = Digest{}};
};

/// Each run of a directive is a new transfer and releases no data, so its ejections need not outlive it.
class VolatileJournal final : public MembershipJournal {
 public:
  void append(const Notice& notice) override { notices_.push_back(notice); }
  const std::vector<Notice>& get_durable_notices() const override { return notices_; }
  void record_roster(const Bytes& encoded_roster) override { recorded_roster_ = encoded_roster; }
  const Bytes& get_recorded_roster() const override { return recorded_roster_; }
  const std::optional<std::string>& get_error() const override { return error_; }

 private:
  std::vector<Notice> notices_;
  Bytes recorded_roster_;
  const std::optional<std::string> error_{};
};

SenderTransfer<SenderSource> create_transfer(const TransferIdentity& identity) {
  return {.identity = identity,
          .source = std::make_unique<DirectiveSource>(),
          .journal = std::make_unique<VolatileJournal>()};
}

}  // namespace

SenderTransfer<SenderSource> open_revocation_transfer(const SenderStore& state, const TransferRequest& request,
                                                      const std::string& version) {
  TransferIdentity identity = request.build_record(state).identity;
  identity.version = version;
  identity.directive = Directive::kRevoke;
  return create_transfer(identity);
}

SenderTransfer<SenderSource> open_retirement_transfer(SenderStore& state, const TransferRequest& request) {
  TransferRecord record = request.build_record(state);
  record.identity.directive = Directive::kRetire;
  state.begin_transfer(record);
  return create_transfer(record.identity);
}

}  // namespace treecast
