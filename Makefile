# Each target installs the Debian packages that it needs, if any are missing.

JOBS ?= $(shell nproc)
# A process test runs a whole cluster, so each pytest worker gets two cores. The tests mostly wait, hence the minimum.
PYTEST_JOBS ?= $(shell echo $$(( $(JOBS) > 8 ? $(JOBS) / 2 : 4 )))
PYTHON := /usr/bin/python3
# Property tests are reproducible by default. RC_PARAMS=max_success=10000 runs more cases from a random seed.
export RC_PARAMS ?= seed=1

# ccache needs these to cache the users of a precompiled header without preprocessing them.
export CCACHE_SLOPPINESS := include_file_ctime,include_file_mtime,pch_defines,time_macros
export CCACHE_DEPEND := 1

CONFIGURE := cmake -S . -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE=RelWithDebInfo
CONFIGURE_BUILD := $(CONFIGURE) -DTREECAST_PRECOMPILE_HEADERS=ON -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
  -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold
# Options for a new ./build. Line tables suffice for backtraces and profiles, and compile much faster than -g.
initial_options = $(if $(wildcard build/build.ninja),,-DCMAKE_CXX_FLAGS_RELWITHDEBINFO='-O2 -g1 -DNDEBUG' $(1))
# Usage: $(call run_ctest,BUILD_DIRECTORY,OPTIONS). ctest starts the tests in the order of its cost data.
run_ctest = install -D --mode 644 tests/unit/durations.txt $(1)/Testing/Temporary/CTestCostData.txt && \
  ctest --output-on-failure --no-tests=error --parallel $(JOBS) --test-dir $(1) $(2)
PYTEST := $(PYTHON) -m pytest tests/process
PARALLEL_PYTEST := $(PYTEST) --numprocesses $(PYTEST_JOBS) --dist loadgroup
RESULT_DIRECTORY := $(CURDIR)/build/test-results
LARGE_FLEET_TESTS := ^sim\.LargeFleet\.
find_sources = $(shell find . \( -path './build*' -o -path './.*' \) -prune -o -name '$(1)' -printf '%P\n')
# With SINCE=COMMIT, clang-tidy checks only what differs from COMMIT, and `check` adds the test files that do.
changed_files = $(shell .ci/list-changed-files $(SINCE))\
  $(if $(filter 0,$(.SHELLSTATUS)),,$(error SINCE=$(SINCE) is not a commit))
tidy_sources = $(if $(SINCE),$(filter %.cpp,$(changed_files)),$(call find_sources,*.cpp))
SANITIZED_SCENARIOS := uneven-directory-fanout uneven-directory-relay receiver-restart-namespace-relay \
  stream-sender-resume-namespace-relay

.PHONY: build demo test lint lint-format lint-python lint-tidy format sanitize sanitize-address sanitize-thread clean
.PHONY: check test-core update-durations build-fuzz
.PHONY: build-tests test-unit test-process test-exclusive test-upgrade build-sanitize-address build-sanitize-thread
.PHONY: fuzz package package-deb package-rpm package-tarball package-contents build-packages release-packages test-packages
# Each target uses all JOBS cores.
.NOTPARALLEL:

# Leaves the tests enabled in a build directory that `make test` has configured.
build: build-packages
	$(CONFIGURE_BUILD) -B build $(call initial_options,-DTREECAST_BUILD_TESTS=OFF)
	cmake --build build --parallel $(JOBS) --target treecast

demo: build
	build/treecast demo $(ARGS)

package: package-deb package-rpm package-tarball

package-deb package-tarball: package-%: package-contents
	packaging/build-$*.sh build build/package

package-rpm: package-tarball
	packaging/build-rpm.sh build/package/treecast build/package

package-contents: build release-packages
	cmake --build build --target manual launcher

check: SINCE ?= $(shell git merge-base HEAD main 2>/dev/null || echo HEAD)
check: build-tests lint test-unit test-core

test: test-unit test-process test-exclusive

build-tests: test-packages
	$(CONFIGURE_BUILD) -B build $(call initial_options) -DTREECAST_BUILD_TESTS=ON
	cmake --build build --parallel $(JOBS)

test-unit: build-tests
	$(call run_ctest,build,--exclude-regex '$(LARGE_FLEET_TESTS)' --output-junit $(RESULT_DIRECTORY)/ctest-unit.xml)

test-core: build-tests
	$(PARALLEL_PYTEST) -m 'core and not large and not exclusive' \
	  $(if $(SINCE),$(addprefix --core-file=,$(filter tests/process/test_%.py,$(changed_files))))

# Each simulation of a large fleet takes minutes on one core, so they run beside the process tests.
test-process: build-tests
	{ $(call run_ctest,build,--tests-regex '$(LARGE_FLEET_TESTS)'); } >build/large-fleet.log 2>&1 & \
	$(PARALLEL_PYTEST) -m 'not exclusive' --junitxml $(RESULT_DIRECTORY)/pytest-parallel.xml; \
	pytest_status=$$?; wait $$!; ctest_status=$$?; cat build/large-fleet.log; exit $$((pytest_status || ctest_status))

# Upgrades a running fleet, host by host, from the release EARLIER_BINARY to this build.
test-upgrade: build test-packages
	$(PYTHON) -m tools.upgrade $(or $(EARLIER_BINARY),$(error set EARLIER_BINARY to the previous release's treecast)) $(ARGS)

test-exclusive: build-tests
	$(PYTEST) -m exclusive

# Stores the durations of the last `make test`, by which later runs start the longest tests first.
update-durations:
	$(PYTHON) -m tools.update_durations $(RESULT_DIRECTORY)/ctest-unit.xml tests/unit/durations.txt
	$(PYTHON) -m tools.update_durations $(RESULT_DIRECTORY)/pytest-parallel.xml tests/process/durations.txt

sanitize: sanitize-address sanitize-thread

build-sanitize-address: SANITIZERS := address,undefined
build-sanitize-thread: SANITIZERS := thread
build-sanitize-address build-sanitize-thread: build-%: test-packages
	$(CONFIGURE_BUILD) -B build/$* -DTREECAST_SANITIZE=$(SANITIZERS) \
	  -DCMAKE_CXX_FLAGS_RELWITHDEBINFO='-O1 -g1 -D_GLIBCXX_ASSERTIONS'
	cmake --build build/$* --parallel $(JOBS)

sanitize-address sanitize-thread: %: %-simulated %-real-time

# The excluded simulations of 5,000 and 30,000 members take a minute each even without a sanitizer.
# FuzzCoverage only repeats seeds of the fault finder.
# Only one simulation starts a thread, and ThreadSanitizer finds nothing in the others.
SIMULATIONS_address := ^sim
SIMULATIONS_thread := ^sim.*ThreadCount
sanitize-%-simulated: build-sanitize-%
	$(call run_ctest,build/sanitize-$*,--tests-regex '$(SIMULATIONS_$*)' --exclude-regex '$(LARGE_FLEET_TESTS)|LargeRosterOnSlowLinks|FuzzCoverage')

sanitize-%-real-time: build-sanitize-%
	$(call run_ctest,build/sanitize-$*,--exclude-regex '^sim')
	TREECAST_BINARY=build/sanitize-$*/treecast $(PYTHON) -m pytest --numprocesses $(words $(SANITIZED_SCENARIOS)) \
	  $(SANITIZED_SCENARIOS:%='tests/process/test_scenarios.py::test_scenario[%-striped]')

build-fuzz: test-packages
	JOBS=$(JOBS) fuzz/build

fuzz: test-packages
	JOBS=$(JOBS) fuzz/run 3

lint: lint-format lint-python lint-tidy

lint-format: test-packages
	@clang-format --dry-run --Werror $(call find_sources,*.h) $(call find_sources,*.cpp)

lint-python: test-packages
	$(PYTHON) -m flake8
	$(PYTHON) -m mypy $(filter-out tests/%,$(call find_sources,*.py))

lint-tidy: test-packages
	$(CONFIGURE) -B build/lint
	@printf '%s\n' $(tidy_sources) | xargs -r -P $(JOBS) -n 1 clang-tidy --quiet -p build/lint

format: test-packages
	@clang-format -i $(call find_sources,*.h) $(call find_sources,*.cpp)

clean:
	rm -rf build .mypy_cache .pytest_cache

build-packages:
	@packaging/install-packages.sh packaging/build-packages.txt

release-packages: build-packages
	@packaging/install-packages.sh packaging/release-packages.txt

test-packages:
	@packaging/install-packages.sh packaging/*-packages.txt
