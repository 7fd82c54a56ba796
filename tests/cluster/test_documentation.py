"""The links, C++ blocks and console blocks of the README and the manual agree with the repository."""

import re
import shlex
from pathlib import Path

import pytest

from processes import REPOSITORY_DIRECTORY

PAGES = [REPOSITORY_DIRECTORY / "README.md", *sorted(REPOSITORY_DIRECTORY.glob("docs/*.md"))]
COMPILED_SOURCES = [
    *REPOSITORY_DIRECTORY.glob("examples/*pp"),
    Path(__file__).with_name("documented_fragments.cpp"),
]
BLOCK_PATTERN = re.compile(r"^```(\S*)\n(.*?)^```$", re.MULTILINE | re.DOTALL)

for_each_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)


def list_blocks(page, language):
    return [text for tag, text in BLOCK_PATTERN.findall(page.read_text()) if tag == language]


def read_prose(page):
    return BLOCK_PATTERN.sub("", page.read_text())


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_links(page):
    return re.findall(r"\]\((?!https?:)([^)]+)\)", re.sub(r"`[^`]*`", "", read_prose(page)))


def find_broken_links(page):
    def is_valid(link):
        relative_path, _, anchor = link.partition("#")
        target = page.parent / relative_path if relative_path else page
        return target.exists() and (not anchor or anchor in list_anchors(target))

    return [link for link in list_links(page) if not is_valid(link)]


def remove_layout(code):
    return re.sub(r"//.*|\s", "", code)


def find_uncompiled_code(page):
    """A block with `main` must equal a source file. Any other one is matched by paragraph, without layout."""
    sources = [path.read_text() for path in COMPILED_SOURCES]
    uncompiled_code = []
    for block in list_blocks(page, "cpp"):
        if "int main(" in block:
            uncompiled_code += [] if block in sources else [block]
            continue
        for paragraph in block.split("\n\n"):
            if not any(remove_layout(paragraph) in remove_layout(source) for source in sources):
                uncompiled_code.append(paragraph)
    return uncompiled_code


def assert_console_output(cluster, page):
    """Run each `$ COMMAND` with the program of that name from the build, and compare its standard output."""
    for block in list_blocks(page, "console"):
        assert block.startswith("$ "), block
        for command_and_output in re.split(r"^\$ ", block, flags=re.MULTILINE)[1:]:
            command, _, expected_output = command_and_output.partition("\n")
            program, *arguments = shlex.split(command)
            process = cluster.run_process(Path(program).name, *arguments)
            process.assert_exit_code(0)
            assert process.read_stdout() == expected_output, command


@for_each_page
def test_links_resolve(page):
    assert find_broken_links(page) == []


@for_each_page
def test_quoted_code_is_compiled(page):
    assert find_uncompiled_code(page) == []


@pytest.mark.parametrize(
    "page", [page for page in PAGES if list_blocks(page, "console")], ids=lambda page: page.name
)
def test_commands_print_the_shown_output(cluster, page):
    assert_console_output(cluster, page)


def test_readme_lists_every_page():
    assert {f"docs/{page.name}" for page in PAGES[1:]} <= set(list_links(PAGES[0]))


def test_checks_detect_a_stale_page(cluster, tmp_path):
    edited_program = (REPOSITORY_DIRECTORY / "examples/n_queens.cpp").read_text().replace("32", "31")
    page = tmp_path / "page.md"
    page.write_text(
        "# A `title`\n[a](#a-title) [b](#other) [c](missing.md) [d](page.md#a-title)\n"
        f"```cpp\n{edited_program}```\n"
        "```cpp\ncontext.emit(solution);\n\ncontext.fork(task);\n```\n"
        "```console\n$ n_queens sequential 8\n93\n```\n"
    )
    assert find_broken_links(page) == ["#other", "missing.md"]
    assert find_uncompiled_code(page) == [edited_program, "context.fork(task);\n"]
    with pytest.raises(AssertionError, match="n_queens sequential 8"):
        assert_console_output(cluster, page)
