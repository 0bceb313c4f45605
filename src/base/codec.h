#pragma once

// The positional encoding of frames, manifests, rosters and hashed values. It has no tags, so a struct's fields cannot
// change; see base/tagged_codec.h. A struct lists its fields once, for both directions:
//
//   void visit_fields(auto& visit) { visit(offset, name, digest); }
//
//   unsigned integer, bool   LEB128
//   enum                     LEB128; the enum's last enumerator must be aliased as kMaxValue
//   Fixed<T>                 little-endian, sizeof(T) bytes
//   array<uint8_t, N>        N bytes
//   string, vector           element count, then the elements
//   optional                 0, or 1 and the value
//   variant                  alternative index, then the value
//   RangeSet                 range count, then each range's distance from the previous end and its size

#include <bit>
#include <concepts>
#include <cstring>
#include <optional>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "base/range_set.h"

namespace treecast {

template <std::unsigned_integral T>
void store_little_endian(T value, uint8_t* output) {
  for (size_t index = 0; index < sizeof(T); ++index) output[index] = static_cast<uint8_t>(value >> (8 * index));
}

template <std::unsigned_integral T>
T load_little_endian(const uint8_t* input) {
  T value = 0;
  for (size_t index = 0; index < sizeof(T); ++index) value |= static_cast<T>(T{input[index]} << (8 * index));
  return value;
}

constexpr size_t compute_varint_size(uint64_t value) { return (std::bit_width(value | 1) + 6) / 7; }

/// Selects the fixed-width encoding for a field: visit(Fixed{token}).
template <std::unsigned_integral T>
struct Fixed {
  T& value;
};
template <typename T>
Fixed(T&) -> Fixed<T>;

template <typename T>
concept Enumeration = std::is_enum_v<T>;
template <typename T, typename Visitor>
concept Visitable = requires(T value, Visitor visitor) {
  value.visit_fields(visitor);
};

/// Appends encoded values to a buffer.
class Encoder {
 public:
  explicit Encoder(Bytes& output) : output_(output) {}
  void operator()(const auto&... values) { (write(values), ...); }

 private:
  void write(std::unsigned_integral auto value) { write_varint(value); }
  void write(Enumeration auto value) { write_varint(static_cast<uint64_t>(value)); }
  template <typename T>
  void write(Fixed<T> field) {
    output_.resize(output_.size() + sizeof(T));
    store_little_endian(field.value, &output_[output_.size() - sizeof(T)]);
  }
  template <size_t N>
  void write(const std::array<uint8_t, N>& bytes) {
    write_bytes(bytes);
  }
  void write(const std::string& text);
  void write(const Bytes& bytes);
  void write(const RangeSet& set);
  template <typename T>
  void write(const std::vector<T>& values) {
    write_varint(values.size());
    for (const T& value : values) write(value);
  }
  template <typename T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <typename... T>
  void write(const std::variant<T...>& value) {
    write_varint(value.index());
    std::visit(*this, value);
  }
  // visit_fields is non-const because the decoder shares it; the encoder only reads the fields.
  template <Visitable<Encoder> T>
  void write(const T& value) {
    const_cast<T&>(value).visit_fields(*this);
  }

  void write_varint(uint64_t value);
  void write_bytes(ByteView bytes);

  Bytes& output_;
};

/// Reads encoded values from untrusted input. After the first error, is_valid() is false and reads yield zeros.
class Decoder {
 public:
  explicit Decoder(ByteView input) : input_(input) {}
  void operator()(auto&&... values) { (read(values), ...); }

  bool is_valid() const { return is_valid_; }
  ByteView get_remaining() const { return input_; }

 private:
  template <std::unsigned_integral T>
  void read(T& value) {
    value = static_cast<T>(read_varint(std::numeric_limits<T>::max()));
  }
  template <Enumeration T>
  void read(T& value) {
    value = static_cast<T>(read_varint(static_cast<uint64_t>(T::kMaxValue)));
  }
  template <typename T>
  void read(Fixed<T> field) {
    const ByteView bytes = read_bytes(sizeof(T));
    field.value = bytes.empty() ? 0 : load_little_endian<T>(bytes.data());
  }
  template <size_t N>
  void read(std::array<uint8_t, N>& value) {
    const ByteView bytes = read_bytes(N);
    std::copy(bytes.begin(), bytes.end(), value.begin());
  }
  void read(std::string& text);
  void read(Bytes& value);
  void read(RangeSet& set);
  template <typename T>
  void read(std::vector<T>& values) {
    values.clear();
    for (uint64_t count = read_varint(input_.size()); count > 0 && is_valid_; --count) read(values.emplace_back());
  }
  template <typename T>
  void read(std::optional<T>& value) {
    value.reset();
    if (read_varint(1) == 1) read(value.emplace());
  }
  template <typename... T>
  void read(std::variant<T...>& value) {
    const uint64_t selected_index = read_varint(sizeof...(T) - 1);
    uint64_t index = 0;
    ((index++ == selected_index ? read(value.template emplace<T>()) : void()), ...);
  }
  template <Visitable<Decoder> T>
  void read(T& value) {
    value.visit_fields(*this);
  }

  uint64_t read_varint(uint64_t max_value);
  ByteView read_bytes(uint64_t size);
  void invalidate();

  ByteView input_;
  bool is_valid_ = true;
};

Bytes encode(const auto& value) {
  Bytes output;
  Encoder{output}(value);
  return output;
}

/// Returns nullopt unless `input` is exactly one well-formed T.
template <typename T>
[[nodiscard]] std::optional<T> decode(ByteView input) {
  T value{};
  Decoder decoder(input);
  decoder(value);
  if (!decoder.is_valid() || !decoder.get_remaining().empty()) return std::nullopt;
  return value;
}

}  // namespace treecast
