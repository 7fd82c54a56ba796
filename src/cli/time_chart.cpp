#include "cli/time_chart.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/property_tree/detail/xml_parser_utils.hpp>
#include <cmath>
#include <map>

#include "os/quantities.hpp"

namespace lifeline::detail {
namespace {

// In SVG units.
constexpr double plot_left = 56;
constexpr double plot_width = 880;
constexpr double plot_top = 10;
constexpr double plot_height = 130;
constexpr double bar_width = 5;

/// Returns the smallest of 1, 2 and 5 times a power of ten that is at least `minimum`.
double round_up_step(double minimum) {
  const double power = std::pow(10, std::floor(std::log10(minimum)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= minimum) {
      return factor * power;
    }
  }
  return 10 * power;
}

/// Fits the margin.
std::string format_objective_label(double value) {
  const std::string text = fmt::format("{:g}", value);
  return text.size() <= 7
             ? text
             : fmt::format(R"(<tspan textLength="46" lengthAdjust="spacingAndGlyphs">{}</tspan>)", text);
}

class TimeChart {
 public:
  TimeChart(std::vector<ChartSeries> series, double duration_s)
      : series_(std::move(series)), duration_s_(std::max(duration_s, 0.001)) {
    if (is_objective_) {
      min_value_ = HUGE_VAL;
      max_value_ = -HUGE_VAL;
    }
    for (ChartSeries& current : series_) {
      if (current.style == ChartSeries::Style::bars) {
        sum_bars(current.points);
      }
      for (const auto& [time_s, value] : current.points) {
        const double end = current.style == ChartSeries::Style::bars ? stack_bar(time_s, value) : value;
        min_value_ = std::min(min_value_, end);
        max_value_ = std::max(max_value_, end);
      }
    }
    stack_heights_.clear();
    // A label has six significant digits.
    const double min_step = is_objective_ ? 1e-5 * std::max(-min_value_, max_value_) : 1;
    value_step_ =
        round_up_step(std::max((max_value_ - min_value_) / 5, std::isnormal(min_step) ? min_step : 1));
    min_value_ = std::floor(min_value_ / value_step_) * value_step_;
    max_value_ = std::max(std::ceil(max_value_ / value_step_) * value_step_, min_value_ + value_step_);
  }

  std::string format_elements() {
    std::string elements = format_axes();
    for (const ChartSeries& series : series_) {
      elements += series.style == ChartSeries::Style::bars ? format_bars(series) : format_steps(series);
    }
    return elements;
  }

 private:
  [[nodiscard]] double get_x(double time_s) const { return plot_left + (plot_width * time_s / duration_s_); }
  [[nodiscard]] double get_y(double value) const {
    return plot_top + (plot_height * (max_value_ - value) / (max_value_ - min_value_));
  }

  void sum_bars(std::vector<ChartSeries::Point>& points) const {
    const double interval_s = duration_s_ * bar_width / plot_width;
    std::map<double, double> sums;
    for (const auto& [time_s, value] : points) {
      sums[std::round(time_s / interval_s) * interval_s] += value;
    }
    points.clear();
    for (const auto& [time_s, value] : sums) {
      if (value != 0) {
        points.push_back({time_s, value});
      }
    }
  }

  /// Returns the value at the far end of the bar.
  double stack_bar(double time_s, double value) { return stack_heights_[{time_s, value > 0}] += value; }

  [[nodiscard]] std::string format_axes() const {
    std::string elements;
    for (int index = 0; index <= std::lround((max_value_ - min_value_) / value_step_); ++index) {
      const double value = min_value_ + (index * value_step_);
      elements += fmt::format(
          R"(<path class="grid" d="M{} {:.1f}h{}"/><text x="{}" y="{:.1f}" text-anchor="end">{}</text>)",
          plot_left, get_y(value), plot_width, plot_left - 8, get_y(value) + 4,
          is_objective_ ? format_objective_label(value) : format_quantity(std::abs(value)));
    }
    constexpr std::array<std::pair<double, const char*>, 4> units{
        {{86400, "d"}, {3600, "h"}, {60, "min"}, {1, "s"}}};
    const auto [unit_s, unit_name] = *std::find_if(
        units.begin(), units.end() - 1, [this](const auto& unit) { return duration_s_ >= 4 * unit.first; });
    const double step = round_up_step(duration_s_ / unit_s / 12);
    for (int index = 0; index * step * unit_s <= duration_s_; ++index) {
      elements +=
          fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{:g} {}</text>)",
                      get_x(index * step * unit_s), plot_top + plot_height + 18, index * step, unit_name);
    }
    return elements;
  }

  [[nodiscard]] std::string format_steps(const ChartSeries& series) const {
    std::string path = fmt::format("M{} {:.1f}", plot_left, get_y(0));
    if (is_objective_) {
      if (series.points.empty()) {
        return {};
      }
      path = fmt::format("M{:.1f} {:.1f}", get_x(series.points.front().time_s),
                         get_y(series.points.front().value));
    }
    for (const auto& [time_s, value] : series.points) {
      path += fmt::format("H{:.1f}V{:.1f}", get_x(time_s), get_y(value));
    }
    path += fmt::format("H{}", plot_left + plot_width);
    return series.style == ChartSeries::Style::area
               ? fmt::format(R"(<path d="{}V{:.1f}Z" fill="{}" opacity=".6"/>)", path, get_y(0), series.color)
               : fmt::format(R"(<path d="{}" fill="none" stroke="{}" stroke-width="1.5"/>)", path,
                             series.color);
  }

  std::string format_bars(const ChartSeries& series) {
    std::string elements;
    for (const auto& [time_s, value] : series.points) {
      const double end = stack_bar(time_s, value);
      // One crash among 200 joins must stay visible.
      const double height = std::max(std::abs(get_y(value) - get_y(0)), 2.0);
      elements += fmt::format(
          R"(<rect x="{:.1f}" y="{:.1f}" width="{}" height="{:.1f}" fill="{}"><title>{}: {} at {}</title></rect>)",
          get_x(time_s) - (bar_width / 2), get_y(end - value) - (value > 0 ? height : 0), bar_width - 1,
          height, series.color, escape_html(series.name), std::abs(value), format_duration(time_s));
    }
    return elements;
  }

  std::vector<ChartSeries> series_;
  bool is_objective_ = series_.front().style == ChartSeries::Style::objective;
  double duration_s_;
  double min_value_ = 0;
  double max_value_ = 1;
  double value_step_ = 1;
  std::map<std::pair<double, bool>, double> stack_heights_;  ///< By time and sign.
};

}  // namespace

std::string escape_html(std::string_view text) {
  return boost::property_tree::xml_parser::encode_char_entities(std::string(text));
}

std::string format_legend_entry(std::string_view name, std::string_view color) {
  return fmt::format(R"(<span class="key"><i style="background:{}"></i>{}</span>)", color, escape_html(name));
}

std::string format_time_chart(std::string_view title, std::vector<ChartSeries> series, double duration_s) {
  std::string legend;
  for (const ChartSeries& current : series) {
    legend += series.size() > 1 ? format_legend_entry(current.name, current.color) : "";
  }
  return fmt::format(R"(<h2>{0}{1}</h2><svg viewBox="0 0 960 165" role="img" aria-label="{0}">{2}</svg>)"
                     "\n",
                     escape_html(title), legend, TimeChart(std::move(series), duration_s).format_elements());
}

}  // namespace lifeline::detail
