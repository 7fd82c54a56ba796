#include "clique/graph_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/find.hpp>
#include <cctype>
#include <optional>

#include "clique/dimacs.hpp"
#include "common/line_reader.hpp"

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
bool has_count_header(const std::vector<Edge>& pairs, std::size_t line_number) {
  const auto [vertex_count, edge_count] = pairs.front();
  Vertex max_label = 0;
  bool has_edge = false;
  for (const auto& [first, second] : std::span(pairs).subspan(1)) {
    max_label = std::max({max_label, first, second});
    has_edge |= first != second;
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

[[noreturn]] void throw_index_column_error(std::size_t line_number) {
  throw_line_error(line_number,
                   "the lines below have 3 fields, and this line does not show that they are `vertex vertex "
                   "weight`; if the first column numbers the rows, save the file without it");
}

/// Returns the names in `header` that are not empty, in lower case and without blanks, quotes and
/// underscores. A space inside quotes is no separator.
std::vector<std::string> split_column_names(std::string_view header, std::string_view separators) {
  std::vector<std::string> names(1);
  bool is_quoted = false;
  for (const char character : header) {
    if (character == '"') {
      is_quoted = !is_quoted;
    } else if (separators.find(character) != std::string_view::npos && !(is_quoted && character == ' ')) {
      names.emplace_back();
    } else if (character != ' ' && character != '_' && character != '\'') {
      names.back() += static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
    }
  }
  std::erase(names, "");
  return names;
}

/// Spaces separate names in a line of exactly 3 words, and in one without other separators between names.
std::vector<std::string> list_column_names(std::string_view header) {
  const std::vector<std::string> words = split_column_names(header, ",;\t ");
  const std::vector<std::string> cells = split_column_names(header, ",;\t");
  return words.size() == 3 || cells.size() <= 1 ? words : cells;
}

bool is_index_name(std::string_view name) {
  constexpr std::array names{"#", "id", "idx", "index", "row", "edge", "edgeid", "rowid", "unnamed:0"};
  return std::ranges::find(names, name) != names.end();
}

bool is_weight_name(std::string_view name) {
  return std::ranges::any_of(std::array{"weight", "distance", "cost", "similarity"},
                             [name](std::string_view suffix) { return name.ends_with(suffix); });
}

bool is_second_vertex_name(std::string_view name) {
  for (const std::string_view suffix : {"id", "node", "vertex"}) {
    name.remove_suffix(name.ends_with(suffix) ? suffix.size() : 0);
  }
  constexpr std::array names{"target", "to", "dst", "dest", "destination", "v", "node2", "vertex2"};
  return std::ranges::find(names, name) != names.end();
}

/// Whether the names differ at most in their last character, such as `nodea` and `nodeb`, or both end in
/// `value`.
bool are_paired_names(std::string_view left, std::string_view right) {
  return left.substr(0, left.size() - 1) == right.substr(0, right.size() - 1) ||
         (left.ends_with("value") && right.ends_with("value"));
}

bool are_matrix_names(const std::vector<std::string>& names) {
  return names[0] == "row" && (names[1] == "col" || names[1] == "column") && !names[2].starts_with("col");
}

/// Whether 3 or more `names` may stand for `index vertex vertex`. The rows cannot disprove that, because an
/// index can repeat.
bool may_have_index_column(const std::vector<std::string>& names) {
  // `i,j,v` and `row,col,data` name the entries of a sparse matrix.
  if (is_second_vertex_name(names[2])) {
    return names[0] != "i" || names[1] != "j" || names[2] != "v";
  }
  if (is_index_name(names[0])) {
    const bool is_vertex_id = names[0] == "id" && !is_weight_name(names[1]) && is_weight_name(names[2]);
    return !are_matrix_names(names) && !is_vertex_id;
  }
  return are_paired_names(names[1], names[2]) && !are_paired_names(names[0], names[1]);
}

/// Whether `header`, a line of names above rows of 3 fields, may omit or name a column before the vertices.
bool is_ambiguous_header(std::string_view header) {
  const std::vector<std::string> names = list_column_names(header);
  if (names.size() < 3 || is_weight_name(names[0]) || is_weight_name(names[1])) {
    return true;
  }
  // Without quotes or other separators, over 3 words do not show where a name ends.
  return (names.size() == 3 || header.find_first_of(",;\t\"") != std::string_view::npos) &&
         may_have_index_column(names);
}

/// Whether one of 3 or more `names` shows that the vertices are in the first two columns.
bool has_vertex_names_first(const std::vector<std::string>& names) {
  const bool has_source_first =
      std::ranges::any_of(std::array{"source", "from", "src"},
                          [&](std::string_view prefix) { return names[0].starts_with(prefix); });
  const bool are_consecutive = are_paired_names(names[0], names[1]) && names[0].back() + 1 == names[1].back();
  return is_weight_name(names.back()) || (has_source_first && is_second_vertex_name(names[1])) ||
         are_consecutive || are_matrix_names(names);
}

/// Whether there are several `edges`, and no two have the same first vertex.
bool has_distinct_first_column(std::vector<Edge> edges) {
  std::ranges::sort(edges);
  return edges.size() > 1 && std::ranges::adjacent_find(edges, {}, &Edge::first) == edges.end();
}

/// Whether `comment` is a header of 3 columns whose first is named `#` or is an index. Other text may begin
/// with the name of an index, so the names of the vertices must follow it.
bool is_commented_index_header(std::string_view comment) {
  // A name and a number are metadata. Two numbers are the default column names of pandas.
  const auto starts_with_digit = [](const std::string& cell) {
    return std::isdigit(static_cast<unsigned char>(cell[0])) != 0;
  };
  const std::vector<std::string> cells = split_column_names(comment, ",;\t");
  const std::vector<std::string> names = list_column_names(comment.substr(1));
  return (cells.size() == 3 && cells[0].ends_with('#') &&
          starts_with_digit(cells[1]) == starts_with_digit(cells[2])) ||
         (names.size() == 3 && is_index_name(names[0]) && !are_matrix_names(names) &&
          (is_second_vertex_name(names[2]) || are_paired_names(names[1], names[2])));
}

/// `preamble` is the text above the first row.
void reject_commented_index_header(std::string_view preamble) {
  for (std::size_t line_number = 1; !preamble.empty(); ++line_number) {
    const std::string_view line = take_line(preamble);
    for (const char marker : {'#', '%'}) {
      const std::size_t start = line.find(marker);
      if (start != std::string_view::npos && is_commented_index_header(line.substr(start))) {
        throw_index_column_error(line_number);
      }
    }
  }
}

/// Starts at the first line with an edge. Fields after the two vertices are ignored.
/// `unknown_header_line_number` is that of a header whose names do not show the meaning of 3 columns.
Graph read_edge_list(LineReader& reader, std::optional<std::size_t> unknown_header_line_number) {
  const std::size_t first_line_number = reader.get_line_number();
  const std::size_t first_field_count = reader.get_field_count();
  std::vector<Edge> edges;
  std::size_t field_count = 0;
  do {
    // The first line may be a header. A wide row after it belongs to an adjacency list or a dense matrix.
    field_count = edges.size() <= 1 ? std::clamp<std::size_t>(reader.get_field_count(), 2, 3) : field_count;
    reader.require_format(field_count == 2 ? "vertex vertex" : "vertex vertex weight");
    if (std::ssize(edges) == max_edge_count) {
      reader.throw_error(fmt::format("the file has more than the limit of {} edges", max_edge_count));
    }
    constexpr std::int64_t max_label = std::numeric_limits<Vertex>::max();
    edges.emplace_back(reader.parse_integer(0, "vertex", 0, max_label),
                       reader.parse_integer(1, "vertex", 0, max_label));
  } while (reader.read_line());
  if (unknown_header_line_number && has_distinct_first_column(edges)) {
    throw_index_column_error(*unknown_header_line_number);
  }
  if (has_count_header(edges, first_line_number)) {
    edges.erase(edges.begin());
  } else if (first_field_count < field_count) {
    throw_index_column_error(first_line_number);
  }
  return number_vertices(std::move(edges), reader);
}

/// Whether the first line is a DIMACS line, or the preamble size of a binary DIMACS file.
bool starts_dimacs(const LineReader& reader) {
  return reader.has_keyword(0, "p") || reader.has_keyword(0, "e") ||
         (reader.get_field_count() == 1 && reader.is_number(0));
}

}  // namespace

Graph parse_graph(std::string_view contents) {
  LineReader reader(contents);
  if (const std::string_view banner = find_matrix_market_banner(contents); !banner.empty()) {
    return parse_matrix_market(contents, banner);
  }
  if (!reader.read_line() || starts_dimacs(reader)) {
    return parse_dimacs(contents);
  }
  std::optional<std::size_t> unknown_header_line_number;
  if (reader.get_field_count() >= 2 && !reader.is_number(0) && !reader.is_number(1)) {
    const std::size_t line_number = reader.get_line_number();
    const std::string_view header = reader.get_line();
    const bool has_unnamed_column = reader.has_empty_first_cell();
    if (!reader.read_line()) {
      reader.throw_error("the file ends after the column names of an edge list");
    }
    if (reader.get_field_count() == 3 &&
        ((has_unnamed_column && !reader.has_empty_first_cell()) || is_ambiguous_header(header))) {
      throw_index_column_error(line_number);
    }
    if (reader.get_field_count() == 3 && !has_vertex_names_first(list_column_names(header))) {
      unknown_header_line_number = line_number;
    }
  } else if (reader.get_field_count() == 3) {
    reject_commented_index_header({contents.begin(), reader.get_line().begin()});
  }
  return read_edge_list(reader, unknown_header_line_number);
}

}  // namespace solvers::clique
