#include <utility>

#include "lifeline/detail/search_program.hpp"

namespace lifeline::detail {
namespace {

class SetUpBag final : public WorkerBag {
 public:
  explicit SetUpBag(std::function<PhaseOutcome()> set_up) : set_up_(std::move(set_up)) {}

  void load_chunk(BytesView /*chunk*/) override { is_pending_ = true; }

  /// Set-up code does not count as a task.
  std::uint64_t process_tasks(const YieldCondition& /*condition*/) override {
    const PhaseOutcome outcome = set_up_();
    result_.clear();
    reserve_more_bytes(result_, outcome.output.size());
    Encoder(result_).write(std::pair(ResultKind::set_up, outcome));
    is_pending_ = false;
    return 0;
  }

  [[nodiscard]] bool is_set_up() const override { return true; }
  [[nodiscard]] bool is_empty() const override { return !is_pending_; }
  void split_shares(std::uint32_t /*share_count*/, std::vector<EncodedBag>& /*output*/) override {}
  void isolate_next_task(std::vector<EncodedBag>& /*output*/) override {}
  void release_all_tasks(std::vector<EncodedBag>& output) override {
    output.push_back(spill_and_encode(output));
    is_pending_ = false;
  }
  EncodedBag spill_and_encode(std::vector<EncodedBag>& /*output*/) override { return {.bytes = Bytes(1, 0)}; }
  Bytes take_result() override { return std::exchange(result_, {}); }

 private:
  std::function<PhaseOutcome()> set_up_;
  bool is_pending_ = false;
  Bytes result_;
};

}  // namespace

std::unique_ptr<WorkerBag> make_set_up_bag(std::function<PhaseOutcome()> set_up) {
  return std::make_unique<SetUpBag>(std::move(set_up));
}

}  // namespace lifeline::detail
