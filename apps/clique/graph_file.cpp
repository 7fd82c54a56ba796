#include "clique/graph_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/find.hpp>
#include <boost/algorithm/string/split.hpp>
#include <optional>

#include "clique/dimacs.hpp"
#include "common/line_reader.hpp"
#include "lifeline/detail/text_file.hpp"

namespace solvers::clique {
namespace {

/// Returns the banner without its leading percent signs, or an empty text if none is near the start.
std::string_view find_matrix_market_banner(std::string_view contents) {
  const std::string_view start = contents.substr(0, 1024);
  const std::string_view banner(boost::ifind_first(start, "%MatrixMarket").begin(), start.end());
  return banner.empty() ? banner : banner.substr(1, banner.find_first_of("\r\n") - 1);
}

Graph parse_matrix_market(std::string_view contents, std::string_view banner_text) {
  LineReader banner(banner_text);
  banner.read_header("MatrixMarket matrix coordinate field symmetry");
  if (!banner.has_keyword(2, "coordinate")) {
    banner.throw_error(
        fmt::format("expected a matrix in the `coordinate` format, found {}", banner.quote_field(2)));
  }
  const std::string_view format = banner.has_keyword(3, "pattern")   ? "row column"
                                  : banner.has_keyword(3, "complex") ? "row column real imaginary"
                                                                     : "row column value";
  LineReader reader(contents);
  reader.read_header("row_count column_count entry_count");
  const std::int64_t vertex_count = reader.parse_integer(0, "row_count", 0, max_vertex_count);
  std::ignore = reader.parse_integer(1, "column_count of an adjacency matrix", vertex_count, vertex_count);
  const std::int64_t entry_count = reader.parse_integer(2, "entry_count", 0, max_edge_count);
  Graph graph{static_cast<Vertex>(vertex_count), {}};
  for (std::int64_t index = 0; index < entry_count; ++index) {
    reader.read_record(format, index, entry_count);
    const Edge edge(reader.parse_integer(0, "row", 1, vertex_count) - 1,
                    reader.parse_integer(1, "column", 1, vertex_count) - 1);
    bool is_edge = reader.get_field_count() == 2;
    for (std::size_t field_index = 2; field_index < reader.get_field_count(); ++field_index) {
      is_edge |= reader.parse_decimal(field_index, "value").significand != 0;
    }
    if (is_edge) {
      graph.edges.push_back(edge);
    }
  }
  reader.require_end(entry_count);
  graph.normalize_edges();
  return graph;
}

/// Numbers the vertices of `edges`, which holds their labels, in ascending order.
Graph number_vertices(std::vector<Edge> edges, const LineReader& reader) {
  std::vector<Vertex> labels;
  labels.reserve(2 * edges.size());
  for (const auto& [first, second] : edges) {
    labels.insert(labels.end(), {first, second});
  }
  std::ranges::sort(labels);
  labels.erase(std::ranges::unique(labels).begin(), labels.end());
  if (labels.size() > max_vertex_count) {
    reader.throw_error(
        fmt::format("the file has {} vertices; the limit is {}", labels.size(), max_vertex_count));
  }
  const auto get_index = [&](Vertex label) {
    return std::ranges::lower_bound(labels, label) - labels.begin();
  };
  for (Edge& edge : edges) {
    edge = Edge(get_index(edge.first), get_index(edge.second));
  }
  Graph graph{static_cast<Vertex>(labels.size()), std::move(edges), std::move(labels)};
  graph.normalize_edges();
  return graph;
}

/// Whether the first of `pairs` is `vertex_count edge_count`. Throws if it can be that or an edge.
bool has_count_header(const std::vector<Edge>& pairs, const EdgeColumns& columns, std::size_t line_number) {
  const auto [vertex_count, edge_count] = pairs.front();
  Vertex max_label = 0;
  bool has_edge = false;
  for (const auto& [first, second] : std::span(pairs).subspan(1)) {
    max_label = std::max({max_label, first, second});
    has_edge |= first != second;
  }
  // As an edge, the line would join the two greatest vertices, of which the second has no other edge.
  if (columns.column_count == 2 && edge_count > pairs.size() - 1 && edge_count > vertex_count &&
      max_label <= vertex_count && has_edge) {
    throw_line_error(
        line_number,
        fmt::format("if `{} {}` is `vertex_count edge_count`, the file ends after {} of its edges; "
                    "if it is an edge, repeat the line",
                    vertex_count, edge_count, pairs.size() - 1));
  }
  if (edge_count != pairs.size() - 1 || max_label > vertex_count) {
    return false;
  }
  // Counts must match the labels, from 0 or from 1, and must be no plausible edge.
  const bool matches_labels = pairs.size() == 1 || (has_edge && vertex_count - max_label <= 1);
  if (!matches_labels || edge_count <= max_label) {
    throw_line_error(
        line_number,
        fmt::format("`{} {}` can be an edge or `vertex_count edge_count`; delete the line if it holds "
                    "counts, and otherwise repeat it",
                    vertex_count, edge_count));
  }
  return true;
}

bool is_header(const LineReader& reader, const EdgeColumns& columns) {
  const auto is_number = [&](std::size_t index) {
    return index < reader.get_field_count() && reader.is_number(index);
  };
  return reader.get_field_count() >= 2 && !is_number(columns.source_index) &&
         !is_number(columns.target_index);
}

/// Throws if the header has a name for each column, and names a vertex where `columns` has none.
void check_header_names(const LineReader& reader, const EdgeColumns& columns) {
  if (reader.get_field_count() != columns.column_count || reader.has_empty_first_cell()) {
    return;
  }
  for (std::size_t index = 0; index < columns.column_count; ++index) {
    const bool is_vertex = index == columns.source_index || index == columns.target_index;
    if (!is_vertex && (reader.has_keyword(index, "source") || reader.has_keyword(index, "target"))) {
      reader.throw_error(fmt::format("column {} is named {}, but --columns puts no vertex there", index + 1,
                                     reader.quote_field(index)));
    }
  }
}

/// Advances from the header to the first row. Returns whether the header names 3 columns, the last `weight`.
bool skip_header(LineReader& reader) {
  const bool has_weight_last = reader.get_field_count() == 3 && reader.has_keyword(2, "weight");
  const bool has_empty_first_name = reader.has_empty_first_cell();
  if (!reader.read_line()) {
    reader.throw_error("the file ends after the column names of an edge list");
  }
  const bool has_unnamed_column = has_empty_first_name && !reader.has_empty_first_cell();
  return has_weight_last && !has_unnamed_column;
}

Edge parse_edge(const LineReader& reader, const EdgeColumns& columns) {
  if (reader.get_field_count() != columns.column_count) {
    const char* const advice =
        "; if these are the file's columns, name them with an option such as `--columns "
        "source,target,weight` or `--columns index,source,target`";
    reader.throw_error(fmt::format("expected {} fields, found {}{}", columns.column_count,
                                   reader.get_field_count(),
                                   reader.get_field_count() > columns.column_count ? advice : ""));
  }
  constexpr std::int64_t max_label = std::numeric_limits<Vertex>::max();
  return {reader.parse_integer(columns.source_index, "vertex", 0, max_label),
          reader.parse_integer(columns.target_index, "vertex", 0, max_label)};
}

/// Returns the count of a comment such as `# Nodes: 4039 Edges: 88234`, with which the files of SNAP start.
std::optional<std::int64_t> find_commented_edge_count(std::string_view contents) {
  for (std::string_view text = lifeline::detail::decode_text_file(contents); text.starts_with('#');) {
    LineReader comment(lifeline::detail::take_line(text).substr(1));
    if (comment.read_line() && comment.get_field_count() == 4 && comment.has_keyword(0, "nodes:") &&
        comment.has_keyword(2, "edges:") && comment.is_number(3)) {
      return comment.parse_integer(3, "the count after `Edges:`", 0, max_edge_count);
    }
  }
  return std::nullopt;
}

/// Starts at the first row, which may be `vertex_count edge_count`.
Graph read_edge_rows(LineReader& reader, const EdgeColumns& columns,
                     std::optional<std::int64_t> commented_count) {
  const LineReader first_row = reader;
  const bool may_have_counts = reader.get_field_count() == 2;
  std::vector<Edge> edges{parse_edge(reader, may_have_counts ? EdgeColumns() : columns)};
  while (reader.read_line()) {
    if (std::ssize(edges) == max_edge_count) {
      reader.throw_error(fmt::format("the file has more than the limit of {} edges", max_edge_count));
    }
    edges.push_back(parse_edge(reader, columns));
  }
  if (std::ssize(edges) < commented_count) {
    reader.throw_error(
        fmt::format("the file ends after {} of the {} edges that its comment `Edges:` declares", edges.size(),
                    *commented_count));
  }
  if (may_have_counts && has_count_header(edges, columns, first_row.get_line_number())) {
    edges.erase(edges.begin());
  } else {
    edges.front() = parse_edge(first_row, columns);
  }
  return number_vertices(std::move(edges), reader);
}

/// Starts at the first line. The rows cannot show whether a column holds vertices, weights or row numbers, so
/// only `columns` or the header can declare more than 2 (journal/edge-list-columns.md).
Graph read_edge_list(std::string_view contents, LineReader& reader,
                     const std::optional<EdgeColumns>& columns) {
  const bool has_weight_last = is_header(reader, columns.value_or(EdgeColumns())) && skip_header(reader);
  return read_edge_rows(reader, columns.value_or(EdgeColumns{.column_count = has_weight_last ? 3U : 2U}),
                        find_commented_edge_count(contents));
}

/// Whether the first line is a DIMACS line, or the preamble size of a binary DIMACS file.
bool starts_dimacs(const LineReader& reader) {
  return reader.has_keyword(0, "p") || reader.has_keyword(0, "e") ||
         (reader.get_field_count() == 1 && reader.is_number(0));
}

}  // namespace

EdgeColumns parse_edge_columns(std::string_view text) {
  std::vector<std::string> names;
  boost::split(names, boost::to_lower_copy(std::string(text), std::locale::classic()),
               [](char character) { return character == ','; });
  const auto find_column = [&](std::string_view name) -> std::size_t {
    if (std::ranges::count(names, name) != 1) {
      throw InputError(
          fmt::format("expected a name for each column, of which exactly one is `{}`, as in "
                      "`index,source,target`; found `{}`",
                      name, text));
    }
    return std::ranges::find(names, name) - names.begin();
  };
  return {.column_count = names.size(),
          .source_index = find_column("source"),
          .target_index = find_column("target")};
}

Graph parse_edge_list(std::string_view contents, const EdgeColumns& columns) {
  LineReader reader(contents);
  if (std::min(columns.source_index, columns.target_index) > 0) {
    reader.disable_c_comments();  // The first column may hold any label.
  }
  if (!reader.read_line()) {
    throw_line_error(reader.get_line_number() + 1, "the file ends before its first edge");
  }
  if (reader.has_keyword(0, "p") || !find_matrix_market_banner(contents).empty()) {
    reader.throw_error("--columns applies only to an edge list, not to DIMACS or MatrixMarket");
  }
  check_header_names(reader, columns);
  return read_edge_list(contents, reader, columns);
}

Graph parse_graph(std::string_view contents) {
  LineReader reader(contents);
  if (const std::string_view banner = find_matrix_market_banner(contents); !banner.empty()) {
    return parse_matrix_market(contents, banner);
  }
  if (!reader.read_line() || starts_dimacs(reader)) {
    return parse_dimacs(contents);
  }
  return read_edge_list(contents, reader, std::nullopt);
}

}  // namespace solvers::clique
