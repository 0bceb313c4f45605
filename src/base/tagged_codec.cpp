#include "base/tagged_codec.h"

void protozero::buffer_customization<treecast::Bytes>::append(Bytes* buffer, const char* data, size_t count) {
  const treecast::ByteView bytes = treecast::as_bytes({data, count});
  buffer->insert(buffer->end(), bytes.begin(), bytes.end());
}

void protozero::buffer_customization<treecast::Bytes>::erase_range(Bytes* buffer, size_t begin, size_t end) {
  buffer->erase(buffer->begin() + static_cast<ptrdiff_t>(begin), buffer->begin() + static_cast<ptrdiff_t>(end));
}

namespace treecast {
namespace {

using WireType = protozero::pbf_wire_type;

/// An IP address and a port.
using EncodedAddress = std::array<uint8_t, sizeof(Address::ip) + sizeof(Address::port)>;
constexpr size_t kMappedPrefixSize = 12;

}  // namespace

TaggedEncoder::TaggedEncoder(TaggedEncoder& parent, uint32_t field_number)
    : writer_(parent.writer_, parent.field_number_), field_number_(field_number) {}

TaggedEncoder::~TaggedEncoder() = default;

void TaggedEncoder::write_field(const Bytes& bytes) {
  if (!bytes.empty()) write(bytes);
}

void TaggedEncoder::write_field(const std::vector<uint64_t>& values) {
  writer_.add_packed_uint64(field_number_, values.begin(), values.end());
  is_empty_ &= values.empty();
}

void TaggedEncoder::write(ByteView bytes) {
  writer_.add_bytes(field_number_, as_text(bytes).data(), bytes.size());
  is_empty_ = false;
}

void TaggedEncoder::write(const Address& address) {
  EncodedAddress bytes;
  store_little_endian(address.port, std::copy(address.ip.begin(), address.ip.end(), bytes.data()));
  write(ByteView(bytes).subspan(address.is_ipv4() ? kMappedPrefixSize : 0));
}

void TaggedEncoder::write_varint(uint64_t value) {
  writer_.add_uint64(field_number_, value);
  is_empty_ = false;
}

void TaggedEncoder::write_fixed(uint32_t value) {
  writer_.add_fixed32(field_number_, value);
  is_empty_ = false;
}

void TaggedEncoder::write_fixed(uint64_t value) {
  writer_.add_fixed64(field_number_, value);
  is_empty_ = false;
}

TaggedDecoder::TaggedDecoder(ByteView input, DecodeStatus& status)
    : reader_(as_text(input).data(), input.size()), status_(status) {
  read_next_number();
}

void TaggedDecoder::read_field(Fixed<uint32_t> field) {
  field.value = 0;
  if (!is_present() || !check_wire_type(WireType::fixed32)) return;
  field.value = reader_.get_fixed32();
  read_next_number();
}

void TaggedDecoder::read_field(Fixed<uint64_t> field) {
  field.value = 0;
  if (!is_present() || !check_wire_type(WireType::fixed64)) return;
  field.value = reader_.get_fixed64();
  read_next_number();
}

void TaggedDecoder::read_field(Bytes& bytes) {
  bytes.clear();
  if (is_present()) read(bytes);
}

void TaggedDecoder::read_field(std::vector<uint64_t>& values) {
  values.clear();
  if (!is_present() || !check_wire_type(WireType::length_delimited)) return;
  for (const uint64_t value : reader_.get_packed_uint64()) values.push_back(value);
  read_next_number();
}

void TaggedDecoder::read_field(RetiredField) {
  while (is_present()) skip_field();
}

void TaggedDecoder::read(Bytes& value) {
  const ByteView bytes = read_bytes();
  value.assign(bytes.begin(), bytes.end());
}

void TaggedDecoder::read(Address& address) {
  const ByteView bytes = read_bytes();
  if (bytes.size() != sizeof(EncodedAddress) && bytes.size() != sizeof(EncodedAddress) - kMappedPrefixSize) {
    return fail(DecodeStatus::kMalformed);
  }
  const ByteView ip = bytes.first(bytes.size() - sizeof(address.port));
  address = Address::from_ipv4(0, load_little_endian<uint16_t>(&bytes[ip.size()]));
  std::copy_backward(ip.begin(), ip.end(), address.ip.end());
}

void TaggedDecoder::read(RangeSet& set) {
  std::optional<RangeSet> decoded = decode<RangeSet>(read_bytes());
  if (!decoded) return fail(DecodeStatus::kMalformed);
  set = std::move(*decoded);
}

bool TaggedDecoder::check_wire_type(WireType wire_type) {
  if (reader_.wire_type() != wire_type) fail(DecodeStatus::kMalformed);
  return next_number_ != 0;
}

uint64_t TaggedDecoder::read_varint(uint64_t max_value) {
  if (!check_wire_type(WireType::varint)) return 0;
  const uint64_t value = reader_.get_uint64();
  if (value > max_value) fail(DecodeStatus::kMalformed);
  read_next_number();
  return value;
}

ByteView TaggedDecoder::read_bytes() {
  if (!check_wire_type(WireType::length_delimited)) return {};
  const protozero::data_view view = reader_.get_view();
  read_next_number();
  return as_bytes({view.data(), view.size()});
}

void TaggedDecoder::skip_field() {
  reader_.skip();
  read_next_number();
}

void TaggedDecoder::skip_remaining_fields() {
  while (next_number_ > field_number_) skip_field();
  if (next_number_ != 0) fail(DecodeStatus::kMalformed);  // A known field is repeated or out of order.
}

void TaggedDecoder::fail(DecodeStatus status) {
  if (status_ == DecodeStatus::kOk) status_ = status;
  next_number_ = 0;
}

}  // namespace treecast
