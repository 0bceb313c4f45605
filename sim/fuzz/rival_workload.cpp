#include "sim/fuzz/rival_workload.h"

#include "storage/dataset/catalog.h"
#include "storage/fs/file_operations.h"
#include "storage/source/dataset_transfer.h"
#include "topology/member_selector.h"

namespace treecast::sim {
namespace {

/// With a third content, split votes could leave a label without any majority.
constexpr size_t kContentCount = 2;

Path get_source_path(size_t content_index) { return Path("/source") / std::to_string(content_index) / "file"; }

}  // namespace

RivalWorkload::RivalWorkload(const WorkloadContext& context, uint32_t sender_index)
    : Workload(context, TransferKind::kDataset, "dataset", sender_index), sender_index_(sender_index) {
  FileSystem& file_system = get_sender_machine().file_system;
  Random shared_random(context.options.cluster.seed);
  for (size_t index = 0; index < kContentCount; ++index) {
    const uint64_t size = context.options.dataset_size / 4 + shared_random.draw_element({8, 9});
    const Path path = get_source_path(index);
    create_directories(file_system, path.parent_path());
    replace_file(file_system, path, contents_.emplace_back(shared_random.draw_bytes(size)));
    file_system.set_modification_time(path, 1);
    file_system.sync_paths({&path, 1});
  }
}

std::string RivalWorkload::describe_pending_work() {
  if (has_data_to_send()) return describe_sender();
  for (MemberIndex member = 0; sender_index_ == 0 && member < context_.receivers.size(); ++member) {
    FileSystem& disk = context_.receivers[member].file_system;
    const auto version = Catalog(disk, kDataDirectory).find_usable_version(name_, format_label(0));
    if (version && read_file(disk, version->directory / "file") == contents_[content_index_]) continue;
    return "the committed contents are missing at " + describe_receiver(member);
  }
  return "";
}

bool RivalWorkload::has_data_to_send() const {
  if (!context_.have_faults_ended) return true;
  return sender_index_ == 0 && (!earlier_delivery_count_ || get_deliveries().size() == *earlier_delivery_count_);
}

RunTopologies RivalWorkload::prepare_run() {
  Random& random = context_.random;
  content_index_ = random.draw_integer(0, kContentCount - 1);
  if (random.draw_boolean(0.4)) remove_recursively(get_sender_machine().file_system, kStateDirectory);
  if (context_.have_faults_ended) {
    earlier_delivery_count_ = get_deliveries().size();
    interruption_time_ = kInfiniteFuture;
    return Workload::prepare_run();
  }
  interruption_time_ = context_.cluster.get_time() + random.draw_duration(200ms, 20s);
  const double omission_probability = random.draw_element({0.0, 0.0, 0.3, 0.7});
  RangeSet members{Range::from_value(random.draw_integer(0, context_.receivers.size() - 1))};
  for (MemberIndex member = 0; member < context_.receivers.size(); ++member) {
    if (!random.draw_boolean(omission_probability)) members.insert_value(member);
  }
  const std::shared_ptr<const Topology>& whole = context_.cluster.get_topology();
  const bool is_canary = omission_probability > 0.5;
  return {restrict_topology(*whole, members), is_canary ? whole : nullptr};
}

SenderTransfer<SenderSource> RivalWorkload::open_transfer(SenderStore& state, const TransferRequest& request) {
  const uint64_t label = context_.have_faults_ended ? 0 : context_.random.draw_integer(0, 3);
  auto transfer = open_dataset_transfer(state, request, {get_source_path(content_index_), format_label(label)});
  transfer.source->start_production(state.get_transfer()->list_base_ids());
  return upcast_transfer(std::move(transfer));
}

void RivalWorkload::run_applications() {
  if (context_.cluster.get_time() < interruption_time_) return;
  interruption_time_ = kInfiniteFuture;
  if (context_.random.draw_boolean(0.7) || !cancel_send()) get_sender_machine().get_node().kill();
  delay_next_run(context_.random.draw_duration(1ms, 5s));
}

}  // namespace treecast::sim
