#include "runtime/client/damage_finder.h"

#include <atomic>
#include <future>

namespace treecast {
namespace {

constexpr unsigned kMaxThreadCount = 8;

}  // namespace

std::set<Damage> find_damage(const VersionChecker& checker) {
  std::atomic<size_t> next_piece_index = 0;
  const auto check_pieces = [&] {
    std::vector<Damage> damage;
    for (size_t index = next_piece_index++; index < checker.get_piece_count(); index = next_piece_index++) {
      std::ranges::copy(checker.check_piece(index), std::back_inserter(damage));
    }
    return damage;
  };
  std::vector<std::future<std::vector<Damage>>> results(
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount));
  // The default launch policy defers the call if no thread can be started.
  for (auto& result : results) result = std::async(check_pieces);
  results.push_back(std::async([&] { return checker.check_structure(); }));

  std::set<Damage> damage;
  for (auto& result : results) std::ranges::copy(result.get(), std::inserter(damage, damage.end()));
  return damage;
}

}  // namespace treecast
