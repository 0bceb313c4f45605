#include <fmt/format.h>

#include "runtime/sender/send_input.h"
#include "storage/source/directive_transfer.h"
#include "storage/source/source_history.h"
#include "treecast/inventory.h"

namespace treecast {
namespace {

class DirectiveInput final : public SendInput {
 public:
  explicit DirectiveInput(SenderTransfer<SenderSource> transfer) { adopt_transfer(std::move(transfer)); }

  TimePoint poll(TimePoint) override { return kInfiniteFuture; }
  uint64_t get_content_size() const override { return 0; }
  std::vector<ReportedFile> list_files() const override { return {}; }
  std::string get_operation() const override {
    return get_transfer().identity.directive == Directive::kRevoke ? "revoke" : "retire";
  }
};

bool was_delivered_last(const SenderStore& state, const std::string& version) {
  const std::optional<TransferRecord>& record = state.get_transfer();
  if (!record || record->delivered_ids.empty()) return false;
  const auto summary = load_log_summary(state.get_file_system(), state.get_directory(), record->delivered_ids.front());
  return summary && summary->identity.version == version;
}

/// A few members that have missed a rollback must not prevent the revocation, which closes their gates too.
void check_revocation(const SenderStore& state, const std::string& version, const FleetInventory& inventory) {
  size_t holder_count = 0;
  size_t current_count = 0;
  bool may_exist = load_sent_label(state.get_file_system(), state.get_directory(), version) ||
                   load_conflicting_binding(state.get_file_system(), state.get_directory(), version);
  for (const MemberInventory& member : inventory.members) {
    may_exist |= !member.reachable;
    for (const DatasetInventory& dataset : member.datasets) {
      holder_count += dataset.current.has_value();
      current_count += dataset.current == version;
      may_exist |= std::ranges::count(dataset.versions, version, &VersionInventory::version) > 0;
    }
  }
  if (2 * current_count > holder_count ||
      ((current_count > 0 || holder_count == 0) && was_delivered_last(state, version))) {
    throw UsageError(
        fmt::format("cannot revoke version {:?}, which is the current one; roll back or send another first", version));
  }
  if (!may_exist) {
    throw UsageError(
        fmt::format("cannot revoke version {:?}: no member keeps it, and --state-dir has not sent it", version));
  }
}

}  // namespace

std::unique_ptr<SendInput> open_revocation_input(const SenderOptions& options, const std::string& version,
                                                 const InputContext& context) {
  check_label("version", version);
  check_revocation(context.store, version,
                   query_inventory({options.roster_file, options.key_file, context.store.get_name()}));
  return std::make_unique<DirectiveInput>(open_revocation_transfer(context.store, context.request, version));
}

std::unique_ptr<SendInput> open_retirement_input(const InputContext& context) {
  return std::make_unique<DirectiveInput>(open_retirement_transfer(context.store, context.request));
}

}  // namespace treecast
