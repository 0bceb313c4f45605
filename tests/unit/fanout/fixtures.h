#pragma once

#include <fmt/format.h>

#include <numeric>

#include "fanout/daemon/packet_batch.h"

namespace treecast {

constexpr TransferId kTestGroup = 0x1122334455667788;

/// Members m0, m1 and so on, at 127.0.0.1:7400, 127.0.0.2:7400 and so on, in sites s0... and racks r0....
inline Roster make_test_roster(uint32_t site_count, uint32_t racks_per_site, uint32_t rack_size) {
  std::vector<RosterRow> rows;
  for (uint32_t index = 0; index < site_count * racks_per_site * rack_size; ++index) {
    const uint32_t rack = index / rack_size;
    rows.push_back({fmt::format("m{}", index), Address::from_ipv4(0x7f000001 + index, 7400),
                    fmt::format("s{}", rack / racks_per_site), fmt::format("r{}", rack % racks_per_site)});
  }
  return build_roster(std::move(rows));
}

/// Packets that are filled with their 32-bit numbers, counting from `first_number`. `size` must be a multiple of 4.
inline Bytes make_numbered_packets(uint32_t first_number, uint32_t count, uint32_t size) {
  Bytes packets(size_t{count} * size);
  for (uint32_t offset = 0; offset < packets.size(); offset += 4) {
    store_little_endian<uint32_t>(first_number + offset / size, &packets[offset]);
  }
  return packets;
}

using PacketNumbers = std::vector<uint32_t>;
constexpr uint32_t kCorruptedPacket = ~0U;

inline uint32_t read_packet_number(ByteView packet) {
  const bool is_intact = std::equal(packet.begin() + 4, packet.end(), packet.begin());
  return is_intact ? load_little_endian<uint32_t>(packet.data()) : kCorruptedPacket;
}

inline void append_packet_numbers(const PacketBatch& batch, PacketMask mask, PacketNumbers& numbers) {
  for (uint32_t index = 0; index < batch.get_packet_count(); ++index) {
    if ((mask >> index) & 1) numbers.push_back(read_packet_number(batch.get_packets(index, 1)));
  }
}

inline PacketNumbers make_number_range(uint32_t begin, uint32_t end) {
  PacketNumbers numbers(end - begin);
  std::iota(numbers.begin(), numbers.end(), begin);
  return numbers;
}

}  // namespace treecast
