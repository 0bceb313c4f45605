#include "storage/dataset/label_register.h"

#include "storage/common/frame_sink.h"
#include "storage/fs/file_operations.h"

namespace treecast {

LabelRegister::LabelRegister(FileSystem& file_system, const Path& data_directory, const std::string& name,
                             const std::string& label)
    : file_system_(file_system),
      catalog_(file_system, data_directory),
      layout_(data_directory, name),
      name_(name),
      label_(label),
      record_path_(layout_.get_record_path(label)),
      binding_path_(data_directory / "bindings" / name / label) {}

LabelState LabelRegister::load_state() const {
  const auto binding = load_record<Signed<LabelBinding>>(file_system_, binding_path_);
  if (binding && binding->value.is_final()) return {binding->value.checksum, binding, true};
  // Release 0.1.0 published without a binding, and a generated label gets one only with the verdict.
  if (const std::optional<Digest> checksum = load_published_checksum()) {
    return {checksum, binding && binding->value.checksum == checksum ? binding : std::nullopt, true};
  }
  return binding ? LabelState{binding->value.checksum, binding, false} : LabelState{};
}

LabelState LabelRegister::apply_binding(const std::optional<Signed<LabelBinding>>& binding) const {
  LabelState state = load_state();
  const bool is_repeated = binding && state.binding && state.binding->value.state == binding->value.state &&
                           state.checksum == binding->value.checksum;
  const bool is_accepted =
      binding && (binding->value.is_final() ? !outranks(state.binding, binding) : !state.checksum.has_value());
  if (is_repeated || !is_accepted) {
    // A killed process may have renamed the record without syncing its directory.
    if (state.binding && !state.is_final) file_system_.sync_directory(binding_path_.parent_path());
    return state;
  }
  const Digest& checksum = binding->value.checksum;
  if (binding->value.state == BindingState::kRevoked || load_published_checksum().value_or(checksum) != checksum)
    withdraw_version();
  create_directories(file_system_, binding_path_.parent_path());
  save_record(file_system_, binding_path_, *binding);
  return {checksum, binding, binding->value.is_final()};
}

void LabelRegister::check_publication(const Digest& checksum) const {
  const LabelState state = load_state();
  if (!state.is_final || state.checksum == checksum) return;
  throw VersionConflictError(fmt::format("version {} of dataset {} {}", label_, name_,
                                         is_revoked() ? "was revoked" : "already names different contents"));
}

std::optional<Digest> LabelRegister::load_published_checksum() const {
  const auto record = load_record<VersionRecord>(file_system_, record_path_);
  return record ? std::optional(record->checksum) : std::nullopt;
}

void LabelRegister::withdraw_version() const {
  if (!file_system_.get_status(record_path_.parent_path())) return;
  if (catalog_.is_current(name_, label_)) file_system_.remove(layout_.get_current_link());
  file_system_.remove(record_path_);
  file_system_.sync_paths(std::array{layout_.get_root(), record_path_.parent_path()});
}

bool LabelRegister::is_revoked() const {
  const std::optional<Signed<LabelBinding>> binding = load_state().binding;
  return binding && binding->value.state == BindingState::kRevoked;
}

}  // namespace treecast
