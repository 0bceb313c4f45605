#include <algorithm>

#include "crypto/ipsec_mb.h"
#include "crypto/sha256.h"

namespace treecast {
namespace {

struct HashJob {
  ByteView input;
  Digest* digest;
};

void run_serially(std::span<const HashJob> jobs) {
  for (const HashJob& job : jobs) *job.digest = compute_sha256(job.input);
}

#ifdef __x86_64__

// One of the 16 AVX-512 lanes has a fifth to a sixth of OpenSSL's throughput (journal/crypto-libraries.md).
constexpr size_t kMinBusyLaneCount = 6;
constexpr size_t kCacheLineSize = 64;
constexpr size_t kPageSize = 4 * kKiB;

/// Returns false if the manager returned no job.
bool check_returned_job(const IMB_JOB* job) {
  TREECAST_CHECK(job == nullptr || job->status == IMB_STATUS_COMPLETED);
  return job != nullptr;
}

// Without inlining, GCC may consider this function free of side effects and remove its calls.
[[gnu::always_inline]] inline void prefetch_input(ByteView input, size_t stride) {
  for (size_t offset = 0; offset < input.size(); offset += stride) __builtin_prefetch(&input[offset]);
  __builtin_prefetch(&input.back());
}

/// No input is empty.
void run_in_lanes(std::span<const HashJob> jobs) {
  IMB_MGR* const manager = get_hash_manager().get();
  for (size_t index = 0; index < jobs.size(); ++index) {
    // A cache or TLB miss in one lane stalls all lanes (journal/storage-cpu.md).
    if (index + 2 < jobs.size()) prefetch_input(jobs[index + 2].input, kPageSize);
    if (index + 1 < jobs.size()) prefetch_input(jobs[index + 1].input, kCacheLineSize);
    const HashJob& job = jobs[index];
    IMB_JOB& descriptor = *IMB_GET_NEXT_JOB(manager);
    descriptor = {};
    descriptor.cipher_mode = IMB_CIPHER_NULL;
    descriptor.cipher_direction = IMB_DIR_ENCRYPT;
    descriptor.chain_order = IMB_ORDER_HASH_CIPHER;
    descriptor.hash_alg = IMB_AUTH_SHA_256;
    descriptor.src = job.input.data();
    descriptor.msg_len_to_hash_in_bytes = job.input.size();
    descriptor.auth_tag_output = job.digest->data();
    descriptor.auth_tag_output_len_in_bytes = job.digest->size();
    check_returned_job(IMB_SUBMIT_JOB(manager));
  }
  while (check_returned_job(IMB_FLUSH_JOB(manager))) {
  }
}

// Longest first, so that the lanes finish together. An input that would leave most lanes idle is hashed serially.
void run_jobs(std::span<HashJob> jobs) {
  if (!is_ipsec_mb_supported()) return run_serially(jobs);
  std::sort(jobs.begin(), jobs.end(),
            [](const HashJob& left, const HashJob& right) { return left.input.size() > right.input.size(); });
  size_t remaining_size = 0;
  for (const HashJob& job : jobs) remaining_size += job.input.size();
  auto begin = jobs.begin();
  const auto end = std::partition_point(begin, jobs.end(), [](const HashJob& job) { return !job.input.empty(); });
  while (begin != end && begin->input.size() > std::min(kMaxMultiBufferInputSize, remaining_size / kMinBusyLaneCount)) {
    remaining_size -= (begin++)->input.size();
  }
  run_serially({jobs.begin(), begin});
  if (begin != end) run_in_lanes({begin, end});
  run_serially({end, jobs.end()});
}

#else

void run_jobs(std::span<HashJob> jobs) { run_serially(jobs); }

#endif

}  // namespace

std::vector<Digest> compute_sha256_batch(std::span<const ByteView> inputs) {
  std::vector<Digest> digests(inputs.size());
  std::vector<HashJob> jobs(inputs.size());
  for (size_t index = 0; index < inputs.size(); ++index) jobs[index] = {inputs[index], &digests[index]};
  run_jobs(jobs);
  return digests;
}

}  // namespace treecast
