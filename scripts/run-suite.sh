#!/usr/bin/env bash
# Runs the suite $1 on the cores that this process may use. scripts/test.sh calls it, after the build. Suites run
# concurrently, so none may rebuild anything in the checkout.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

readonly suite=$1
core_count=$(nproc)
readonly seed=$((1 + LATTICE_TEST_SEED))
conformance_test=(node conformance/dist/src/main.js --seed "$seed")

# A warm-up would lengthen each start and restart, so only one suite keeps that default.
[[ $suite == closing-call ]] || export LATTICE_JIT_WARMUP=0s

# The packages that have a suite of their own. Every other test runs in java-units or java-cli.
declare -rA JAVA_PACKAGES=(
  ["java-coordination"]=coordination ["java-simulation"]=simulation
  ["java-backup"]=cli/backup ["java-node"]=cli/node ["java-admin"]=cli/admin ["java-bench"]=cli/bench
)

# Prints Surefire's pattern for the tests in each package, with the prefix $1.
format_test_patterns() {
  local package
  for package in "${@:2}"; do
    printf '%sdev/lattice/%s/**/*Test,' "$1" "$package"
  done
}

# Runs the compiled tests that match $2 in one JVM per $1 cores. The empty compile phase lets Maven find the classes of
# other modules.
run_java_tests() {
  mvn -B --no-transfer-progress -Dmaven.main.skip -Dmaven.resources.skip --fail-at-end \
    "-DforkCount=$(((core_count + $1 - 1) / $1))" "-DtempDir=surefire-$suite" "-DargLine=-Djava.io.tmpdir='$TMPDIR'" \
    "-Dtest=$2" compile surefire:test
}

# Runs the part $2 (INDEX/COUNT) of the editor's test files in the browser $1.
run_browser_tests() {
  TEST_BROWSER=$1 npm --prefix web run test:cluster --workspace editor -- "--shard=$2"
}

case $suite in
  lint)
    shell_scripts=(lattice .ci/run ./*/*.sh bench/*/*.sh)
    shellcheck "${shell_scripts[@]}"
    shfmt --diff --indent 2 --case-indent "${shell_scripts[@]}"
    promtool test rules deploy/monitoring/alerts.test.yaml
    npm --prefix web run typecheck --workspaces
    npm --prefix web run lint:format
    npm --prefix web run lint:code
    ;;
  web) VITEST_MAX_WORKERS=$core_count npm --prefix web test --workspaces ;;
  editor-[1-3]) run_browser_tests chromium "${suite#*-}/3" ;;
  editor-bugs) npm --prefix web run test:regressions --workspace editor ;;
  firefox-[1-4]) run_browser_tests firefox "${suite#*-}/4" ;;
  sdk) VITEST_MAX_WORKERS=$(((core_count + 1) / 2)) npm --prefix web run test:cluster --workspace client ;;
  regressions) npm --prefix web run test:regressions --workspace client ;;
  conformance)
    node --test conformance/dist/test/*.test.js
    "${conformance_test[@]}"
    ;;
  cells) "${conformance_test[@]}" --cells ;;
  nginx | haproxy) "${conformance_test[@]}" --load-balancer "$suite" ;;
  faults | closing-call) ./lattice bench "$suite-short" --seed "$seed" --ignore-timing --temporary-dir "$TMPDIR" ;;
  model) model/check.sh ;;
  release) scripts/test-release.sh ;;
  upgrade) scripts/test-upgrade.sh 3758fb5e ;;
  java-lint)
    # Error Prone sees only the files that are compiled, so it compiles a copy of the sources.
    cp -R --parents pom.xml .mvn ./*/pom.xml ./*/src "$TMPDIR"
    cd "$TMPDIR"
    mvn -B --no-transfer-progress --fail-at-end -Plint -T 1C spotless:check test-compile
    ;;
  java-units) run_java_tests 1 "**/*Test,$(format_test_patterns ! cli "${JAVA_PACKAGES[@]}")" ;;
  java-cli) run_java_tests 2 "$(format_test_patterns '' cli)$(format_test_patterns ! "${JAVA_PACKAGES[@]}")" ;;
  *) run_java_tests 2 "$(format_test_patterns '' "${JAVA_PACKAGES[$suite]}")" ;;
esac
