#include "model/model_solutions.hpp"

#include "core/check.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr Duration max_step_duration = 100ms;

BytesView get_range(const ModelSolutionFiles::File& file, const SolutionRange& range) {
  return BytesView(file.text).substr(std::min<std::size_t>(range.offset, file.text.size()), range.size);
}

}  // namespace

ModelSolutionFiles::FilePointer ModelSolutionFiles::find_part(std::uint32_t run_number) {
  if (part_run_number_ > run_number) {
    fenced_runs_.insert(run_number);
  }
  check_property(part_run_number_ >= run_number, "solution file", "run {} uses the file before its takeover",
                 run_number);
  return part_run_number_ == run_number ? part_ : nullptr;
}

ModelSolutionFiles::FilePointer ModelSolutionFiles::open_part(std::uint32_t run_number,
                                                              const WrittenSolutions& written) {
  if (part_run_number_ < run_number) {
    const bool is_in_use =
        !part_ || part_ == published_file_ || written.ranges.empty() ||
        (!ignores_intents_ && part_->intents.upper_bound(written.assigned_size) != part_->intents.end());
    // A real takeover may or may not keep the ranges without a receipt.
    Bytes text(written.assigned_size, '\0');
    for (const SolutionRange& range : part_ ? written.ranges : std::vector<SolutionRange>()) {
      get_range(*part_, range).copy(&text[range.offset], range.size);
    }
    if (is_in_use) {
      move_count_ += part_ && !written.ranges.empty() ? 1 : 0;
      part_ = std::make_shared<File>();
    }
    part_->text = std::move(text);
    part_run_number_ = run_number;
  }
  FilePointer file = find_part(run_number);
  if (file) {
    SolutionDigest digest;
    for (const SolutionRange& range : written.ranges) {
      digest.merge(compute_solution_digest(get_range(*file, range)));
    }
    check_property(digest == written.digest.value_or(SolutionDigest{}), "solution file",
                   "run {} counts lines as written that its file does not have", run_number);
  }
  return file;
}

bool ModelSolutionFiles::publish_part(std::uint32_t run_number, const SolutionDigest& digest) {
  const FilePointer file = find_part(run_number);
  if (file) {
    check_property(compute_solution_digest(file->text) == digest, "solution file",
                   "run {} publishes a file that lacks its digest", run_number);
    published_file_ = file;
  }
  return file != nullptr;
}

void ModelSolutionFiles::check_published_file(const Workload& workload, const SolutionDigest& digest) const {
  check_property(published_file_ != nullptr, "solution file", "the job has finished without one");
  const SolutionDigest actual = compute_solution_digest(published_file_->text);
  const SolutionDigest expected = compute_solution_digest(workload.emit_solutions(workload.get_all_tasks()));
  check_property(actual == expected, "solution file", "it has {} lines that differ from the {} expected ones",
                 actual.line_count, expected.line_count);
  check_property(actual == digest, "solution file", "the outcome has another digest");
}

void ModelSolutionStore::start_opening(const JobDefinition& job, WrittenSolutions written) {
  is_busy_ = true;
  completion_ = {.digest = written.digest.value_or(SolutionDigest{})};
  schedule_step([this, run_number = job.run_number, written = std::move(written)] {
    is_busy_ = files_->open_part(run_number, written) == nullptr;
  });
}

void ModelSolutionStore::start_write(const JobDefinition& job, SolutionWrite write) {
  is_busy_ = true;
  schedule_step([this, run_number = job.run_number, write = std::move(write)] {
    write_ = {.file = files_->find_part(run_number),
              .offset = write.offset,
              .text = concatenate_bytes(write.blocks)};
    if (!write_.file) {
      return;
    }
    check_property(write_.file->text.size() >= write.min_file_size, "solution file",
                   "run {} expects {} bytes that its file does not have", run_number, write.min_file_size);
    completion_ = {.digest = compute_solution_digest(write_.text)};
    const auto intent = write_.file->intents.insert(write_.offset + write_.text.size());
    schedule_step([this, intent] {
      store_text(write_.text.size());
      write_.file->intents.erase(intent);
      write_ = {};
      is_busy_ = false;
    });
  });
}

void ModelSolutionStore::start_publication(const JobDefinition& job, const SolutionDigest& digest) {
  is_busy_ = true;
  completion_ = {.digest = digest};
  schedule_step(
      [this, run_number = job.run_number, digest] { is_busy_ = !files_->publish_part(run_number, digest); });
}

void ModelSolutionStore::shut_down() {
  if (write_.file) {
    store_text(random_->draw_integer<std::size_t>(0, write_.text.size()));
  }
}

void ModelSolutionStore::schedule_step(Step step) {
  events_->schedule_after(random_->draw_log_uniform_duration(100us, max_step_duration),
                          [this, step = std::move(step)] { run_in_process_(step); });
}

void ModelSolutionStore::store_text(std::size_t size) {
  if (size > 0) {
    Bytes& text = write_.file->text;
    text.resize(std::max<std::size_t>(text.size(), write_.offset + size));
    text.replace(write_.offset, size, write_.text, 0, size);
  }
}

}  // namespace lifeline::detail::simulator
