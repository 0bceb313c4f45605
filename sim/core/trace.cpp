#include "sim/core/trace.h"

#include <fmt/format.h>

#include <boost/algorithm/string/erase.hpp>
#include <boost/core/demangle.hpp>
#include <boost/mp11/algorithm.hpp>

namespace treecast::sim {
namespace {

/// A visitor for visit_fields() that appends the values to `text`.
struct FieldFormatter {
  std::string text;

  void operator()(auto&&... fields) { (append(fields), ...); }

  void append(std::string& value) { text += fmt::format(" \"{}\"", value); }
  void append(Rate& rate) { text += fmt::format(" {:.2f}mbit", rate.to_mbit()); }
  void append(Range& range) { text += fmt::format(" {}..{}", range.begin, range.end); }
  void append(RangeSet& set) { (*this)(std::vector(set.get_ranges())); }
  void append(const RetiredField&) {}
  template <typename T>
  void append(Fixed<T>& field) {
    text += fmt::format(" #{:x}", static_cast<uint32_t>(field.value));
  }
  template <typename T>
  void append(std::optional<T>& value) {
    if (value) return append(*value);
    text += " none";
  }
  template <typename T>
  void append(T& value) {
    if constexpr (std::is_enum_v<T>) {
      text += fmt::format(" {}", static_cast<int>(value));
    } else if constexpr (std::is_arithmetic_v<T>) {
      text += fmt::format(" {}", value);
    } else if constexpr (std::is_convertible_v<T&, ByteView>) {
      text += fmt::format(" <{} bytes>", value.size());
    } else if constexpr (requires { value.begin(); }) {
      text += " [";
      for (auto& element : value) append(element);
      text += " ]";
    } else {
      text += " {";
      value.visit_fields(*this);
      text += " }";
    }
  }
};

std::string format_destination(const Transmission& transmission) {
  if (transmission.scope == Destination::Scope::kUnicast) return std::to_string(transmission.destination);
  return transmission.scope == Destination::Scope::kGroup ? "group" : "site";
}

std::string format_content(const PacketBatch& batch) {
  if (const auto* run = std::get_if<DataRun>(&batch.transmission->content)) {
    return fmt::format("Data {}..{} packets {}+{} of {} tag {} #{:x}", run->header.offset,
                       run->header.offset + run->size, batch.first_index, batch.count,
                       batch.transmission->wire_sizes.count, run->header.path_tag, run->header.timestamp);
  }
  if (const auto* packets = std::get_if<ConnectionPackets>(&batch.transmission->content)) {
    const PacketHeader& header = packets->header;
    FieldFormatter formatter{fmt::format("Connection #{:x} number {} stream {}+{} packets {}+{} of {}",
                                         header.connection_id, header.number, header.stream_offset,
                                         packets->stream_size, batch.first_index, batch.count, packets->count)};
    formatter(header.requests_feedback, std::optional(packets->feedback));
    return formatter.text;
  }
  MessageBody body = std::get<Message>(batch.transmission->content).body;
  FieldFormatter formatter{get_message_name(body.index())};
  std::visit(formatter, body);
  return formatter.text;
}

}  // namespace

std::string get_message_name(size_t index) {
  const char* mangled_name = boost::mp11::mp_with_index<std::variant_size_v<MessageBody>>(
      index, [](auto constant) { return typeid(std::variant_alternative_t<constant, MessageBody>).name(); });
  return boost::erase_all_copy(boost::core::demangle(mangled_name), "treecast::");
}

std::string format_batch(const PacketBatch& batch) {
  return fmt::format("{}>{} {}", batch.transmission->source, format_destination(*batch.transmission),
                     format_content(batch));
}

}  // namespace treecast::sim
