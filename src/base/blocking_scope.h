#pragma once

namespace treecast {

/// Marks a call that waits for a device. A thread pool runs another job meanwhile, so that it keeps a disk's queue full
/// without having more runnable threads than cores. Does nothing on other threads. Scopes must not nest.
class BlockingScope {
 public:
  class Observer {
   public:
    virtual void begin_blocking() = 0;
    virtual void end_blocking() = 0;

   protected:
    ~Observer() = default;
  };

  /// For the calling thread.
  static void set_observer(Observer* observer) { observer_ = observer; }

  BlockingScope() {
    if (observer_ != nullptr) observer_->begin_blocking();
  }
  BlockingScope(const BlockingScope&) = delete;
  BlockingScope& operator=(const BlockingScope&) = delete;
  ~BlockingScope() {
    if (observer_ != nullptr) observer_->end_blocking();
  }

 private:
  static inline thread_local Observer* observer_ = nullptr;
};

}  // namespace treecast
