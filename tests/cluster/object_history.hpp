// Issues random operations on the integers "x/0", "x/1" and so on, and records them. Tasks and clients share
// it.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <lifeline/global_ref.hpp>
#include <random>
#include <string>
#include <system_error>
#include <variant>
#include <vector>

#include "checkers/history_checker.hpp"

namespace object_history {

using Entry = lifeline::detail::simulator::HistoryEntry;
using IntegerRef = lifeline::GlobalRef<lifeline::Register<std::int64_t>>;

using lifeline::detail::Opcode;

/// Returns the previous value to tasks too, since the history checker orders the updates by it.
struct RecordedRef : IntegerRef {
  using IntegerRef::IntegerRef;

  template <lifeline::detail::Opcode Code>
  lifeline::Future<std::int64_t> start_update(lifeline::detail::Caller caller, std::int64_t operand) const {
    return start_operation(caller, lifeline::detail::ArithmeticOperation<std::int64_t, Code>{operand});
  }
};

using AnyFuture = std::variant<lifeline::Future<std::int64_t>, lifeline::Future<void>>;

/// All processes of a machine share this clock.
inline std::int64_t get_time_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

/// Draws index k with a probability proportional to 1 / (k + 1).
inline std::discrete_distribution<std::uint32_t> make_zipf_distribution(std::uint32_t count) {
  return {count, 0.5, count + 0.5, [](double rank) { return 1 / rank; }};
}

class Recorder {
 public:
  /// Records nothing if `directory` is empty.
  Recorder(const std::string& directory, std::uint32_t object_count)
      : zipf_(make_zipf_distribution(object_count)), last_values_(object_count) {
    for (std::uint32_t index = 0; index < object_count; ++index) {
      references_.emplace_back("x", index);
    }
    if (!directory.empty()) {
      const std::string path = directory + "/" + std::to_string(::gettid()) + "-" + std::to_string(random_());
      descriptor_ = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
      check_system_call(descriptor_ >= 0);
    }
  }
  ~Recorder() { ::close(descriptor_); }
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;

  /// Half are reads. The others are evenly one of `update_kinds`, except that on a quarter of the objects
  /// `write` replaces `fetch_add`, and `update_min` the other kinds.
  std::vector<Entry> draw_entries(std::size_t count, const std::vector<Entry::Kind>& update_kinds) {
    std::vector<Entry> entries(count);
    for (Entry& entry : entries) {
      const std::uint64_t bits = random_();
      entry.object = zipf_(random_);
      entry.kind = bits % 2 == 0 ? Entry::Kind::read : update_kinds[(bits >> 8U) % update_kinds.size()];
      entry.operand = entry.kind == Entry::Kind::fetch_add ? 1 + static_cast<std::int64_t>((bits >> 1U) % 4)
                                                           : last_values_[entry.object] + 1;
      if (lifeline::detail::simulator::is_overwritten_object(entry.object) &&
          entry.kind != Entry::Kind::read) {
        entry.kind = entry.kind == Entry::Kind::fetch_add ? Entry::Kind::write : Entry::Kind::update_min;
        entry.operand = static_cast<std::int64_t>(random_());
      }
    }
    return entries;
  }

  struct Batch {
    std::vector<Entry> entries;
    std::vector<AnyFuture> futures;
    off_t offset = 0;
  };

  /// The invocations reach the file first, so that they survive a crash of this process.
  template <typename Context>
  Batch start_batch(Context& context, std::vector<Entry> entries) {
    Batch batch{.entries = std::move(entries), .offset = file_size_};
    const std::int64_t now = get_time_ns();
    for (Entry& entry : batch.entries) {
      entry.invocation_ns = now;
    }
    file_size_ += write_batch(batch);
    batch.futures.reserve(batch.entries.size());
    for (const Entry& entry : batch.entries) {
      batch.futures.push_back(start_operation(context, entry));
    }
    return batch;
  }

  void finish_batch(Batch& batch) {
    for (std::size_t index = 0; index < batch.entries.size(); ++index) {
      Entry& entry = batch.entries[index];
      if (entry.kind == Entry::Kind::write) {
        std::get<1>(batch.futures[index]).get_result();
      } else {
        entry.observed = std::get<0>(batch.futures[index]).get_result();
      }
      entry.reply_ns = get_time_ns();
      last_values_[entry.object] = entry.get_resulting_value();
    }
    write_batch(batch);
  }

 private:
  static void check_system_call(bool has_succeeded) {
    if (!has_succeeded) {
      throw std::system_error(errno, std::generic_category(), "cannot write the history");
    }
  }

  template <typename Context>
  AnyFuture start_operation(Context& context, const Entry& entry) const {
    const RecordedRef& reference = references_[entry.object];
    if constexpr (!lifeline::detail::is_task_context<Context>) {
      if (entry.kind == Entry::Kind::fetch_add) {
        return reference.fetch_add_async(context, entry.operand);
      }
      if (entry.kind == Entry::Kind::compare_exchange) {
        return reference.compare_exchange_async(context, entry.operand - 1, entry.operand);
      }
      if (entry.kind == Entry::Kind::write) {
        return reference.write_async(context, entry.operand);
      }
    }
    if (entry.kind == Entry::Kind::read) {
      return reference.read_uncommitted_async(context);
    }
    return entry.kind == Entry::Kind::update_min
               ? reference.start_update<Opcode::update_min>(context, entry.operand)
               : reference.start_update<Opcode::update_max>(context, entry.operand);
  }

  // NOLINTNEXTLINE(modernize-use-nodiscard)
  off_t write_batch(const Batch& batch) const {
    const std::size_t size = batch.entries.size() * sizeof(Entry);
    check_system_call(descriptor_ < 0 ||
                      std::cmp_equal(::pwrite(descriptor_, batch.entries.data(), size, batch.offset), size));
    return static_cast<off_t>(size);
  }

  std::mt19937_64 random_{std::random_device()()};
  std::discrete_distribution<std::uint32_t> zipf_;
  std::vector<RecordedRef> references_;
  std::vector<std::int64_t> last_values_;
  int descriptor_ = -1;
  off_t file_size_ = 0;
};

}  // namespace object_history
