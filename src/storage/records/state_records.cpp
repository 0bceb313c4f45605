#include "storage/records/state_records.h"

#include "storage/dataset/goal_applier.h"
#include "storage/dataset/state_file.h"
#include "storage/dataset/trash_collector.h"
#include "storage/fs/io_error.h"

namespace treecast {
namespace {

/// A failed save is repeated every second.
constexpr int kMaxRereadCount = 5;

/// An unreadable file is treated like a damaged one, so that it cannot keep the receiver from starting.
template <typename T>
std::optional<T> try_load_record(FileSystem& file_system, const Path& path) try {
  return load_record<T>(file_system, path);
} catch (const IoError&) {
  return std::nullopt;
}

/// The read error may still be transient, so the file that is about to be replaced keeps the name `kept_path`.
void keep_unreadable_file(FileSystem& file_system, const Path& path, const Path& kept_path) try {
  create_directories(file_system, kept_path.parent_path());
  file_system.remove(kept_path);
  if (file_system.try_create_hard_link(path, kept_path)) file_system.sync_directory(kept_path.parent_path());
} catch (const IoError&) {
  // The other members usually have the same entries, so the member continues without the file.
}

Path get_namesakes_path(const Path& data_directory) { return data_directory / "namesakes"; }

void save_namesakes(FileSystem& file_system, const Path& path, const Namesakes& namesakes) {
  const std::optional<Namesakes> stored = try_load_record<Namesakes>(file_system, path);
  if (stored ? stored != namesakes : !namesakes.names.empty()) save_record(file_system, path, namesakes);
}

}  // namespace

/// One call of save_state(). Its jobs run one after another.
struct StateRecords::Update {
  DesiredState state;
  GoalApplier applier;
  TrashCollector trash_collector;
  std::function<void(StoredVersions)> callback;
  StoredVersions versions;
  std::optional<std::string> first_error;

  /// A failed step does not prevent the later ones, which may free the space that it lacked.
  void run_step(const auto& step) try { step(); } catch (const Error& error) {
    if (!first_error) first_error = error.what();
  }
};

StateRecords::StateRecords(FileSystem& file_system, Path data_directory, const Executors& executors,
                           TransferRecords transfers)
    : file_system_(file_system),
      data_directory_(std::move(data_directory)),
      executors_(executors),
      transfers_(std::move(transfers)) {}

std::vector<DesiredState> StateRecords::load_all() {
  std::map<std::string, DesiredState> states;
  std::vector<std::string> lost_slot_names;
  const Path directory = get_state_directory(data_directory_);
  for (const std::string& slot_name : file_system_.list_directory(directory)) {
    try {
      const auto state = load_record<DesiredState>(file_system_, directory / slot_name);
      if (state && state->get_slot_name() == slot_name) states[slot_name] = *state;
    } catch (const IoError&) {
      remaining_read_counts_[slot_name] = kMaxRereadCount;
    }
    if (!states.contains(slot_name)) lost_slot_names.push_back(slot_name);
  }
  for (const std::string& name : file_system_.list_directory(data_directory_ / "bindings")) {
    // A wiped member stores its first bindings before its first record.
    DesiredState bindings{.name = name, .is_unconfirmed = true};
    if (!is_valid_label(name) || !states.try_emplace(bindings.get_slot_name(), bindings).second) continue;
    for (const std::string& label : file_system_.list_directory(data_directory_ / "bindings" / name)) {
      const auto binding =
          try_load_record<Signed<LabelBinding>>(file_system_, data_directory_ / "bindings" / name / label);
      if (binding && is_valid_label(label)) bindings.labels.push_back({*binding, label});
    }
    states[bindings.get_slot_name()].merge(bindings);
  }
  for (const StoredTransfer& transfer : transfers_.load_all()) {
    const Signed<Announcement>& announcement = transfer.announcement;
    Signed<Decision> retirement{{}, announcement.bytes, announcement.signature, SignedFormat::kVersion1};
    if (retirement.finish_decoding() != DecodeStatus::kOk) continue;
    DesiredState& state = states[retirement.value.slot_name];
    state.name = announcement.value.transfer.name;
    state.merge({.decisions = {retirement}});
  }
  for (const std::string& slot_name : lost_slot_names) {
    const DesiredState empty{.name = slot_name.substr(slot_name.find('-') + 1)};
    if (is_valid_label(empty.name) && empty.get_slot_name() == slot_name)
      states.try_emplace(slot_name, empty).first->second.is_unconfirmed = true;
  }
  std::vector<DesiredState> result;
  result.reserve(states.size());
  for (auto& entry : states) result.push_back(std::move(entry.second));
  return result;
}

Namesakes StateRecords::load_namesakes() const {
  return try_load_record<Namesakes>(file_system_, get_namesakes_path(data_directory_)).value_or(Namesakes{});
}

void StateRecords::save_state(DesiredState state, VersionGoal goal, std::function<void(StoredVersions)> callback,
                              std::function<void()> save_rosters) {
  const std::string name = state.name;
  const std::shared_ptr<Update> update(new Update{std::move(state),
                                                  {file_system_, data_directory_, name, std::move(goal)},
                                                  {file_system_, {data_directory_, name}},
                                                  std::move(callback)});
  const bool is_stream = update->state.kind == TransferKind::kStream;
  jobs_.submit(
      executors_.sync, [update, step = std::move(save_rosters)] { update->run_step(step); },
      [this, update, is_stream] {
        if (is_stream) write_record(update);
      });
  if (!is_stream) apply_goal(update);
}

void StateRecords::apply_goal(const std::shared_ptr<Update>& update) {
  const uint64_t retirement_generation = update->applier.get_goal().retirement_generation;
  const auto apply = [update, retirement_generation, transfers = transfers_] {
    bool has_held_version = false;
    if (retirement_generation > 0) {
      update->run_step([&] { transfers.remove_transfer({.name = update->state.name}, retirement_generation); });
    }
    bool has_read_records = true;
    update->run_step([&] { has_read_records = update->applier.withdraw_revoked_contents(); });
    update->run_step([&] { has_held_version = update->applier.withdraw_versions(); });
    update->run_step([&] { update->applier.switch_current_version(); });
    update->run_step([&] { update->applier.store_bindings(); });
    update->run_step([&] { update->versions = update->applier.list_stored_versions(); });
    update->run_step([&] {
      if (!update->applier.get_goal().lacks_transfer || !update->versions.current) return;
      for (const StoredTransfer& stored : transfers.load_all()) {
        if (stored.announcement.value.transfer.get_slot_name() == update->state.get_slot_name())
          update->versions.announcement = stored.announcement;
      }
    });
    update->versions.has_held_version = has_held_version;
    update->versions.has_unreadable_record = !has_read_records;
  };
  jobs_.submit(executors_.sync, apply, [this, update, retirement_generation] {
    if (retirement_generation == 0) return write_record(update);
    // The pending writes of a retired transfer finish first.
    jobs_.submit(
        executors_.write, [] {}, [this, update] { empty_trash(update); });
  });
}

void StateRecords::empty_trash(const std::shared_ptr<Update>& update) {
  const auto remove_dataset = [update] { update->run_step([&] { update->applier.remove_empty_dataset(); }); };
  jobs_.submit(
      executors_.background, [update] { return update->trash_collector.delete_batch(); },
      [this, update, remove_dataset](bool has_more) {
        if (has_more) return empty_trash(update);
        jobs_.submit(executors_.sync, remove_dataset, [this, update] { write_record(update); });
      });
}

// Not on the sync executor, where it would delay the publication that follows a commit.
void StateRecords::write_record(const std::shared_ptr<Update>& update) {
  const auto count = remaining_read_counts_.find(update->state.get_slot_name());
  const bool is_unread = count != remaining_read_counts_.end() && count->second > 0;
  if (is_unread) --count->second;
  update->versions.has_unread_state = is_unread;
  const bool is_last_read = is_unread && count->second == 0;
  const bool is_recovered = recovered_slot_names_.contains(update->state.get_slot_name());
  const Path kept_path = data_directory_ / "unreadable-desired" / update->state.get_slot_name();
  const auto write = [update, is_unread, is_last_read, is_recovered, kept_path, &file_system = file_system_,
                      directory = get_state_directory(data_directory_),
                      namesakes_path = get_namesakes_path(data_directory_)] {
    update->run_step([&] { save_namesakes(file_system, namesakes_path, update->applier.get_goal().namesakes); });
    update->run_step([&] {
      const Path path = directory / update->state.get_slot_name();
      const Bytes bytes = encode_record(update->state);
      if (is_last_read) keep_unreadable_file(file_system, path, kept_path);
      if (is_unread) update->versions.recovered_state = load_record<DesiredState>(file_system, path);
      if (!is_unread && !is_recovered)
        update->versions.recovered_state = try_load_record<DesiredState>(file_system, kept_path);
      if (update->state.empty() || update->versions.recovered_state) return;
      if (has_file_contents(file_system, path, bytes)) return file_system.sync_directory(directory);
      if (!file_system.get_status(path)) create_directories(file_system, directory);
      replace_file(file_system, path, bytes);
    });
    if (is_recovered && !update->first_error) update->run_step([&] { file_system.remove(kept_path); });
  };
  jobs_.submit(executors_.background, write, [this, update, is_unread] {
    if (update->versions.recovered_state && !is_unread) recovered_slot_names_.insert(update->state.get_slot_name());
    if (update->versions.recovered_state || !update->first_error)
      remaining_read_counts_.erase(update->state.get_slot_name());
    update->versions.error = update->first_error;
    update->callback(update->versions);
  });
}

void StateRecords::load_label(const std::string& dataset, const std::string& label,
                              std::function<void(LocalLabel)> callback) {
  const auto load = [&file_system = file_system_, directory = data_directory_, dataset, label] {
    LocalLabel result;
    try {
      result.has_dataset = file_system.get_status(DatasetLayout(directory, dataset).get_root()).has_value();
      if (label.empty()) return result;
      result.is_current = Catalog(file_system, directory).is_current(dataset, label);
      result.state = LabelRegister(file_system, directory, dataset, label).apply_binding(std::nullopt);
    } catch (const Error&) {
      // The member abstains.
    }
    return result;
  };
  jobs_.submit(executors_.sync, load, std::move(callback));
}

}  // namespace treecast
