#include "instances/instance_results.hpp"

#include <fmt/format.h>

#include <numeric>

#include "lifeline/detail/json.hpp"
#include "lifeline/detail/search_accumulator.hpp"
#include "workers/task_failure.hpp"

namespace lifeline::detail {
namespace {

constexpr std::string_view failed_state_member = R"(,"state":"failed",)";

void merge_result(InstanceResult& total, InstanceResult other, const Program& program) {
  if (!other.line.empty() && (total.line.empty() || other.line < total.line)) {
    total = std::move(other);
  } else if (total.line.empty()) {
    total.task_count += other.task_count;
    for (const auto& [bound, token] : other.ledger.sums) {
      total.ledger.add_token({bound, token});
    }
    for (Bytes& part : other.results.parts) {
      total.results.add_part(std::move(part), program);
    }
  }
}

class InstanceAccumulator final : public ResultAccumulator {
 public:
  explicit InstanceAccumulator(std::shared_ptr<const Program> program) : program_(std::move(program)) {}

  void merge(BytesView partial_result) override {
    total_.merge_results(InstanceResults::decode_results(partial_result), *program_);
  }
  [[nodiscard]] Bytes encode_result() const override { return total_.encode_results(); }

 private:
  std::shared_ptr<const Program> program_;
  InstanceResults total_;
};

}  // namespace

void TokenLedger::add_token(const LedgerEntry& entry) {
  ChunkToken& sum = sums[entry.bound];
  std::ranges::transform(sum, entry.token, sum.begin(), std::plus());
  if (sum == ChunkToken{}) {
    sums.erase(entry.bound);
  }
}

void TokenLedger::subtract_token(const LedgerEntry& entry) {
  add_token({entry.bound, {-entry.token[0], -entry.token[1]}});
}

std::optional<BoundRank> TokenLedger::find_pending_bound() const {
  TokenLedger pending = *this;
  pending.add_token(root_ledger_entry);
  return pending.sums.empty() ? std::nullopt : std::optional(pending.sums.begin()->first);
}

void EncodedResults::add_part(Bytes part, const Program& program) {
  constexpr std::size_t max_part_count = 64;
  if (part.empty()) {
    return;
  }
  parts.push_back(std::move(part));
  const std::size_t size =
      std::transform_reduce(parts.begin(), parts.end(), std::size_t{0}, std::plus(), std::ranges::size);
  if (size >= 2 * parts.front().size() || parts.size() > max_part_count) {
    parts.front() = combine_parts(program);
    parts.resize(1);
  }
}

Bytes EncodedResults::combine_parts(const Program& program) const {
  return parts.size() == 1 ? parts.front()
                           : program.combine_results(std::vector<BytesView>(parts.begin(), parts.end()));
}

InstanceResults InstanceResults::decode_results(BytesView bytes) {
  return bytes.empty() ? InstanceResults() : decode<InstanceResults>(bytes.substr(sizeof(ResultKind)));
}

Bytes InstanceResults::encode_results() const {
  return instances.empty() && stored_ranges.empty() ? Bytes() : encode(ResultKind::search, *this);
}

void InstanceResults::merge_results(InstanceResults other, const Program& program) {
  if (!other.stored_ranges.empty()) {  // They are equal within one wave.
    stored_ranges = std::move(other.stored_ranges);
  }
  instances.merge(other.instances);
  for (auto& [index, result] : other.instances) {
    try {
      merge_result(instances.at(index), std::move(result), program);
    } catch (const std::bad_alloc&) {
      throw;  // It may affect only this replica.
    } catch (...) {
      instances.at(index) = {.line = format_failed_line(index)};
    }
  }
}

std::unique_ptr<ResultAccumulator> make_instance_accumulator(std::shared_ptr<const Program> program) {
  return make_background_accumulator(std::make_unique<InstanceAccumulator>(std::move(program)));
}

Bytes encode_stored_instances(const std::vector<bool>& is_stored) {
  InstanceResults results;
  IndexRanges& ranges = results.stored_ranges;
  for (InstanceIndex index = 0; index < is_stored.size(); ++index) {
    if (is_stored[index] && !ranges.empty() && ranges.back().second == index) {
      ++ranges.back().second;
    } else if (is_stored[index]) {
      ranges.emplace_back(index, index + 1);
    }
  }
  return results.encode_results();
}

std::string format_finished_line(InstanceIndex index, const InstanceResult& result, const Program& program) {
  return fmt::format(R"({{"index":{},"state":"finished","result":{},"task_count":{}}})", index,
                     program.finish_phase({}, result.results.combine_parts(program)).output.get_view(),
                     result.task_count);
}

std::string format_failed_line(InstanceIndex index) {
  return fmt::format(R"({{"index":{}{}"error":{}}})", index, failed_state_member,
                     format_json_string(describe_current_exception()));
}

bool is_failed_line(std::string_view line) {
  return line.substr(line.find(',')).starts_with(failed_state_member);
}

}  // namespace lifeline::detail
