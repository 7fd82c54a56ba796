#include "cli/report_page.hpp"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <span>

#include "cli/time_chart.hpp"
#include "os/quantities.hpp"
#include "storage/invocation_json.hpp"
#include "storage/json_members.hpp"

namespace lifeline::detail {
namespace {

using Style = ChartSeries::Style;

constexpr double nanoseconds_per_second = 1e9;
constexpr double min_charted_task_age_s = 1;
constexpr double max_charted_objective = 1e300;  ///< The axis must not overflow.
constexpr std::size_t max_result_text_size = 4000;

constexpr const char* page_head = R"(<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
:root { color-scheme: light dark }
body { font: 15px/1.4 system-ui, sans-serif; max-width: 960px; margin: 1.5em auto; padding: 0 1em }
h1 { font-size: 1.3em; overflow-wrap: anywhere }
h2 { font-size: 1em; margin: 1.2em 0 .2em }
dl { display: flex; flex-wrap: wrap; gap: .6em 2.2em }
dt { opacity: .7; font-size: .85em }
dd { margin: 0; font-size: 1.15em }
pre { white-space: pre-wrap; overflow-wrap: anywhere; background: #8882; padding: .7em }
svg text { font-size: 12px; fill: currentColor; opacity: .7 }
.grid { stroke: #8884 }
.key { font-weight: normal; margin-left: 1.2em; white-space: nowrap }
.key i { display: inline-block; width: .8em; height: .8em; margin-right: .4em }
.shares { display: flex; height: 1.6em; margin-bottom: .5em }
td + td { text-align: right; padding-left: 2em; font-variant-numeric: tabular-nums }
td .key { margin: 0 }
</style>
)";

struct TimeAccount {
  const char* label;
  const char* color;
  const char* result_field;
  std::uint64_t WorkStatistics::* time_ns;
};

constexpr std::array<TimeAccount, 7> time_accounts{{
    {"Running tasks", "#009e73", "busy_worker_seconds", &WorkStatistics::busy_worker_ns},
    {"Joining", "#56b4e9", "joining_worker_seconds", &WorkStatistics::joining_worker_ns},
    {"Waiting for work", "#e69f00", "waiting_worker_seconds", &WorkStatistics::waiting_worker_ns},
    {"Waiting for global references", "#cc79a7", "object_wait_worker_seconds",
     &WorkStatistics::object_wait_worker_ns},
    {"Waiting for the solution file", "#f0e442", "output_wait_worker_seconds",
     &WorkStatistics::output_wait_worker_ns},
    {"Splitting and publishing bags", "#0072b2", "publishing_worker_seconds",
     &WorkStatistics::publishing_worker_ns},
    {"Leaving", "#d55e00", "leaving_worker_seconds", &WorkStatistics::leaving_worker_ns},
}};

/// Returns the statistics of the result document, or those of the last sample if it has none.
WorkStatistics get_final_statistics(const ReportData& data) {
  if (!data.result || data.result->task_count == 0) {
    return data.timeline.empty() ? WorkStatistics{} : data.timeline.back().totals.work;
  }
  const nlohmann::json statistics =
      nlohmann::json::parse(get_json_member(data.result->text, R"("statistics")"));
  const auto get_time_ns = [&statistics](const char* field) {
    return static_cast<std::uint64_t>(statistics.value(field, 0.0) * nanoseconds_per_second);
  };
  WorkStatistics work{.task_count = data.result->task_count,
                      .granted_worker_ns = get_time_ns("granted_worker_seconds"),
                      .last_task_unix_time_ns = statistics.value("last_task_unix_time_ns", std::uint64_t{0})};
  for (const TimeAccount& account : time_accounts) {
    work.*account.time_ns = get_time_ns(account.result_field);
  }
  return work;
}

class ReportPage {
 public:
  explicit ReportPage(const ReportData& data) : data_(data), work_(get_final_statistics(data)) {
    const Timeline& timeline = data.timeline;
    if (timeline.empty()) {
      return;
    }
    start_unix_time_ns_ = std::ranges::min(timeline, {}, &TimelineSample::unix_time_ns).unix_time_ns;
    duration_s_ =
        get_time_s(std::max(std::ranges::max(timeline, {}, &TimelineSample::unix_time_ns).unix_time_ns,
                            work_.last_task_unix_time_ns));
    for (auto first = timeline.begin(); first != timeline.end();) {
      const auto last =
          std::ranges::upper_bound(timeline, first->run_number, {}, &TimelineSample::run_number);
      add_run({first, last}, last != timeline.end());
      first = last;
    }
  }

  [[nodiscard]] std::string format_page() const {
    const std::string title = escape_html("lifeline job " + data_.job_name);
    std::string page = fmt::format("{0}<title>{1}</title></head><body><h1>{1}</h1>\n", page_head, title);
    page += format_summary() + format_invocation();
    if (data_.timeline.empty()) {
      page += "<p>The job recorded no samples.</p>\n";
    } else {
      if (!incumbent_.points.empty() || !proven_bound_.points.empty()) {
        page += format_time_chart("Objective value", {incumbent_, proven_bound_}, duration_s_);
      }
      page += format_time_chart("Nodes", {nodes_}, duration_s_);
      page += format_time_chart("Workers", {busy_workers_, workers_}, duration_s_);
      page += format_time_chart("Membership changes", {joins_, leaves_, crashes_}, duration_s_);
      page += format_time_chart("Committed tasks per second", {task_rate_}, duration_s_);
      if (std::ranges::max(oldest_task_.points, {}, &ChartSeries::Point::value).value >=
          min_charted_task_age_s) {
        page += format_time_chart("Age of the oldest running task", {oldest_task_}, duration_s_);
      }
    }
    return page + format_time_accounts() + format_outcome() + "</body></html>\n";
  }

 private:
  [[nodiscard]] double get_time_s(std::uint64_t unix_time_ns) const {
    return static_cast<double>(unix_time_ns - start_unix_time_ns_) / nanoseconds_per_second;
  }

  void add_run(std::span<const TimelineSample> samples, bool has_successor) {
    ++run_count_;
    TimelineSample previous;
    for (const TimelineSample& sample : samples) {
      const double time_s = get_time_s(sample.unix_time_ns);
      nodes_.points.push_back({time_s, static_cast<double>(sample.node_count)});
      workers_.points.push_back({time_s, static_cast<double>(sample.worker_count)});
      busy_workers_.points.push_back({time_s, static_cast<double>(sample.totals.busy_worker_count)});
      oldest_task_.points.push_back(
          {time_s, static_cast<double>(sample.totals.oldest_task_age_ns) / nanoseconds_per_second});
      joins_.points.push_back({time_s, static_cast<double>(sample.join_count) - previous.join_count});
      leaves_.points.push_back(
          {time_s, static_cast<double>(previous.get_leave_count()) - sample.get_leave_count()});
      crashes_.points.push_back({time_s, static_cast<double>(previous.crash_count) - sample.crash_count});
      for (const auto& [series, value] :
           {std::pair(&incumbent_, sample.incumbent_value), {&proven_bound_, sample.proven_bound}}) {
        if (value && std::abs(*value) <= max_charted_objective) {
          series->points.push_back({time_s, *value});
        }
      }
      previous = sample;
    }
    add_task_rate(samples);
    if (has_successor) {
      for (ChartSeries* series : {&nodes_, &workers_, &busy_workers_, &task_rate_}) {
        series->points.push_back({get_time_s(previous.unix_time_ns), 0});
      }
    }
  }

  /// Task counts advance in checkpoints, so a rate spans several of them.
  void add_task_rate(std::span<const TimelineSample> samples) {
    const double window_s = std::max(std::min(2.0, duration_s_ / 4), duration_s_ / 300);
    double start_s = get_time_s(samples.front().unix_time_ns);
    std::uint64_t start_task_count = samples.front().totals.work.task_count;
    for (const TimelineSample& sample : samples) {
      const double time_s = get_time_s(sample.unix_time_ns);
      const std::uint64_t task_count = sample.totals.work.task_count;
      if (time_s - start_s > window_s && task_count >= start_task_count) {
        task_rate_.points.push_back(
            {start_s, static_cast<double>(task_count - start_task_count) / (time_s - start_s)});
        start_s = time_s;
        start_task_count = task_count;
      }
    }
  }

  [[nodiscard]] double get_percentage(std::uint64_t time_ns) const {
    return 100 * static_cast<double>(time_ns) /
           static_cast<double>(std::max<std::uint64_t>(work_.granted_worker_ns, 1));
  }

  /// A job that has finished has no running task.
  [[nodiscard]] std::uint64_t get_unpublished_ns() const {
    const bool is_finished = data_.result && data_.result->state == RunState::finished;
    return is_finished || data_.timeline.empty() ? 0 : data_.timeline.back().totals.unpublished_worker_ns;
  }

  [[nodiscard]] std::string format_summary() const {
    std::string entries;
    const auto add_entry = [&entries](std::string_view id, std::string_view label, std::string_view value) {
      entries += fmt::format(R"(<div><dt>{}</dt><dd id="{}">{}</dd></div>)", label, id, value);
    };
    const auto count_events = [](const ChartSeries& series) {
      double count = 0;
      for (const ChartSeries::Point& point : series.points) {
        count += point.value;
      }
      return fmt::format("{:.0f}", std::abs(count));
    };
    const std::string_view open_state = data_.run_end ? "suspended" : "not finished";
    add_entry("state", "State", data_.result ? get_state_name(data_.result->state) : open_state);
    if (!data_.timeline.empty()) {
      const auto start_time = static_cast<std::time_t>(start_unix_time_ns_ / std::nano::den);
      add_entry("start", "Start", fmt::format("{:%F %T} UTC", fmt::gmtime(start_time)));
      add_entry("duration", "Duration", format_duration(duration_s_));
    }
    add_entry("task_count", "Tasks", format_quantity(static_cast<double>(work_.task_count)));
    add_entry("efficiency", "Efficiency", fmt::format("{:.1f}%", get_percentage(work_.busy_worker_ns)));
    add_entry("repeated_work", "Repeated work",
              fmt::format("{:.1f}%", 100 * work_.get_repeated_fraction(get_unpublished_ns())));
    add_entry("join_count", "Joins", count_events(joins_));
    add_entry("leave_count", "Leaves", count_events(leaves_));
    add_entry("crash_count", "Crashes", count_events(crashes_));
    add_entry("run_count", "Runs", std::to_string(run_count_));
    return fmt::format("<dl>{}</dl>\n", entries);
  }

  [[nodiscard]] std::string format_time_accounts() const {
    std::string shares;
    std::string rows;
    const auto add_account = [&](const char* label, const char* color, std::uint64_t time_ns) {
      shares +=
          fmt::format(R"(<div style="flex:{:.3f};background:{}"></div>)", get_percentage(time_ns), color);
      rows += fmt::format(
          "<tr><td>{}</td><td>{}</td><td>{:.2f}%</td></tr>", format_legend_entry(label, color),
          format_duration(static_cast<double>(time_ns) / nanoseconds_per_second), get_percentage(time_ns));
    };
    for (const TimeAccount& account : time_accounts) {
      add_account(account.label, account.color, work_.*account.time_ns);
    }
    add_account("Unpublished or rolled back", "#999999", work_.get_remainder_ns());
    return fmt::format(
        "<h2>Where the workers' time went</h2><div class=\"shares\">{}</div><table>{}</table>\n", shares,
        rows);
  }

  [[nodiscard]] std::string format_invocation() const {
    const std::string text = describe_invocation(data_.invocation);
    return text.empty() ? "" : fmt::format("<pre id=\"invocation\">{}</pre>\n", escape_html(text));
  }

  [[nodiscard]] std::string format_outcome() const {
    if (!data_.result && !data_.run_end) {
      return {};
    }
    const bool is_finished = data_.result && data_.result->state == RunState::finished;
    const std::string& cause = data_.result ? data_.result->error : data_.run_end->cause;
    const std::string text = is_finished ? format_result_fields(data_.result->text) : cause;
    return fmt::format("<h2>{}</h2><pre id=\"outcome\">{}{}</pre>\n", is_finished ? "Result" : "Cause",
                       escape_html(std::string_view(text).substr(0, max_result_text_size)),
                       text.size() > max_result_text_size ? "\n(continued in result.json)" : "");
  }

  const ReportData& data_;
  WorkStatistics work_;
  std::uint64_t start_unix_time_ns_ = 0;
  double duration_s_ = 0;
  unsigned run_count_ = 0;
  ChartSeries incumbent_{.name = "incumbent", .color = "#0072b2", .style = Style::objective};
  ChartSeries proven_bound_{.name = "proven bound", .color = "#e69f00", .style = Style::objective};
  ChartSeries nodes_{.name = "nodes", .color = "#0072b2", .style = Style::area};
  ChartSeries workers_{.name = "granted", .color = "#0072b2"};
  ChartSeries busy_workers_{.name = "busy", .color = "#009e73", .style = Style::area};
  ChartSeries joins_{.name = "joins", .color = "#009e73", .style = Style::bars};
  ChartSeries leaves_{.name = "leaves", .color = "#56b4e9", .style = Style::bars};
  ChartSeries crashes_{.name = "crashes", .color = "#d55e00", .style = Style::bars};
  ChartSeries oldest_task_{.name = "seconds", .color = "#e69f00", .style = Style::area};
  ChartSeries task_rate_{.name = "tasks/s", .color = "#0072b2", .style = Style::area};
};

}  // namespace

std::string format_report_page(const ReportData& data) {
  return ReportPage(data).format_page();
}

}  // namespace lifeline::detail
