#pragma once

#include <limits>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/range_set.h"

namespace treecast {

/// An index into Roster::members, or kSenderIndex.
using MemberIndex = uint32_t;
constexpr MemberIndex kSenderIndex = std::numeric_limits<MemberIndex>::max();

constexpr size_t kMaxMemberCount = 100'000;
constexpr size_t kMaxSiteCount = 32;
/// In bytes of UTF-8. Also limits the names of sites and racks.
constexpr size_t kMaxMemberNameSize = 128;

enum class MemberRole : uint8_t {
  kOrdinary,
  kArchive,  ///< Supplies the bytes of a stream that the other members have trimmed.
};

/// The Ed25519 public key of a host key.
using MemberKey = std::array<uint8_t, 32>;

struct Member {
  std::string name;
  Address address;    ///< All zeros if the host name did not resolve. Nothing is sent to such a member.
  uint32_t site = 0;  ///< Index into Roster::site_names.
  uint32_t rack = 0;  ///< Index into Roster::rack_names; unique across sites.
  uint32_t host = 0;  ///< Equal for members with the same site, rack and IP address.
  MemberRole role = MemberRole::kOrdinary;
  bool is_gateway = false;

  bool has_address() const { return address.port != 0; }
};

struct RosterRow {
  std::string name;
  Address address;
  std::string site;
  std::string rack;
  size_t line_number = 0;     ///< For error messages; 0 if the row is not from a file.
  std::string address_error;  ///< Why `address` is all zeros.
  size_t position = 0;        ///< Orders the hosts of a rack, ahead of their addresses. See continue_roster().
  MemberRole role = MemberRole::kOrdinary;
  std::optional<MemberKey> public_key;
  bool is_gateway = false;
  std::optional<std::string> upstream_site;  ///< Equal in all rows of a site. Has no effect unless a row is in it.
  std::vector<Address> omitted_gateways;     ///< Of its site; one row suffices. See Roster.
};

/// The receivers of a transfer, sorted by site, rack, position and address, so that row order has no effect and each
/// site, rack and host is one range of member indexes.
struct Roster {
  std::vector<Member> members;
  std::vector<std::string> site_names;
  std::vector<std::string> rack_names;
  std::vector<MemberIndex> members_by_name;  ///< Sorted by name, for find_member.
  /// Why members have no address. Not encoded, so only the node that read the file knows it.
  std::map<MemberIndex, std::string> address_errors;
  std::vector<std::optional<MemberKey>> public_keys;    ///< By member. May end with the last one that has a key.
  std::vector<MemberIndex> gateways;                    ///< Sorted.
  std::vector<std::optional<uint32_t>> upstream_sites;  ///< By site. Empty if no site has one.
  /// By site, the gateways that --only has not selected. They still forward. Ends with the last site that has one.
  std::vector<std::vector<Address>> omitted_gateways;

  std::optional<MemberIndex> find_member(std::string_view name) const;
  std::optional<MemberKey> find_public_key(MemberIndex member) const {
    return member < public_keys.size() ? public_keys[member] : std::nullopt;
  }
  RangeSet list_keyed_members() const;
  /// The only members that may talk across the site's boundary. Empty if all may.
  std::span<const MemberIndex> get_gateways(uint32_t site) const;
  /// Includes the omitted gateways, and skips those without an address.
  std::vector<Address> list_gateway_addresses(uint32_t site) const;
  /// The site that supplies `site`, if --sites names one.
  std::optional<uint32_t> find_upstream_site(uint32_t site) const {
    return upstream_sites.empty() ? std::nullopt : upstream_sites[site];
  }
  /// Returns an error message if the upstream sites of `site` lead back to it.
  std::optional<std::string> describe_upstream_cycle(uint32_t site) const;
  /// The inverse of build_roster(), by member index.
  std::vector<RosterRow> list_rows() const;
};

/// Throws UsageError for an empty roster, a duplicate name, address or public key, a cycle of upstream sites,
/// or an exceeded limit.
Roster build_roster(std::vector<RosterRow> rows);

/// Returns the site of the member whose IP address shares the longest prefix with `sender_address`.
uint32_t infer_sender_site(const Roster& roster, const Address& sender_address);

Bytes encode_roster(const Roster& roster);
[[nodiscard]] std::optional<Roster> decode_roster(ByteView bytes);

}  // namespace treecast
