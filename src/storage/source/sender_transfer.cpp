#include "storage/source/sender_transfer.h"

#include "base/check.h"
#include "crypto/sha256.h"

namespace treecast {

TransferRecord TransferRequest::build_record(const SenderStore& state) const {
  TREECAST_CHECK(frame_parameters.max_payload_size > 0 && frame_parameters.max_payload_size <= kMaxFramePayloadSize);
  Bytes configuration;
  Encoder{configuration}(signer.get_public_key(), frame_parameters);
  return {.identity = {.id = new_transfer_id, .kind = state.get_kind(), .name = state.get_name()},
          .configuration_digest = compute_sha256(configuration)};
}

}  // namespace treecast
