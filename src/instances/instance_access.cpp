#include "instances/instance_access.hpp"

#include "instances/instance_set.hpp"

namespace lifeline::detail {

void InstanceAccess::share_records() {
  if (is_shared_ || service_ == nullptr) {
    return;
  }
  is_shared_ = true;
  clear_caches();
  for (const auto& [address, record] : std::exchange(private_records_, {})) {
    if (record.state.record != record.encode_empty_record()) {
      load_bound(address, record.state.type, record.encode_empty_record);
      propose_record(address, record.state.type, record.state.record);
    }
  }
}

void InstanceAccess::check_operations() const {
  if (refused_feature_ != nullptr || may_have_deferred_updates()) {
    throw InputError(
        describe_instance_conflict(refused_feature_ != nullptr ? refused_feature_ : "an `Accumulator`"));
  }
}

const BoundCell* InstanceAccess::load_bound(ObjectAddress address, TypeId type,
                                            Bytes (*encode_empty_record)()) {
  if (is_shared_) {
    return service_->load_bound(get_shared_address(address), type, encode_empty_record);
  }
  const auto [entry, is_new] = private_records_.try_emplace(address);
  PrivateRecord& record = entry->second;
  if (is_new) {
    record.state = {.address = address, .type = type, .record = encode_empty_record()};
    record.encode_empty_record = encode_empty_record;
    record.cell = record.state.get_bound_bits();
  } else if (record.state.type != type) {
    throw_object_error(CallStatus::type_mismatch);
  }
  return &record.cell;
}

Bytes InstanceAccess::get_cached_record(ObjectAddress address, RecordScope scope) {
  return is_shared_ ? service_->get_cached_record(get_shared_address(address), scope)
                    : private_records_.at(address).state.record;
}

void InstanceAccess::propose_record(ObjectAddress address, TypeId type, BytesView record) {
  if (is_shared_) {
    return service_->propose_record(get_shared_address(address), type, record);
  }
  PrivateRecord& own = private_records_.at(address);
  own.state.merge({.address = address, .type = type, .record = Bytes(record)});
  own.cell = own.state.get_bound_bits();
}

const void* InstanceAccess::load_constant(ObjectAddress /*address*/, TypeId /*type*/,
                                          std::uint32_t /*chunk_count*/,
                                          ConstantDecoder /*decode_constant*/) {
  refuse_feature("a `Constant`");
}

const CacheHandle* InstanceAccess::load_cache(ObjectAddress /*address*/, const void* /*type*/,
                                              const CacheLayout& /*layout*/) {
  refuse_feature("a `Cache`, a `MemoCache` or a `Table`");
}

void InstanceAccess::start_call(const CallPointer& /*call*/, bool /*is_set_up*/) {
  refuse_feature("calls of global references, other than `propose` and the cached bound of a record");
}

ObjectAddress InstanceAccess::get_shared_address(const ObjectAddress& address) const {
  if (address.id_high == 0) {
    throw_object_error(CallStatus::null_reference);
  }
  return make_address(encode(address.id_high, address.id_low, index_));
}

void InstanceAccess::refuse_feature(const char* feature) {
  refused_feature_ = feature;
  throw InputError(describe_instance_conflict(feature));
}

}  // namespace lifeline::detail
