#pragma once

#include <map>
#include <set>

#include "lifeline/objects/constant.hpp"
#include "object_store/constant_references.hpp"
#include "object_store/set_up_step.hpp"

namespace lifeline::detail {

/// Destroys the constants to which no reference remains. It lives for one run of set-up code.
///
/// Between rounds no task exists, so a reference can be only in the completed round and its result, in an
/// object, or in a constant that is itself referenced. The collection precedes the set-up code, and happens
/// once for each phase: repeated set-up code gets the recorded results of its calls, and with them references
/// that its first run may have overwritten since. Clients can move a reference while the objects are scanned,
/// so the shards also report those that reached them meanwhile (R85).
class ConstantCollector {
 public:
  /// Executions of the set-up code of `phase` may repeat and overlap. So the collector's updates are steps
  /// too, with numbers of their own, and all executions adopt the outcome of the first scan. `caller` does
  /// not number its calls.
  ConstantCollector(Caller caller, const Phase& phase);

  /// Precedes the creation of each constant. If another execution has created a different one in its place,
  /// no registry could list those of both, so all constants up to the end of this phase become permanent.
  void agree_on_constant(ConstantHandle handle);

  /// Records a constant with the encoding `bytes` that did not exist before. A constant that is not recorded
  /// stays, and can refer only to constants that are not recorded either.
  void add_constant(ConstantHandle handle, BytesView bytes);

  /// Call it after the set-up code. A run that does not get here is repeated, and adds the same constants.
  void save_registry();

 private:
  struct Entry {
    ConstantHandle handle;
    std::set<ConstantId> referenced_ids;
    bool is_held_by_objects = false;  ///< As of the latest scan.
  };

  /// An object that lists every constant.
  struct Registry {
    std::map<ConstantId, Entry> entries;
    std::uint64_t phase_index = 0;  ///< Of the latest change. No collection follows one in the same phase.
    std::uint64_t object_size = 0;  ///< As of the latest scan.
  };

  void collect_constants(const Phase& phase);
  /// Removes the ids of `roots`, and all that they reference, from `candidates`.
  void remove_reachable_ids(std::set<ConstantId> roots, std::set<ConstantId>& candidates) const;
  /// Returns those of `ids` to which an object refers.
  std::set<ConstantId> scan_all_objects(std::set<ConstantId> ids);
  /// Returns the concatenated results.
  Bytes call_all_shards(Opcode opcode, Bytes argument);
  /// A step that another execution has made with another argument has no effect, and an empty result.
  Bytes run_step(CallPointer call, std::uint64_t step);
  Bytes call_registry(Opcode opcode, Bytes argument = {});

  Caller caller_;
  std::uint64_t phase_index_;
  std::uint64_t last_step_ = collector_step_base;
  std::uint64_t last_agreement_step_ = constant_agreement_step_base;
  Registry registry_;
  ReferenceFinder finder_;  ///< For the ids of `registry_` at the start, and the new ones.
  bool is_registry_stored_ = false;
  bool has_changed_ = false;
  bool is_registry_cleared_ = false;
};

}  // namespace lifeline::detail
