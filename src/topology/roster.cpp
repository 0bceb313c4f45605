#include "topology/roster.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <numeric>
#include <tuple>

#include "base/codec.h"
#include "treecast/error.h"

namespace treecast {
namespace {

/// A member on the wire. The site and rack names are present only in the first member of each.
struct EncodedMember {
  std::string name;
  Address address;
  std::optional<std::string> site;
  std::optional<std::string> rack;

  void visit_fields(auto& visit) { visit(name, address, site, rack); }
};

/// After the members come the optional columns in ascending order, each as this tag and its values. A column that no
/// member uses is omitted, so that it does not change the roster's digest.
enum class OptionalColumn : uint8_t {
  kArchives = 1,     ///< A RangeSet of member indexes.
  kPublicKeys,       ///< A RangeSet of member indexes, and the key of each.
  kGateways,         ///< A RangeSet of member indexes.
  kUpstreamSites,    ///< Roster::upstream_sites.
  kOmittedGateways,  ///< Roster::omitted_gateways.
  kMaxValue = kOmittedGateways
};

void encode_optional_columns(const Roster& roster, Encoder& encoder) {
  RangeSet archives;
  for (MemberIndex member = 0; member < roster.members.size(); ++member) {
    if (roster.members[member].role == MemberRole::kArchive) archives.insert_value(member);
  }
  if (!archives.empty()) encoder(OptionalColumn::kArchives, archives);
  const RangeSet keyed_members = roster.list_keyed_members();
  if (!keyed_members.empty()) encoder(OptionalColumn::kPublicKeys, keyed_members);
  for (const std::optional<MemberKey>& key : roster.public_keys) {
    if (key) encoder(*key);
  }
  RangeSet gateways;
  for (const MemberIndex gateway : roster.gateways) gateways.insert_value(gateway);
  if (!gateways.empty()) encoder(OptionalColumn::kGateways, gateways);
  if (!roster.upstream_sites.empty()) encoder(OptionalColumn::kUpstreamSites, roster.upstream_sites);
  if (!roster.omitted_gateways.empty()) encoder(OptionalColumn::kOmittedGateways, roster.omitted_gateways);
}

bool decode_omitted_gateways(Decoder& decoder, std::vector<RosterRow>& rows) {
  std::vector<std::vector<Address>> gateways;
  decoder(gateways);
  size_t site = 0;
  for (size_t index = 0; index < rows.size() && site < gateways.size(); ++index) {
    if (index == 0 || rows[index].site != rows[index - 1].site) rows[index].omitted_gateways = gateways[site++];
  }
  return site > 0 && site == gateways.size() && !gateways.back().empty();
}

bool decode_upstream_sites(Decoder& decoder, std::vector<RosterRow>& rows) {
  std::vector<std::optional<uint32_t>> upstream_sites;
  decoder(upstream_sites);
  std::vector<std::string> site_names;
  for (const RosterRow& row : rows) {
    if (site_names.empty() || site_names.back() != row.site) site_names.push_back(row.site);
  }
  if (upstream_sites.size() != site_names.size()) return false;
  const std::optional<uint32_t> highest_site = std::ranges::max(upstream_sites);
  if (!highest_site || *highest_site >= site_names.size()) return false;
  size_t site = 0;
  for (RosterRow& row : rows) {
    if (row.site != site_names[site]) ++site;
    if (upstream_sites[site]) row.upstream_site = site_names[*upstream_sites[site]];
  }
  return true;
}

/// Returns false unless the rest of the input is what encode_optional_columns() writes.
bool decode_optional_columns(Decoder& decoder, std::vector<RosterRow>& rows) {
  for (OptionalColumn column{}; !decoder.get_remaining().empty();) {
    const OptionalColumn previous_column = column;
    decoder(column);
    if (column <= previous_column) return false;
    switch (column) {
      case OptionalColumn::kArchives: {
        RangeSet archives;
        decoder(archives);
        if (archives.empty() || archives.get_upper_bound() > rows.size()) return false;
        for (size_t index = 0; index < rows.size(); ++index) {
          if (archives.contains_value(index)) rows[index].role = MemberRole::kArchive;
        }
        break;
      }
      case OptionalColumn::kPublicKeys: {
        RangeSet keyed_members;
        decoder(keyed_members);
        if (keyed_members.empty() || keyed_members.get_upper_bound() > rows.size()) return false;
        for (size_t index = 0; index < rows.size(); ++index) {
          if (keyed_members.contains_value(index)) decoder(rows[index].public_key.emplace());
        }
        break;
      }
      case OptionalColumn::kGateways: {
        RangeSet gateways;
        decoder(gateways);
        if (gateways.empty() || gateways.get_upper_bound() > rows.size()) return false;
        for (size_t index = 0; index < rows.size(); ++index) rows[index].is_gateway = gateways.contains_value(index);
        break;
      }
      case OptionalColumn::kUpstreamSites:
        if (rows.empty() || !decode_upstream_sites(decoder, rows)) return false;
        break;
      case OptionalColumn::kOmittedGateways:
        if (!decode_omitted_gateways(decoder, rows)) return false;
        break;
    }
  }
  return decoder.is_valid();
}

[[noreturn]] void throw_row_error(const RosterRow& row, const std::string& cause) {
  throw UsageError(row.line_number > 0 ? fmt::format("line {}: {}", row.line_number, cause) : cause);
}

void validate_text(const RosterRow& row, std::string_view column, const std::string& text) {
  if (text.size() > kMaxMemberNameSize) {
    throw_row_error(row, fmt::format("the {} has {} bytes; the limit is {}", column, text.size(), kMaxMemberNameSize));
  }
  // The conversion drops invalid sequences.
  if (boost::locale::conv::utf_to_utf<char>(text) != text || text.find('\0') != std::string::npos) {
    throw_row_error(row, fmt::format("the {} is not UTF-8 text; save the roster as UTF-8", column));
  }
}

void validate_row(const RosterRow& row) {
  if (row.name.empty()) throw_row_error(row, fmt::format("the name of {} is empty", row.address.to_string()));
  validate_text(row, "name", row.name);
  validate_text(row, "site", row.site);
  validate_text(row, "rack", row.rack);
}

/// Returns the row indexes sorted by `field`, whose values must be unique unless they are unset.
template <typename Field>
std::vector<MemberIndex> build_unique_index(const std::vector<RosterRow>& rows, Field RosterRow::*field,
                                            std::string_view column) {
  std::vector<MemberIndex> indexes(rows.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::stable_sort(indexes.begin(), indexes.end(), [&](MemberIndex left, MemberIndex right) {
    return std::tie(rows[left].*field, rows[left].line_number) < std::tie(rows[right].*field, rows[right].line_number);
  });
  for (size_t index = 1; index < indexes.size(); ++index) {
    const RosterRow& first = rows[indexes[index - 1]];
    const RosterRow& second = rows[indexes[index]];
    if (first.*field != second.*field || first.*field == Field{}) continue;
    throw_row_error(second, fmt::format("duplicate {}: '{}' at {} and '{}' at {}", column, first.name,
                                        first.address.to_string(), second.name, second.address.to_string()));
  }
  return indexes;
}

void append_member(Roster& roster, RosterRow row) {
  const bool is_first = roster.members.empty();
  const bool is_new_site = is_first || row.site != roster.site_names.back();
  const bool is_new_rack = is_new_site || row.rack != roster.rack_names.back();
  const bool is_new_host =
      is_new_rack || row.address.ip != roster.members.back().address.ip || row.address == Address{};
  if (!row.address_error.empty()) roster.address_errors.emplace(roster.members.size(), std::move(row.address_error));
  if (row.public_key) {
    roster.public_keys.resize(roster.members.size());
    roster.public_keys.push_back(row.public_key);
  }
  if (row.is_gateway) roster.gateways.push_back(static_cast<MemberIndex>(roster.members.size()));
  if (is_new_site) roster.site_names.push_back(std::move(row.site));
  if (!row.omitted_gateways.empty()) {
    roster.omitted_gateways.resize(roster.site_names.size());
    roster.omitted_gateways.back() = std::move(row.omitted_gateways);
  }
  if (is_new_rack) roster.rack_names.push_back(std::move(row.rack));
  roster.members.push_back({.name = std::move(row.name),
                            .address = row.address,
                            .site = static_cast<uint32_t>(roster.site_names.size() - 1),
                            .rack = static_cast<uint32_t>(roster.rack_names.size() - 1),
                            .host = is_first ? 0 : roster.members.back().host + (is_new_host ? 1 : 0),
                            .role = row.role,
                            .is_gateway = row.is_gateway});
}

/// `upstream_names` maps a site's index to the name of its upstream site.
void assign_upstream_sites(const std::map<uint32_t, std::string>& upstream_names, Roster& roster) {
  for (const auto& [site, name] : upstream_names) {
    const auto upstream = std::ranges::find(roster.site_names, name);
    if (upstream == roster.site_names.end()) continue;
    roster.upstream_sites.resize(roster.site_names.size());
    roster.upstream_sites[site] = static_cast<uint32_t>(upstream - roster.site_names.begin());
    if (const std::optional<std::string> error = roster.describe_upstream_cycle(site)) throw UsageError(*error);
  }
}

}  // namespace

std::optional<MemberIndex> Roster::find_member(std::string_view name) const {
  const auto position = std::partition_point(members_by_name.begin(), members_by_name.end(),
                                             [&](MemberIndex member) { return members[member].name < name; });
  if (position == members_by_name.end() || members[*position].name != name) return std::nullopt;
  return *position;
}

RangeSet Roster::list_keyed_members() const {
  RangeSet keyed_members;
  for (MemberIndex member = 0; member < public_keys.size(); ++member) {
    if (public_keys[member]) keyed_members.insert_value(member);
  }
  return keyed_members;
}

std::span<const MemberIndex> Roster::get_gateways(uint32_t site) const {
  const auto get_site = [&](MemberIndex gateway) { return members[gateway].site; };
  return {std::ranges::lower_bound(gateways, site, {}, get_site),
          std::ranges::upper_bound(gateways, site, {}, get_site)};
}

std::vector<Address> Roster::list_gateway_addresses(uint32_t site) const {
  std::vector<Address> addresses = site < omitted_gateways.size() ? omitted_gateways[site] : std::vector<Address>();
  for (const MemberIndex gateway : get_gateways(site)) {
    if (members[gateway].has_address()) addresses.push_back(members[gateway].address);
  }
  return addresses;
}

std::optional<std::string> Roster::describe_upstream_cycle(uint32_t site) const {
  std::string path = fmt::format("{:?}", site_names[site]);
  std::optional<uint32_t> next = find_upstream_site(site);
  for (size_t step = 0; next && step < site_names.size(); ++step, next = find_upstream_site(*next)) {
    path += fmt::format(" <- {:?}", site_names[*next]);
    if (*next == site) return "upstream forms a cycle: " + path;
  }
  return std::nullopt;
}

std::vector<RosterRow> Roster::list_rows() const {
  std::vector<RosterRow> rows;
  rows.reserve(members.size());
  for (const Member& member : members) {
    rows.push_back({.name = member.name,
                    .address = member.address,
                    .site = site_names[member.site],
                    .rack = rack_names[member.rack],
                    .role = member.role,
                    .public_key = find_public_key(static_cast<MemberIndex>(rows.size())),
                    .is_gateway = member.is_gateway});
    if (const auto upstream = find_upstream_site(member.site)) rows.back().upstream_site = site_names[*upstream];
    if (member.site < omitted_gateways.size()) rows.back().omitted_gateways = omitted_gateways[member.site];
  }
  for (const auto& [member, error] : address_errors) rows[member].address_error = error;
  return rows;
}

Roster build_roster(std::vector<RosterRow> rows) {
  if (rows.empty()) throw UsageError("the roster has no members");
  if (rows.size() > kMaxMemberCount) {
    throw UsageError(fmt::format("the roster has {} members; the limit is {}", rows.size(), kMaxMemberCount));
  }
  for (const RosterRow& row : rows) validate_row(row);
  const auto is_before = [](const RosterRow& left, const RosterRow& right) {
    return std::tie(left.site, left.rack, left.position, left.address, left.name) <
           std::tie(right.site, right.rack, right.position, right.address, right.name);
  };
  // The rows of a decoded roster are already sorted.
  if (!std::is_sorted(rows.begin(), rows.end(), is_before)) std::sort(rows.begin(), rows.end(), is_before);

  Roster roster{.members_by_name = build_unique_index(rows, &RosterRow::name, "name")};
  build_unique_index(rows, &RosterRow::address, "address");
  if (std::ranges::any_of(rows, [](const RosterRow& row) { return row.public_key.has_value(); }))
    build_unique_index(rows, &RosterRow::public_key, "public_key");
  roster.members.reserve(rows.size());
  std::map<uint32_t, std::string> upstream_names;
  for (RosterRow& row : rows) {
    const std::optional<std::string> upstream_name = std::move(row.upstream_site);
    append_member(roster, std::move(row));
    if (upstream_name) upstream_names.try_emplace(roster.members.back().site, *upstream_name);
  }
  if (roster.site_names.size() > kMaxSiteCount) {
    throw UsageError(fmt::format("the roster has {} sites; the limit is {}", roster.site_names.size(), kMaxSiteCount));
  }
  assign_upstream_sites(upstream_names, roster);
  return roster;
}

uint32_t infer_sender_site(const Roster& roster, const Address& sender_address) {
  // A longer common prefix gives a lexicographically smaller exclusive-or.
  const auto get_distance = [&](const Member& member) {
    auto distance = member.address.ip;
    std::transform(distance.begin(), distance.end(), sender_address.ip.begin(), distance.begin(), std::bit_xor<>());
    return std::pair(!member.has_address(), distance);
  };
  const auto is_closer = [&](const Member& left, const Member& right) {
    return get_distance(left) < get_distance(right);
  };
  return std::min_element(roster.members.begin(), roster.members.end(), is_closer)->site;
}

Bytes encode_roster(const Roster& roster) {
  std::vector<EncodedMember> encoded_members;
  const Member* previous = nullptr;
  for (const Member& member : roster.members) {
    EncodedMember& encoded = encoded_members.emplace_back(EncodedMember{member.name, member.address});
    if (previous == nullptr || previous->site != member.site) encoded.site = roster.site_names[member.site];
    if (previous == nullptr || previous->rack != member.rack) encoded.rack = roster.rack_names[member.rack];
    previous = &member;
  }
  Bytes bytes = encode(encoded_members);
  Encoder encoder(bytes);
  encode_optional_columns(roster, encoder);
  return bytes;
}

std::optional<Roster> decode_roster(ByteView bytes) {
  Decoder decoder(bytes);
  size_t member_count = 0;
  decoder(member_count);
  if (member_count > std::min(kMaxMemberCount, bytes.size())) return std::nullopt;
  std::vector<RosterRow> rows;
  rows.reserve(member_count);
  RosterRow row;
  while (rows.size() < member_count) {
    EncodedMember member;
    decoder(member);
    row = {std::move(member.name), member.address, member.site.value_or(row.site), member.rack.value_or(row.rack)};
    // Later rows copy these two names, so their size is checked first.
    if (!decoder.is_valid() || std::max(row.site.size(), row.rack.size()) > kMaxMemberNameSize) return std::nullopt;
    row.position = rows.size();
    rows.push_back(row);
  }
  if (!decode_optional_columns(decoder, rows)) return std::nullopt;
  try {
    return build_roster(std::move(rows));
  } catch (const UsageError&) {
    return std::nullopt;
  }
}

}  // namespace treecast
