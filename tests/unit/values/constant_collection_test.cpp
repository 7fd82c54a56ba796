#include <gtest/gtest.h>

#include <lifeline/lifeline.hpp>

#include "object_access/worker_access.hpp"
#include "object_store/object_store.hpp"

namespace lifeline::detail {
namespace {

using TextRef = GlobalRef<Constant<std::string>>;

/// Runs set-up code against one object store, which records the steps as a shard does.
class ConstantCollection : public testing::Test {
 protected:
  /// Runs `set_up` as the set-up code of phase `phase_index`, after a round that holds `references`.
  template <typename... References>
  void run_set_up(std::uint64_t phase_index, const std::function<void(SetupContext&)>& set_up,
                  const References&... references) {
    phase_ = {.index = phase_index, .input = SharedBytes(encode('x', references...))};
    gateway_->begin_generation(phase_index);
    execute_set_up(access_, set_up);
  }

  /// Runs `set_up` as another execution in the current phase, whose first one has not ended.
  void run_overlapping_set_up(const std::function<void(SetupContext&)>& set_up) {
    WorkerAccess access(gateway_);
    execute_set_up(access, set_up);
  }

  void execute_set_up(WorkerAccess& access, const std::function<void(SetupContext&)>& set_up) const {
    access.begin_phase(phase_);
    access.run_set_up(phase_, [&] {
      SetupContext context(&access);
      set_up(context);
      return PhaseOutcome{};
    });
  }

  template <typename T>
  bool exists(const GlobalRef<Constant<T>>& constant) {
    try {
      std::ignore = constant.read(access_);
      return true;
    } catch (const ObjectError&) {
      return false;
    }
  }

  static void do_nothing(SetupContext& /*context*/) {}

  /// Stands for other callers, whose operations reach the store between those of set-up code.
  std::function<void(const Call&, ObjectStore&)> before_call = [](const Call&, ObjectStore&) {};

 private:
  void execute_calls() {
    for (const CallPointer& call : gateway_->take_calls()) {
      before_call(*call, store_);
      const Operation operation = make_operation(*call);
      const OperationResult result = call->set_up_step != 0
                                         ? store_.execute_set_up_step(operation, phase_.index)
                                         : store_.execute_operation(operation);
      complete_call(*call, result.status, result.bytes);
    }
  }

  Phase phase_;
  ObjectStore store_;
  std::shared_ptr<ObjectGateway> gateway_ = std::make_shared<ObjectGateway>([this] { execute_calls(); });
  WorkerAccess access_{gateway_};
};

TEST_F(ConstantCollection, KeepsWhatTheRoundOrAnotherConstantHolds) {
  TextRef dropped;
  TextRef inner;
  GlobalRef<Constant<std::pair<std::string, TextRef>>> outer;
  run_set_up(0, [&](SetupContext& context) {
    dropped = {context, std::string("dropped")};
    inner = {context, std::string("inner")};
    // The reference straddles two chunks.
    outer = {context, std::pair(std::string(piece_bytes - 7, ' '), inner)};
  });
  run_set_up(2, do_nothing, outer);
  run_set_up(4, do_nothing, outer);
  EXPECT_FALSE(exists(dropped));
  EXPECT_TRUE(exists(inner) && exists(outer));
  run_set_up(6, do_nothing);
  EXPECT_FALSE(exists(inner) || exists(outer));
}

TEST_F(ConstantCollection, KeepsWhatAnyEntryOfALargeTableHolds) {
  constexpr int entry_count = 40'000;  // Several calls scan them.
  std::vector<TextRef> held;
  TextRef dropped;
  run_set_up(0, [&](SetupContext& context) {
    const GlobalRef<Table<int, TextRef>> table("table");
    dropped = {context, std::string("dropped")};
    for (int key = 0; key < entry_count; ++key) {
      const bool holds_constant = key % 200 == 0;
      std::ignore = table.get_or_insert(
          context, key, holds_constant ? held.emplace_back(context, std::to_string(key)) : TextRef());
    }
  });
  run_set_up(2, do_nothing);
  EXPECT_FALSE(exists(dropped));
  EXPECT_TRUE(std::ranges::all_of(held, [this](const TextRef& constant) { return exists(constant); }));
}

TEST_F(ConstantCollection, KeepsWhatAClientMovesToAnObjectThatIsAlreadyScanned) {
  const GlobalRef<Register<TextRef>> source("source");
  TextRef moved;
  TextRef dropped;
  run_set_up(0, [&](SetupContext& context) {
    moved = {context, std::string("moved")};
    dropped = {context, std::string("dropped")};
    std::ignore = source.create(context, moved);
    for (int key = 0; key < 100'000; ++key) {
      std::ignore = GlobalRef<Register<int>>("filler", key).create(context, key);
    }
  });
  int scan_count = 0;
  before_call = [&](const Call& call, ObjectStore& store) {
    if (call.opcode == Opcode::find_references && ++scan_count == 2) {
      const TypeId type = get_type_id<Register<TextRef>>();
      // The scan begins with the lowest id.
      store.execute_operation(
          {{.key = {.address = {.id_high = 1}}, .type = type, .opcode = Opcode::create}, encode(moved)});
      store.execute_operation(
          {{.key = {.address = make_address("source")}, .type = type, .opcode = Opcode::write},
           encode(TextRef())});
    }
  };
  run_set_up(2, do_nothing);
  EXPECT_GT(scan_count, 2);
  EXPECT_TRUE(exists(moved));
  EXPECT_FALSE(exists(dropped));
}

TEST_F(ConstantCollection, KeepsAllCandidatesIfAShardIsNewerThanTheScan) {
  TextRef candidate;
  run_set_up(0, [&](SetupContext& context) { candidate = {context, std::string("candidate")}; });
  before_call = [](const Call& call, ObjectStore& store) {
    if (call.opcode == Opcode::take_tracked_references) {
      store.execute_operation(make_operation(call));  // The store then has no record, like a new shard.
    }
  };
  run_set_up(2, do_nothing);
  EXPECT_TRUE(exists(candidate));
}

TEST_F(ConstantCollection, OverlappingExecutionsBothStoreTheFirstConstant) {
  TextRef first;
  const auto store_constant = [&](SetupContext& context) { first = {context, std::string("first")}; };
  run_set_up(0, [&](SetupContext& context) {
    store_constant(context);
    run_overlapping_set_up(store_constant);
  });
  EXPECT_TRUE(exists(first));
  run_set_up(2, do_nothing);
  EXPECT_FALSE(exists(first));
}

TEST_F(ConstantCollection, LateScanDestroysNothingThatAnotherExecutionHasReadOrStoredAgain) {
  const GlobalRef<Register<TextRef>> holder("holder");
  run_set_up(0, [&](SetupContext& context) {
    std::ignore = holder.create(context, TextRef(context, std::string("overwritten")));
    std::ignore = TextRef(context, std::string("stored again"));
  });
  TextRef overwritten;
  TextRef stored_again;
  const auto set_up = [&](SetupContext& context) {
    overwritten = holder.read(context);
    holder.write(context, TextRef());
    stored_again = {context, std::string("stored again")};
  };
  bool has_overlapped = false;
  before_call = [&](const Call& call, ObjectStore& /*store*/) {
    if (call.opcode == Opcode::track_references && !std::exchange(has_overlapped, true)) {
      run_overlapping_set_up(set_up);
    }
  };
  run_set_up(2, set_up);
  EXPECT_TRUE(has_overlapped && exists(overwritten) && exists(stored_again));
}

TEST_F(ConstantCollection, RepeatedSetUpCodeKeepsWhatItsFirstRunStoredOrOverwrote) {
  const GlobalRef<Register<TextRef>> holder("holder");
  TextRef overwritten;
  TextRef unpublished;
  run_set_up(0, [&](SetupContext& context) {
    std::ignore = holder.create(context, TextRef(context, std::string("first")));
  });
  for (int run = 0; run < 2; ++run) {
    run_set_up(2, [&](SetupContext& context) {
      overwritten = holder.read(context);
      holder.write(context, TextRef(context, std::string("second")));
      unpublished = {context, std::string("for the next round")};
    });
    EXPECT_TRUE(exists(overwritten) && exists(unpublished));
  }
  run_set_up(4, do_nothing, unpublished);
  EXPECT_FALSE(exists(overwritten));
  EXPECT_TRUE(exists(unpublished));
}

}  // namespace
}  // namespace lifeline::detail
