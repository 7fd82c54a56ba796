"""Builds the Python package with CMake. pyproject.toml has its metadata."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pybind11
from setuptools import Extension, setup  # type: ignore
from setuptools.command.build_ext import build_ext  # type: ignore

SOURCE_DIRECTORY = Path(__file__).resolve().parent


class CMakeBuild(build_ext):  # type: ignore[misc]
    def run(self) -> None:
        # Beside the directories of the presets, it shares their entries of ccache.
        build_directory = SOURCE_DIRECTORY / "build/wheel"
        subprocess.run(
            [
                "cmake",
                "--preset",
                "release",
                "-B",
                str(build_directory),
                "-DLIFELINE_BUILD_TESTS=OFF",
                "-DLIFELINE_BUILD_PYTHON=ON",
                f"-DPython_EXECUTABLE={sys.executable}",
                f"-DCMAKE_INCLUDE_PATH={pybind11.get_include()}",
            ],
            cwd=SOURCE_DIRECTORY,
            check=True,
        )
        job_count = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
        subprocess.run(
            ["cmake", "--build", str(build_directory), "--target", "python", "--parallel", job_count],
            check=True,
        )
        shutil.copytree(
            build_directory / "python/lifeline",
            Path(self.get_ext_fullpath("lifeline._native")).parent,
            ignore=shutil.ignore_patterns("__pycache__"),
            dirs_exist_ok=True,
        )


setup(
    version=re.findall(r"project\(lifeline VERSION (\S+)", (SOURCE_DIRECTORY / "CMakeLists.txt").read_text())[
        0
    ],
    ext_modules=[Extension("lifeline._native", sources=[])],
    cmdclass={"build_ext": CMakeBuild},
)
