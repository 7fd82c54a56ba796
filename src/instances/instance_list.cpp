#include "instances/instance_list.hpp"

#include <algorithm>

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {
namespace {

using namespace std::string_view_literals;

/// The first byte is the empty path of a solution file, and the last is the version of the format. The random
/// bytes between them keep the problem of a Program from starting like this.
constexpr BytesView signature = "\x00\x9c\x4e\xd1\x27\xb8\x63\xfa\x15\x8d\xe2\x70\x3b\xc6\x59\xa4\x0f\x01"sv;

}  // namespace

bool InstanceList::is_encoded_list(BytesView problem) {
  return problem.starts_with(signature);
}

InstanceList InstanceList::decode_list(BytesView problem) {
  InstanceList list;
  list.entries_ = decode<std::vector<Entry>>(problem.substr(signature.size()));
  return list;
}

Bytes InstanceList::encode_list() const {
  Bytes problem(signature);
  Encoder(problem).write(entries_);
  return problem;
}

void InstanceList::add_problem(BytesView problem) {
  const BytesView first = entries_.empty() ? BytesView() : entries_.front().suffix;
  const auto prefix_size =
      static_cast<std::size_t>(std::ranges::mismatch(problem, first).in1 - problem.begin());
  entries_.push_back({prefix_size, Bytes(problem.substr(prefix_size))});
}

Bytes InstanceList::get_problem(InstanceIndex index) const {
  const Entry& entry = entries_.at(index);
  return entries_.front().suffix.substr(0, entry.prefix_size) + entry.suffix;
}

}  // namespace lifeline::detail
