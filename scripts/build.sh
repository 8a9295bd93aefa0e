#!/usr/bin/env bash
# Builds the web parts and lib/lattice.jar if a source file is newer than they are. Silent when they are current.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

require_command() {
  if ! command -v "$1" >/dev/null; then
    echo "lattice: cannot find $1. Install $2." >&2
    exit 1
  fi
}

# Succeeds if output $1 is missing, or older than a source file or directory under the remaining arguments.
is_outdated() {
  [[ ! -e $1 || -n $(find "${@:2}" -newer "$1" -print -quit) ]]
}

run_build_step() {
  local output
  if ! output=$("$@" 2>&1 </dev/null); then
    echo "$output" >&2
    exit 1
  fi
}

# Concurrent commands share one build. macOS has no flock.
if command -v flock >/dev/null; then
  exec 9<scripts/build.sh
  flock 9
fi

shopt -s nullglob
if is_outdated web/editor/dist/index.html web/*.json web/*/src web/*/*.{json,html,ts}; then
  require_command node "Node.js 20.19 or newer"
  require_command npm "Node.js 20.19 or newer"
  IFS=v. read -r _ node_major node_minor _ < <(node --version)
  if ((node_major * 100 + node_minor < 2019)); then
    echo "lattice: Node.js $(node --version) is too old. Install 20.19 or newer." >&2
    exit 1
  fi
  echo "Building the SDK and the editor..."
  if is_outdated web/node_modules/.package-lock.json web/package-lock.json; then
    run_build_step npm --prefix web ci
  fi
  # A failed build can leave a new index.html, which would count as current.
  (run_build_step npm --prefix web run build) || {
    rm -f web/editor/dist/index.html
    exit 1
  }
  rm -rf cli/target/classes/editor
fi

# The Node.js processes that `lattice bench` starts.
if is_outdated web/editor/target/bench/web/client/bench/sdk-process.js web/*.json web/*/bench conformance/src/cluster; then
  run_build_step web/node_modules/.bin/tsc --project web/tsconfig.bench.json
fi

if is_outdated lib/lattice.jar pom.xml ./*/pom.xml ./*/src/main web/editor/dist; then
  require_command mvn "Apache Maven 3.8 or newer"
  require_command "${JAVA_HOME:+$JAVA_HOME/bin/}javac" "JDK 17 or newer"
  echo "Building lattice.jar..."
  commit=
  # Without the test for .git, an archive that is unpacked inside another repository would report that one's commit.
  [[ ! -e .git ]] || commit=$(git describe --always --dirty --exclude '*' 2>/dev/null) || true
  run_build_step mvn -B -q -T 1C -Dmaven.test.skip "-Dlattice.versionSuffix=${commit:++$commit}" -pl cli -am package
  # A rename leaves the previous jar intact for the nodes that are running from it.
  mkdir -p lib
  mv cli/target/lattice.jar lib/lattice.jar
fi
