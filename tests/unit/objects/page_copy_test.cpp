#include <gtest/gtest.h>

#include <random>

#include "lifeline/global_ref.hpp"
#include "object_store/object_machine.hpp"

namespace lifeline::detail {
namespace {

class QueuedExecutor final : public Executor {
 public:
  void post_job(std::function<void()> job) override { jobs_.push_back(std::move(job)); }
  void wake_network_thread() override {}

  void run_jobs() {
    for (; !jobs_.empty(); jobs_.pop_front()) {
      std::exchange(jobs_.front(), nullptr)();
    }
  }

 private:
  std::deque<std::function<void()>> jobs_;
};

/// The parameter is the greatest size of a value. From 63 bytes on, a state is stored outside its page.
class PageCopy : public testing::TestWithParam<std::size_t> {
 protected:
  using Model = std::map<ObjectKey, Bytes>;
  static constexpr std::uint64_t key_count = 20'000;

  static ObjectKey make_key(std::uint64_t index) {
    return {.address = make_address(encode(index)), .group = index % 3 == 0 ? 0U : 7U};
  }

  static OperationResult execute(ObjectMachine& machine, const ObjectKey& key, Opcode opcode,
                                 BytesView argument = {}) {
    return machine.get_state().get_store().execute_operation(
        {{.key = key, .type = get_type_id<Register<Bytes>>(), .opcode = opcode}, argument});
  }

  void change_objects(ObjectMachine& machine, Model& model, HashRange range) {
    for (std::uint64_t step = 0; step < 2 * key_count; ++step) {
      const ObjectKey key = make_key(random_() % key_count);
      // Few values are long, so that pages of both kinds occur.
      const Bytes value(random_() % (step % 200 == 0 ? GetParam() : 60), static_cast<char>(step));
      if (!range.contains(key.address.id_high)) {
        continue;
      }
      if (step % 4 == 1) {
        execute(machine, key, Opcode::destroy);
        model.erase(key);
      } else {
        execute(machine, key, model.insert_or_assign(key, value).second ? Opcode::create : Opcode::write,
                value);
      }
    }
  }

  static void expect_objects(ObjectMachine& machine, const Model& model) {
    EXPECT_EQ(machine.get_state().get_store().get_object_count(), model.size());
    for (const auto& [key, value] : model) {
      ASSERT_EQ(execute(machine, key, Opcode::read).bytes, value);
    }
  }

  QueuedExecutor executor_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc51-cpp, cert-msc32-c)
};

TEST_P(PageCopy, LearnerRestoresTheCapturedObjectsOnItsStrandAndCanChangeThem) {
  for (const HashRange range : {HashRange(), HashRange().get_upper_half().get_lower_half()}) {
    ObjectMachine source(get_inline_executor());
    ObjectMachine learner(executor_);
    source.narrow_range(range);
    learner.narrow_range(range);
    Model source_model;
    change_objects(source, source_model, range);
    Model model = source_model;
    const std::unique_ptr<StateCapture> capture = source.capture_copy();
    change_objects(source, source_model, range);
    while (const std::optional<SplicedBytes> piece = capture->read_piece()) {
      EXPECT_LT(piece->size(), 2 * piece_bytes);
      learner.restore_copy_piece(join_splices(*piece));
    }
    EXPECT_EQ(learner.get_object_count(), 0U);
    executor_.run_jobs();
    expect_objects(learner, model);
    change_objects(learner, model, range);
    expect_objects(learner, model);
    expect_objects(source, source_model);
  }
}

INSTANTIATE_TEST_SUITE_P(ValueSizes, PageCopy, testing::Values(60, 200, 100'000));

}  // namespace
}  // namespace lifeline::detail
