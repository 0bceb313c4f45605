#include "storage/migration/version1_roster.h"

#include "crypto/sha256.h"
#include "storage/dataset/dataset_layout.h"
#include "storage/dataset/frame_file.h"
#include "storage/source/notice_journal.h"
#include "storage/stream/spool_files.h"
#include "wire/version1.h"

namespace treecast::version1 {
namespace {

/// A stream's first segment has the layout of a frame file.
Bytes read_roster_frames(FileSystem& file_system, const Path& path, const TransferIdentity& transfer,
                         const Verifier& verifier) {
  if (!file_system.get_status(path)) return {};
  Bytes roster;
  Offset verified_end = 0;
  const auto append_payload = [&](const FrameHeader& header, ByteView frame) {
    const ByteView payload = frame.subspan(header.get_header_size());
    if (!verify_frame_header(frame, transfer.id, verified_end, verifier) || !verify_frame_payload(header, payload))
      return;
    roster.insert(roster.end(), payload.begin(), payload.end());
    verified_end = header.get_log_end();
  };
  scan_frame_file(*file_system.open_file(path, OpenMode::kRead), append_payload, {0, transfer.log_begin});
  return verified_end == transfer.log_begin ? roster : Bytes();
}

/// Returns the roster of the current transfer if the request has that transfer's key.
std::optional<Roster> find_sender_roster(const SenderStore& state, const TransferRequest& request,
                                         const Topology& topology) {
  const TransferIdentity& transfer = state.get_transfer()->identity;
  const PublicKey public_key = request.signer.get_public_key();
  if (transfer.kind == TransferKind::kStream) {
    const SpoolFiles files(state.get_file_system(), get_transfer_directory(state.get_directory(), transfer.id),
                           transfer.id);
    const Bytes stored =
        read_roster_frames(state.get_file_system(), files.get_segment_path({}), transfer, Verifier({public_key}));
    if (!stored.empty()) return decode_roster(stored);
  }
  const PlanParameters& plan = topology.parameters;
  for (const bool chain_sites : {false, true}) {
    Bytes configuration;
    Encoder{configuration}(topology.encoded_roster, plan.stripe_count, plan.max_children, plan.sender_site, chain_sites,
                           public_key, request.frame_parameters);
    if (compute_sha256(configuration) == state.get_transfer()->configuration_digest) return topology.roster;
  }
  return std::nullopt;
}

}  // namespace

Bytes read_replica_roster(FileSystem& file_system, const Path& data_directory, const TransferIdentity& transfer,
                          const Verifier& verifier) {
  const Path path = transfer.kind == TransferKind::kStream
                        ? SpoolFiles(file_system, get_spool_directory(data_directory, transfer.name), transfer.id)
                              .get_segment_path({})
                        : DatasetLayout::get_frame_file_path(
                              DatasetLayout(data_directory, transfer.name).get_log_directory(transfer.id));
  return read_roster_frames(file_system, path, transfer, verifier);
}

void upgrade_sender_transfer(SenderStore& state, const TransferRequest& request, const Topology& topology) {
  std::optional<TransferRecord> record = state.get_transfer();
  const Digest configuration_digest = request.build_record(state).configuration_digest;
  if (!record || record->identity.log_begin == 0 || record->configuration_digest == configuration_digest) return;
  const std::optional<Roster> roster = find_sender_roster(state, request, topology);
  if (!roster) return;

  std::map<std::string, std::string> names;
  for (MemberIndex member = 0; member < roster->members.size(); ++member) {
    names.emplace(format_member_placeholder(member), roster->members[member].name);
  }
  rename_journal_members(state, names);
  record->configuration_digest = configuration_digest;
  state.begin_transfer(std::move(*record));
}

}  // namespace treecast::version1
