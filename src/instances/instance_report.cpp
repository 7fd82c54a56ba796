#include "instances/instance_report.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>

#include "lifeline/detail/codec.hpp"
#include "lifeline/detail/result_encoding.hpp"
#include "storage/json_members.hpp"

namespace lifeline::detail {
namespace {

constexpr std::size_t max_section_size = std::size_t{4} << 20U;
/// A result of this size counts as a part of its ledger.
constexpr std::size_t max_small_result_size = 1024;
constexpr std::string_view requested_member_name = R"("collecting")";

std::size_t get_result_size(const InstanceResult& instance) {
  const std::vector<Bytes>& parts = instance.results.parts;
  return std::transform_reduce(parts.begin(), parts.end(), std::size_t{0}, std::plus(), std::ranges::size);
}

/// Adds `size` to `used_size` unless the section is full. So its first item may be large.
bool reserve_space(std::size_t& used_size, std::size_t size) {
  const bool has_space = used_size < max_section_size && size <= max_reported_instance_size;
  used_size += has_space ? size : 0;
  return has_space;
}

}  // namespace

InstanceReport InstanceReport::decode_report(BytesView bytes) {
  InstanceReport report;
  if (!bytes.empty()) {
    Decoder decoder(bytes.substr(sizeof(ResultKind)));
    decoder.read_into(report.results);
    if (!decoder.get_remainder().empty()) {
      decoder.read_into(report.omitted_sizes);
      decoder.read_into(report.requested_indices);
    }
    decoder.check_end();
  }
  return report;
}

Bytes InstanceReport::encode_report() const {
  return omitted_sizes.empty() && requested_indices.empty() ? results.encode_results()
                                                            : encode(ResultKind::search, *this);
}

void InstanceReport::merge_report(InstanceReport other, const Program& program) {
  results.merge_results(std::move(other.results), program);
  for (const auto& [index, size] : other.omitted_sizes) {
    omitted_sizes[index] = std::max(omitted_sizes[index], size);
  }
  requested_indices.merge(other.requested_indices);
}

void InstanceReport::erase_stored_instances() {
  for (const auto& [begin, end] : results.stored_ranges) {
    results.instances.erase(results.instances.lower_bound(begin), results.instances.lower_bound(end));
  }
}

// All nodes fill the requested results in the order of their indices, so at least the first is complete.
void InstanceReport::limit_size(std::size_t max_running_size) {
  std::size_t line_size = 0;
  std::size_t requested_size = 0;
  std::size_t running_size = 0;
  std::size_t ledger_size = 0;
  const auto keeps_result = [&](InstanceIndex index, std::size_t size) {
    if (omitted_sizes.contains(index)) {
      return false;
    }
    if (requested_indices.contains(index)) {
      return reserve_space(requested_size, size);
    }
    const std::size_t charged_size = size <= max_small_result_size ? 0 : size;
    const bool has_space = running_size + charged_size <= max_running_size;
    running_size += has_space ? charged_size : 0;
    return has_space;
  };
  for (auto entry = results.instances.begin(); entry != results.instances.end();) {
    auto& [index, instance] = *entry;
    bool is_kept = false;
    if (instance.line.empty()) {
      const std::size_t size = get_result_size(instance);
      if (!keeps_result(index, size)) {
        omitted_sizes[index] = std::max<std::uint64_t>(omitted_sizes[index], size);
        instance.results = {};
      }
      is_kept = requested_indices.contains(index) ||
                reserve_space(ledger_size, sizeof(instance) + encode(instance.ledger).size() +
                                               std::min(get_result_size(instance), max_small_result_size));
    } else {
      is_kept = reserve_space(line_size, instance.line.size());
    }
    entry = is_kept ? std::next(entry) : results.instances.erase(entry);
  }
  std::erase_if(omitted_sizes,
                [this](const auto& entry) { return !results.instances.contains(entry.first); });
}

Bytes encode_report_feedback(const std::vector<bool>& is_stored, std::string_view instances_json) {
  InstanceReport report = InstanceReport::decode_report(encode_stored_instances(is_stored));
  for (const auto& [name, value] : split_json_object(instances_json).value_or(std::vector<JsonMember>())) {
    if (name == requested_member_name) {
      for (const std::string_view index : split_json_array(value).value_or(std::vector<std::string_view>())) {
        report.requested_indices.insert(static_cast<InstanceIndex>(std::stoull(std::string(index))));
      }
    }
  }
  return report.encode_report();
}

std::string format_requested_member(const std::vector<InstanceIndex>& indices) {
  return indices.empty() ? "" : fmt::format(",{}:[{}]", requested_member_name, fmt::join(indices, ","));
}

}  // namespace lifeline::detail
