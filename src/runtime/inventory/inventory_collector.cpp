#include "runtime/inventory/inventory_collector.h"

#include <pthread.h>

#include <utility>

#include "runtime/inventory/local_inventory.h"

namespace treecast {
namespace {

/// A thread that has used no CPU time for this long is blocked in one system call.
constexpr Duration kBlockedTimeout = 3s;

}  // namespace

void InventoryCollector::collect_inventory(const ReceiverStatus& status, const std::string& name,
                                           InventoryResponder::Callback callback) {
  collections_.push_back({status, name, std::move(callback)});
  if (collections_.size() == 1) start_collection();
}

void InventoryCollector::fail_blocked_collections(TimePoint now) {
  timespec time{};
  if (collections_.empty() || clock_gettime(cpu_clock_, &time) != 0) return;
  const Duration cpu_time = time.tv_sec * 1s + time.tv_nsec * 1ns;
  if (std::exchange(cpu_time_, cpu_time) != cpu_time) progress_time_ = now;
  if (now - progress_time_ < kBlockedTimeout) return;
  for (Collection& collection : collections_) {
    if (const auto callback = std::exchange(collection.callback, {}))
      callback({collection.status.name, "timed out reading its data directory"});
  }
  collections_.resize(1);
}

void InventoryCollector::start_collection() {
  progress_time_ = TimePoint::clock::now();
  const auto result = std::make_shared<Inventory>();
  const auto collect = [this, result, status = collections_.front().status, name = collections_.front().name] {
    if (clockid_t clock{}; pthread_getcpuclockid(pthread_self(), &clock) == 0) cpu_clock_ = clock;
    *result = collect_local_inventory(data_directory_, status, name);
    result->is_host_name = is_host_name_;
  };
  worker_.submit(collect, [this, result] {
    if (collections_.front().callback) collections_.front().callback(*result);
    collections_.pop_front();
    if (!collections_.empty()) start_collection();
  });
}

}  // namespace treecast
