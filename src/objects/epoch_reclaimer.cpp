#include "objects/epoch_reclaimer.hpp"

#include <algorithm>
#include <utility>

namespace lifeline::detail {

std::shared_ptr<EpochReclaimer::Reader> EpochReclaimer::add_reader() {
  auto reader = std::make_shared<Reader>();
  const std::scoped_lock lock(mutex_);
  // Unlike use_count(), the destruction of a pointer synchronizes with the thread that has released it.
  std::erase_if(readers_, [](const std::shared_ptr<Reader>& other) { return other.use_count() == 1; });
  readers_.push_back(reader);
  return reader;
}

void EpochReclaimer::retire_value(std::shared_ptr<const void> value) {
  retired_values_.emplace_back(epoch_++, std::move(value));
}

EpochReclaimer::Garbage EpochReclaimer::take_garbage() {
  std::uint64_t min_epoch = idle_epoch;
  {
    const std::scoped_lock lock(mutex_);
    for (const std::shared_ptr<Reader>& reader : readers_) {
      min_epoch = std::min(min_epoch, reader->epoch.load());
    }
  }
  Garbage garbage;
  for (; !retired_values_.empty() && retired_values_.front().first < min_epoch; retired_values_.pop_front()) {
    garbage.push_back(std::move(retired_values_.front().second));
  }
  return garbage;
}

}  // namespace lifeline::detail
