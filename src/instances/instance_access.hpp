#pragma once

#include <map>

#include "instances/instance_list.hpp"
#include "lifeline/detail/object_access.hpp"
#include "object_store/provisional_update.hpp"

namespace lifeline::detail {

/// The global references of one instance's tasks on one worker. It serves the cached bounds of records, under
/// addresses of that instance. Until share_records() they are in this object, so an instance that stays on
/// its worker sends no message.
class InstanceAccess final : public ObjectAccess {
 public:
  /// `service` may be null, and must outlive this object.
  InstanceAccess(InstanceIndex index, WorkerService* service)
      : index_(index), service_(static_cast<ObjectAccess*>(service)) {}

  /// Must not be called during a task.
  void share_records();

  /// Throws InputError if a task has used any other operation, also if it has caught the error.
  void check_operations() const;

  /// Makes this a context for the operations of GlobalRef.
  [[nodiscard]] WorkerService* get_service() const { return self_; }

  const BoundCell* load_bound(ObjectAddress address, TypeId type, Bytes (*encode_empty_record)()) override;
  Bytes get_cached_record(ObjectAddress address, RecordScope scope) override;
  void propose_record(ObjectAddress address, TypeId type, BytesView record) override;

  const void* load_constant(ObjectAddress address, TypeId type, std::uint32_t chunk_count,
                            ConstantDecoder decode_constant) override;
  const CacheHandle* load_cache(ObjectAddress address, const void* type, const CacheLayout& layout) override;
  void start_call(const CallPointer& call, bool is_set_up) override;
  void wait_for_call(const Call& /*call*/) override {}
  std::uint64_t take_wait_ns() override { return 0; }
  void begin_phase(const Phase& /*phase*/) override {}

 private:
  struct PrivateRecord {
    BoundUpdate state;
    Bytes (*encode_empty_record)() = nullptr;
    BoundCell cell = 0;
  };

  [[nodiscard]] ObjectAddress get_shared_address(const ObjectAddress& address) const;
  [[noreturn]] void refuse_feature(const char* feature);

  WorkerService* self_ = this;
  InstanceIndex index_;
  ObjectAccess* service_;
  bool is_shared_ = false;
  std::map<ObjectAddress, PrivateRecord> private_records_;
  const char* refused_feature_ = nullptr;
};

}  // namespace lifeline::detail
