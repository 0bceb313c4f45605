#include "protocol/state/clock_survey.h"

#include "protocol/generation.h"
#include "protocol/state/member_sample.h"

namespace treecast {
namespace {

constexpr Duration kRetransmissionInterval = 100ms;
constexpr size_t kMaxRoundCount = 10;
/// Times that differ by at most this much count as equal.
constexpr uint64_t kToleranceUs = 100'000;

}  // namespace

ClockSurvey::ClockSurvey(Environment& environment, const Roster& roster, uint8_t dscp, TimePoint start_time,
                         uint64_t wall_time_us, const std::function<bool(const Address&)>& is_local_address)
    : environment_(environment), dscp_(dscp), start_time_(start_time), wall_time_us_(wall_time_us) {
  for (const Member* member : select_even_sample(roster)) {
    if (is_local_address(member->address)) local_indexes_.insert(sample_.size());
    sample_.push_back(member->address);
  }
}

// The member has read its clock after the query's round, so a delay can only raise the result.
void ClockSurvey::handle_message(const Message& message, TimePoint /*now*/) {
  const auto* reply = std::get_if<ClockReply>(&message.body);
  if (reply == nullptr) return;
  const uint64_t number = reply->token - base_token_;
  if (number >= round_times_.size() * sample_.size()) return;
  const auto elapsed_us = static_cast<uint64_t>((round_times_[number / sample_.size()] - start_time_) / 1us);
  // A generation floor of zero has another meaning.
  start_times_us_.try_emplace(number % sample_.size(), std::max(reply->wall_time_us, elapsed_us + 1) - elapsed_us);
}

bool ClockSurvey::poll(PollTimer& timer) {
  // A single answer cannot outvote the sender's clock.
  if (sample_.size() < 2) return true;
  const bool has_majority = 2 * start_times_us_.size() > sample_.size();
  if (has_majority && compute_median_us(wall_time_us_) - compute_median_us(0) <= kToleranceUs) return true;
  if (!timer.renew_if_due(next_round_time_, kRetransmissionInterval)) return false;
  if (round_times_.size() == kMaxRoundCount) return true;
  const uint64_t first_token = base_token_ + round_times_.size() * sample_.size();
  round_times_.push_back(timer.now);
  for (size_t index = 0; index < sample_.size(); ++index) {
    if (start_times_us_.contains(index)) continue;
    environment_.transport.send_message({.address = sample_[index], .channel = {.dscp = dscp_}},
                                        {ClockQuery{first_token + index, dscp_}, 0, kSenderIndex});
  }
  return false;
}

uint64_t ClockSurvey::compute_median_us(std::optional<uint64_t> missing_time_us) const {
  std::vector<uint64_t> times_us;
  for (const auto& [index, time_us] : start_times_us_) times_us.push_back(time_us);
  if (missing_time_us) times_us.resize(sample_.size(), *missing_time_us);
  // A member that has read the sender's own clock has already voted for it.
  const auto is_own_clock = [this](const auto& answer) {
    return local_indexes_.contains(answer.first) && answer.second + kToleranceUs >= wall_time_us_;
  };
  if (std::ranges::none_of(start_times_us_, is_own_clock)) times_us.push_back(wall_time_us_);
  std::ranges::sort(times_us);
  return std::min(wall_time_us_, times_us[times_us.size() / 2]);
}

uint64_t select_generation_floor(uint64_t wall_time_us, uint64_t start_time_us, uint64_t stored_generation) {
  const bool is_wall_time_lower =
      stored_generation < wall_time_us && wall_time_us < raise_generation(start_time_us, stored_generation);
  return is_wall_time_lower ? wall_time_us : start_time_us;
}

}  // namespace treecast
