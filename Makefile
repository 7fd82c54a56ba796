# A thin wrapper over the CMake presets. docs/installation.md describes the targets.

PRESET ?= release
JOBS ?= $(shell nproc)
PYTHON ?= /usr/bin/python3
INSTALL_PACKAGES ?= yes

# Each cluster test starts several nodes with several workers each.
PYTEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 5) / 6 )))
PYTHON_TEST_JOBS ?= $(shell echo $$(( ($(JOBS) + 3) / 4 )))
# The outage tests mostly wait for timeouts, and their tasks sleep.
OUTAGE_JOBS ?= $(shell echo $$(( $(JOBS) / 2 + 2 )))
# These run alone, because the CPU time of concurrent tests would count as lost efficiency.
EFFICIENCY_TESTS = tests/cluster/outages/test_promise_check.py
# A sanitizer build has no Python package.
TEST_SUITES = test-gtest test-cluster $(if $(filter asan tsan,$(PRESET)),,test-python) test-outages test-efficiency
PYTEST = $(PYTHON) -m pytest -ra --durations 10
# PYTEST_FLAGS may select no test of a suite, for which pytest exits 5.
ACCEPT_NO_TESTS = || test $$? -eq 5
PYTHON_FLAG = -DPython_EXECUTABLE="$$(command -v $(PYTHON))"
CTEST_FLAGS ?=
PYTEST_FLAGS ?=

export LIFELINE_BIN_DIR := $(CURDIR)/build/$(PRESET)/bin

.PHONY: build python build-tests demo test test-installation test-nfs test-conda fuzz lint clean
.PHONY: newest-python test-newest-python
.PHONY: test-gtest test-cluster test-python test-outages test-efficiency
.NOTPARALLEL:

build: packages-build
	cmake --preset $(PRESET) -DLIFELINE_BUILD_TESTS=OFF -DLIFELINE_BUILD_PYTHON=OFF
	cmake --build --preset $(PRESET) --parallel $(JOBS)

python: packages-python
	cmake --preset $(PRESET) -DLIFELINE_BUILD_TESTS=OFF -DLIFELINE_BUILD_PYTHON=ON $(PYTHON_FLAG)
	cmake --build --preset $(PRESET) --parallel $(JOBS) --target python

demo: build
	tools/demo.sh

build-tests: packages-test
	cmake --preset $(PRESET) $(PYTHON_FLAG)
	cmake --build --preset $(PRESET) --parallel $(JOBS)

# Runs every suite, also after one has failed.
test:
	$(MAKE) --keep-going $(TEST_SUITES)

test-gtest: build-tests
	ctest --preset $(PRESET) --parallel $(JOBS) $(CTEST_FLAGS)

test-cluster: build-tests
	$(PYTEST) --numprocesses $(PYTEST_JOBS) $(PYTEST_FLAGS) tests/cluster --ignore tests/cluster/outages

test-python: build-tests
	$(PYTEST) --numprocesses $(PYTHON_TEST_JOBS) $(PYTEST_FLAGS) tests/python $(ACCEPT_NO_TESTS)

test-outages: build-tests
	$(PYTEST) --numprocesses $(OUTAGE_JOBS) $(PYTEST_FLAGS) tests/cluster/outages --ignore $(EFFICIENCY_TESTS)

test-efficiency: build-tests
	$(PYTEST) $(PYTEST_FLAGS) $(EFFICIENCY_TESTS) $(ACCEPT_NO_TESTS)

test-installation: packages-ci build-tests
	$(PYTEST) --numprocesses $(PYTEST_JOBS) --dist loadfile $(PYTEST_FLAGS) tests/installation

# Each guest takes one CPU and up to 2 GiB.
test-nfs: packages-ci build-tests
	$(PYTEST) --numprocesses $$(( ($(JOBS) + 3) / 4 )) $(PYTEST_FLAGS) tests/nfs

CONDA_ENVIRONMENT = $(CURDIR)/build/conda-environment
test-conda:
	micromamba create --yes --quiet --prefix $(CONDA_ENVIRONMENT) --file environment.yml
	micromamba run --prefix $(CONDA_ENVIRONMENT) cmake --preset release -B build/conda -DLIFELINE_BUILD_TESTS=OFF
	micromamba run --prefix $(CONDA_ENVIRONMENT) cmake --build build/conda --parallel $(JOBS)
	build/conda/bin/lifeline-uts run --nodes 2 --workers 1 --tree T1 | grep 'checksum: 1b0607dd20722ac1'

# Only Python and pybind11 come from conda-forge, so ccache has the library from the release build.
PYTHON_ENVIRONMENT = $(CURDIR)/build/python-environment
NEWEST_PYTHON = $(PYTHON_ENVIRONMENT)/bin/python
newest-python: packages-python
	micromamba create --yes --quiet --prefix $(PYTHON_ENVIRONMENT) --override-channels --channel conda-forge \
	  'python>=3.15' 'numpy>=2' cloudpickle pybind11 pytest pytest-xdist
	cmake --preset release -B build/newest-python -DLIFELINE_BUILD_TESTS=OFF -DLIFELINE_BUILD_PYTHON=ON \
	  -DPython_EXECUTABLE=$(NEWEST_PYTHON) \
	  -DLIFELINE_external_pybind11_INCLUDE_DIRECTORY="$$($(NEWEST_PYTHON) -c 'import pybind11; print(pybind11.get_include())')"
	nice cmake --build build/newest-python --parallel $(JOBS) --target python

NEWEST_PYTHON_TESTS ?= tests/python
test-newest-python: LIFELINE_BIN_DIR := $(CURDIR)/build/newest-python/bin
test-newest-python: newest-python
	$(NEWEST_PYTHON) -m pytest -ra --numprocesses $(PYTHON_TEST_JOBS) $(PYTEST_FLAGS) $(NEWEST_PYTHON_TESTS)

fuzz: packages-ci
	cmake --preset fuzz
	cmake --build --preset fuzz --parallel $(JOBS)
	ctest --preset fuzz --parallel $(JOBS)

lint: packages-ci
	git ls-files -z '*.cpp' '*.hpp' | xargs -0 clang-format-19 --dry-run --Werror
	git ls-files -z '*.py' | xargs -0 $(PYTHON) -m flake8
	git ls-files -z '*.py' ':!tests/' | MYPYPATH=tests/cluster xargs -0 --no-run-if-empty $(PYTHON) -m mypy --strict
	cmake --preset debug $(PYTHON_FLAG)
	$(PYTHON) "$$(command -v run-clang-tidy-22)" -quiet -j $(JOBS) -p build/debug '^(?!$(CURDIR)/build/)'

clean:
	rm -rf build

packages-%:
ifeq ($(INSTALL_PACKAGES),yes)
	@tools/install_packages.sh $*
else
	@true
endif
