#include "replication/splice_join.hpp"

#include "lifeline/detail/codec.hpp"

namespace lifeline::detail {

PendingValue<SharedBytes> start_join(Executor& executor, SplicedBytes value) {
  if (value.splices.empty()) {
    return make_ready_value(std::move(value.bytes));
  }
  const auto strand = std::make_shared<Strand>(executor);
  const auto result = std::make_shared<SharedBytes>();
  strand->post_operation([result, value = std::move(value)] { *result = join_splices(value); });
  return [strand, result] {
    return strand->has_finished(strand->get_last_ticket()) ? std::optional(*result) : std::nullopt;
  };
}

}  // namespace lifeline::detail
