#include "objects/update_combiner.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <utility>

#include "lifeline/detail/object_access.hpp"
#include "object_store/decoded_state.hpp"
#include "object_store/packed_updates.hpp"
#include "object_store/provisional_update.hpp"
#include "replication/shard_machine.hpp"
#include "wire/user_code.hpp"

namespace lifeline::detail {
namespace {

/// Links the updates that are combined into one. Its position is that of the first.
class UpdateChains {
 public:
  /// `batch` must outlive this object.
  void add_batch(BytesView batch) {
    visit_operations(batch, [this](const Operation& operation) {
      const auto [entry, is_new] = last_indices_.try_emplace(operation.key.address, updates_.size());
      const std::size_t previous_index = std::exchange(entry->second, updates_.size());
      const bool continues_chain = !is_new && updates_[previous_index].type == operation.type &&
                                   operation.type != operation_batch_type;
      if (continues_chain) {
        updates_[previous_index].next_index = updates_.size();
      }
      updates_.push_back({.address = operation.key.address,
                          .type = operation.type,
                          .operand = operation.argument,
                          .is_first = !continues_chain});
    });
  }

  [[nodiscard]] Bytes encode_batch() const {
    Bytes batch;
    for (const Update& first : updates_) {
      if (!first.is_first) {
        continue;
      }
      if (const std::optional<Bytes> operand = first.next_index != 0 ? try_combine(first) : std::nullopt) {
        append_deferred_update(batch, first.address, first.type, *operand);
        continue;
      }
      for (const Update* update = &first; update != nullptr; update = find_next(*update)) {
        append_deferred_update(batch, update->address, update->type, update->operand);
      }
    }
    return batch;
  }

 private:
  struct Update {
    ObjectAddress address;
    TypeId type = 0;
    BytesView operand;
    std::size_t next_index = 0;  ///< 0 at the end of a chain.
    bool is_first = false;
  };

  [[nodiscard]] const Update* find_next(const Update& update) const {
    return update.next_index == 0 ? nullptr : &updates_[update.next_index];
  }

  /// Operations that cannot be combined stay apart, so that the home reports the error.
  [[nodiscard]] std::optional<Bytes> try_combine(const Update& first) const {
    try {
      const UserCodeScope scope;
      const std::unique_ptr<DecodedState> state = decode_state(first.type, first.operand);
      if (!state) {
        return std::nullopt;
      }
      for (const Update* update = find_next(first); update != nullptr; update = find_next(*update)) {
        state->combine_operand(update->operand);
      }
      return state->encode_state();
    } catch (...) {
      return std::nullopt;
    }
  }

  std::deque<Update> updates_;
  boost::unordered_flat_map<ObjectAddress, std::size_t, AddressHash> last_indices_;
};

std::size_t count_bytes(const std::vector<BytesView>& batches) {
  std::size_t byte_count = 0;
  for (const BytesView batch : batches) {
    byte_count += batch.size();
  }
  return byte_count;
}

}  // namespace

Bytes combine_updates(const std::vector<BytesView>& batches) {
  Bytes plain;
  for (const BytesView batch : batches) {
    plain += unpack_updates(batch);
  }
  if (count_bytes(batches) <= max_uncombined_bytes) {
    return plain;
  }
  UpdateChains chains;
  chains.add_batch(plain);
  return chains.encode_batch();
}

std::vector<PackedBatch> divide_updates(
    BytesView batch, const std::function<std::size_t(const ObjectAddress&)>& get_target_index) {
  std::vector<PackedBatch> packed_batches;
  std::map<std::size_t, Bytes> open_batches;
  visit_operations(batch, [&](const Operation& update) {
    const std::size_t index = get_target_index(update.key.address);
    Bytes& open_batch = open_batches[index];
    append_operation(open_batch, update, update.argument);
    if (open_batch.size() >= piece_bytes) {
      packed_batches.push_back({.target_index = index, .bytes = pack_updates(open_batch)});
      open_batches.erase(index);
    }
  });
  for (const auto& [index, open_batch] : open_batches) {
    packed_batches.push_back({.target_index = index, .bytes = pack_updates(open_batch)});
  }
  return packed_batches;
}

PendingValue<std::vector<Bytes>> start_compaction(Executor& executor, std::vector<Bytes> batches) {
  if (batches.empty()) {
    return {};
  }
  const bool is_brief = count_bytes({batches.begin(), batches.end()}) <= max_uncombined_bytes;
  const auto strand = std::make_shared<Strand>(is_brief ? get_inline_executor() : executor);
  const auto result = std::make_shared<std::vector<Bytes>>();
  strand->post_operation([result, batches = std::move(batches)] {
    for (PackedBatch& batch : divide_updates(combine_updates({batches.begin(), batches.end()}),
                                             [](const ObjectAddress& /*address*/) { return 0; })) {
      result->push_back(std::move(batch.bytes));
    }
  });
  return [strand, result] {
    return strand->has_finished(strand->get_last_ticket()) ? std::optional(std::move(*result)) : std::nullopt;
  };
}

}  // namespace lifeline::detail
