#include "model/model_solutions.hpp"

#include "core/check.hpp"

namespace lifeline::detail::simulator {
namespace {

constexpr Duration max_step_duration = 100ms;

}  // namespace

ModelSolutionFiles::FilePointer ModelSolutionFiles::find_part(std::uint32_t run_number) {
  if (part_run_number_ > run_number) {
    fenced_runs_.insert(run_number);
  }
  return part_run_number_ == run_number ? part_ : nullptr;
}

ModelSolutionFiles::FilePointer ModelSolutionFiles::open_part(std::uint32_t run_number,
                                                              const WrittenSolutions& written) {
  if (part_run_number_ < run_number) {
    const bool is_in_use =
        !part_ || part_ == published_file_ ||
        (!ignores_intents_ && part_->intents.upper_bound(written.size) != part_->intents.end());
    if (is_in_use) {
      move_count_ += part_ && written.size > 0 ? 1 : 0;
      part_ = std::make_shared<File>(File{.text = part_ ? part_->text : ""});
    }
    part_->text.resize(std::min<std::size_t>(part_->text.size(), written.size));
    part_run_number_ = run_number;
  }
  FilePointer file = find_part(run_number);
  if (file) {
    const SolutionDigest digest = compute_solution_digest(BytesView(file->text).substr(0, written.size));
    check_property(digest == written.digest.value_or(SolutionDigest{}) && digest.size == written.size,
                   "solution file", "run {} counts {} bytes as written that its file does not have",
                   run_number, written.size);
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

void ModelSolutionStore::start_write(const JobDefinition& job, SolutionWrite write) {
  is_busy_ = true;
  schedule_step([this, run_number = job.run_number, write = std::move(write)] {
    write_ = {.file = files_->open_part(run_number, write.written),
              .offset = write.written.size,
              .text = concatenate_bytes(write.blocks)};
    if (!write_.file) {
      return;
    }
    digest_ = write.written.digest.value_or(SolutionDigest{});
    digest_.merge(compute_solution_digest(write_.text));
    write_.file->intents.insert(digest_.size);
    schedule_step([this] {
      store_text(write_.text.size());
      write_.file->intents.extract(digest_.size);
      write_ = {};
      is_busy_ = false;
    });
  });
}

void ModelSolutionStore::start_publication(const JobDefinition& job, const SolutionDigest& digest) {
  is_busy_ = true;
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
