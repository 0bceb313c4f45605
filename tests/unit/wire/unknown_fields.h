#pragma once

// Derives test input from a struct's visit_fields(), so that new fields and alternatives are covered by themselves.

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "wire/signed.h"

namespace treecast {

/// Gives every field a value that is not omitted.
struct FieldFiller {
  uint64_t max_integer = 1;

  void operator()(auto&&... fields) { (fill(fields), ...); }

  template <typename T>
  void fill(T& value) {
    if constexpr (std::is_enum_v<T>) {
      value = T::kMaxValue;
    } else if constexpr (std::is_integral_v<T>) {
      value = static_cast<T>(std::min<uint64_t>(max_integer, std::numeric_limits<T>::max()));
    } else if constexpr (requires { value.signature, value.format; }) {
      fill(value.value);
      value.bytes = encode_tagged(value.value);
      fill(value.signature);
    } else if constexpr (Visitable<T, FieldFiller>) {
      value.visit_fields(*this);
    } else if constexpr (requires { value.has_value(); }) {
      fill(value.emplace());
    } else if constexpr (requires { value.index(); }) {
      std::visit(*this, value);
    } else if constexpr (std::ranges::range<T>) {
      if constexpr (requires { value.resize(2); }) value.resize(2);
      for (auto& element : value) fill(element);
    } else if constexpr (std::same_as<T, RangeSet>) {
      value = {{1, 2}};
    } else if constexpr (!std::is_empty_v<T>) {
      fill(value.value);
    }
  }
};

/// Rewrites the encoding of a struct as a later release would write it.
class UnknownFieldInserter {
 public:
  /// Appends a field of each wire type to the encoding of a T, and to each struct nested in it.
  template <typename T>
  static Bytes insert_fields(ByteView input) {
    UnknownFieldInserter inserter;
    T{}.visit_fields(inserter);
    Bytes output = inserter.rewrite_nested_structs(input);
    protozero::basic_pbf_writer<Bytes> writer(output);
    writer.add_uint64(inserter.field_number_ + 1, 300);
    writer.add_fixed32(inserter.field_number_ + 2, 7);
    writer.add_fixed64(inserter.field_number_ + 3, 7);
    writer.add_string(1000, "unknown");
    return output;
  }

  void operator()(auto&&... fields) { ((++field_number_, add_field(fields)), ...); }

 private:
  template <typename T>
  void add_field(const T&) {
    if constexpr (Visitable<T, UnknownFieldInserter> && !std::same_as<T, Rate> && !std::same_as<T, Address>) {
      rewriters_[field_number_] = &insert_fields<T>;
    } else if constexpr (requires { typename T::value_type; }) {
      add_field(typename T::value_type{});
    }
  }
  template <typename... T>
  void add_field(const std::variant<T...>&) {
    UnknownFieldInserter alternatives;
    alternatives(T{}...);
    rewriters_[field_number_] = std::bind_front(&UnknownFieldInserter::rewrite_nested_structs, alternatives);
  }

  Bytes rewrite_nested_structs(ByteView input) const {
    Bytes output;
    protozero::pbf_reader reader(as_text(input).data(), input.size());
    for (; reader.next(); input = input.last(reader.length())) {
      if (const uint32_t number = reader.tag(); rewriters_.contains(number)) {
        const Bytes nested = rewriters_.at(number)(as_bytes(reader.get_string()));
        protozero::basic_pbf_writer<Bytes>(output).add_bytes(number, as_text(nested).data(), nested.size());
      } else {
        reader.skip();
        output.insert(output.end(), input.begin(), input.last(reader.length()).begin());
      }
    }
    return output;
  }

  uint32_t field_number_ = 0;
  std::map<uint32_t, std::function<Bytes(ByteView)>> rewriters_;
};

template <typename T>
void expect_unknown_fields_skipped(T value) {
  FieldFiller{}(value);
  const Bytes original = encode_tagged(value);
  const Bytes extended = UnknownFieldInserter::insert_fields<T>(original);
  EXPECT_GT(extended.size(), original.size());
  const std::optional<T> decoded = decode_tagged<T>(extended);
  ASSERT_TRUE(decoded) << typeid(T).name();
  EXPECT_EQ(encode_tagged(*decoded), original) << typeid(T).name();
}

}  // namespace treecast
