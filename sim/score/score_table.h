#pragma once

#include <span>

#include "sim/score/score.h"
#include "sim/score/score_case.h"

namespace treecast::sim {

/// Formats scores as lines of text with aligned columns.
class ScoreTable {
 public:
  explicit ScoreTable(std::span<const ScoreCase> cases);

  std::string format_header() const;
  std::string format_row(size_t case_index, const Score& score) const;
  /// The distribution of every column, and of the main ones by class. `scores` has an element for each case.
  std::string format_summary(std::span<const Score> scores) const;

 private:
  std::span<const ScoreCase> cases_;
  size_t name_width_ = 6;
};

}  // namespace treecast::sim
