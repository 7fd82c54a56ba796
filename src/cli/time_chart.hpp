#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace lifeline::detail {

/// Returns `text` as HTML text or as an attribute value.
std::string escape_html(std::string_view text);

struct ChartSeries {
  enum class Style : std::uint8_t {
    line,       ///< Each value holds until the next point.
    objective,  ///< Like `line`, from the first point on. The axis is signed, and need not include 0.
    area,       ///< Like `line`, and filled.
    bars,  ///< Values that are close in time are summed. The bars of a chart with the same sign are stacked.
  };

  struct Point {
    double time_s = 0;
    double value = 0;
  };

  std::string name;
  std::string color;
  Style style = Style::line;
  std::vector<Point> points;  ///< In order of time.
};

/// Returns a heading, a legend and an SVG chart of the times from 0 to `duration_s`.
std::string format_time_chart(std::string_view title, std::vector<ChartSeries> series, double duration_s);

/// Returns the legend entry of a color.
std::string format_legend_entry(std::string_view name, std::string_view color);

}  // namespace lifeline::detail
