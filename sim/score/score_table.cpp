#include "sim/score/score_table.h"

#include <fmt/format.h>

namespace treecast::sim {
namespace {

constexpr double kMaxStallSeconds = 10;
constexpr double kMaxFloodSeconds = 2;
constexpr size_t kListedCaseCount = 8;

using Field = double Score::*;

struct Column {
  std::string_view title;  ///< Its length is the column's width.
  Field field;
  int precision;
};

constexpr auto kColumns = std::to_array<Column>({
    {"verdict", &Score::verdict_ratio, 3},
    {"healthy", &Score::healthy_ratio, 3},
    {"verd_s", &Score::verdict_seconds, 1},
    {"heal_s", &Score::healthy_seconds, 1},
    {"shared", &Score::shared_link_ratio, 2},
    {" host", &Score::host_link_ratio, 2},
    {"sender", &Score::sender_link_ratio, 2},
    {"eject", &Score::wrong_ejection_count, 0},
    {"stall", &Score::stall_seconds, 1},
    {"flood", &Score::flood_seconds, 1},
    {"mem_mb", &Score::peak_memory_megabytes, 0},
    {" moves", &Score::parent_changes_per_member, 1},
    {"pkt/s", &Score::sender_packet_rate, 0},
    {" tcp", &Score::tcp_share, 2},
    {"cpu_s", &Score::cpu_seconds, 1},
});

constexpr auto kQuantiles = std::to_array<std::pair<std::string_view, double>>(
    {{"min", 0}, {"median", 0.5}, {"p90", 0.9}, {"p99", 0.99}, {"max", 1}});

std::string format_number(double value, size_t width, int precision) {
  return std::isnan(value) ? fmt::format(" {:>{}}", "-", width) : fmt::format(" {:{}.{}f}", value, width, precision);
}

std::string format_columns(const std::function<double(Field)>& get_value) {
  std::string text;
  for (const Column& column : kColumns)
    text += format_number(get_value(column.field), column.title.size(), column.precision);
  return text;
}

/// The values that are not absent, in ascending order.
std::vector<double> collect_values(std::span<const Score> scores, Field field) {
  std::vector<double> values;
  for (const Score& score : scores) {
    if (!std::isnan(score.*field)) values.push_back(score.*field);
  }
  std::ranges::sort(values);
  return values;
}

/// By the nearest-rank method.
double find_quantile(const std::vector<double>& values, double fraction) {
  if (values.empty()) return Score::kAbsent;
  return values[static_cast<size_t>(std::max(std::ceil(fraction * static_cast<double>(values.size())), 1.0)) - 1];
}

/// A ratio below 1 comes from a wrong ejection or from more than a fair share, so its reciprocal counts.
double compute_geometric_mean(const std::vector<double>& values) {
  double sum = 0;
  for (const double value : values) sum += std::abs(std::log(value));
  return values.empty() ? Score::kAbsent : std::exp(sum / static_cast<double>(values.size()));
}

std::string format_class(std::string_view name, std::span<const Score> scores) {
  std::string text = fmt::format("{:14}{:5}", name, scores.size());
  for (const Field field : {&Score::verdict_ratio, &Score::healthy_ratio}) {
    const std::vector<double> values = collect_values(scores, field);
    text += " |" + format_number(compute_geometric_mean(values), 13, 3);
    for (const auto& quantile : std::span(kQuantiles).subspan(1))
      text += format_number(find_quantile(values, quantile.second), 6, 2);
  }
  return text +
         fmt::format(
             " | {:11} {:8} {:8} {:8}\n", std::ranges::count(scores, false, &Score::is_delivered),
             std::ranges::count_if(scores, [](const Score& score) { return score.wrong_ejection_count > 0; }),
             std::ranges::count_if(scores, [](const Score& score) { return score.stall_seconds > kMaxStallSeconds; }),
             std::ranges::count_if(scores, [](const Score& score) { return score.flood_seconds > kMaxFloodSeconds; }));
}

}  // namespace

ScoreTable::ScoreTable(std::span<const ScoreCase> cases) : cases_(cases) {
  for (const ScoreCase& score_case : cases) name_width_ = std::max(name_width_, score_case.name.size());
}

std::string ScoreTable::format_header() const {
  std::string text = fmt::format("{:{}}", "case", name_width_);
  for (const Column& column : kColumns) text += fmt::format(" {}", column.title);
  return text + "\n";
}

std::string ScoreTable::format_row(size_t case_index, const Score& score) const {
  const ScoreCase& score_case = cases_[case_index];
  return fmt::format("{:{}}{} {}n={} [{}] {}\n", score_case.name, name_width_,
                     format_columns([&](Field field) { return score.*field; }),
                     score.is_delivered ? "" : "UNDELIVERED ", score.member_count, score.bottleneck.data(),
                     fmt::join(score_case.classes, " "));
}

std::string ScoreTable::format_summary(std::span<const Score> scores) const {
  std::string text = "\n" + format_header();
  for (const auto& quantile : kQuantiles) {
    text += fmt::format("{:{}}{}\n", quantile.first, name_width_, format_columns([&](Field field) {
                          return find_quantile(collect_values(scores, field), quantile.second);
                        }));
  }

  // A case's first class is its data path; those classes are listed first.
  std::map<std::pair<bool, std::string>, std::vector<Score>> scores_by_class;
  std::vector<std::pair<double, std::string>> ratios;
  for (size_t index = 0; index < scores.size(); ++index) {
    const std::vector<std::string>& classes = cases_[index].classes;
    for (const std::string& name : classes) scores_by_class[{name != classes.front(), name}].push_back(scores[index]);
    const double ratio = std::fmax(scores[index].verdict_ratio, scores[index].healthy_ratio);
    if (!std::isnan(ratio)) ratios.emplace_back(ratio, cases_[index].name);
  }
  text +=
      "\nclass         cases | verdict gmean median    p90    p99    max | healthy gmean median    p90    p99    max | "
      "undelivered ejecting stalling flooding\n" +
      format_class("all", scores);
  for (const auto& [key, class_scores] : scores_by_class) text += format_class(key.second, class_scores);

  std::ranges::sort(ratios, std::greater());
  ratios.resize(std::min(ratios.size(), kListedCaseCount));
  text += "\nworst:";
  for (const auto& [ratio, name] : ratios) text += fmt::format(" {} ({:.2f})", name, ratio);
  return text + "\n";
}

}  // namespace treecast::sim
