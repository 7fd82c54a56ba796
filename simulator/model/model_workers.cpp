#include "model/model_workers.hpp"

#include <algorithm>
#include <bit>
#include <ranges>

#include "core/check.hpp"
#include "lifeline/detail/codec.hpp"
#include "model/model_keys.hpp"

namespace lifeline::detail::simulator {

void ModelWorkers::reset(std::uint64_t chunk_origin) {
  discard_bags();
  const Time pause_time = pause_time_;  // A throttle can pause the workers of a running node.
  *this = ModelWorkers(*context_, *application_, workers_.size(), objects_);
  pause_time_ = pause_time;
  chunk_pool_.reset(chunk_origin);
  has_been_reset_ = true;
}

void ModelWorkers::begin_phase(const Phase& phase) {
  check_call_order();
  check_property(get_load().is_idle(), "workers interface", "begin_phase({}) on busy workers", phase.index);
  phase_index_ = phase.index;
  if (objects_ != nullptr) {
    objects_->get_access().begin_phase(phase);
  }
}

void ModelWorkers::add_chunks(std::vector<Chunk> chunks) {
  check_call_order();
  check_property(!has_uncollected_withdrawal_, "workers interface",
                 "add_chunks follows withdraw_chunks without collect_progress");
  chunk_pool_.add_chunks(std::move(chunks));
  assign_chunks();
  needs_work_ = false;
  schedule_wakeup();
}

void ModelWorkers::request_publication() {
  check_call_order();
  for (Worker& worker : workers_) {
    if (worker.bag && !worker.must_publish) {
      worker.must_publish = true;
      ++unpublished_worker_count_;
      notified_load_.has_published = false;
      set_request_flag(worker);
    }
  }
}

void ModelWorkers::request_chunks(std::uint32_t thief_worker_count) {
  check_call_order();
  if (std::exchange(thief_worker_count_, thief_worker_count) < thief_worker_count) {
    schedule_wakeup();
  }
}

// A range stands for the stack of a depth-first search of a binary tree.
std::uint64_t ModelWorkers::get_pending_size() const {
  std::uint64_t size = chunk_pool_.get_available_size();
  for (const Worker& worker : workers_) {
    size += worker.bag
                ? std::bit_width(get_remaining_range(worker).get_size()) + context_->workload->padding_size
                : 0;
  }
  return size;
}

std::vector<Chunk> ModelWorkers::withdraw_chunks(const ChunkQuota& quota) {
  check_call_order();
  check_property(quota.thief_worker_count > 0 && quota.thief_worker_count <= quota.waiting_worker_count,
                 "workers interface", "withdraw_chunks for {} of {} workers", quota.thief_worker_count,
                 quota.waiting_worker_count);
  return record_withdrawal(chunk_pool_.withdraw_chunks(quota));
}

std::vector<Chunk> ModelWorkers::withdraw_earlier_chunks(std::uint64_t priority) {
  check_call_order();
  return record_withdrawal(chunk_pool_.withdraw_earlier_chunks(priority));
}

std::vector<Chunk> ModelWorkers::record_withdrawal(std::vector<Chunk> chunks) {
  if (!chunks.empty()) {
    has_uncollected_withdrawal_ = true;
    schedule_wakeup();
  }
  return chunks;
}

Progress ModelWorkers::collect_progress() {
  check_call_order();
  has_uncollected_withdrawal_ = false;
  Progress progress = chunk_pool_.collect_progress();
  if (context_->intercept_progress) {
    context_->intercept_progress(progress);
  }
  return progress;
}

RecordBlocks ModelWorkers::take_key_records() {
  RecordBlocks blocks = chunk_pool_.take_key_records();
  notified_load_.has_key_records = false;
  if (context_->intercept_key_records) {
    context_->intercept_key_records(blocks);
  }
  return blocks;
}

void ModelWorkers::stop() {
  is_stopped_ = true;
  request_publication();
}

void ModelWorkers::restart() {
  is_stopped_ = false;
  schedule_wakeup();
}

WorkerLoad ModelWorkers::get_load() const {
  return {.busy_worker_count = chunk_pool_.get_held_count(),
          .running_worker_count = chunk_pool_.get_held_count(),
          .available_chunk_count = chunk_pool_.get_available_count(),
          .needs_work = needs_work_ && !is_stopped_,
          .has_published = unpublished_worker_count_ == 0,
          .has_key_records = chunk_pool_.get_key_record_size() > 0,
          .is_ordered = chunk_pool_.is_ordered(),
          .core_count = static_cast<std::uint32_t>(
              std::lround(context_->cores_per_worker * static_cast<double>(workers_.size())))};
}

bool ModelWorkers::advance_tasks() {
  const Time now = get_time();
  const std::size_t previous_available_count = chunk_pool_.get_available_count();
  // Finished workers go first, so that the others see their demand. A random one answers it.
  const std::size_t first_index = context_->random->draw_bits() % std::max<std::size_t>(workers_.size(), 1);
  for (const Time Worker::* due_time : {&Worker::finish_time, &Worker::response_time}) {
    for (std::size_t offset = 0; offset < workers_.size(); ++offset) {
      if (Worker& worker = workers_[(first_index + offset) % workers_.size()]; worker.*due_time <= now) {
        publish_bag(worker);
      }
    }
  }
  assign_chunks();
  next_event_time_ = never;
  bool has_prompt_donor = false;
  const bool has_demand = get_missing_chunk_count() > 0;
  for (Worker& worker : workers_) {
    if (has_demand && worker.bag && get_remaining_range(worker).get_size() > 2) {
      set_request_flag(worker);
      has_prompt_donor =
          has_prompt_donor || worker.response_time <= now + context_->workload->get_response_time();
    }
    next_event_time_ = std::min({next_event_time_, worker.finish_time, worker.response_time});
  }
  needs_work_ = chunk_pool_.get_available_count() == 0 && chunk_pool_.get_held_count() < workers_.size() &&
                !has_prompt_donor;

  const WorkerLoad load = get_load();
  const WorkerLoad previous = std::exchange(notified_load_, load);
  return load.needs_work != previous.needs_work ||
         load.needs_work_for_core() != previous.needs_work_for_core() ||
         load.is_idle() != previous.is_idle() || (load.has_published && !previous.has_published) ||
         (load.has_key_records && !previous.has_key_records) ||
         (thief_worker_count_ > 0 && chunk_pool_.get_available_count() > previous_available_count);
}

void ModelWorkers::pause() {
  pause_time_ = get_time();
}

void ModelWorkers::resume() {
  check_property(pause_time_ != never, "workers interface", "the workers resume without a pause");
  const Duration pause_duration = context_->events->get_time() - std::exchange(pause_time_, never);
  for (Worker& worker : workers_) {
    for (Time* time : {&worker.start_time, &worker.finish_time, &worker.response_time}) {
      *time += *time == never ? 0s : pause_duration;
    }
  }
  schedule_wakeup();
}

void ModelWorkers::discard_bags() {
  for (const Worker& worker : workers_) {
    if (worker.bag) {
      context_->executed_task_count += get_remaining_range(worker).begin - worker.bag->begin;
    }
  }
}

Duration ModelWorkers::get_remaining_work() const {
  Duration work{};
  for (const Worker& worker : workers_) {
    work += worker.bag ? context_->workload->get_duration(get_remaining_range(worker)) : 0s;
  }
  return work;
}

TaskRange ModelWorkers::get_remaining_range(const Worker& worker) const {
  const TaskRange range = *worker.bag;
  return {context_->workload->find_running_task(range, get_time() - worker.start_time), range.end};
}

std::size_t ModelWorkers::get_missing_chunk_count() const {
  const std::size_t target_count = workers_.size() - chunk_pool_.get_held_count() + thief_worker_count_;
  return is_stopped_ ? 0
                     : target_count - std::min<std::size_t>(target_count, chunk_pool_.get_available_count());
}

void ModelWorkers::check_call_order() const {
  check_property(has_been_reset_, "workers interface", "a call precedes the first reset");
}

void ModelWorkers::set_request_flag(Worker& worker) {
  if (worker.response_time == never) {
    const Workload& workload = *context_->workload;
    const Time task_end_time =
        worker.start_time + workload.get_duration({worker.bag->begin, get_remaining_range(worker).begin + 1});
    worker.response_time = std::max(task_end_time, get_time() + workload.get_response_time());
    next_event_time_ = std::min(next_event_time_, worker.response_time);
  }
}

void ModelWorkers::start_bag(Worker& worker, TaskRange bag, Time start_time) {
  worker = {.bag = bag,
            .start_time = start_time,
            .finish_time = start_time + context_->workload->get_duration(bag)};
}

void ModelWorkers::assign_chunks() {
  for (std::uint32_t index = 0;
       index < workers_.size() && !is_stopped_ && chunk_pool_.get_available_count() > 0; ++index) {
    if (!workers_[index].bag) {
      start_chunk(index);
    }
  }
}

PendingValue<PhaseOutcome> ModelWorkers::start_result_extraction(const Phase& /*phase*/,
                                                                 const std::vector<SharedBytes>& chunks) {
  TaskSum sum;
  for (const SharedBytes& chunk : chunks) {
    sum += read_chunk_result(chunk.get_view());
  }
  return [this, sum, ready_time = get_time() + 30ms]() -> std::optional<PhaseOutcome> {
    return get_time() < ready_time ? std::nullopt
                                   : std::optional(PhaseOutcome{.output = SharedBytes(encode(sum))});
  };
}

/// A bag is one range, so a worker releases the other ranges of a chunk of key records at once.
void ModelWorkers::start_chunk(std::uint32_t worker_index) {
  const BytesView bytes = chunk_pool_.take_chunk(worker_index).bytes.get_view();
  const std::vector<TaskRange> ranges = list_chunk_tasks(*context_->workload, bytes, phase_index_);
  start_bag(workers_[worker_index], ranges.empty() ? TaskRange() : ranges.front(), get_time());
  workers_[worker_index].held_result = read_chunk_result(bytes);
  if (ranges.size() > 1) {
    Publication publication{.held_chunk = make_chunk(ranges.front())};
    for (const TaskRange range : ranges | std::views::drop(1)) {
      publication.released_chunks.push_back(make_chunk(range));
    }
    chunk_pool_.publish(worker_index, std::move(publication));
  }
}

Chunk ModelWorkers::make_chunk(TaskRange range) const {
  const Workload& workload = *context_->workload;
  return {.bytes = SharedBytes(workload.encode_chunk(range)),
          .priority = workload.is_ordered ? range.begin + 1 : 0};
}

void ModelWorkers::publish_bag(Worker& worker) {
  TaskRange remaining = get_remaining_range(worker);
  // As in the production pool, the busy workers divide the demand among themselves.
  const std::size_t donor_count = chunk_pool_.get_held_count();
  const std::size_t min_share_count = context_->workload->is_ordered && worker.must_publish ? 2 : 0;
  std::uint64_t share_count = std::min<std::uint64_t>(
      std::max((get_missing_chunk_count() + donor_count - 1) / donor_count, min_share_count),
      std::max<std::uint64_t>(remaining.get_size(), 1) - 1);
  if (remaining.get_size() > 0 && share_count == 0 && !worker.must_publish) {
    worker.response_time = never;
    return;
  }
  const TaskRange completed{worker.bag->begin, remaining.begin};
  const Duration busy_time = context_->workload->get_duration(completed);
  const Time task_boundary_time = worker.start_time + busy_time;
  context_->executed_task_count += completed.get_size();
  context_->last_task_time = std::max(context_->last_task_time, task_boundary_time);
  unpublished_worker_count_ -= worker.must_publish ? 1 : 0;
  TaskSum result = std::exchange(worker, {}).held_result;
  result += compute_task_sum(completed);

  const Workload& workload = *context_->workload;
  Publication publication{.result_delta = workload.add_padding(encode(result)),
                          .statistics = {.task_count = completed.get_size(),
                                         .busy_worker_ns = static_cast<std::uint64_t>(busy_time.count())}};
  publication.key_records = spawn_key_records(workload, completed, phase_index_);
  if (objects_ != nullptr && !workload.is_keyed(completed)) {
    publication.deferred_updates = objects_->run_tasks(completed, workload, *context_->random, get_time());
  }
  publication.finishes_round =
      workload.finishing_task >= completed.begin && workload.finishing_task < completed.end;
  publication.solutions = workload.emit_solutions(completed);
  for (; share_count > 0; --share_count) {
    // The mean size is an equal share, and one task remains for each later share and for this worker.
    const auto size = context_->random->draw_integer<std::uint64_t>(
        1, std::min(2 * remaining.get_size() / (share_count + 1), remaining.get_size() - share_count));
    publication.released_chunks.push_back(make_chunk({remaining.end - size, remaining.end}));
    remaining.end -= size;
  }
  if (remaining.get_size() > 0 && is_stopped_) {
    publication.released_chunks.push_back(make_chunk(remaining));
  } else if (remaining.get_size() > 0) {
    publication.held_chunk = make_chunk(remaining);
    start_bag(worker, remaining, task_boundary_time);
    // As in SearchBag::isolate_running_task. Only a finish treats such a result specially.
    if (workload.finishing_task && !publication.finishes_round && context_->random->draw_bits() % 2 == 0) {
      Bytes bytes = workload.encode_chunk(remaining);
      append_chunk_result(bytes, std::exchange(publication.result_delta, {}));
      if (workload.has_chunks_of_release_04) {
        bytes.front() = static_cast<char>(ChunkKind::bag_and_result);
      }
      publication.held_chunk->bytes = SharedBytes(std::move(bytes));
      worker.held_result = result;
    }
  }
  const auto index = static_cast<std::uint32_t>(&worker - workers_.data());
  compactors_[index].prepare_publication(*application_, chunk_pool_.get_collection_count(), publication);
  chunk_pool_.publish(index, std::move(publication));
  compactors_[index].confirm_publication(chunk_pool_.get_collection_count());
}

void ModelWorkers::schedule_wakeup() {
  next_event_time_ = std::min(next_event_time_, get_time() + thread_wakeup_delay);
}

}  // namespace lifeline::detail::simulator
