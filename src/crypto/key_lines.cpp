#include "crypto/key_lines.h"

#include <fmt/format.h>

#include <boost/algorithm/string/erase.hpp>
#include <iterator>
#include <sstream>

#include "base/bytes.h"
#include "treecast/error.h"

namespace treecast {

void visit_key_lines(std::string_view text, const std::function<void(const std::vector<std::string>&)>& visit) {
  constexpr size_t kMaxKeyFileSize = 64 * kKiB;
  if (text.size() > kMaxKeyFileSize) throw UsageError(fmt::format("larger than {} KiB", kMaxKeyFileSize / kKiB));
  std::istringstream lines(boost::erase_all_copy(std::string(text), kUtf8ByteOrderMark));
  std::string line;
  for (size_t line_number = 1; std::getline(lines, line); ++line_number) {
    std::istringstream line_stream(line);
    const std::vector<std::string> fields(std::istream_iterator<std::string>(line_stream), {});
    if (fields.empty() || fields[0].starts_with('#')) continue;
    try {
      visit(fields);
    } catch (const UsageError& error) {
      throw UsageError(fmt::format("line {}: {}", line_number, error.what()));
    }
  }
}

}  // namespace treecast
