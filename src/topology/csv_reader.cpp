#include "topology/csv_reader.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/check.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr size_t kMaxRecordSize = 65'536;

// The last one is the no-break space, which text pasted into a spreadsheet often carries.
constexpr std::array<std::string_view, 5> kSpaces{" ", "\t", "\r", "\n", "\xc2\xa0"};

std::string_view trim_spaces(std::string_view text) {
  for (size_t previous_size = 0; previous_size != text.size();) {
    previous_size = text.size();
    for (const std::string_view space : kSpaces) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

}  // namespace

std::string_view take_line(std::string_view& text) {
  const size_t terminator = std::min(text.find_first_of("\r\n"), text.size());
  const std::string_view line = text.substr(0, terminator + (text.substr(terminator).starts_with("\r\n") ? 2 : 1));
  text.remove_prefix(line.size());
  return line;
}

CsvReader::CsvReader(std::string_view text, char delimiter, size_t first_line_number)
    : text_(text), next_line_number_(first_line_number) {
  TREECAST_CHECK(csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL) == 0);
  csv_set_delim(&parser_, delimiter);
}

CsvReader::~CsvReader() { csv_free(&parser_); }

std::optional<CsvRecord> CsvReader::read_record() {
  while (!text_.empty() && !error_line_number_) {
    record_ = {.line_number = next_line_number_};
    record_size_ = 0;
    for (is_record_complete_ = false; !is_record_complete_ && !text_.empty();) {
      if (parse_line()) continue;
      error_line_number_ = record_.line_number;
      return std::nullopt;
    }
    while (!record_.fields.empty() && record_.fields.back().empty()) record_.fields.pop_back();
    if (!record_.fields.empty()) return std::move(record_);
  }
  return std::nullopt;
}

bool CsvReader::parse_line() {
  const std::string_view line = take_line(text_);
  ++next_line_number_;
  record_size_ += line.size();
  if (record_size_ > kMaxRecordSize) {
    throw UsageError(fmt::format("line {}: the row exceeds the limit of {} bytes{}", record_.line_number,
                                 kMaxRecordSize,
                                 record_size_ > line.size() ? "; it may have an unbalanced quotation mark" : ""));
  }
  return csv_parse(&parser_, line.data(), line.size(), handle_field, handle_record_end, this) == line.size() &&
         (!text_.empty() || csv_fini(&parser_, handle_field, handle_record_end, this) == 0);
}

void CsvReader::handle_field(void* data, size_t size, void* reader) {
  static_cast<CsvReader*>(reader)->record_.fields.emplace_back(trim_spaces({static_cast<const char*>(data), size}));
}

void CsvReader::handle_record_end(int /*terminator*/, void* reader) {
  static_cast<CsvReader*>(reader)->is_record_complete_ = true;
}

}  // namespace treecast
