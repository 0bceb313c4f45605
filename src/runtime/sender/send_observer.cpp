#include "runtime/sender/send_observer.h"

#include <future>

namespace treecast {

void SendObserver::report_progress(SendSnapshot snapshot) {
  if (!options_.on_progress) return;
  is_progress_pending_ = true;
  worker_.submit([this, current = std::move(snapshot)] { options_.on_progress(summarize_send(current)); },
                 [this] { is_progress_pending_ = false; });
}

void SendObserver::report_event(SendEvent event) {
  if (options_.on_event) worker_.submit(std::bind_front(std::cref(options_.on_event), std::move(event)), nullptr);
}

void SendObserver::wait_until_idle() {
  const auto idle = std::make_shared<std::promise<void>>();
  const std::future<void> future = idle->get_future();
  worker_.submit([idle] { idle->set_value(); }, nullptr);
  future.wait();
}

}  // namespace treecast
