#include "clique/dimacs.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "common/line_reader.hpp"

namespace solvers::clique {
namespace {

struct Header {
  Vertex vertex_count = 0;
  std::size_t edge_count = 0;
  std::size_t line_number = 0;
};

Header read_header(LineReader& reader) {
  reader.read_header("p edge vertex_count edge_count");
  const auto is_format = [&](std::string_view format) { return reader.has_keyword(1, format); };
  if (!reader.has_keyword(0, "p") ||
      std::ranges::none_of(std::array{"edge", "edges", "col", "clq"}, is_format)) {
    reader.throw_error(fmt::format("expected `p edge` or `p col`, found {} {}", reader.quote_field(0),
                                   reader.quote_field(1)));
  }
  return {static_cast<Vertex>(reader.parse_integer(2, "vertex_count", 0, max_vertex_count)),
          static_cast<std::size_t>(reader.parse_integer(3, "edge_count", 0, max_edge_count)),
          reader.get_line_number()};
}

Graph parse_ascii(std::string_view text) {
  LineReader reader(text);
  const Header header = read_header(reader);
  Graph graph{header.vertex_count, {}};
  while (reader.read_line()) {
    if (reader.has_keyword(0, "e")) {
      reader.require_format("e vertex vertex");
      const auto first = static_cast<Vertex>(reader.parse_integer(1, "vertex", 1, header.vertex_count) - 1);
      const auto second = static_cast<Vertex>(reader.parse_integer(2, "vertex", 1, header.vertex_count) - 1);
      graph.edges.emplace_back(first, second);
    } else if (!reader.has_keyword(0, "n")) {
      reader.throw_error(
          fmt::format("expected a line that starts with `e`, `n` or `c`, found {}", reader.quote_field(0)));
    }
  }

  // Published files count either their `e` lines or their distinct edges.
  const std::size_t edge_line_count = graph.edges.size();
  const std::size_t loop_count = graph.normalize_edges();
  const std::size_t edge_count = graph.edges.size();
  if (header.edge_count != edge_line_count && header.edge_count != edge_count &&
      header.edge_count != edge_count + loop_count) {
    reader.throw_error(
        fmt::format("the file ends with {} distinct edges in {} `e` lines, but line {} declares {}",
                    edge_count, edge_line_count, header.line_number, header.edge_count));
  }
  return graph;
}

/// `body` is a text preamble of `preamble_size` bytes, then the lower triangle of the adjacency matrix: one
/// row for each vertex, with its diagonal element, most significant bit first, padded to whole bytes.
Graph parse_binary(std::string_view body, std::size_t preamble_size) {
  if (preamble_size > body.size()) {
    throw_line_error(1, fmt::format("the binary preamble should have {} bytes, but the file ends after {}",
                                    preamble_size, body.size()));
  }
  LineReader reader(body.substr(0, preamble_size), 2);
  const Header header = read_header(reader);
  Graph graph{header.vertex_count, {}};
  std::string_view rows = body.substr(preamble_size);
  for (Vertex vertex = 0; vertex < header.vertex_count; ++vertex) {
    const std::size_t row_size = vertex / 8 + 1;
    if (rows.size() < row_size) {
      reader.throw_error(fmt::format("vertex_count is {}, but the binary matrix ends in row {}",
                                     header.vertex_count, vertex + 1));
    }
    for (Vertex neighbor = 0; neighbor < vertex; ++neighbor) {
      if ((static_cast<unsigned char>(rows[neighbor / 8]) & (0x80U >> (neighbor % 8))) != 0) {
        graph.edges.emplace_back(vertex, neighbor);
      }
    }
    rows.remove_prefix(row_size);
    if (graph.edges.size() > header.edge_count) {
      reader.throw_error(fmt::format("edge_count is {}, but the binary matrix has more", header.edge_count));
    }
  }
  if (!rows.empty()) {
    reader.throw_error(fmt::format("vertex_count is {}, but {} bytes follow the binary matrix",
                                   header.vertex_count, rows.size()));
  }
  return graph;
}

}  // namespace

Graph parse_dimacs(std::string_view contents) {
  // The first line of a binary file is the size of its preamble.
  std::size_t preamble_size = 0;
  const char* const contents_end = contents.data() + contents.size();
  const auto [end, error] = std::from_chars(contents.data(), contents_end, preamble_size);
  if (error == std::errc() && end != contents_end && *end == '\n') {
    return parse_binary({end + 1, contents_end}, preamble_size);
  }
  return parse_ascii(contents);
}

}  // namespace solvers::clique
