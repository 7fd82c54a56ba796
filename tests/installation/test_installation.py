"""Installs and packages the build that holds LIFELINE_BIN_DIR, and builds an outside project against it."""

import json
import os
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = Path(os.environ.get("LIFELINE_BIN_DIR", REPOSITORY / "build/release/bin")).parent
PROGRAM_NAMES = {"lifeline"} | {f"lifeline-{path.parent.name}" for path in REPOSITORY.glob("apps/*/main.cpp")}
GLIBC_PATTERN = re.compile(r"(libc|libm|libdl|libpthread|librt|ld-linux[\w-]*)\.so")


def run_command(*arguments):
    process = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=1800)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


def list_libraries_outside_glibc(program):
    libraries = re.findall(r"\(NEEDED\).*\[(.*)\]", run_command("readelf", "--dynamic", program))
    return [library for library in libraries if not GLIBC_PATTERN.match(library)]


def list_files(directory):
    return {path.relative_to(directory) for path in directory.rglob("*") if path.is_file()}


def check_consumer(build_directory, *definitions):
    run_command("cmake", "-G", "Ninja", "-S", Path(__file__).parent / "consumer", "-B", build_directory,
                f"-DN_QUEENS_SOURCE={REPOSITORY / 'examples/n_queens.cpp'}", *definitions)
    run_command("cmake", "--build", build_directory)
    for name in ["n_queens", "n_queens_portable", "n_queens_static"]:
        output = run_command(build_directory / name, "run", "--nodes", 2, "--workers", 1, "--json", 8)
        assert re.findall(r"\d+", json.dumps(json.loads(output)["result"])) == ["92"]
    assert "libssl.so.3" in list_libraries_outside_glibc(build_directory / "n_queens")
    assert list_libraries_outside_glibc(build_directory / "n_queens_portable") == []


def disable_packages(*names):
    return [f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in names]


@pytest.fixture(name="prefix", scope="module")
def install_and_relocate(tmp_path_factory):
    directory = tmp_path_factory.mktemp("installation")
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory / "original")
    return (directory / "original").rename(directory / "moved prefix")


def test_installed_programs_need_only_glibc(prefix):
    assert {program.name for program in (prefix / "bin").iterdir()} == PROGRAM_NAMES
    for program in (prefix / "bin").iterdir():
        assert list_libraries_outside_glibc(program) == []
        assert program.name in run_command(program, "--help")


def test_installed_package_does_not_refer_to_the_checkout(prefix):
    package_files = list(prefix.rglob("*.cmake"))
    assert package_files
    for path in package_files:
        assert str(REPOSITORY) not in path.read_text()


def test_find_package_needs_no_header_only_library(prefix, tmp_path):
    check_consumer(tmp_path, f"-DCMAKE_PREFIX_PATH={prefix}",
                   *disable_packages("fmt", "nlohmann_json", "CLI11"))


def test_archives_define_no_symbol_of_another_library(prefix):
    symbols = run_command("nm", "--demangle", "--defined-only", "--extern-only", *prefix.rglob("*.a"))
    assert "lifeline::detail::run_program" in symbols
    assert set(re.findall(r"\b(?:(?:CLI|asio|boost|fmt|nlohmann)::|asio_|XXH)\w+", symbols)) == set()


@pytest.mark.parametrize("compiler", ["g++", "clang++-19"])
def test_headers_cause_no_warning(compiler):
    sources = [*REPOSITORY.glob("examples/*.cpp"), REPOSITORY / "tests/cluster/documented_fragments.cpp"]
    options = ["-std=c++20", "-fsyntax-only", "-Wall", "-Wextra", "-Werror", f"-I{REPOSITORY / 'include'}"]
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda source: run_command(compiler, *options, source), sources))


def test_project_of_the_tutorial_builds(prefix, tmp_path):
    tutorial = (REPOSITORY / "docs/tutorial.md").read_text()
    (cmake_lists,) = re.findall(r"```cmake\n(.*?)```", tutorial, re.DOTALL)
    (tmp_path / "CMakeLists.txt").write_text(cmake_lists)
    for name in ["lattice_animal.hpp", "lattice_animals.cpp"]:
        shutil.copy(REPOSITORY / "examples" / name, tmp_path)
    run_command("cmake", "-S", tmp_path, "-B", tmp_path / "build", f"-DCMAKE_PREFIX_PATH={prefix}")
    run_command("cmake", "--build", tmp_path / "build")
    assert "animal_count: 19\n" in run_command(tmp_path / "build/lattice_animals", "sequential", 4)


def test_solver_under_address_sanitizer_of_clang_does_not_catch_sigterm(prefix, tmp_path):
    """Clang links the sanitizer's `sigaction` and `signal` into the executable."""
    (tmp_path / "CMakeLists.txt").write_text(
        "cmake_minimum_required(VERSION 3.25)\n"
        "project(ported CXX)\n"
        "find_package(lifeline REQUIRED)\n"
        f'add_executable(ported "{REPOSITORY}/tests/cluster/ported_search.cpp")\n'
        "target_link_libraries(ported PRIVATE lifeline::lifeline)\n"
    )
    run_command("cmake", "-S", tmp_path, "-B", tmp_path, f"-DCMAKE_PREFIX_PATH={prefix}",
                "-DCMAKE_CXX_COMPILER=clang++-19", "-DCMAKE_CXX_FLAGS=-fsanitize=address")
    run_command("cmake", "--build", tmp_path)
    command = ["./ported", "node", "--job-dir=job", "--listen=127.0.0.1:0", "--workers=1", "0",
               "--library=restoring"]
    environment = {**os.environ, "ASAN_OPTIONS": "detect_leaks=0"}
    with subprocess.Popen(command, cwd=tmp_path, env=environment, stdout=subprocess.PIPE) as node:
        while node.poll() is None and not (tmp_path / "solving").exists():
            time.sleep(0.01)
        node.terminate()
        assert (node.stdout.read(), node.wait()) == (b"", 75)


def test_fetch_content_builds_only_the_library(tmp_path):
    commit = run_command("git", "-C", REPOSITORY, "rev-parse", "HEAD").strip()
    check_consumer(tmp_path, f"-DLIFELINE_GIT_URL={REPOSITORY.as_uri()}", f"-DLIFELINE_GIT_TAG={commit}",
                   *disable_packages("GTest", "rapidcheck", "hwy", "benchmark"))
    library_directory = tmp_path / "_deps/lifeline-build"
    object_files = [path.relative_to(library_directory) for path in library_directory.rglob("*.o")]
    assert {path.parts[0] for path in object_files} == {"src"}
    assert not [path for path in library_directory.rglob("lifeline") if path.is_file()]


@pytest.mark.parametrize("generator", ["TGZ", "DEB"])
def test_cpack_package_holds_the_installed_files(generator, prefix, tmp_path):
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-G", generator, "-B", tmp_path)
    (package,) = tmp_path.glob("lifeline*")
    if generator == "DEB":
        run_command("dpkg-deb", "--extract", package, tmp_path / "contents")
    else:
        shutil.unpack_archive(package, tmp_path / "contents")
    (package_prefix,) = (tmp_path / "contents").iterdir()
    assert list_files(package_prefix) == list_files(prefix)


def test_build_rejects_an_include_of_a_higher_layer(tmp_path):
    for name in ["cmake", "include", "src"]:
        shutil.copytree(REPOSITORY / name, tmp_path / name)
    shutil.copy(REPOSITORY / "CMakeLists.txt", tmp_path)
    (tmp_path / "src/wire/violation.hpp").write_text('#include "transport/transport.hpp"\n')
    run_command("cmake", "-G", "Ninja", "-S", tmp_path, "-B", tmp_path / "build",
                "-DLIFELINE_BUILD_TESTS=OFF")
    with pytest.raises(AssertionError, match="violation.hpp"):
        run_command("cmake", "--build", tmp_path / "build", "--target", "lifeline_wire")
