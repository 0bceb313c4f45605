#pragma once

// The encoding of control messages and stored records: the Protocol Buffers wire format, with fields in ascending
// order. A field's number is its position in the struct's visit_fields(), from 1:
//
//   void visit_fields(auto& visit) { visit(offset, kRetiredField, name, Fixed{token}); }
//
// Append new fields, and replace removed ones with kRetiredField. A reader skips the fields that it does not know. Zero
// and empty values are omitted, and a missing field is zero or empty, whatever the member's initializer.
//
//   unsigned integer, bool, Rate      varint
//   signed integer                    zigzag varint
//   enum                              varint; the last enumerator must be aliased as kMaxValue. A higher value decodes
//                                     as kUnknown if the enum has that enumerator
//   Fixed<uint32_t>, Fixed<uint64_t>  fixed32, fixed64
//   string, Bytes, array<uint8_t, N>  bytes
//   Address                           bytes: the IP address (4 or 16), then the port (2, little-endian)
//   RangeSet                          bytes, in the encoding of base/codec.h
//   struct                            message
//   optional                          the value, even if it is zero
//   vector                            a repeated field; packed for uint64_t
//   variant                           a message with one field, whose number is the alternative's index plus 1

#include <protozero/basic_pbf_writer.hpp>
#include <protozero/pbf_reader.hpp>

#include "base/address.h"
#include "base/codec.h"
#include "base/rate.h"

template <>
struct protozero::buffer_customization<treecast::Bytes> {
  using Bytes = treecast::Bytes;

  static size_t size(const Bytes* buffer) { return buffer->size(); }
  static void append(Bytes* buffer, const char* data, size_t count);
  static void append_zeros(Bytes* buffer, size_t count) { buffer->resize(buffer->size() + count); }
  static void resize(Bytes* buffer, size_t size) { buffer->resize(size); }
  static void reserve_additional(Bytes*, size_t) {}
  static void erase_range(Bytes* buffer, size_t begin, size_t end);
  static char* at_pos(Bytes* buffer, size_t index) { return reinterpret_cast<char*>(buffer->data() + index); }
  static void push_back(Bytes* buffer, char byte) { buffer->push_back(byte); }
};

namespace treecast {

/// Occupies the number of a field that a released version used.
struct RetiredField {};
constexpr RetiredField kRetiredField;

enum class DecodeStatus : uint8_t {
  kOk,
  kMalformed,
  kUnsupported,  ///< Holds an enumerator or alternative that only a later version knows.
};

/// Writes the fields of one struct.
class TaggedEncoder {
 public:
  explicit TaggedEncoder(Bytes& output) : writer_(output) {}
  ~TaggedEncoder();
  void operator()(const auto&... fields) { ((++field_number_, write_field(fields)), ...); }

 private:
  /// Opens a nested message, which is omitted if it stays empty.
  TaggedEncoder(TaggedEncoder& parent, uint32_t field_number);

  template <typename T>
  void write_field(const T& value) {
    if constexpr (Visitable<T, TaggedEncoder> && !std::same_as<T, Rate> && !std::same_as<T, Address>) {
      write_struct(value);
    } else if (value != T{}) {
      write(value);
    }
  }
  template <typename T>
  void write_field(Fixed<T> field) {
    if (field.value != 0) write_fixed(field.value);
  }
  template <typename T>
  void write_field(const std::optional<T>& value) {
    if (value) write(*value);
  }
  template <typename T>
  void write_field(const std::vector<T>& values) {
    for (const T& value : values) write(value);
  }
  void write_field(const Bytes& bytes);
  void write_field(const std::vector<uint64_t>& values);
  template <typename... T>
  void write_field(const std::variant<T...>& value) {
    TaggedEncoder nested(*this, value.index() + 1);
    std::visit([&](const auto& alternative) { nested.write(alternative); }, value);
    is_empty_ = false;
  }
  void write_field(RetiredField) {}

  void write(std::unsigned_integral auto value) { write_varint(value); }
  void write(std::signed_integral auto value) { write_varint(protozero::encode_zigzag64(value)); }
  void write(Enumeration auto value) { write_varint(static_cast<uint64_t>(value)); }
  void write(const Rate& rate) { write_varint(rate.bits_per_second); }
  void write(ByteView bytes);
  void write(const std::string& text) { write(as_bytes(text)); }
  void write(const Address& address);
  void write(const RangeSet& set) { write(encode(set)); }
  template <Visitable<TaggedEncoder> T>
  void write(const T& value) {
    if (!write_struct(value)) write(ByteView());
  }

  /// Returns false, having written nothing, if every field is omitted.
  template <typename T>
  bool write_struct(const T& value) {
    TaggedEncoder nested(*this, 0);
    const_cast<T&>(value).visit_fields(nested);  // Non-const because the decoder shares it.
    is_empty_ &= nested.is_empty_;
    return !nested.is_empty_;
  }
  void write_varint(uint64_t value);
  void write_fixed(uint32_t value);
  void write_fixed(uint64_t value);

  protozero::basic_pbf_writer<Bytes> writer_;
  uint32_t field_number_ = 0;
  bool is_empty_ = true;
};

/// Reads the fields of one struct from untrusted input. protozero throws for a truncated or invalid field.
class TaggedDecoder {
 public:
  /// Assigns every field of `value`. If T has finish_decoding(), calls it to compute the members that are no fields.
  template <typename T>
  static void read_struct(ByteView input, T& value, DecodeStatus& status) {
    TaggedDecoder decoder(input, status);
    value.visit_fields(decoder);
    decoder.skip_remaining_fields();
    if constexpr (requires { value.finish_decoding(); }) {
      if (status == DecodeStatus::kOk) status = value.finish_decoding();
    }
  }
  void operator()(auto&&... fields) { ((++field_number_, read_field(fields)), ...); }

 private:
  TaggedDecoder(ByteView input, DecodeStatus& status);

  template <typename T>
  void read_field(T& value) {
    if (is_present()) {
      read(value);
    } else if constexpr (Visitable<T, TaggedDecoder>) {
      read_struct({}, value, status_);
    } else {
      value = T{};
    }
  }
  void read_field(Fixed<uint32_t> field);
  void read_field(Fixed<uint64_t> field);
  template <typename T>
  void read_field(std::optional<T>& value) {
    value.reset();
    if (is_present()) read(value.emplace());
  }
  template <typename T>
  void read_field(std::vector<T>& values) {
    values.clear();
    while (is_present()) read(values.emplace_back());
  }
  void read_field(Bytes& bytes);
  void read_field(std::vector<uint64_t>& values);
  template <typename... T>
  void read_field(std::variant<T...>& value) {
    TaggedDecoder nested(is_present() ? read_bytes() : ByteView(), status_);
    if (nested.next_number_ == 0) return fail(DecodeStatus::kMalformed);
    if (nested.next_number_ > sizeof...(T)) return fail(DecodeStatus::kUnsupported);
    ((++nested.field_number_, nested.is_present() ? nested.read(value.template emplace<T>()) : void()), ...);
  }
  void read_field(RetiredField);

  template <std::unsigned_integral T>
  void read(T& value) {
    value = static_cast<T>(read_varint(std::numeric_limits<T>::max()));
  }
  void read(int64_t& value) { value = protozero::decode_zigzag64(read_varint()); }
  template <Enumeration T>
  void read(T& value) {
    if (const uint64_t number = read_varint(); number <= static_cast<uint64_t>(T::kMaxValue)) {
      value = static_cast<T>(number);
    } else if constexpr (requires { T::kUnknown; }) {
      value = T::kUnknown;
    } else {
      fail(DecodeStatus::kUnsupported);
    }
  }
  void read(Rate& rate) { read(rate.bits_per_second); }
  template <size_t N>
  void read(std::array<uint8_t, N>& value) {
    const ByteView bytes = read_bytes();
    if (bytes.size() != N) return fail(DecodeStatus::kMalformed);
    std::copy(bytes.begin(), bytes.end(), value.begin());
  }
  void read(Bytes& value);
  void read(std::string& text) { text = as_text(read_bytes()); }
  void read(Address& address);
  void read(RangeSet& set);
  template <Visitable<TaggedDecoder> T>
  void read(T& value) {
    read_struct(read_bytes(), value, status_);
  }

  bool is_present() const { return next_number_ == field_number_; }
  /// Fails unless the next field has `wire_type`.
  bool check_wire_type(protozero::pbf_wire_type wire_type);
  uint64_t read_varint(uint64_t max_value = UINT64_MAX);
  ByteView read_bytes();
  void read_next_number() { next_number_ = status_ == DecodeStatus::kOk && reader_.next() ? reader_.tag() : 0; }
  void skip_field();
  void skip_remaining_fields();
  void fail(DecodeStatus status);

  protozero::pbf_reader reader_;
  DecodeStatus& status_;       ///< The first failure, shared with the enclosing structs' decoders.
  uint32_t field_number_ = 0;  ///< Of the member being read.
  uint32_t next_number_ = 0;   ///< Of the input's next field, or 0 at its end.
};

template <typename T>
void append_tagged(const T& value, Bytes& output) {
  TaggedEncoder encoder(output);
  const_cast<T&>(value).visit_fields(encoder);
}

Bytes encode_tagged(const auto& value) {
  Bytes output;
  append_tagged(value, output);
  return output;
}

/// The encoded size of `value` as one of a struct's first 15 fields, or as an element of such a list.
size_t compute_field_size(const auto& value) {
  Bytes output;
  TaggedEncoder{output}(value);
  return std::max<size_t>(output.size(), 2);
}

/// `value` is unspecified after a failure.
[[nodiscard]] DecodeStatus decode_tagged(ByteView input, auto& value) {
  DecodeStatus status = DecodeStatus::kOk;
  try {
    TaggedDecoder::read_struct(input, value, status);
  } catch (const protozero::exception&) {
    return DecodeStatus::kMalformed;
  }
  return status;
}

template <typename T>
[[nodiscard]] std::optional<T> decode_tagged(ByteView input) {
  std::optional<T> value(std::in_place);
  if (decode_tagged(input, *value) != DecodeStatus::kOk) value.reset();
  return value;
}

}  // namespace treecast
