#pragma once

#include <csv.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace treecast {

/// Removes the first line from `text` and returns it with its terminator: LF, CRLF or CR.
std::string_view take_line(std::string_view& text);

struct CsvRecord {
  std::vector<std::string> fields;  ///< Without surrounding white space, and without empty fields at the end.
  size_t line_number = 0;           ///< Of the record's first line.
};

/// Reads RFC 4180 records with libcsv, and tracks their line numbers.
class CsvReader {
 public:
  CsvReader(std::string_view text, char delimiter, size_t first_line_number);
  CsvReader(const CsvReader&) = delete;
  CsvReader& operator=(const CsvReader&) = delete;
  ~CsvReader();

  /// Returns the next record that has a non-empty field, or nullopt at the end of the text or at a quoting error.
  /// Throws UsageError for a record of more than 64 KiB.
  std::optional<CsvRecord> read_record();
  /// The first line of the record that has a quoting error, if one was reached.
  std::optional<size_t> get_error_line_number() const { return error_line_number_; }

 private:
  static void handle_field(void* data, size_t size, void* reader);
  static void handle_record_end(int terminator, void* reader);
  bool parse_line();

  csv_parser parser_{};
  std::string_view text_;
  size_t next_line_number_;
  CsvRecord record_;
  size_t record_size_ = 0;
  bool is_record_complete_ = false;
  std::optional<size_t> error_line_number_;
};

}  // namespace treecast
