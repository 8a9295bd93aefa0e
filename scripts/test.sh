#!/usr/bin/env bash
# Runs every formatter check, linter and test. `./lattice test` calls it.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

for command_name in mvn npm shellcheck chromium nginx promtool; do
  if ! command -v "$command_name" >/dev/null; then
    echo "lattice test: cannot find $command_name. On Debian, .ci/run installs everything that the tests need." >&2
    exit 1
  fi
done

run_step() {
  echo "==> $* (at ${SECONDS} s)"
  "$@"
}

run_step scripts/build.sh
mapfile -t shell_scripts < <(git ls-files '*.sh' lattice .ci/run)
run_step shellcheck "${shell_scripts[@]}"
run_step promtool test rules deploy/monitoring/alerts.test.yaml
run_step npm --prefix conformance ci
run_step npm --prefix web run lint
run_step npm --prefix web test
run_step npm --prefix conformance test
# Error Prone sees only the files that are compiled, so incremental compilation state is removed first.
rm -rf ./*/target/maven-status
run_step mvn -B -Plint -T 0.5C spotless:check test
run_step npm --prefix web run test:cluster
run_step conformance/run.sh
run_step ./lattice bench faults-short --ignore-timing
run_step scripts/test-release.sh
echo "All checks passed in ${SECONDS} s."
