#include "base/packing.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <iterator>
#include <string_view>
#include <utility>

#include "base/codec.h"

namespace treecast {
namespace {

/// Finds a similar row nearby.
constexpr size_t kShortKeySize = 6;
/// Spans a whole row, and so finds that very row in the base.
constexpr size_t kLongKeySize = 48;
constexpr size_t kBaseStride = 8;
/// A shorter match would cost more than its literal.
constexpr int64_t kMinSavedSize = 3;
/// The distance of one row also suits the following rows, so only a much longer match replaces it.
constexpr int64_t kMinSwitchGain = 32;

/// Maps the hash of the `key_size` bytes at a position to the latest such position.
class PositionTable {
 public:
  PositionTable(ByteView text, size_t key_size, size_t entry_count)
      : text_(text), key_size_(key_size), positions_(std::bit_ceil(2 * entry_count)) {}

  uint32_t& get_entry(size_t position) {
    const std::string_view key = as_text(text_).substr(position, key_size_);
    return positions_[std::hash<std::string_view>()(key) & (positions_.size() - 1)];
  }

 private:
  ByteView text_;
  size_t key_size_;
  std::vector<uint32_t> positions_;
};

struct Match {
  size_t distance = 0;
  size_t size = 0;
  int64_t saved_size = 0;
};

Match measure_match(ByteView text, size_t position, size_t distance, size_t previous_distance) {
  if (distance == 0) return {};
  const ByteView rest = text.subspan(position);
  const int64_t size = std::ranges::mismatch(rest, text.subspan(position - distance)).in1 - rest.begin();
  const size_t distance_size = distance == previous_distance ? 0 : compute_varint_size(distance);
  return {distance, static_cast<size_t>(size), size - static_cast<int64_t>(distance_size)};
}

}  // namespace

Bytes pack_bytes(ByteView input, ByteView base) {
  Bytes text(base.begin(), base.end());
  text.insert(text.end(), input.begin(), input.end());
  PositionTable recent_positions(text, kShortKeySize, 4096);
  PositionTable base_positions(text, kLongKeySize, base.size() / kBaseStride);
  for (size_t position = 0; position < base.size(); position += kBaseStride)
    base_positions.get_entry(position) = static_cast<uint32_t>(position);

  Bytes packed;
  size_t literal_begin = base.size();
  size_t distance = 0;
  const auto append_sequence = [&](size_t position, const Match& match) {
    Encoder encoder(packed);
    encoder(2 * (position - literal_begin) + (match.distance != distance ? 1 : 0));
    const ByteView literal = ByteView(text).subspan(literal_begin, position - literal_begin);
    packed.insert(packed.end(), literal.begin(), literal.end());
    if (match.distance != distance) encoder(match.distance);
    encoder(match.size);
    distance = match.distance;
    literal_begin = position + match.size;
  };
  for (size_t position = base.size(); position < text.size(); position = std::max(position + 1, literal_begin)) {
    Match best = measure_match(text, position, distance, distance);
    const auto resumes_after = [&](size_t size) {
      return measure_match(text, std::min(position + size, text.size()), distance, distance).saved_size >=
             kMinSavedSize;
    };
    const bool keeps_distance = best.saved_size >= kMinSavedSize || resumes_after(1) || resumes_after(2);
    const int64_t min_saved_size = best.saved_size + (keeps_distance ? kMinSwitchGain : 0);
    const size_t recent = std::exchange(recent_positions.get_entry(position), static_cast<uint32_t>(position));
    for (const size_t source : {recent, base.empty() ? position : size_t{base_positions.get_entry(position)}}) {
      const Match match = measure_match(text, position, position - source, distance);
      if (match.saved_size > std::max(best.saved_size, min_saved_size)) best = match;
    }
    if (best.saved_size >= kMinSavedSize) append_sequence(position, best);
  }
  if (literal_begin < text.size()) append_sequence(text.size(), {.distance = distance});
  return packed;
}

std::optional<Bytes> unpack_bytes(ByteView packed, ByteView base, size_t size) {
  Bytes output;
  size_t distance = 0;
  while (!packed.empty()) {
    size_t header = 0;
    Decoder header_decoder(packed);
    header_decoder(header);
    packed = header_decoder.get_remaining();
    const size_t literal_size = header / 2;
    if (!header_decoder.is_valid() || literal_size > std::min(packed.size(), size - output.size())) return std::nullopt;
    std::ranges::copy(packed.first(literal_size), std::back_inserter(output));

    size_t match_size = 0;
    Decoder decoder(packed.subspan(literal_size));
    if (header % 2 == 1) decoder(distance);
    decoder(match_size);
    packed = decoder.get_remaining();
    if (!decoder.is_valid() || match_size > size - output.size() || distance > base.size() + output.size() ||
        (distance == 0 && match_size > 0)) {
      return std::nullopt;
    }
    for (size_t source = base.size() + output.size() - distance; match_size > 0; ++source, --match_size)
      output.push_back(source < base.size() ? base[source] : output[source - base.size()]);
  }
  return output.size() == size ? std::optional(std::move(output)) : std::nullopt;
}

}  // namespace treecast
