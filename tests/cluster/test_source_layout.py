"""Properties of the source files that no compiler checks."""

import collections
import pathlib
import re

PROJECT_DIRECTORY = pathlib.Path(__file__).resolve().parents[2]
# clang-format indents no namespace, so a definition in the first column is a member of one.
DEFINITION = re.compile(r"(?:struct|class|enum class) (\w+)(?: final)?(?: : [^;]*)? \{")
NAMESPACE_START = re.compile(r"namespace ?([\w:]*) \{(?:  //.*)?$")


def list_type_names(path):
    """Yields the qualified names of the types with external linkage that `path` defines."""
    namespaces = []
    for line in path.read_text().splitlines():
        if start := NAMESPACE_START.match(line):
            namespaces.append(start[1])
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif (definition := DEFINITION.match(line)) and namespaces and all(namespaces):
            yield "::".join([*namespaces, definition[1]])


def test_no_type_is_defined_in_two_files():
    """The linker would silently merge the inline members and template instances of both."""
    paths_by_name = collections.defaultdict(set)
    for directory in ("include", "src", "simulator", "python/native"):
        for path in (PROJECT_DIRECTORY / directory).rglob("*.[ch]pp"):
            for name in list_type_names(path):
                paths_by_name[name].add(path)
    assert "lifeline::detail::View" in paths_by_name
    assert {name: paths for name, paths in paths_by_name.items() if len(paths) > 1} == {}


def test_expected_failures_use_the_helpers_that_check_their_symptom():
    forbidden_pattern = re.compile(r"pytest(\.mark)?\.xfail|GTEST_SKIP\(\) << \"Known")
    paths = [path for pattern in ("*.py", "*.?pp") for path in (PROJECT_DIRECTORY / "tests").rglob(pattern)]
    names = [path.name for path in paths if forbidden_pattern.search(path.read_text())]
    assert sorted(names) == ["known_issue.hpp", "known_issue.py"]
