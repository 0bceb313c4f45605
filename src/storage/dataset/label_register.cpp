#include "storage/dataset/label_register.h"

#include "storage/common/frame_sink.h"
#include "storage/dataset/version_locks.h"
#include "storage/fs/file_operations.h"

namespace treecast {
namespace {

/// A revoked label is bound to a checksum that no contents have.
LabelState build_label_state(const Signed<LabelBinding>& binding) {
  return {binding.value.state == BindingState::kRevoked ? Digest{} : binding.value.checksum, binding,
          binding.value.is_final()};
}

}  // namespace

LabelRegister::LabelRegister(FileSystem& file_system, const Path& data_directory, const std::string& name,
                             const std::string& label)
    : file_system_(file_system),
      catalog_(file_system, data_directory),
      layout_(data_directory, name),
      name_(name),
      label_(label),
      record_path_(layout_.get_record_path(label)),
      binding_path_(data_directory / "bindings" / name / label) {}

std::optional<LabelState> LabelRegister::load_state() const {
  const auto [binding, is_damaged] = read_record_if_readable<Signed<LabelBinding>>(file_system_, binding_path_);
  if (binding && binding->value.is_final()) return build_label_state(*binding);
  // Release 0.1.0 published without a binding, and a generated label gets one only with the verdict.
  const auto version = read_record_if_readable<VersionRecord>(file_system_, record_path_);
  if (version.value) {
    const Digest& checksum = version.value->checksum;
    return LabelState{checksum, binding && binding->value.checksum == checksum ? binding : std::nullopt, true};
  }
  if (binding) return build_label_state(*binding);
  return is_damaged || version.is_damaged ? std::nullopt : std::optional(LabelState{});
}

std::optional<LabelState> LabelRegister::apply_binding(const std::optional<Signed<LabelBinding>>& binding) const {
  std::optional<LabelState> state = load_state();
  const std::optional<Signed<LabelBinding>> stored = state ? state->binding : std::nullopt;
  const bool is_repeated = binding && stored && stored->value.state == binding->value.state &&
                           stored->value.checksum == binding->value.checksum;
  const bool is_accepted =
      binding && (binding->value.is_final() ? !outranks(stored, binding) : state && !state->checksum);
  if (is_repeated || !is_accepted) {
    // A killed process may have renamed the record without syncing its directory.
    if (stored && !state->is_final) file_system_.sync_directory(binding_path_.parent_path());
    return state;
  }
  withdraw_contradicted_version(*binding);
  create_directories(file_system_, binding_path_.parent_path());
  save_record(file_system_, binding_path_, *binding);
  return build_label_state(*binding);
}

void LabelRegister::withdraw_contradicted_version(const Signed<LabelBinding>& binding) const {
  if (binding.value.state == BindingState::kRevoked) return withdraw_version();
  const Digest& checksum = binding.value.checksum;
  if (!binding.value.is_final() || load_checksum(record_path_).value_or(checksum) == checksum ||
      outranks(load_record_if_readable<Signed<LabelBinding>>(file_system_, binding_path_), binding)) {
    return;
  }
  file_system_.rename(record_path_, contradicted_path_);
  withdraw_version();
}

void LabelRegister::check_publication(const Digest& checksum) const {
  if (const std::optional<LabelState> state = load_state(); state && state->is_final && state->checksum != checksum) {
    throw VersionConflictError(fmt::format("version {} of dataset {} {}", label_, name_,
                                           is_revoked() ? "was revoked" : "already names different contents"));
  }
  if (!file_system_.get_status(contradicted_path_) || load_checksum(contradicted_path_) == checksum) return;
  if (is_version_held(file_system_, layout_, label_)) {
    throw Error(fmt::format("a job still holds other contents as version {} of dataset {}", label_, name_));
  }
  file_system_.remove(contradicted_path_);
}

std::optional<Digest> LabelRegister::load_checksum(const Path& record_path) const {
  const auto record = load_record_if_readable<VersionRecord>(file_system_, record_path);
  return record ? std::optional(record->checksum) : std::nullopt;
}

void LabelRegister::withdraw_version() const {
  if (!file_system_.get_status(record_path_.parent_path())) return;
  if (catalog_.is_current(name_, label_)) file_system_.remove(layout_.get_current_link());
  file_system_.remove(record_path_);
  file_system_.sync_paths(std::array{layout_.get_root(), record_path_.parent_path()});
}

bool LabelRegister::is_revoked() const {
  const std::optional<Signed<LabelBinding>> binding = load_state().value_or(LabelState()).binding;
  return binding && binding->value.state == BindingState::kRevoked;
}

}  // namespace treecast
