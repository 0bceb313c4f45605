#include "net/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <future>
#include <latch>
#include <numeric>

#include "net/worker_thread.h"

namespace treecast {
namespace {

using Clock = std::chrono::steady_clock;

TEST(EventLoop, SleepsUntilEachDeadline) {
  EventLoop loop;
  for (const Duration timeout : {Duration(300us), Duration(2ms), Duration(-1s), Duration(100us)}) {
    const TimePoint deadline = Clock::now() + timeout;
    loop.run_once(deadline);
    EXPECT_GE(Clock::now(), deadline);
  }
}

TEST(EventLoop, PostFromAnotherThreadEndsTheSleep) {
  EventLoop loop;
  std::thread::id thread_id;
  const std::jthread thread([&] { loop.post([&] { thread_id = std::this_thread::get_id(); }); });
  loop.run_once(kInfiniteFuture);
  EXPECT_EQ(thread_id, std::this_thread::get_id());
}

TEST(EventLoop, CallbackMayUnwatchReadyDescriptors) {
  EventLoop loop;
  const Descriptor first(eventfd(1, 0), "eventfd");
  const Descriptor second(eventfd(1, 0), "eventfd");
  int call_count = 0;
  const auto unwatch_both = [&] {
    loop.unwatch_descriptor(first.get());
    loop.unwatch_descriptor(second.get());
    ++call_count;
  };
  loop.watch_descriptor(first.get(), unwatch_both);
  loop.watch_descriptor(second.get(), unwatch_both);
  loop.run_once(kInfiniteFuture);
  loop.run_once(kInfinitePast);
  EXPECT_EQ(call_count, 1);
}

TEST(WorkerThread, RunsWorkOffTheLoopAndCompletionsOnItInOrder) {
  EventLoop loop;
  WorkerThread worker(loop, "test");
  const std::thread::id loop_thread = std::this_thread::get_id();
  std::vector<int> expected_order(1000);
  std::iota(expected_order.begin(), expected_order.end(), 0);
  std::vector<int> work_order;
  std::vector<int> completion_order;
  for (const int index : expected_order) {
    worker.submit([&, index] { work_order.push_back(std::this_thread::get_id() != loop_thread ? index : -1); },
                  [&, index] { completion_order.push_back(std::this_thread::get_id() == loop_thread ? index : -1); });
  }
  while (completion_order.size() < expected_order.size()) loop.run_once(kInfiniteFuture);
  EXPECT_EQ(work_order, expected_order);
  EXPECT_EQ(completion_order, expected_order);
}

TEST(WorkerThread, OnlyBlockedJobsExceedTheThreadLimit) {
  EventLoop loop;
  WorkerThread worker(loop, "test", /*max_thread_count=*/2, /*max_total_count=*/8);
  std::latch all_blocked(8);
  std::atomic<int> running_count = 0;
  int completion_count = 0;
  const auto run_jobs = [&](int job_count, const std::function<void()>& work) {
    for (int index = 0; index < job_count; ++index) worker.submit(work, [&] { ++completion_count; });
    completion_count = 0;
    while (completion_count < job_count) loop.run_once(kInfiniteFuture);
  };
  run_jobs(8, [&] {
    const BlockingScope scope;
    all_blocked.arrive_and_wait();
  });
  run_jobs(100, [&] {
    EXPECT_LE(++running_count, 2);
    std::this_thread::sleep_for(100us);
    --running_count;
  });
}

TEST(WorkerThread, DestructionDiscardsPendingCompletions) {
  EventLoop loop;
  const auto completion_count = std::make_shared<int>(0);
  std::promise<void> work_started;
  {
    WorkerThread worker(loop, "test");
    worker.submit([&] { work_started.set_value(); }, [completion_count] { ++*completion_count; });
    work_started.get_future().wait();
  }
  EXPECT_EQ(completion_count.use_count(), 1);
  loop.run_once(kInfinitePast);
  EXPECT_EQ(*completion_count, 0);
}

}  // namespace
}  // namespace treecast
