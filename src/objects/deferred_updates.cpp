#include "objects/deferred_updates.hpp"

#include <utility>

#include "objects/packed_updates.hpp"
#include "objects/provisional_update.hpp"
#include "objects/routing_table.hpp"

namespace lifeline::detail {

void DeferredUpdates::add_batch(BytesView batch) {
  visit_operations(unpack_updates(batch), [this](const Operation& operation) {
    const auto [entry, is_new] = indices_.try_emplace(operation.key.address, updates_.size());
    if (is_new || !try_combine(updates_[entry->second], operation)) {
      entry->second = updates_.size();
      has_record_ = has_record_ || is_record_type(operation.type);
      updates_.push_back(
          {.address = operation.key.address, .type = operation.type, .operand = Bytes(operation.argument)});
      byte_count_ += sizeof(OperationHeader) + operation.argument.size();
    }
  });
}

/// Operations that cannot be combined stay apart, so that the home reports the error.
bool DeferredUpdates::try_combine(Update& update, const Operation& operation) {
  if (update.type != operation.type || update.type == operation_batch_type) {
    return false;
  }
  try {
    Bytes operand = combine_states(update.type, update.operand, operation.argument);
    byte_count_ += operand.size() - update.operand.size();
    update.operand = std::move(operand);
    return true;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (...) {
    return false;
  }
}

void DeferredUpdates::apply_flush(const DeferredFlush& flush, ChannelWriter& channels) {
  if (flush.object_shards.empty()) {
    return;
  }
  std::vector<Bytes> batches(flush.object_shards.size());
  const auto send_batch = [&](std::size_t index) {
    channels.send_payload(flush.object_shards[index],
                          SharedBytes(pack_updates(std::exchange(batches[index], {}))));
  };
  for (const Update& update : updates_) {
    const std::size_t index = get_shard_index(update.address, flush.pool_size);
    append_deferred_update(batches.at(index), update.address, update.type, update.operand);
    if (batches[index].size() >= piece_bytes) {
      send_batch(index);
    }
  }
  for (std::size_t index = 0; index < batches.size(); ++index) {
    if (!batches[index].empty()) {
      send_batch(index);
    }
  }
  *this = {};
}

Bytes DeferredUpdates::encode_batch() const {
  Bytes batch;
  for (const Update& update : updates_) {
    append_deferred_update(batch, update.address, update.type, update.operand);
  }
  return batch;
}

std::vector<Bytes> compact_batches(const std::vector<Bytes>& batches) {
  if (batches.empty()) {
    return {};
  }
  if (batches.size() == 1) {
    return {pack_updates(batches.front())};
  }
  DeferredUpdates combined;
  for (const Bytes& batch : batches) {
    combined.add_batch(batch);
  }
  return {pack_updates(combined.encode_batch())};
}

}  // namespace lifeline::detail
