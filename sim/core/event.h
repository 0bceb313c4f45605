#pragma once

#include <cstddef>
#include <new>
#include <type_traits>
#include <utility>

namespace treecast::sim {

/// A move-only function that occupies one cache line, with its captures. std::function would allocate those of a
/// packet, and so add a cache miss to each event.
class alignas(64) Event {
 public:
  Event() = default;
  template <typename Function>
  requires(!std::is_same_v<Function, Event>) Event(Function function)
      : manage_(&manage_function<Function>) {  // NOLINT(google-explicit-constructor)
    static_assert(sizeof(Function) <= sizeof(storage_));
    new (storage_) Function(std::move(function));
  }
  Event(Event&& other) noexcept { *this = std::move(other); }
  /// Requires that this event is empty.
  Event& operator=(Event&& other) noexcept {
    manage_ = std::exchange(other.manage_, nullptr);
    if (manage_) manage_(Operation::kMove, other.storage_, storage_);
    return *this;
  }
  ~Event() {
    if (manage_) manage_(Operation::kDestroy, storage_, nullptr);
  }

  void operator()() { manage_(Operation::kCall, storage_, nullptr); }

 private:
  enum class Operation { kCall, kMove, kDestroy };

  template <typename Function>
  static void manage_function(Operation operation, std::byte* storage, std::byte* target) {
    Function& function = *std::launder(reinterpret_cast<Function*>(storage));
    if (operation == Operation::kCall) return function();
    if (operation == Operation::kMove) new (target) Function(std::move(function));
    function.~Function();  // NOLINT(bugprone-use-after-move)
  }

  std::byte storage_[56];
  void (*manage_)(Operation, std::byte*, std::byte*) = nullptr;
};

}  // namespace treecast::sim
