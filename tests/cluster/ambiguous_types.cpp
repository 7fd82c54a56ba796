// Linked with sample_search.cpp, this adds an accumulator with the layout of its `Largest`.
#include "lifeline/global_ref.hpp"

// NOLINTNEXTLINE(misc-use-internal-linkage): the compiler must keep the function, which registers the type.
void add_to_smallest(lifeline::SetupContext& context) {
  using Smallest = lifeline::TopK<std::uint32_t, 3, std::less<>>;
  lifeline::GlobalRef<lifeline::Accumulator<Smallest>>("smallest").add(context, 1U);
}
