#!/usr/bin/env bash
# Runs the test suites named in the arguments, or all of them. `./lattice test` calls it.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# The suites of a stage run concurrently. Those of the first inject faults on a schedule and need idle cores, which
# those of the second would not leave.
readonly STAGES=("faults conformance cells nginx haproxy release sdk" "lint web closing-call editor firefox java")
readonly ALL_SUITES="${STAGES[*]}"
# Most suites run a cluster of eight JVMs, so a smaller machine runs one suite at a time.
readonly MIN_CORES_FOR_PARALLEL_SUITES=16

# Debian installs nginx and HAProxy in a directory that only root has on its PATH.
PATH=$PATH:/usr/sbin

# Prints the commands that the suite $1 needs besides the build tools. A bar separates alternatives.
list_commands() {
  case $1 in
    lint) echo shellcheck shfmt promtool ;;
    editor) echo "${CHROMIUM_PATH:-chromium|chromium-browser|google-chrome}" nginx haproxy ;;
    closing-call) echo "${CHROMIUM_PATH:-chromium|chromium-browser|google-chrome}" ;;
    firefox) echo "${FIREFOX_PATH:-firefox-esr|firefox}" nginx haproxy ;;
    sdk | conformance) echo nginx haproxy ;;
    nginx | haproxy) echo "$1" ;;
    release) echo curl nginx ;;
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

# Suites run concurrently, so none may rebuild what is built before them, and only one may run Maven.
run_suite() {
  case $1 in
    lint)
      local shell_scripts=(lattice .ci/run ./*/*.sh bench/*/*.sh)
      shellcheck "${shell_scripts[@]}"
      shfmt --diff --indent 2 --case-indent "${shell_scripts[@]}"
      promtool test rules deploy/monitoring/alerts.test.yaml
      npm --prefix web run typecheck --workspaces
      npm --prefix web run lint:format
      npm --prefix web run lint:code
      ;;
    web) npm --prefix web test --workspaces ;;
    editor) npm --prefix web run test:cluster --workspace editor ;;
    firefox) TEST_BROWSER=firefox npm --prefix web run test:cluster --workspace editor ;;
    sdk) npm --prefix web run test:cluster --workspace client ;;
    conformance)
      node --test conformance/dist/test/*.test.js
      node conformance/dist/src/main.js
      ;;
    cells) node conformance/dist/src/main.js --cells ;;
    nginx | haproxy) node conformance/dist/src/main.js --load-balancer "$1" ;;
    faults) ./lattice bench faults-short --ignore-timing --temporary-dir "$TMPDIR" ;;
    closing-call) ./lattice bench closing-call-short --ignore-timing --temporary-dir "$TMPDIR" ;;
    release) scripts/test-release.sh ;;
    java)
      # Error Prone sees only the files that are compiled, so incremental compilation state is removed first.
      rm -rf ./*/target/{maven-status,classes,test-classes}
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
((${#suites[@]} > 0)) || read -r -a suites <<<"$ALL_SUITES"
for suite in "${suites[@]}"; do
  if [[ " $ALL_SUITES " != *" $suite "* ]]; then
    echo "Usage: lattice test [SUITE...], where SUITE is one of: $ALL_SUITES" >&2
    exit 2
  fi
done
require_commands

scripts/build.sh
conformance/run.sh --help >/dev/null # Builds the conformance test.
core_count=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
TMPDIR=$(mktemp -d "${TMPDIR:-/tmp}/lattice-test-XXXXXX")
export TMPDIR NO_COLOR=1
running_pids=()
failed_suites=()
trap clean_up EXIT
echo "Built in $SECONDS s. Testing on $core_count cores, with each suite's output in $TMPDIR/SUITE.log"

for stage in "${STAGES[@]}"; do
  for index in "${!suites[@]}"; do
    [[ " $stage " == *" ${suites[index]} "* ]] || continue
    start_suite "$index"
    ((core_count >= MIN_CORES_FOR_PARALLEL_SUITES)) || finish_suite "$index"
  done
  for index in "${!running_pids[@]}"; do finish_suite "$index"; done
done

echo "==> summary"
for suite in "${suites[@]}"; do
  tail -n 1 "$TMPDIR/$suite.log"
done
if ((${#failed_suites[@]} > 0)); then
  echo "FAILED after $SECONDS s: ${failed_suites[*]}. Logs and data are in $TMPDIR" >&2
  exit 1
fi
echo "All checks passed in $SECONDS s."
