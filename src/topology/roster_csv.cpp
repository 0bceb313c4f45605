#include "topology/roster_csv.h"

#include <fmt/format.h>

#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/split.hpp>

#include "base/hex.h"
#include "topology/csv_reader.h"
#include "topology/roster_checks.h"
#include "treecast/error.h"

namespace treecast {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr size_t kMaxHeaderLineNumber = 100;

struct Header {
  CsvRecord record;
  char delimiter;
};

struct Columns {
  std::optional<size_t> name;
  std::optional<size_t> address;
  std::optional<size_t> site;
  std::optional<size_t> rack;
  std::optional<size_t> role;
  std::optional<size_t> public_key;
};

[[noreturn]] void throw_line_error(size_t line_number, std::string_view cause) {
  throw UsageError(fmt::format("line {}: {}", line_number, cause));
}

std::optional<size_t> find_column(const CsvRecord& header, std::string_view title) {
  std::optional<size_t> column;
  for (size_t index = 0; index < header.fields.size(); ++index) {
    if (!boost::iequals(header.fields[index], title)) continue;
    if (column) throw_line_error(header.line_number, fmt::format("duplicate column '{}'", title));
    column = index;
  }
  return column;
}

/// To ignore another spelling would silently turn the authentication off.
std::optional<size_t> find_public_key_column(CsvRecord header) {
  for (std::string& title : header.fields) {
    std::string letters = title;
    std::erase_if(letters, boost::is_any_of(" _-"));
    if (boost::iequals(letters, "publickey")) title = "public_key";
  }
  return find_column(header, "public_key");
}

Columns find_columns(CsvRecord header) {
  if (!header.fields.empty() && header.fields.front().starts_with(kUtf8ByteOrderMark)) {
    header.fields.front().erase(0, kUtf8ByteOrderMark.size());
    std::erase(header.fields.front(), '"');
  }
  return {find_column(header, "name"), find_column(header, "address"), find_column(header, "site"),
          find_column(header, "rack"), find_column(header, "role"),    find_public_key_column(header)};
}

/// Removes the header and the lines above it from `text`.
Header take_header(std::string_view& text) {
  for (size_t line_number = 1; line_number <= kMaxHeaderLineNumber; ++line_number) {
    const std::string_view line = take_line(text);
    for (const char delimiter : kDelimiters) {
      const auto record = CsvReader(line, delimiter, line_number).read_record();
      if (record && find_column(*record, "name") && find_column(*record, "address")) return {*record, delimiter};
    }
  }
  throw_line_error(1, "expected a header with the columns 'name' and 'address', such as name,address,site,rack");
}

/// An export of an inventory has roles of its own, such as "compute", and may list several in one field.
MemberRole parse_role(const std::string& field, size_t line_number) {
  std::vector<std::string> words;
  boost::split(words, field, boost::is_any_of(",;|/+ \t\r\n"));
  if (std::ranges::any_of(words, [](const std::string& word) { return boost::iequals(word, "archive"); }))
    return MemberRole::kArchive;
  if (boost::icontains(field, "archiv"))
    throw_line_error(
        line_number,
        fmt::format("the role {:?} resembles 'archive'; write 'archive', or another name for a member that is none",
                    field));
  return MemberRole::kOrdinary;
}

/// The error does not quote `field`, which may be a private key.
std::optional<MemberKey> parse_public_key(const std::string& field, size_t line_number) {
  if (field.empty()) return std::nullopt;
  if (MemberKey key{}; parse_hex(field, key)) return key;
  throw_line_error(line_number,
                   "the public_key must be empty, or the 64 hexadecimal digits that 'treecast keygen --member' prints");
}

std::string get_field(const CsvRecord& record, std::optional<size_t> column) {
  return column && *column < record.fields.size() ? record.fields[*column] : std::string();
}

/// Returns the row, without its IP address and role, and the row's host.
std::pair<RosterRow, std::string> parse_row(const CsvRecord& record, const Columns& columns) {
  try {
    const HostPort host_port = split_host_port(get_field(record, columns.address));
    if (host_port.port == 0) throw UsageError(fmt::format("the port of '{}' is 0", get_field(record, columns.name)));
    return {{get_field(record, columns.name),
             {.port = host_port.port},
             compose_characters(get_field(record, columns.site)),
             compose_characters(get_field(record, columns.rack)),
             record.line_number},
            host_port.host};
  } catch (const UsageError& error) {
    throw_line_error(record.line_number, error.what());
  }
}

/// True for a host name without a domain or a port, which any word of a title is too.
bool is_bare_name(std::string_view address) { return address.find_first_of(".:") == std::string_view::npos; }

/// Returns the first of the first `line_count` lines of `text` that has a valid address in the address column. A bare
/// name counts only with `accepts_bare_names`, or if it starts with the row's name.
std::optional<CsvRecord> find_member_row(std::string_view text, size_t line_count, char delimiter,
                                         const Columns& columns, bool accepts_bare_names) {
  for (size_t line_number = 1; line_number <= line_count && !text.empty(); ++line_number) {
    std::string line(take_line(text));
    std::optional<CsvRecord> record = CsvReader(line, delimiter, line_number).read_record();
    // A quoting error does not make a row a title.
    if (!record && std::erase(line, '"') > 0) record = CsvReader(line, delimiter, line_number).read_record();
    if (!record) continue;
    try {
      const auto [row, host] = parse_row(*record, columns);
      if (accepts_bare_names || !is_bare_name(record->fields.at(*columns.address)) ||
          (!row.name.empty() && boost::istarts_with(host, row.name)))
        return record;
    } catch (const UsageError&) {
      continue;
    }
  }
  return std::nullopt;
}

/// Two fields that consist of one quotation mark each, such as ditto marks, enclose the rows between them.
void check_no_row_is_quoted(const CsvRecord& record, char delimiter, const Columns& columns) {
  for (const std::string& field : record.fields) {
    if (!field.starts_with(delimiter) && !field.ends_with(delimiter)) continue;
    if (!find_member_row(field, SIZE_MAX, delimiter, columns, /*accepts_bare_names=*/true)) continue;
    throw_line_error(record.line_number, "a quoted field contains a member's row; remove the stray quotation marks");
  }
}

}  // namespace

Roster parse_roster_csv(std::string_view text, const AddressResolver& resolver) {
  if (text.find('\0') != std::string_view::npos) {
    throw UsageError("the roster contains NUL bytes, as UTF-16 text and workbooks do; save it as UTF-8 CSV");
  }
  if (text.starts_with(kUtf8ByteOrderMark)) text.remove_prefix(kUtf8ByteOrderMark.size());
  const std::string_view whole_text = text;
  const auto [header, delimiter] = take_header(text);
  const Columns first_columns = find_columns(header);
  Columns columns = first_columns;
  size_t field_count = header.fields.size();

  std::vector<RosterRow> rows;
  std::vector<std::string> hosts;
  CsvReader reader(text, delimiter, header.line_number + 1);
  while (const auto record = reader.read_record()) {
    // Concatenated rosters have several headers.
    const bool has_title = find_column(*record, "name") || find_column(*record, "address");
    if (const Columns next = has_title ? find_columns(*record) : Columns{}; next.name && next.address) {
      field_count = record->fields.size();
      columns = next;
      continue;
    }
    if (rows.size() == kMaxMemberCount) {
      throw_line_error(record->line_number, fmt::format("the roster exceeds the limit of {} members", kMaxMemberCount));
    }
    if (record->fields.size() > field_count) {
      throw_line_error(record->line_number,
                       fmt::format("the row has {} fields, but the header has {}", record->fields.size(), field_count));
    }
    check_no_row_is_quoted(*record, delimiter, columns);
    std::tie(rows.emplace_back(), hosts.emplace_back()) = parse_row(*record, columns);
    rows.back().role = parse_role(get_field(*record, columns.role), record->line_number);
    rows.back().public_key = parse_public_key(get_field(*record, columns.public_key), record->line_number);
  }
  if (const auto line_number = reader.get_error_line_number()) {
    throw_line_error(*line_number, "unbalanced quotation mark; quote the whole field, and double the marks inside it");
  }
  const bool has_bare_names = hosts.empty() || std::ranges::any_of(hosts, is_bare_name);
  if (const auto row = find_member_row(whole_text, header.line_number - 1, delimiter, first_columns, has_bare_names)) {
    throw_line_error(row->line_number,
                     fmt::format("a row with an address precedes the header of line {}; move the header to the top",
                                 header.line_number));
  }
  check_label_spellings(rows);
  resolve_roster_hosts(rows, hosts, resolver);
  return build_roster(std::move(rows));
}

}  // namespace treecast
