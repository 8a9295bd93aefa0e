#!/usr/bin/env bash
# Runs the test suites, each on cores of its own. `./lattice test` calls it. See docs/contributors/testing.md.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# A suite's name, its cores, and about how many seconds it takes on them. scripts/run-suite.sh has its commands.
readonly SUITE_TABLE="\
cells             6 160
closing-call      4  60
conformance       4  65
editor-1          4 280
editor-2          4 280
editor-3          4 235
editor-bugs       4 150
faults            4  90
firefox-1         4 270
firefox-2         4 190
firefox-3         4 300
firefox-4         4 300
haproxy           4  85
java-admin        4 165
java-backup       4 340
java-bench        4 165
java-cli          4 380
java-coordination 2 110
java-lint         2 150
java-node         4 170
java-simulation   2 250
java-units        4 270
lint              2  90
model             2 200
nginx             4  85
regressions       4 120
release           4  80
sdk               4 335
upgrade           4 330
web               2 170"
readonly SUITE_TIMEOUT=30m
# How Vitest, Surefire, node:test, the conformance test, the benchmarks, and the compilers name what has failed.
readonly FAILURE_PATTERN='^ FAIL |Unhandled (Error|Rejection)|<<< (FAILURE|ERROR)!|^ *not ok |^ *FAILED|error TS|^\[(ERROR|WARNING)\] /'

# Debian installs nginx and HAProxy in a directory that only root has on its PATH.
PATH=$PATH:/usr/sbin

exit_with_usage() {
  echo "Usage: lattice test [--stress] [--repeat COUNT] [SUITE...]" >&2
  echo "SUITE is java, editor, firefox, or one of: $(cut -d ' ' -f 1 <<<"$SUITE_TABLE" | paste -sd ' ' -)" >&2
  exit 2
}

# Prints the commands that the suite $1 needs besides the build tools. A bar separates alternatives.
list_commands() {
  echo taskset
  case $1 in
    lint) echo shellcheck shfmt promtool ;;
    editor-*) echo "${CHROMIUM_PATH:-chromium|chromium-browser|google-chrome}" nginx haproxy ;;
    closing-call) echo "${CHROMIUM_PATH:-chromium|chromium-browser|google-chrome}" ;;
    firefox-*) echo "${FIREFOX_PATH:-firefox-esr|firefox}" nginx haproxy ;;
    sdk | conformance) echo nginx haproxy ;;
    nginx | haproxy) echo "$1" ;;
    model) echo spin gcc ;;
    regressions) echo soffice pdftotext ;;
    release) echo curl nginx ;;
    upgrade) echo curl git ps ;;
  esac
}

require_commands() {
  local missing_commands
  missing_commands=$(for suite in "${suites[@]}"; do
    for entry in $(list_commands "$suite"); do
      IFS='|' read -r -a alternatives <<<"$entry"
      [[ -n $(command -v "${alternatives[@]}") ]] || echo "${alternatives[0]}"
    done
  done | sort -u | paste -sd ' ' -)
  if [[ -n $missing_commands ]]; then
    echo "lattice test: cannot find $missing_commands. On Debian, .ci/run installs everything and runs the tests." >&2
    exit 1
  fi
}

# Prints the cores that this process may use, one per line.
list_allowed_cores() {
  local range
  for range in $(sed -n 's/^Cpus_allowed_list://p' /proc/self/status | tr , ' '); do
    seq "${range%-*}" "${range#*-}"
  done
}

build_suites() {
  scripts/build.sh
  conformance/run.sh --help >/dev/null                                            # Builds the conformance test.
  [[ " ${suites[*]} " != *" sdk "* ]] || scripts/simulate.sh --version >/dev/null # Builds the simulator.
  if [[ " ${suites[*]}" == *" java-"* ]]; then
    # One test runs, so that Surefire has its downloads before several Maven processes need them.
    local output
    output=$(mvn -B -q -T 1C -Dtest=LocalClusterSpecTest test 2>&1) || { echo "$output" && exit 1; }
  fi
}

# Starts the suite $1 on the first $2 free cores, in a process group that also holds its nodes. At its end, it writes
# its name, exit code, duration and cores to file descriptor 3.
start_suite() {
  local cores=("${free_cores[@]:0:$2}") start_seconds=$SECONDS exit_code=0
  free_cores=("${free_cores[@]:$2}")
  mkdir -p "$output_directory/$1"
  set -m
  (
    set +m
    TMPDIR=$output_directory/$1 timeout --foreground --verbose --signal KILL "$SUITE_TIMEOUT" \
      taskset -c "$(tr ' ' , <<<"${cores[*]}")" scripts/run-suite.sh "$1" 3>&- || exit_code=$?
    echo "$1 $exit_code $((SECONDS - start_seconds)) ${cores[*]}" >&3
  ) >"$output_directory/$1.log" 2>&1 </dev/null &
  running_pids[$1]=$!
  disown
  set +m
}

# Waits until a suite exits, ends the processes that it has left, and prints its line.
finish_next_suite() {
  local suite exit_code duration_seconds core_list cores outcome=passed
  read -r suite exit_code duration_seconds core_list <&3
  kill -KILL -- "-${running_pids[$suite]}" 2>/dev/null || true
  unset "running_pids[$suite]"
  read -r -a cores <<<"$core_list"
  free_cores+=("${cores[@]}")
  if ((exit_code == 0)); then
    passed_count=$((passed_count + 1))
    rm -rf "${output_directory:?}/$suite"
  else
    failed_suites+=("$suite")
    outcome="FAILED with exit code $exit_code"
  fi
  echo "$suite: $outcome in $duration_seconds s on ${#cores[@]} cores"
}

# Starts the longest waiting suite as soon as its cores are free.
run_suites() {
  local suite required_count
  for suite in "${suites[@]}"; do
    required_count=$((core_counts[$suite] < total_core_count ? core_counts[$suite] : total_core_count))
    while ((${#free_cores[@]} < required_count)); do finish_next_suite; done
    start_suite "$suite" "$required_count"
  done
  while ((${#running_pids[@]} > 0)); do finish_next_suite; done
}

# The names of the failed tests come last, so that the end of the output is enough to find them.
print_failures() {
  local suite
  for suite in "${failed_suites[@]}"; do
    echo "==> The end of $output_directory/$suite.log"
    tail -n 200 "$output_directory/$suite.log"
  done
  echo "==> Failed tests, with LATTICE_TEST_SEED=$LATTICE_TEST_SEED. Logs and data are in $output_directory"
  for suite in "${failed_suites[@]}"; do
    { grep -aE -A 1 --no-group-separator -m 8 "$FAILURE_PATTERN" "$output_directory/$suite.log" ||
      tail -n 5 "$output_directory/$suite.log"; } | cut -c -300 | sed "s/^/$suite: /"
  done
}

clean_up() {
  local pid link
  for pid in "${running_pids[@]}" "${load_pids[@]}"; do
    kill -KILL -- "-$pid" 2>/dev/null || true
  done
  for link in /dev/shm/lattice-*.directory; do
    [[ $(readlink "$link") != "$output_directory"/* ]] || rm -f "$link" "${link%.directory}"
  done
  ((${#failed_suites[@]} > 0)) || rm -rf "$output_directory"
}

is_stress=false
repeat_count=1
name_patterns=()
while (($# > 0)); do
  case $1 in
    --stress) is_stress=true ;;
    --repeat)
      [[ ${2:-} =~ ^[1-9][0-9]*$ ]] || exit_with_usage
      repeat_count=$2
      shift
      ;;
    *)
      grep -q "^$1[ -]" <<<"$SUITE_TABLE" || exit_with_usage
      name_patterns+=(-e "^$1[ -]")
      ;;
  esac
  shift
done

suites=()
declare -A core_counts
while read -r suite core_count _; do
  suites+=("$suite")
  core_counts[$suite]=$core_count
done < <(grep "${name_patterns[@]:-.}" <<<"$SUITE_TABLE" | sort -k 3nr)
require_commands
build_suites

mapfile -t free_cores < <(list_allowed_cores)
total_core_count=${#free_cores[@]}
output_directory=$(mktemp -d "${TMPDIR:-/tmp}/lattice-test-XXXXXX")
mkfifo "$output_directory/results"
exec 3<>"$output_directory/results"
declare -A running_pids=()
load_pids=()
failed_suites=()
passed_count=0
trap clean_up EXIT
echo "Built in $SECONDS s. Testing on $total_core_count cores, with each suite's output in $output_directory/SUITE.log"

if $is_stress; then
  set -m
  for core in "${free_cores[@]}"; do
    taskset -c "$core" yes >/dev/null &
    load_pids+=($!)
    disown
  done
  set +m
fi
readonly given_seed=${LATTICE_TEST_SEED:-}
for ((run_index = 0; run_index < repeat_count && ${#failed_suites[@]} == 0; run_index++)); do
  $is_stress && default_seed=$((SRANDOM % 1000000 + 1)) || default_seed=0
  export LATTICE_TEST_SEED=${given_seed:-$default_seed} NO_COLOR=1
  run_suites
done

((${#failed_suites[@]} == 0)) || print_failures
echo "Finished in $SECONDS s."
echo "$passed_count passed, ${#failed_suites[@]} failed"
((${#failed_suites[@]} == 0))
