#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "../../fuzz/solver_input_properties.hpp"

namespace solvers {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

/// Parses a file and formats it again.
using Normalizer = std::string (*)(std::string_view);

std::string normalize_graph(std::string_view text) {
  return format_input(clique::parse_graph(text));
}
std::string normalize_knapsack(std::string_view text) {
  return format_input(knapsack::parse_instance(text));
}
std::string normalize_ising(std::string_view text) {
  return format_input(ising::parse_instance(text));
}

const std::string graph_text = "p edge 10 4\ne 2 1\ne 3 1\ne 9 8\ne 10 9\n";
const std::string binary_graph = "19\nc text\np edge 10 4\n\x00\x80\x80\x00\x00\x00\x00\x00\x01\x00\x00\x80"s;
const std::array<std::pair<Normalizer, std::string>, 3> clean_files{{
    {normalize_graph, graph_text},
    {normalize_knapsack, "3 50\n60 10\n0 0\n9000000000000000000 51\n"},
    {normalize_ising, "4 3\n1 2 -1\n1 4 0.25\n2 3 1000\n"},
}};

/// Returns `text` with other separators, line ends and letter case, and with comments and blank lines.
std::string vary_layout(std::string_view text, std::mt19937& random) {
  const auto draw_text = [&](std::initializer_list<const char*> choices) {
    return std::string(choices.begin()[random() % choices.size()]);
  };
  const std::string line_end = draw_text({"\n", "\r\n", "\r"});
  const auto draw_filler = [&] {
    return random() % 2 == 0
               ? ""
               : draw_text({"", " \t", "c 1 2", "C", "# e 1 2", "% 3", "// 4", ",,"}) + line_end;
  };
  std::string varied = draw_text({"", "\xEF\xBB\xBF"}) + draw_filler();
  for (const char character : text) {
    if (character == ' ') {
      varied += draw_text({" ", "\t", "   ", ", ", ";"});
    } else if (character == '\n') {
      varied += draw_text({"", " ", "\t", " # note"}) + line_end + draw_filler() + draw_text({"", "  "});
    } else {
      varied += random() % 2 == 0 ? character : static_cast<char>(std::toupper(character));
    }
  }
  return varied;
}

TEST(Parsers, IgnoreTheLayout) {
  std::mt19937 random(1);
  for (const auto& [normalize, text] : clean_files) {
    EXPECT_EQ(normalize(text.substr(0, text.size() - 1)), text);
    for (int iteration = 0; iteration < 500; ++iteration) {
      const std::string varied = vary_layout(text, random);
      ASSERT_EQ(normalize(varied), text) << varied;
    }
  }
}

TEST(Parsers, RejectEveryTruncationBeforeTheLastField) {
  for (const auto& [normalize, text] : clean_files) {
    for (std::size_t size = 0; size <= text.rfind(' ') + 1; ++size) {
      const auto parse_prefix = std::bind_front(normalize, text.substr(0, size));
      EXPECT_THAT(parse_prefix, ThrowsMessage<InputError>(HasSubstr("line "))) << text.substr(0, size);
    }
  }
  for (std::size_t size = 0; size < binary_graph.size(); ++size) {
    EXPECT_THROW(normalize_graph(binary_graph.substr(0, size)), InputError) << size;
  }
}

TEST(Parsers, AcceptOrNameALineAfterRandomEdits) {
  constexpr std::string_view alphabet = "0123456789 \n\r-+.eEpcn#\x80";
  std::mt19937 random(2);
  for (int iteration = 0; iteration < 8000; ++iteration) {
    std::string text = iteration % 4 == 3 ? binary_graph : clean_files[iteration % 4].second;
    for (auto edit_count = 1 + random() % 3; edit_count > 0; --edit_count) {
      const std::size_t index = random() % text.size();
      const std::size_t inserted_count = random() % 3;
      text.insert(index + 1, inserted_count, alphabet[random() % alphabet.size()]);
      text.erase(index, random() % 2);
    }
    ASSERT_NO_THROW(check_parsers(text)) << text;
  }
}

TEST(Parsers, PropertyCheckDetectsAFaultyParser) {
  const auto parse_with_drift = [](std::string_view text) {
    knapsack::Instance instance = knapsack::parse_instance(text);
    ++instance.capacity;
    return instance;
  };
  EXPECT_THROW(check_parser(parse_with_drift, "0 0"), std::logic_error);
}

TEST(Parsers, AcceptEquivalentNotations) {
  const std::string edges = "e 1 2\ne 3 1\ne 9 8\ne 10 9\n";
  for (const std::string& text :
       {binary_graph, "p col 10 4\n" + edges, "p edge 10 4\n" + edges + "e 2 1\ne 1 2\n",
        fmt::format("p edge 10 8\n{0}{0}", edges), "p edge 10 4\nn 1 7\ne 5 5\n" + edges}) {
    EXPECT_EQ(normalize_graph(text), graph_text) << text;
  }
  EXPECT_EQ(normalize_knapsack("1 1e3\n+5.0 007\n"), "1 1000\n5 7\n");
  EXPECT_EQ(normalize_ising("3 5\n2 1 .5\n1 2 +25E-2\n3 3 0\n2 3 1\n3 2 -1.\n"), "3 1\n1 2 0.75\n");
}

TEST(Parsers, ReadPublishedKnapsackFormats) {
  const std::string expected = "3 50\n60 10\n100 20\n120 30\n";
  const std::string csv = "first\nn 3\nc 50\nz 220\ntime 0.00\n1,60,10,0\n2,100,20,1\n3,120,30,1\n-----\n\n";
  for (const std::string& text : {"\n3\n50\n\n60 10\n100 20\n120 30\n"s, expected + "0 1 1\n", csv}) {
    EXPECT_EQ(normalize_knapsack(text), expected) << text;
  }
  const std::string collection = "other\r\nN 1\r\nC 7\r\nz 2\r\ntime 0\r\n1,2,3,1\r\n-----\r\n" + csv;
  EXPECT_EQ(format_input(knapsack::parse_instance(collection, "1")), "1 7\n2 3\n");
  EXPECT_EQ(format_input(knapsack::parse_instance(collection, "2")), expected);
  EXPECT_EQ(format_input(knapsack::parse_instance(collection, "First")), expected);
  EXPECT_THAT([&] { knapsack::parse_instance(collection); },
              ThrowsMessage<InputError>(HasSubstr("--select")));
  EXPECT_THAT([&] { knapsack::parse_instance(collection, "3"); },
              ThrowsMessage<InputError>(HasSubstr("none of the file's 2 instances")));
}

TEST(Parsers, ReadMatrixMarketGraphs) {
  for (const char* text :
       {"%%MatrixMarket matrix coordinate pattern symmetric\n% note\n10 10 4\n2 1\n3 1\n9 8\n10 9\n",
        "%matrixmarket MATRIX Coordinate real general\r\n10 10 7\r\n"
        "1 2 .5\r\n2 1 .5\r\n3 1 -1\r\n4 4 1\r\n5 6 0\r\n8 9 1e-3\r\n10 9 2\r\n"}) {
    EXPECT_EQ(normalize_graph(text), graph_text) << text;
  }
}

TEST(Parsers, ReadEdgeListsAndKeepTheirVertexNumbers) {
  const clique::Graph expected{4, {{1, 0}, {2, 0}, {2, 1}, {3, 2}}, {0, 1, 2, 3}};
  for (const char* text :
       {"0 1\n0 2\n2 1\n3 2\n1 0\n", "# note\n\"source\",\"target\"\n\"0\",\"1\"\n0,2\n1,2\n2,3",
        "u v weight\n4 4\n0 1 0.5\n0 2 1\n1 2 1\n2 3 1\n"}) {
    EXPECT_EQ(clique::parse_graph(text), expected) << text;
  }
  EXPECT_THAT(clique::order_graph(clique::parse_graph("0 4000000000\n")).original_vertices,
              ::testing::UnorderedElementsAre(0xFFFFFFFFU, 3'999'999'999U));
}

TEST(Parsers, RejectAnEdgeListThatLacksDeclaredEdges) {
  const std::string rows = "1 2\n1 3\n1 4\n2 3\n2 4\n3 4\n";
  for (const std::string header : {"4 6\n", "# Graph\r\n# Nodes: 4 Edges: 6\r\n"}) {
    EXPECT_EQ(clique::parse_graph(header + rows).edges.size(), 6U);
    for (std::size_t size = 4; size < rows.size(); size += 4) {
      EXPECT_THAT([&] { clique::parse_graph(header + rows.substr(0, size)); },
                  ThrowsMessage<InputError>(HasSubstr("the file ends after " + std::to_string(size / 4))));
    }
  }
  EXPECT_EQ(clique::parse_graph("4 6\n4 6\n1 2\n").edges.size(), 2U);
}

clique::Graph parse_with_columns(std::string_view columns, std::string_view text) {
  return clique::parse_edge_list(text, clique::parse_edge_columns(columns));
}

clique::Graph make_triangle() {
  return {3, {{1, 0}, {2, 0}, {2, 1}}, {11, 12, 13}};
}

TEST(Parsers, ReadAnIndexColumnOnlyIfTheOptionNamesIt) {
  for (const std::string header :
       {"", "Nr,Von,Nach\n", "V1,V2,V3\n", "id,source,target\n", "row,col,value\n", ",source,target\n",
        "\"\",\"source\",\"target\"\n", "source target\n", "\tFrom Node\tTo Node\n", ",source node,target\n",
        "Edge No,Node A,Node B\n", "id,source,target,weight\n", ",source,target,weight\n",
        "weight,start,end\n", "'id','source','target'\n", "#,source,target\n", "# id,source,target\n",
        "% Nr Von Nach\n"}) {
    for (const char* rows : {"0,11,12\n1,11,13\n2,12,13\n", "0,11,12\n1,11,13\n0,12,13\n"}) {
      EXPECT_THAT(std::bind_front(normalize_graph, header + rows),
                  ThrowsMessage<InputError>(HasSubstr("--columns index,source,target")))
          << header << rows;
      EXPECT_EQ(parse_with_columns("index,source,target", header + rows), make_triangle()) << header << rows;
    }
  }
  EXPECT_THROW(clique::parse_graph(",0,1\n0,11,12\n1,11,13\n"), InputError);
  EXPECT_THROW(parse_with_columns("index,source,target", ",0,1\n0,11,12\n1,11,13\n"), InputError);
}

TEST(Parsers, ReadThreeColumnsUnderAHeaderThatEndsInWeight) {
  for (const std::string header : {"source,target,weight\n", "\"from\";\"to\";\"Weight\"\r\n",
                                   "u v weight\t\n", "\xEF\xBB\xBF# export\nVon,Nach,WEIGHT\n"}) {
    EXPECT_EQ(clique::parse_graph(header + "11,12,7\n11,13,0.5\n12,13,7\n"), make_triangle()) << header;
  }
  EXPECT_EQ(clique::parse_graph("\tfrom\tto\tweight\n\t1\t2\t5\n"), clique::parse_graph("1 2\n"));
}

TEST(Parsers, ReadTheVerticesFromTheNamedColumns) {
  EXPECT_EQ(parse_with_columns("source,target,weight", "11 12 7\n11 13 7\n12 13 7\n"), make_triangle());
  EXPECT_EQ(parse_with_columns("Target,distance,Source", "11 7 12\n11 7 13\n12 7 13\n"), make_triangle());
  EXPECT_EQ(parse_with_columns("label,kind,source,target", "a,x,11,12\nb,x,11,13\nc,x,12,13\n"),
            make_triangle());
  EXPECT_EQ(parse_with_columns("source,target,weight", "3 3\n0 1 7\n0 2 7\n1 2 7\n"),
            clique::parse_graph("0 1\n0 2\n1 2\n"));
}

TEST(Parsers, RefuseColumnNamesThatDoNotFitTheFile) {
  const std::initializer_list<std::array<const char*, 3>> cases{
      {"index,from,target", "0 1 2\n", "exactly one is `source`"},
      {"index,source,target", "target,source,id\n1,2,0\n", "line 1: column 1 is named `target`"},
      {"index,source,target", "", "line 1: the file ends before its first edge"},
      {"source,target,target", "0 1 2\n", "exactly one is `target`"},
      {"index,source,target", "0 1 2\n1 2\n", "line 2: expected 3 fields, found 2"},
      {"source,target,weight", "7 8\n1 2 3\n", "line 1: expected 3 fields, found 2"},
      {"index,source,target", "p edge 2 1\ne 1 2\n", "only to an edge list"},
      {"source,target,weight", "%%MatrixMarket matrix coordinate real general\n2 2 1\n1 2 0\n",
       "only to an edge list"},
  };
  for (const auto& [columns, text, message] : cases) {
    EXPECT_THAT(std::bind_front(parse_with_columns, columns, text),
                ThrowsMessage<InputError>(HasSubstr(message)))
        << text;
  }
}

TEST(Parsers, TakeTheFirstLineForCountsOnlyIfTheyMatchTheVertices) {
  for (const char* text : {"5 2\n1 1\n0 0\n", "2 2\n1 1\n0 0\n", "9 3\n0 1\n0 2\n1 2\n"}) {
    EXPECT_THAT(std::bind_front(normalize_graph, text),
                ThrowsMessage<InputError>(HasSubstr("can be an edge")))
        << text;
  }
  EXPECT_EQ(clique::parse_graph("3 3\n0 1\n0 2\n1 2\n"), clique::parse_graph("0 1\n0 2\n1 2\n"));
}

TEST(Parsers, NameCompressionAndWideEncodings) {
  for (const auto& [normalize, clean_text] : clean_files) {
    for (const auto& [text, cause] : {std::pair("\x1F\x8B\x08\x00"s, "gzip"),
                                      {"BZh91AY", "bzip2"},
                                      {"\xFF\xFEp\0 \0"s, "UTF-16"},
                                      {"3\0 \0"s, "UTF-16"}}) {
      EXPECT_THAT(std::bind_front(normalize, text), ThrowsMessage<InputError>(HasSubstr(cause)));
    }
  }
}

TEST(Parsers, NameTheLineAndTheCause) {
  const std::initializer_list<std::tuple<Normalizer, const char*, const char*>> cases{
      {normalize_graph, "c\r\np edge 3 1\r\n\r\ne 1 4",
       "line 4: vertex must be an integer from 1 to 3, found `4`"},
      {normalize_graph, "p edge 3 1\ne 0 1", "line 2: vertex must be an integer from 1 to 3, found `0`"},
      {normalize_graph, "p edge 3 2\ne 1 2\n", "line 2: the file ends with 1 distinct edges"},
      {normalize_graph, "p edge 3 3\ne 1 2\ne 2 1\ne 1 3\ne 3 1\n", "but line 1 declares 3"},
      {normalize_graph, "p cnf 3 1\n", "line 1: expected `p edge` or `p col`"},
      {normalize_graph, "p edge 3 0\np edge 3 0", "line 2: expected a line that starts with"},
      {normalize_graph, "p edge 16777217 0", "line 1: vertex_count must be an integer from 0 to 16777216"},
      {normalize_graph, "1,2\n#N/A,3\n", "line 2: the line starts with the error value of a spreadsheet"},
      {normalize_graph, "3 2\n1 2\n1 3\n", "line 1: `3 2` can be an edge or `vertex_count edge_count`"},
      {normalize_graph, "0 1 1 0\n1 0 1 1\n", "line 1: expected 2 fields, found 4"},
      {normalize_graph, "%%MatrixMarket matrix array real general\n1 1\n1\n", "the `coordinate` format"},
      {normalize_graph, "%%MatrixMarket matrix coordinate pattern general\n2 3 0\n", "line 2: column_count"},
      {normalize_knapsack, "2 5\n1 1\n2 2\n1 1\n", "line 4: the header declares 2 data lines"},
      {normalize_knapsack, "3 5\n1 1\n2 2\n1 1\n0 1 2\n", "line 5: each field of the solution line"},
      {normalize_knapsack, "a\nn 1\nc 5\nz 1\ntime 0\n1,1,1,1\n2,1,1,1\n", "line 7: expected `-----`"},
      {normalize_knapsack, "2 5\n1 1\n", "line 2: the file ends after 1 of the 2 `profit weight` lines"},
      {normalize_knapsack, "1 5\n1 1\n2 2\n", "line 3: the header declares 1 data lines"},
      {normalize_knapsack, "1 5\n1 -1\n", "line 2: weight must be an integer from 0"},
      {normalize_knapsack, "1 5\n1.5 1\n", "line 2: profit must be an integer"},
      {normalize_knapsack, "1 5\n1,000 1\n", "line 2: expected the 2 fields `profit weight`, found 3"},
      {normalize_knapsack, "1 5\n\x1b[ 1\n", "found `\\x1b[`"},
      {normalize_knapsack, "2 5\n9e18 1\n9e18 1\n", "line 3: the sum of the profits exceeds"},
      {normalize_knapsack, "2 9e18\n1 9e18\n1 9e18\n", "line 3: the sum of the weights exceeds"},
      {normalize_ising, "2 1\n0 1 1\n", "line 2: i must be an integer from 1 to 2"},
      {normalize_ising, "2 1\n2 2 1\n", "line 2: i and j are both 2"},
      {normalize_ising, "2 1\n1 2 nan\n", "line 2: coupling must be a decimal number"},
      {normalize_ising, "3 2\n1 2 3e18\n1 3 -3e18\n", "line 3: the sum of the couplings' absolute values"},
  };
  for (const auto& [normalize, text, message] : cases) {
    EXPECT_THAT(std::bind_front(normalize, text), ThrowsMessage<InputError>(HasSubstr(message))) << text;
  }
}

}  // namespace
}  // namespace solvers
