#!/usr/bin/env bash
# Runs the test suites named in the arguments, or all of them. `./lattice test` calls it.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

readonly ALL_SUITES=(lint web editor firefox sdk conformance faults release java)
# Most suites run a cluster of eight JVMs, so a smaller machine runs one suite at a time.
readonly MIN_CORES_FOR_PARALLEL_SUITES=16

require_commands() {
  for command_name in "$@"; do
    if ! command -v "$command_name" >/dev/null; then
      echo "lattice test: cannot find $command_name. On Debian, .ci/run installs everything that the tests need." >&2
      exit 1
    fi
  done
}

# Suites run concurrently, so none may rebuild what scripts/build.sh has built, and only one may run Maven.
run_suite() {
  case $1 in
    lint)
      require_commands shellcheck shfmt promtool
      local shell_scripts=(lattice .ci/run ./*/*.sh bench/*/*.sh)
      shellcheck "${shell_scripts[@]}"
      shfmt --diff --indent 2 --case-indent "${shell_scripts[@]}"
      promtool test rules deploy/monitoring/alerts.test.yaml
      npm --prefix web run typecheck --workspaces
      npm --prefix web run lint:format
      npm --prefix web run lint:code
      ;;
    web) npm --prefix web test --workspaces ;;
    editor)
      require_commands chromium
      npm --prefix web run test:cluster --workspace editor
      ;;
    firefox) TEST_BROWSER=firefox npm --prefix web run test:cluster --workspace editor ;;
    sdk) npm --prefix web run test:cluster --workspace client ;;
    conformance)
      require_commands nginx haproxy
      npm --prefix conformance test
      conformance/run.sh
      conformance/run.sh --cells
      conformance/run.sh --load-balancer nginx
      conformance/run.sh --load-balancer haproxy
      ;;
    faults) ./lattice bench faults-short --ignore-timing --temporary-dir "$TMPDIR" ;;
    release)
      require_commands curl nginx
      scripts/test-release.sh
      ;;
    java)
      # Error Prone sees only the files that are compiled, so incremental compilation state is removed first.
      rm -rf ./*/target/maven-status
      mvn -B --no-transfer-progress --fail-at-end -Plint -T 0.5C "-DargLine=-Djava.io.tmpdir='$TMPDIR'" spotless:check test
      ;;
  esac
}

print_outcome() {
  echo "$1: exit code $2 after $((SECONDS - $3)) s"
}

# Starts the suite at index $1 in a process group of its own, which also holds the nodes that it starts.
start_suite() {
  local suite=${suites[$1]} start_seconds=$SECONDS
  set -m
  (
    set +m
    trap 'print_outcome "$suite" $? "$start_seconds"' EXIT
    run_suite "$suite"
  ) >"$TMPDIR/$suite.log" 2>&1 </dev/null &
  running_pids[$1]=$!
  set +m
}

# Waits for the suite at index $1, ends the processes that it has left, and prints its output.
finish_suite() {
  local suite=${suites[$1]}
  echo "==> $suite"
  wait "${running_pids[$1]}" || failed_suites+=("$suite")
  kill -KILL -- "-${running_pids[$1]}" 2>/dev/null || true
  unset "running_pids[$1]"
  cat "$TMPDIR/$suite.log"
}

clean_up() {
  for pid in ${running_pids[@]+"${running_pids[@]}"}; do
    kill -KILL -- "-$pid" 2>/dev/null || true
  done
  for link in /dev/shm/lattice-*.directory; do
    [[ $(readlink "$link") != "$TMPDIR"/* ]] || rm -f "$link" "${link%.directory}"
  done
  ((${#failed_suites[@]} > 0)) || rm -rf "$TMPDIR"
}

suites=("$@")
((${#suites[@]} > 0)) || suites=("${ALL_SUITES[@]}")
for suite in "${suites[@]}"; do
  if [[ " ${ALL_SUITES[*]} " != *" $suite "* ]]; then
    echo "Usage: lattice test [SUITE...], where SUITE is one of: ${ALL_SUITES[*]}" >&2
    exit 2
  fi
done

scripts/build.sh
npm --prefix conformance --silent ci
core_count=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
TMPDIR=$(mktemp -d "${TMPDIR:-/tmp}/lattice-test-XXXXXX")
export TMPDIR
running_pids=()
failed_suites=()
trap clean_up EXIT
echo "Built in $SECONDS s. Testing on $core_count cores, with each suite's output in $TMPDIR/SUITE.log"

if ((core_count >= MIN_CORES_FOR_PARALLEL_SUITES)); then
  for index in "${!suites[@]}"; do start_suite "$index"; done
  for index in "${!suites[@]}"; do finish_suite "$index"; done
else
  for index in "${!suites[@]}"; do
    start_suite "$index"
    finish_suite "$index"
  done
fi

echo "==> summary"
for suite in "${suites[@]}"; do
  tail -n 1 "$TMPDIR/$suite.log"
done
if ((${#failed_suites[@]} > 0)); then
  echo "FAILED after $SECONDS s: ${failed_suites[*]}. Logs and data are in $TMPDIR" >&2
  exit 1
fi
echo "All checks passed in $SECONDS s."
